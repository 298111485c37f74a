package io.keyflow.microbench.state;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateMemory;
import io.keyflow.state.StateSnapshot;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;

/**
 * Measures the CPU time and the memory that replicated checkpoints cost one owner and its backups,
 * which here share a thread.
 *
 * <p>Arguments: a {@link Workload}, the item count, the key group count, the events per barrier,
 * the barriers per uploaded checkpoint and the uploaded checkpoint count. With one barrier per
 * uploaded checkpoint, there are no backups.
 */
public final class ReplicationBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private enum Phase {
    EVENTS,
    MARK,
    ENCODE,
    COPY,
    APPLY,
    MAINTAIN_COPIES,
    STORED_MARK,
    STORED_ENCODE,
    STORED_COPY
  }

  private final OperatorDriver driver;
  private final KeyedOperator operator;
  private final int eventsPerBarrier;
  private final int barriersPerCheckpoint;
  private final CopyLoader loader;
  private final List<DetachedKeyGroup> copies;
  private final BitSet seeds = new BitSet();
  private final ByteWriter buffer = new ByteWriter();
  private final Map<Phase, Long> nanosByPhase = new EnumMap<>(Phase.class);
  private long checkpointId;
  private long durableCheckpointId;
  private long changedBytes;

  private ReplicationBenchmark(
      OperatorDriver driver, int keyGroupCount, int eventsPerBarrier, int barriersPerCheckpoint) {
    this.driver = driver;
    this.operator = driver.getOperator();
    this.eventsPerBarrier = eventsPerBarrier;
    this.barriersPerCheckpoint = barriersPerCheckpoint;
    loader = driver.getFactory().createCopyLoader();
    copies = IntStream.range(0, keyGroupCount).mapToObj(loader::createCopy).toList();
  }

  public static void main(String[] arguments) {
    if (arguments.length != 6) {
      throw new IllegalArgumentException(
          "Expected arguments such as: PARCELS 750000 4096 25000 40 12");
    }
    int keyGroupCount = Integer.parseInt(arguments[2]);
    try (var driver =
        new OperatorDriver(
            Workload.valueOf(arguments[0]), Integer.parseInt(arguments[1]), keyGroupCount)) {
      new ReplicationBenchmark(
              driver, keyGroupCount, Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]))
          .runPhases(Integer.parseInt(arguments[5]));
    }
  }

  private void runPhases(int checkpointCount) {
    driver.getFactory().warmUpRecovery();
    driver.preloadItems();
    seeds.set(0, copies.size());
    passBarrier(SnapshotMode.INCREMENTAL);
    seeds.clear();
    for (int index = 0; index < checkpointCount; index++) {
      nanosByPhase.clear();
      changedBytes = 0;
      String stored = "";
      for (int barrier = 1; barrier <= barriersPerCheckpoint; barrier++) {
        applyEvents();
        stored =
            passBarrier(
                barrier < barriersPerCheckpoint ? SnapshotMode.NONE : SnapshotMode.INCREMENTAL);
      }
      measurePhase(Phase.MAINTAIN_COPIES, this::maintainCopies);
      printInterval(stored);
    }
    applyEvents();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    boolean isRolledBack = operator.rollBack(checkpointId, durableCheckpointId);
    long rollbackNanos = THREADS.getCurrentThreadCpuTime();
    copies.forEach(copy -> operator.dropKeyGroup(copy.getKeyGroup()));
    long droppedNanos = THREADS.getCurrentThreadCpuTime();
    copies.forEach(copy -> operator.adoptCopy(copy, checkpointId));
    System.out.printf(
        "rollback of one barrier %.1f ms, succeeded=%b; promotion of all copies %.1f ms%n",
        (rollbackNanos - startNanos) / 1e6,
        isRolledBack,
        (THREADS.getCurrentThreadCpuTime() - droppedNanos) / 1e6);
  }

  private void maintainCopies() {
    for (int index = 0; index < copies.size(); ) {
      if (loader.compactCopy(copies.get(index)) + loader.relocateCopy(copies.get(index)) == 0) {
        index++;
      }
    }
  }

  private void applyEvents() {
    for (int count = 0; count < eventsPerBarrier; count += OperatorDriver.RECORDS_PER_BATCH) {
      driver.generateBatch(false);
      measurePhase(Phase.EVENTS, driver::applyBatch);
    }
  }

  /** Returns a description of the stored blocks. */
  private String passBarrier(SnapshotMode mode) {
    var request =
        new SnapshotRequest(
            ++checkpointId, durableCheckpointId, mode, barriersPerCheckpoint > 1, seeds);
    var received = new ArrayList<BarrierSnapshot>();
    measurePhase(
        request.isUploaded() ? Phase.STORED_MARK : Phase.MARK,
        () -> operator.startSnapshot(request, received::add));
    measurePhase(
        request.isUploaded() ? Phase.STORED_ENCODE : Phase.ENCODE,
        () -> {
          while (received.isEmpty()) {
            operator.runMaintenance();
          }
        });
    try (StateSnapshot stored = received.getFirst().stored();
        StateSnapshot changes = received.getFirst().changes()) {
      List<SnapshotBlock> blocks =
          seeds.isEmpty()
              ? changes.getBlocks()
              : changes.getBlocks().stream()
                  .filter(block -> block.isSelfContained() == seeds.get(block.getKeyGroup()))
                  .toList();
      for (int start = 0; start < blocks.size(); start += 256) {
        applyBlocks(blocks.subList(start, Math.min(blocks.size(), start + 256)));
      }
      return request.isUploaded() ? storeBlocks(stored.getBlocks()) : "";
    }
  }

  private void applyBlocks(List<SnapshotBlock> blocks) {
    buffer.reset();
    measurePhase(Phase.COPY, () -> blocks.forEach(this::appendBlock));
    int[] sizes = blocks.stream().mapToInt(SnapshotBlock::getSizeBytes).toArray();
    changedBytes += buffer.getPosition();
    List<DetachedKeyGroup> targets =
        blocks.stream().map(block -> copies.get(block.getKeyGroup())).toList();
    measurePhase(
        Phase.APPLY,
        () ->
            loader.applyBlocks(
                checkpointId, targets, new ByteArrayInputStream(buffer.getArray()), sizes));
  }

  private String storeBlocks(List<SnapshotBlock> blocks) {
    long baseBytes = 0;
    long totalBytes = 0;
    long compressedBytes = 0;
    for (SnapshotBlock block : blocks) {
      buffer.reset();
      measurePhase(Phase.STORED_COPY, () -> appendBlock(block));
      baseBytes += block.isSelfContained() ? block.getSizeBytes() : 0;
      totalBytes += block.getSizeBytes();
      compressedBytes +=
          LZ4.fastCompressor().compress(buffer.getArray(), 0, block.getSizeBytes()).length;
    }
    durableCheckpointId = checkpointId;
    operator.commit(checkpointId);
    return "stored %.1f (bases %.1f, LZ4 %.1f)"
        .formatted(totalBytes / 1e6, baseBytes / 1e6, compressedBytes / 1e6);
  }

  private void appendBlock(SnapshotBlock block) {
    int offset = buffer.reserve(block.getSizeBytes());
    block.copyTo(0, buffer.getArray(), offset, block.getSizeBytes());
  }

  private void measurePhase(Phase phase, Runnable work) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    work.run();
    nanosByPhase.merge(phase, THREADS.getCurrentThreadCpuTime() - startNanos, Long::sum);
  }

  private void printInterval(String stored) {
    long eventCount = (long) eventsPerBarrier * barriersPerCheckpoint;
    var line = new StringBuilder("ns/event");
    nanosByPhase.forEach((phase, nanos) -> line.append(" " + phase + " " + nanos / eventCount));
    System.out.printf(
        "%s, total %d | MB changes %.1f, %s, live %.0f, copies %.0f, undo %.1f, allocated %.0f, resident %.0f%n",
        line,
        nanosByPhase.values().stream().mapToLong(Long::longValue).sum() / eventCount,
        changedBytes / 1e6,
        stored,
        operator.getStatistics().stateBytes() / 1e6,
        copies.stream().mapToLong(DetachedKeyGroup::getSizeBytes).sum() / 1e6,
        operator.getStatistics().undoLogBytes() / 1e6,
        StateMemory.getAllocatedBytes() / 1e6,
        StateMemory.getResidentBytes() / 1e6);
  }
}
