package io.keyflow.coordinator.raft;

import io.keyflow.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The directory of the log segments and the vote. Ratis forces the content of these files but not
 * their names, so a power loss could undo a vote or remove a segment with acknowledged entries.
 * Thread-safe.
 */
final class LogDirectory {
  private record Version(Set<Path> files, String vote) {}

  private final Path storageDirectory;
  private final Path groupDirectory;
  private final Path directory;
  private Version forcedVersion = new Version(Set.of(), "");

  LogDirectory(Path storageDirectory) {
    this.storageDirectory = storageDirectory;
    this.groupDirectory = storageDirectory.resolve(RaftMemberConfig.GROUP_ID.getUuid().toString());
    this.directory = groupDirectory.resolve("current");
  }

  void forceParents() throws IOException {
    DurableFiles.forcePath(groupDirectory);
    DurableFiles.forcePath(storageDirectory);
    DurableFiles.forceParent(storageDirectory);
  }

  /** Makes every creation and rename so far durable. Without one, it costs no fsync. */
  synchronized void forceIfChanged() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      var version =
          new Version(
              files.collect(Collectors.toSet()), Files.readString(directory.resolve("raft-meta")));
      if (!version.equals(forcedVersion)) {
        DurableFiles.forcePath(directory);
        forcedVersion = version;
      }
    }
  }
}
