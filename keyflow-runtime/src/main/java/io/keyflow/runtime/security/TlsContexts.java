package io.keyflow.runtime.security;

import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.config.ConfigException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.List;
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

  static TlsContexts create(
      List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey privateKey) {
    try {
      SslProvider provider = selectProvider(chain.getFirst().getPublicKey());
      return new TlsContexts(
          SslContextBuilder.forServer(privateKey, chain)
              .trustManager(authorities)
              .clientAuth(ClientAuth.REQUIRE)
              .sslProvider(provider)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(privateKey, chain)
              .trustManager(authorities)
              .endpointIdentificationAlgorithm("HTTPS")
              .sslProvider(provider)
              .build(),
          SslContextBuilder.forServer(privateKey, chain).sslProvider(provider).build(),
          ((JdkSslContext)
                  SslContextBuilder.forClient()
                      .trustManager(authorities)
                      .sslProvider(SslProvider.JDK)
                      .build())
              .context());
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigException(
          "Cannot load the TLS files of the security section: " + e.getMessage(), e);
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
