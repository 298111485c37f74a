package io.keyflow.cli.init;

import static java.util.Objects.requireNonNull;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.PrivateFiles;
import io.keyflow.runtime.security.TokenFile;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Stores a cluster's authority and tokens in a directory, and issues each host's files from it. */
public final class ClusterCredentials {
  private static final String CA_FILE = "ca.pem";
  private static final String CA_KEY_FILE = "ca-key.pem";
  private static final String CERTIFICATE_FILE = "node.pem";
  private static final String KEY_FILE = "node-key.pem";
  private static final String READ_TOKEN_FILE = "read.token";
  private static final String ADMIN_TOKEN_FILE = "admin.token";
  private static final int TOKEN_SIZE_BYTES = 24;

  private ClusterCredentials() {}

  /**
   * Returns the security settings of nodes on 127.0.0.1, creating the files in {@code directory}
   * once.
   */
  public static Map<String, String> provideLoopbackSettings(Path directory) {
    return provideHostSettings(directory, "127.0.0.1", directory.resolve("loopback"));
  }

  /** Returns the security settings of nodes on {@code host}, creating their files once. */
  public static Map<String, String> provideHostSettings(
      Path directory, String host, Path hostDirectory) {
    if (!Files.exists(hostDirectory)) {
      issueHostFiles(directory, host, /* isWorkerOnly= */ false, hostDirectory);
    }
    return getSecuritySettings(hostDirectory);
  }

  static Map<String, String> getSecuritySettings(Path hostDirectory) {
    var settings =
        new TreeMap<>(
            Map.of(
                "security.ca-file",
                CA_FILE,
                "security.certificate-file",
                CERTIFICATE_FILE,
                "security.private-key-file",
                KEY_FILE,
                "security.read-token-file",
                READ_TOKEN_FILE,
                "security.admin-token-file",
                ADMIN_TOKEN_FILE));
    settings.replaceAll((_, fileName) -> hostDirectory.resolve(fileName).toString());
    return settings;
  }

  /**
   * Writes the files of the nodes on {@code host}. The authority's key stays in {@code directory}.
   * A host without a coordinator gets only the digests of the admin tokens.
   */
  static void issueHostFiles(
      Path directory, String host, boolean isWorkerOnly, Path hostDirectory) {
    try {
      if (!Files.exists(directory.resolve(CA_FILE))) {
        createSharedFiles(directory);
      }
      var authority =
          new CertificateAuthority(
              (X509CertificateHolder) readPem(directory.resolve(CA_FILE)),
              new JcaPEMKeyConverter()
                  .getPrivateKey((PrivateKeyInfo) readPem(directory.resolve(CA_KEY_FILE))));
      KeyPair keyPair = CertificateAuthority.generateKeyPair();
      writePem(
          hostDirectory.resolve(KEY_FILE),
          "PRIVATE KEY",
          requireNonNull(keyPair.getPrivate().getEncoded()));
      writePem(
          hostDirectory.resolve(CERTIFICATE_FILE),
          "CERTIFICATE",
          authority.issueCertificate(host, isWorkerOnly, keyPair.getPublic()).getEncoded());
      for (String fileName : List.of(CA_FILE, READ_TOKEN_FILE)) {
        PrivateFiles.replaceFile(
            hostDirectory.resolve(fileName), Files.readString(directory.resolve(fileName)));
      }
      PrivateFiles.replaceFile(
          hostDirectory.resolve(ADMIN_TOKEN_FILE),
          TokenFile.readTokens(directory.resolve(ADMIN_TOKEN_FILE)).stream()
              .map(token -> isWorkerOnly ? TokenFile.convertToDigest(token) : token)
              .collect(Collectors.joining("\n", "", "\n")));
    } catch (IOException | GeneralSecurityException e) {
      throw new CommandException(
          "Cannot issue a certificate for %s from %s: %s".formatted(host, directory, e), e);
    }
  }

  private static void createSharedFiles(Path directory)
      throws IOException, GeneralSecurityException {
    for (String fileName : List.of(READ_TOKEN_FILE, ADMIN_TOKEN_FILE)) {
      byte[] token = new byte[TOKEN_SIZE_BYTES];
      new SecureRandom().nextBytes(token);
      PrivateFiles.replaceFile(directory.resolve(fileName), HexFormat.of().formatHex(token) + "\n");
    }
    CertificateAuthority authority = CertificateAuthority.create();
    writePem(
        directory.resolve(CA_KEY_FILE),
        "PRIVATE KEY",
        requireNonNull(authority.privateKey().getEncoded()));
    writePem(directory.resolve(CA_FILE), "CERTIFICATE", authority.certificate().getEncoded());
  }

  private static Object readPem(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    PrivateFiles.replaceFile(file, text.toString());
  }
}
