package io.keyflow.coordinator.raft;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.checkpoint.FileFraming;
import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.runtime.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** The versioned, checksummed file of a log snapshot. See docs/formats/coordinator.md. */
final class SnapshotFile {
  /** The magic number is "KFRS". The payload has a format version of its own. */
  private static final FileFraming FRAMING = new FileFraming(0x5352464B, 1);

  /** An intact snapshot that this release cannot read. It must not be treated as corruption. */
  static final class UnsupportedFormatException extends IOException {
    UnsupportedFormatException(Path file, @Nullable String cause) {
      super("Cannot load the Raft snapshot %s: %s".formatted(file, cause));
    }
  }

  private SnapshotFile() {}

  /** Creates {@code file} atomically and durably. */
  static void writeSnapshot(Path file, byte[] state) throws IOException {
    ByteWriter writer = FRAMING.startFile();
    writer.writeBytes(state);
    byte[] content = FRAMING.finishFile(writer);
    Path temporaryFile = Files.write(file.resolveSibling("snapshot.tmp"), content);
    DurableFiles.commitFile(temporaryFile, file);
  }

  static void loadSnapshot(Path file, ReplicatedStateMachine stateMachine) throws IOException {
    ByteReader payload = FRAMING.openFile(file.toString(), Files.readAllBytes(file));
    try {
      stateMachine.restoreSnapshot(payload.readBytes(payload.getRemaining()));
    } catch (IOException e) {
      throw new UnsupportedFormatException(file, e.getMessage());
    }
  }

  /**
   * Rewrites each missing or damaged digest file, of which one would hide every snapshot from
   * Ratis. {@link #loadSnapshot} verifies a snapshot by its own checksum.
   */
  static void repairDigests(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (File file : files.map(Path::toFile).toList()) {
        if (SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getName()).matches()) {
          MD5Hash digest = MD5FileUtil.computeMd5ForFile(file);
          if (!hasStoredDigest(file, digest)) {
            MD5FileUtil.saveMD5File(file, digest);
          }
        }
      }
    }
  }

  private static boolean hasStoredDigest(File file, MD5Hash digest) {
    try {
      return digest.equals(MD5FileUtil.readStoredMd5ForFile(file));
    } catch (IOException _) {
      return false;
    }
  }
}
