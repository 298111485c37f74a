package io.keyflow.runtime.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.config.ConfigException;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.regex.Pattern;

/** Exposes Netty's PEM parsers, which only a subclass of {@link SslContext} may call. */
abstract class PemParser extends SslContext {
  private static final Pattern BEGIN_LINE = Pattern.compile("-----BEGIN");
  private static final Pattern END_LINE = Pattern.compile("-----END [^-]+-----");

  private PemParser() {}

  /** Returns at least one certificate. */
  static List<X509Certificate> parseCertificates(CredentialFile file) {
    try {
      return List.of(toX509Certificates(openCompleteBlocks(file)));
    } catch (GeneralSecurityException e) {
      throw new ConfigException(
          "%s has no valid PEM certificate: %s".formatted(file, e.getMessage()), e);
    }
  }

  /** Returns a key of the JDK's own provider for {@code algorithm}. */
  static PrivateKey parsePrivateKey(CredentialFile file, String algorithm) {
    InputStream input = openCompleteBlocks(file);
    try {
      byte[] encoded = requireNonNull(toPrivateKey(input, null).getEncoded());
      return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new ConfigException(
          "%s has no valid PEM PKCS #8 private key of the certificate's algorithm %s"
              .formatted(file, algorithm),
          e);
    }
  }

  /** Netty ignores an incomplete last block. */
  private static InputStream openCompleteBlocks(CredentialFile file) {
    String text = file.content();
    if (BEGIN_LINE.matcher(text).results().count() != END_LINE.matcher(text).results().count()) {
      throw new ConfigException("%s is truncated: a PEM block has no END line".formatted(file));
    }
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }
}
