package io.keyflow.cli.init;

import static java.util.Objects.requireNonNull;

import io.keyflow.cli.PrivateFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads and atomically replaces PEM files. */
final class PemFiles {
  private PemFiles() {}

  /** Returns at least one certificate. */
  static List<X509CertificateHolder> readCertificates(Path file) throws IOException {
    return readObjects(file, X509CertificateHolder.class, "certificate");
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    return new JcaPEMKeyConverter()
        .getPrivateKey(readObjects(file, PrivateKeyInfo.class, "PKCS #8 private key").getFirst());
  }

  static void writeCertificates(Path file, List<X509CertificateHolder> certificates)
      throws IOException {
    var text = new StringBuilder();
    for (X509CertificateHolder certificate : certificates) {
      text.append(formatBlock("CERTIFICATE", certificate.getEncoded()));
    }
    PrivateFiles.replaceFile(file, text.toString());
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    PrivateFiles.replaceFile(file, formatBlock("PRIVATE KEY", requireNonNull(key.getEncoded())));
  }

  private static <T> List<T> readObjects(Path file, Class<T> type, String description)
      throws IOException {
    List<Object> objects = new ArrayList<>();
    try (var parser =
        new PEMParser(new StringReader(Files.readString(file).replace("\uFEFF", "")))) {
      for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
        objects.add(object);
      }
    }
    List<T> matches = objects.stream().filter(type::isInstance).map(type::cast).toList();
    if (matches.isEmpty()) {
      throw new IOException("%s has no PEM %s".formatted(file, description));
    }
    return matches;
  }

  private static String formatBlock(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
