package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.ByteQueue;
import io.keyflow.state.SharedBytes;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.UndoSpill;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** M4, K2. */
class UndoLimitTest {
  private static final long LIMIT_BYTES = 1024;

  private final FakeSpill spill = new FakeSpill();

  @Test
  void reportsTheTurnoverAlsoAfterTheRecordsAreDiscarded() {
    try (var test = new TestStore(TestStore.LAYOUT, 4, 10_000)) {
      test.runCheckpoint();
      for (int index = 0; test.store.getStatistics().undoLogBytes() < 5000; index++) {
        test.addElement("k" + index, TestStore.LIST, "x");
      }
      assertThat(test.store.getStatistics().undoTurnover()).isBetween(0.45, 0.55);

      test.runCheckpoint();
      assertThat(test.store.getStatistics().undoTurnover()).isBetween(0.45, 0.55);
    }
  }

  /** A burst can write this much while a paused worker keeps barriers from completing. */
  @Test
  void returnsToTheLatestBarrierAfterMoreChangesThanTheUndoLimit() {
    try (var test = createSpillingStore()) {
      for (int index = 0; index < 20_000; index++) {
        test.addElement("k" + index, TestStore.LIST, "x");
        test.finishMaintenance(0);
      }

      assertThat(test.recoverState()).as("rolled back without the store").isTrue();
      assertInitialState(test);
    }
  }

  @Test
  void undoesSeveralSpilledBarriersInOrderAndKeepsLittleInMemory() {
    try (var test = createSpillingStore()) {
      for (int barrier = 0; barrier < 8; barrier++) {
        overwriteKeys(test, 1000, 100);
        assertThat(test.store.getStatistics().undoLogBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
        test.passBarrier();
      }
      assertThat(spill.runs).hasSizeGreaterThan(8);

      assertThat(test.recoverState()).isTrue();
      assertInitialState(test);
    }
  }

  @Test
  void restoresTheDurableCheckpointIfASpilledRunIsLost() {
    try (var test = createSpillingStore()) {
      overwriteKeys(test, 1000, 100);
      spill.runs.get(spill.runs.size() / 2).isLost = true;

      assertThat(test.recoverState()).isFalse();
      assertInitialState(test);
    }
  }

  @Test
  void discardsTheRecordsThatAStalledDiskWouldKeepInMemory() {
    try (var test = createSpillingStore()) {
      spill.isStalled = true;
      overwriteKeys(test, 1000, 10_000);
      test.passBarrier();
      overwriteKeys(test, 1000, 10_000);
      test.passBarrier();
      overwriteKeys(test, 1000, 10_000);

      assertThat(spill.runs.stream().mapToLong(FakeRun::getSizeBytes).sum()).isLessThan(5 << 20);
      assertThat(test.recoverState()).isFalse();
      assertInitialState(test);
    }
  }

  private TestStore createSpillingStore() {
    var test = new TestStore(TestStore.LAYOUT, 4, LIMIT_BYTES);
    test.store.setUndoSpill(spill);
    test.addElement("k0", TestStore.LIST, "first");
    test.runCheckpoint();
    return test;
  }

  /** Replaces the whole list of each key. */
  private static void overwriteKeys(TestStore test, int keyCount, int listBytes) {
    for (int index = 0; index < keyCount * TestStore.MAX_LIST_LENGTH; index++) {
      test.addElement(
          "k" + index % keyCount,
          TestStore.LIST,
          "x".repeat(listBytes / TestStore.MAX_LIST_LENGTH));
    }
  }

  private void assertInitialState(TestStore test) {
    assertThat(spill.runs).isEmpty();
    try (var expected = new TestStore(4)) {
      expected.addElement("k0", TestStore.LIST, "first");
      assertThat(encodeState(test)).containsExactlyElementsOf(encodeState(expected));
    }
  }

  private static List<String> encodeState(TestStore test) {
    return test.takeSnapshot(SnapshotMode.FULL).stream()
        .map(block -> Arrays.toString(block.bytes()))
        .toList();
  }

  private static final class FakeSpill implements UndoSpill {
    private final List<FakeRun> runs = new ArrayList<>();
    private boolean isStalled;

    @Override
    public long getMemoryShareBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public Run spillSegments(List<SharedBytes> segments) {
      runs.add(new FakeRun(this, segments));
      return runs.getLast();
    }
  }

  private static final class FakeRun implements UndoSpill.Run {
    private final FakeSpill spill;
    private final List<SharedBytes> segments;
    private boolean isLost;

    FakeRun(FakeSpill spill, List<SharedBytes> segments) {
      this.spill = spill;
      this.segments = segments;
    }

    long getSizeBytes() {
      return segments.stream().mapToLong(SharedBytes::getLength).sum();
    }

    @Override
    public boolean isWritten() {
      return !spill.isStalled;
    }

    @Override
    public Optional<ByteQueue> readBytes() {
      if (isLost) {
        return Optional.empty();
      }
      var bytes = new ByteQueue();
      segments.forEach(SharedBytes::retain);
      segments.forEach(bytes::addChunk);
      return Optional.of(bytes);
    }

    @Override
    public void discard() {
      segments.forEach(SharedBytes::release);
      spill.runs.remove(this);
    }
  }
}
