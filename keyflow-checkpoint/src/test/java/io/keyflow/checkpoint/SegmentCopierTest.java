package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.SegmentManifests.DIRECTORY;
import static io.keyflow.checkpoint.SegmentManifests.createManifest;
import static io.keyflow.checkpoint.SegmentManifests.writeSegment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SegmentCopierTest {
  private static final SegmentDirectory TARGET_DIRECTORY = new SegmentDirectory("other", 70);

  private final SimulatedStore source = new SimulatedStore();
  private final SimulatedStore target = new SimulatedStore();

  @Test
  void importsOnlyTheListedSegmentsIntoTheNewGeneration() throws IOException {
    SegmentUsage listed = writeSegment(source, 1, 1);
    writeSegment(source, 1, 2);

    createCopier(listed).importSegments(target, TARGET_DIRECTORY);

    String name = "segments/other/000000000070/00000000000000010000000000000001.segment";
    assertThat(target.getObjectNames()).containsExactly(name);
    assertThat(target.readObject(name))
        .isEqualTo(source.readObject(DIRECTORY.getObjectName(listed.id())));
  }

  @Test
  void leavesNothingAfterAnImportOfACorruptSegment() throws IOException {
    SegmentUsage intact = writeSegment(source, 1, 1);
    SegmentUsage corrupt = writeSegment(source, 2, 1);
    String name = DIRECTORY.getObjectName(corrupt.id());
    byte[] bytes = source.readObject(name);
    bytes[bytes.length - 1] ^= 1;
    source.writeObject(name, bytes);

    assertThatThrownBy(() -> createCopier(intact, corrupt).importSegments(target, TARGET_DIRECTORY))
        .isInstanceOf(CorruptCheckpointException.class)
        .hasMessageContaining(name);
    assertThat(target.getObjectNames()).isEmpty();
  }

  @Test
  void parallelCallsHaveEndedWhenAFailureIsThrown() {
    var runningCount = new AtomicInteger();

    assertThatThrownBy(
            () ->
                ParallelCalls.runCalls(
                    Thread.ofPlatform()::start,
                    8,
                    1000,
                    index -> {
                      runningCount.incrementAndGet();
                      LockSupport.parkNanos(index == 20 ? 0 : 20_000_000);
                      runningCount.decrementAndGet();
                      if (index == 20) {
                        throw new IOException("call 20");
                      }
                    }))
        .hasMessage("call 20");
    assertThat(runningCount).hasValue(0);
  }

  private SegmentCopier createCopier(SegmentUsage... segments) {
    return new SegmentCopier(source, createManifest(5, segments).build(), Runnable::run, _ -> {});
  }
}
