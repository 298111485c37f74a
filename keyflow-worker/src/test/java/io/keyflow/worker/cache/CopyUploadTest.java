package io.keyflow.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedDisk;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** K12: the copies use bounded disk space and heap. */
class CopyUploadTest {
  private static final int COPY_BYTES = 300_000;
  private static final long LIMIT_BYTES = 3L * COPY_BYTES;

  private final EventQueue events = new EventQueue(1, _ -> {});
  private final SimulatedProcess process =
      new SimulatedProcess(events, new SimulatedNetwork(events), "worker");
  private final SimulatedDisk disk = process.getSimulatedDisk();
  private final WriteQueue queue =
      new WriteQueue(process.getDisk().getBackgroundExecutor(), "Failed");
  private CacheDirectory directory = new CacheDirectory(process.getDisk());

  @Test
  void deletesTheLeastNeededCopyAndThenTheOldestAtTheLimit() throws IOException {
    writeCopies("1", "2", "3");
    directory.retainCopies(
        Map.of("checkpoints/1", 1.0, "checkpoints/2", 0.1), _ -> true, LIMIT_BYTES);

    writeCopies("4");
    assertCopies("1", "3", "4");

    writeCopies("5");
    assertCopies("3", "4", "5");
  }

  @Test
  void keepsTheCopiesOfAnEarlierProcessWhileTheStateSizeIsUnknown() {
    writeCopies("1", "2", "3");
    directory = new CacheDirectory(process.getDisk());

    writeCopy("4", 0, COPY_BYTES);
    events.runFor(Duration.ofSeconds(1));

    assertCopies("2", "3", "4");
  }

  @Test
  void leavesATenthOfTheDiskFree() {
    disk.setCapacityBytes(LIMIT_BYTES);

    writeCopies("1", "2", "3");

    assertCopies("2", "3");
  }

  @Test
  void discardsACopyInsteadOfQueueingWithoutALimitForAStalledDisk() {
    disk.stallFor(Duration.ofSeconds(5));

    writeCopies("1", "2", "3");
    events.runFor(Duration.ofSeconds(5));
    writeCopies("4");

    assertCopies("1", "4");
  }

  @Test
  void deletesACopyThatIsNotCommitted() {
    var upload = new CopyUpload(directory, queue, "checkpoints/1", LIMIT_BYTES, COPY_BYTES);
    upload.write(new byte[100], 0, 100);

    upload.close();
    events.runFor(Duration.ofSeconds(1));

    assertCopies();
  }

  private void writeCopies(String... names) {
    for (String name : names) {
      writeCopy(name, LIMIT_BYTES, COPY_BYTES);
      events.runFor(Duration.ofSeconds(1));
    }
  }

  private void writeCopy(String name, long limitBytes, int sizeBytes) {
    try (var upload =
        new CopyUpload(directory, queue, "checkpoints/" + name, limitBytes, 2L * COPY_BYTES)) {
      upload.write(new byte[sizeBytes], 0, sizeBytes);
      upload.commit();
    }
  }

  private void assertCopies(String... names) {
    assertThat(disk.getFileNames())
        .map(name -> name.substring("checkpoints/".length()))
        .containsExactly(names);
    assertThat(directory.getUsedBytes())
        .isEqualTo(disk.getUsedBytes())
        .isEqualTo((long) names.length * COPY_BYTES);
  }
}
