package io.keyflow.cli.init;

import static java.util.Objects.requireNonNull;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.PrivateFiles;
import io.keyflow.cli.init.CertificateAuthority.NodeIdentity;
import io.keyflow.runtime.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bouncycastle.cert.X509CertificateHolder;

/** Stores a cluster's authority and tokens in a directory, and issues each host's files from it. */
public final class ClusterCredentials {
  static final String CA_FILE = "ca.pem";
  private static final String CA_KEY_FILE = "ca-key.pem";
  private static final String CERTIFICATE_FILE = "node.pem";
  private static final String KEY_FILE = "node-key.pem";
  private static final String READ_TOKEN_FILE = "read.token";
  private static final String ADMIN_TOKEN_FILE = "admin.token";
  private static final int TOKEN_SIZE_BYTES = 24;

  /** As in {@code hosts/HOST/node.pem}. */
  private static final int MAX_CERTIFICATE_DEPTH = 3;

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
      issueHostFiles(directory, List.of(host), /* isWorkerOnly= */ false, hostDirectory);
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

  /** Writes the files of the nodes that are reached at {@code hosts}. */
  static void issueHostFiles(
      Path directory, List<String> hosts, boolean isWorkerOnly, Path hostDirectory) {
    try {
      if (!Files.exists(directory.resolve(CA_FILE))) {
        createSharedFiles(directory);
      }
      writeHostFiles(
          directory,
          NodeIdentity.create(hosts, isWorkerOnly),
          CertificateAuthority.NODE_VALIDITY,
          hostDirectory);
    } catch (IOException | GeneralSecurityException e) {
      throw new CommandException(
          "Cannot issue a certificate for %s from %s: %s".formatted(hosts.getFirst(), directory, e),
          e);
    }
  }

  /** Writes the files of every host again, and returns the number of hosts. */
  static int renewHostFiles(Path directory, Duration validity) {
    try {
      List<Path> hostDirectories = listHostDirectories(directory);
      for (Path hostDirectory : hostDirectories) {
        writeHostFiles(
            directory,
            NodeIdentity.extractFrom(readHostCertificate(hostDirectory)),
            validity,
            hostDirectory);
      }
      return hostDirectories.size();
    } catch (IOException | GeneralSecurityException e) {
      throw new CommandException(
          "Cannot renew the certificates in %s: %s".formatted(directory, e), e);
    }
  }

  /** Writes the key last, so that an interrupted call leaves the previous authority usable. */
  static void addAuthority(Path directory) {
    try {
      List<Path> hostDirectories = listHostDirectories(directory);
      var certificates = new ArrayList<>(PemFiles.readCertificates(directory.resolve(CA_FILE)));
      CertificateAuthority authority = CertificateAuthority.create();
      certificates.add(authority.certificate());
      writeAuthorities(directory, hostDirectories, certificates);
      PemFiles.writePrivateKey(directory.resolve(CA_KEY_FILE), authority.privateKey());
    } catch (IOException | GeneralSecurityException e) {
      throw new CommandException("Cannot add an authority in %s: %s".formatted(directory, e), e);
    }
  }

  static void removeOldAuthorities(Path directory) {
    try {
      List<Path> hostDirectories = listHostDirectories(directory);
      CertificateAuthority authority = readAuthority(directory);
      for (Path hostDirectory : hostDirectories) {
        if (!authority.isIssuerOf(readHostCertificate(hostDirectory))) {
          throw new CommandException(
              "The certificate in %s is of an old authority. Run `keyflow credentials renew` and copy the files to the hosts first."
                  .formatted(hostDirectory));
        }
      }
      writeAuthorities(directory, hostDirectories, List.of(authority.certificate()));
    } catch (IOException e) {
      throw new CommandException(
          "Cannot remove the old authorities in %s: %s".formatted(directory, e), e);
    }
  }

  /**
   * The authority's key stays in {@code directory}. A host without a coordinator gets only the
   * digests of the admin tokens.
   */
  private static void writeHostFiles(
      Path directory, NodeIdentity identity, Duration validity, Path hostDirectory)
      throws IOException, GeneralSecurityException {
    List<String> readTokens = TokenFile.readTokens(directory.resolve(READ_TOKEN_FILE));
    List<String> adminTokens =
        TokenFile.readTokens(directory.resolve(ADMIN_TOKEN_FILE)).stream()
            .map(token -> identity.isWorkerOnly() ? TokenFile.convertToDigest(token) : token)
            .toList();
    KeyPair keyPair = CertificateAuthority.generateKeyPair();
    X509CertificateHolder certificate =
        readAuthority(directory).issueCertificate(identity, keyPair.getPublic(), validity);
    PrivateFiles.replaceFile(
        hostDirectory.resolve(CA_FILE), Files.readString(directory.resolve(CA_FILE)));
    PemFiles.writePrivateKey(hostDirectory.resolve(KEY_FILE), keyPair.getPrivate());
    PemFiles.writeCertificates(hostDirectory.resolve(CERTIFICATE_FILE), List.of(certificate));
    writeTokens(hostDirectory.resolve(READ_TOKEN_FILE), readTokens);
    writeTokens(hostDirectory.resolve(ADMIN_TOKEN_FILE), adminTokens);
  }

  private static void createSharedFiles(Path directory)
      throws IOException, GeneralSecurityException {
    for (String fileName : List.of(READ_TOKEN_FILE, ADMIN_TOKEN_FILE)) {
      byte[] token = new byte[TOKEN_SIZE_BYTES];
      new SecureRandom().nextBytes(token);
      writeTokens(directory.resolve(fileName), List.of(HexFormat.of().formatHex(token)));
    }
    CertificateAuthority authority = CertificateAuthority.create();
    PemFiles.writePrivateKey(directory.resolve(CA_KEY_FILE), authority.privateKey());
    PemFiles.writeCertificates(directory.resolve(CA_FILE), List.of(authority.certificate()));
  }

  private static void writeTokens(Path file, List<String> tokens) {
    PrivateFiles.replaceFile(file, String.join("\n", tokens) + "\n");
  }

  private static void writeAuthorities(
      Path directory, List<Path> hostDirectories, List<X509CertificateHolder> certificates)
      throws IOException {
    PemFiles.writeCertificates(directory.resolve(CA_FILE), certificates);
    for (Path hostDirectory : hostDirectories) {
      PemFiles.writeCertificates(hostDirectory.resolve(CA_FILE), certificates);
    }
  }

  private static CertificateAuthority readAuthority(Path directory) throws IOException {
    return CertificateAuthority.selectByKey(
        PemFiles.readCertificates(directory.resolve(CA_FILE)),
        PemFiles.readPrivateKey(directory.resolve(CA_KEY_FILE)));
  }

  private static X509CertificateHolder readHostCertificate(Path hostDirectory) throws IOException {
    return PemFiles.readCertificates(hostDirectory.resolve(CERTIFICATE_FILE)).getFirst();
  }

  private static List<Path> listHostDirectories(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(CA_KEY_FILE))) {
      throw new CommandException(
          "%s has no %s. Set --dir to the output directory of `keyflow init`."
              .formatted(directory, CA_KEY_FILE));
    }
    try (Stream<Path> paths = Files.walk(directory.toRealPath(), MAX_CERTIFICATE_DEPTH)) {
      return paths
          .filter(path -> path.endsWith(CERTIFICATE_FILE))
          .map(path -> requireNonNull(path.getParent()))
          .sorted()
          .toList();
    }
  }
}
