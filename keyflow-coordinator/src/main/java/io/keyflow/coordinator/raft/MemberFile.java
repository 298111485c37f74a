package io.keyflow.coordinator.raft;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.checkpoint.FileFraming;
import io.keyflow.protocol.coordinators.StoredMember;
import io.keyflow.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The file that binds a Raft directory to one member. See docs/formats/coordinator.md. */
record MemberFile(Path storageDirectory) {
  /** The magic number is "KFRM". */
  private static final FileFraming FRAMING = new FileFraming(0x4D52464B, 1);

  /** Returns empty for a directory of a release before 0.3.0. */
  Optional<StoredMember> readMember() throws IOException {
    Path file = getPath();
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    ByteReader payload = FRAMING.openFile(file.toString(), Files.readAllBytes(file));
    return Optional.of(StoredMember.parseFrom(payload.readBytes(payload.getRemaining())));
  }

  /** Replaces the file atomically and durably. */
  void writeMember(StoredMember member) throws IOException {
    ByteWriter writer = FRAMING.startFile();
    writer.writeBytes(member.toByteArray());
    DurableFiles.commitFile(
        Files.write(storageDirectory.resolve("member.tmp"), FRAMING.finishFile(writer)), getPath());
  }

  private Path getPath() {
    return storageDirectory.resolve("member");
  }
}
