package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.protocol.manifest.JobCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The jars of deployed jobs in a checkpoint store. Reads and writes block, in bounded memory. */
public final class JobJars {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{1,18})-[0-9a-f]{16}\\.jar");
  private static final int BUFFER_BYTES = 64 << 10;

  private JobJars() {}

  public static String getClusterPrefix(String clusterId) {
    return "jobs/" + clusterId + "/";
  }

  /** Returns a name for a jar that the leader of {@code term} stores. */
  public static String getName(String clusterId, long term, long randomId) {
    return getClusterPrefix(clusterId) + String.format(Locale.ROOT, "%d-%016x.jar", term, randomId);
  }

  /** Returns the term in {@code name}, or empty unless {@link #getName} has returned that name. */
  public static OptionalLong parseTerm(String name) {
    Matcher matcher = FILE_NAME.matcher(name.substring(name.lastIndexOf('/') + 1));
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(requireNonNull(matcher.group(1))))
        : OptionalLong.empty();
  }

  /** Stores {@code content}, and returns its SHA-256 as {@link JobCode} has it. */
  public static String writeJar(CheckpointStore store, String name, InputStream content)
      throws IOException {
    MessageDigest digest = createDigest();
    try (ObjectUpload upload = store.createObject(name)) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length; (length = content.read(buffer)) >= 0; ) {
        digest.update(buffer, 0, length);
        upload.write(buffer, 0, length);
      }
      upload.commit();
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Copies the jar of {@code code} to {@code target}, which must be discarded after a failure. */
  public static void readJar(CheckpointStore store, JobCode code, OutputStream target)
      throws IOException {
    String name = code.getJarName();
    MessageDigest digest = createDigest();
    try (var input =
        new DigestInputStream(store.openRange(name, 0, store.getObjectSize(name)), digest)) {
      input.transferTo(target);
    }
    String sha256 = HexFormat.of().formatHex(digest.digest());
    if (!sha256.equals(code.getJarSha256())) {
      throw new IOException(
          "The SHA-256 of the job's jar %s is %s, expected %s. Deploy the jar again."
              .formatted(name, sha256, code.getJarSha256()));
    }
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }
}
