package io.keyflow.runtime.security;

import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.config.SecurityConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * A node's TLS contexts. They use BoringSSL if possible, whose handshakes and ciphers need no
 * compilation.
 *
 * @param internalServer accepts other nodes and requires their certificates
 * @param internalClient connects to other nodes and verifies their host names
 * @param queryServer accepts RESP and HTTP clients, which authenticate with tokens
 * @param socketClient connects a blocking socket to {@code queryServer}
 */
public record TlsContexts(
    SslContext internalServer,
    SslContext internalClient,
    SslContext queryServer,
    SSLContext socketClient) {
  private static final int MAX_NATIVE_CURVE_BITS = 384;

  static TlsContexts load(SecurityConfig config) {
    File authority = config.caFile().orElseThrow().toFile();
    File certificate = config.certificateFile().orElseThrow().toFile();
    File privateKey = config.privateKeyFile().orElseThrow().toFile();
    try {
      SslProvider provider =
          readCertificate(certificate)
              .map(parsed -> selectProvider(parsed.getPublicKey()))
              .orElse(SslProvider.JDK);
      return new TlsContexts(
          SslContextBuilder.forServer(certificate, privateKey)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .sslProvider(provider)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(certificate, privateKey)
              .trustManager(authority)
              .endpointIdentificationAlgorithm("HTTPS")
              .sslProvider(provider)
              .build(),
          SslContextBuilder.forServer(certificate, privateKey).sslProvider(provider).build(),
          ((JdkSslContext)
                  SslContextBuilder.forClient()
                      .trustManager(authority)
                      .sslProvider(SslProvider.JDK)
                      .build())
              .context());
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigException(
          "Cannot load the TLS files of the security section: " + e.getMessage(), e);
    }
  }

  /** Returns empty for a file that cannot be used, which building a context reports. */
  static Optional<X509Certificate> readCertificate(File file) {
    try (InputStream input = new FileInputStream(file)) {
      return Optional.of(
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input));
    } catch (IOException | CertificateException _) {
      return Optional.empty();
    }
  }

  /** By default BoringSSL accepts signatures of RSA, P-256 and P-384 keys only. */
  private static SslProvider selectProvider(PublicKey key) {
    boolean isSupported =
        key.getAlgorithm().equals("RSA")
            || (key instanceof ECPublicKey ecKey
                && requireNonNull(ecKey.getParams()).getCurve().getField().getFieldSize()
                    <= MAX_NATIVE_CURVE_BITS);
    return isSupported && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
  }
}
