package io.keyflow.bench.chaos;

import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.cli.CommandException;
import io.keyflow.runtime.events.FileEventLog;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** Follows the event log of {@code leader}, so that a fault can hit one step of a protocol. */
record LeaderEvents(TestCluster cluster, String leader) {
  private static final long POLL_NANOS = 200_000;

  /** Runs {@code cause}, and returns as soon as the leader has logged that many further events. */
  void waitForEvent(String type, int occurrenceCount, Runnable cause) throws IOException {
    Path logFile =
        Path.of(cluster.getProcesses().getNode(leader).dataDirectory(), FileEventLog.FILE_NAME);
    long deadlineMillis = LoadClock.getMillis() + AdminView.WAIT_TIMEOUT.toMillis();
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(Files.size(logFile));
      cause.run();
      for (long remainingCount = occurrenceCount; remainingCount > 0; ) {
        if (LoadClock.getMillis() > deadlineMillis) {
          throw new CommandException(
              "The leader %s logged no %s within %d s."
                  .formatted(leader, type, AdminView.WAIT_TIMEOUT.toSeconds()));
        }
        LockSupport.parkNanos(POLL_NANOS);
        remainingCount -=
            new String(log.readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.contains(type))
                .count();
      }
    }
  }
}
