package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Starts members on full, unreadable and damaged disks. */
@Tag("long")
class LogRecoveryTest extends RaftGroupFixture {
  @Test
  void keepsTheLogsOfMembersThatStartOnFullDisks() throws IOException {
    writeLogs(3, 5);

    for (TestMember member : members) {
      Path lockFile = resolveFile(member, "in_use.lock");
      Files.deleteIfExists(lockFile);
      Files.createSymbolicLink(lockFile, Path.of("/dev/full"));
      assertThatThrownBy(member::startMember).hasMessageContaining("No space left on device");
      Files.deleteIfExists(lockFile);
    }

    restartAndAwaitValues();
  }

  @Test
  void keepsASegmentThatCannotBeRead() throws IOException {
    writeLogs(3, 5);
    Path segment = findFiles(members.getFirst(), "log_inprogress.*").getFirst();
    Path content = Files.move(segment, directory.resolve("content"));
    Files.createDirectory(segment);

    assertThatThrownBy(members.getFirst()::startMember).hasMessageContaining("Is a directory");

    Files.delete(segment);
    Files.move(content, segment);
    restartAndAwaitValues();
  }

  @Test
  void copiesTheLogIfEntriesBeforeItsStartAreMissing() throws IOException {
    writeLogs(3, 100);
    FileUtils.deleteFully(resolveFile(members.getFirst(), "sm"));

    restartAndAwaitValues();
  }

  /** A kill during an installation leaves the new snapshot beside the old log. */
  @Test
  void catchesUpWithALogThatEndsBeforeItsSnapshot() throws IOException {
    writeLogs(3, 1);
    Path logDirectory = resolveFile(members.getFirst(), "current");
    copyDirectory(logDirectory, directory.resolve("old-log"));
    restartAndAwaitValues();
    appendValues(100);
    awaitAllCommittedValues();
    stopMembers();
    FileUtils.deleteFully(logDirectory);
    Files.move(directory.resolve("old-log"), logDirectory);

    restartAndAwaitValues();

    assertThat(directory).isDirectoryNotContaining("glob:**.corrupt-*");
  }

  @Test
  void singleMemberLoadsASnapshotWithADamagedDigest() throws IOException {
    writeLogs(1, 100);
    for (Path digest : findFiles(members.getFirst(), ".*\\.md5")) {
      Files.write(digest, new byte[0]);
    }

    restartAndAwaitValues();
  }

  private void writeLogs(int memberCount, int valueCount) throws IOException {
    startGroup(memberCount);
    appendValues(valueCount);
    awaitAllCommittedValues();
    stopMembers();
  }

  private void restartAndAwaitValues() throws IOException {
    for (TestMember member : members) {
      member.startMember();
    }
    awaitAllCommittedValues();
  }
}
