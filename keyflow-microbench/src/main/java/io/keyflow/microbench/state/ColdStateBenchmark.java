package io.keyflow.microbench.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.ColdStatistics;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.SegmentBuild;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/**
 * Measures the CPU time, memory and writes of cold keys, with segments on the heap instead of a
 * disk. It creates parcels of which the latest 3% stay hot, reads some, and then sends late scans.
 *
 * <p>Arguments: the parcel count, the scans of each parcel, the key group count and the number of
 * late scans.
 */
public final class ColdStateBenchmark {
  private static final int MAX_COMPACTION_BYTES = 16 << 20;
  private static final double HOT_SHARE = 0.03;
  private static final int PARCELS_PER_STEP = 10_000;
  private static final int STEPS_PER_CHECKPOINT = 4;
  private static final int READ_COUNT = 500_000;

  private final OperatorDriver driver;
  private final KeyedOperator operator;
  private final ColdKeys coldKeys;
  private final int parcelCount;
  private final int keyGroupCount;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<SegmentId, byte[]> segments = new HashMap<>();
  private final Map<String, Long> totals = new TreeMap<>();
  private long maxHotBytes = Long.MAX_VALUE;
  private long checkpointId;
  private long stepCount;

  private ColdStateBenchmark(OperatorDriver driver, int parcelCount, int keyGroupCount) {
    this.driver = driver;
    this.parcelCount = parcelCount;
    this.keyGroupCount = keyGroupCount;
    operator = driver.getOperator();
    coldKeys = operator.getColdKeys();
  }

  public static void main(String[] arguments) {
    if (arguments.length != 4) {
      throw new IllegalArgumentException("Expected arguments such as: 2000000 32 328 2000000");
    }
    int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    try (var driver = new OperatorDriver(Workload.PARCELS, numbers[0], numbers[2])) {
      var benchmark = new ColdStateBenchmark(driver, numbers[0], numbers[2]);
      benchmark.createParcels(numbers[1]);
      benchmark.readParcels();
      benchmark.applyLateScans(numbers[3]);
    }
  }

  private void createParcels(int scansPerParcel) {
    for (int start = 0; start < parcelCount; start += PARCELS_PER_STEP) {
      int firstParcel = start;
      var eventCount = new int[1];
      applyScans(
          PARCELS_PER_STEP * scansPerParcel,
          () -> firstParcel + eventCount[0]++ % PARCELS_PER_STEP);
      if (maxHotBytes == Long.MAX_VALUE && start >= parcelCount * HOT_SHARE) {
        maxHotBytes = coldKeys.getStatistics().hotBytes();
      }
      finishStep();
    }
    printPhase("created");
  }

  private void applyLateScans(int scanCount) {
    for (int count = 0; count < scanCount; count += PARCELS_PER_STEP) {
      applyScans(PARCELS_PER_STEP, () -> random.nextInt(parcelCount));
      finishStep();
    }
    printPhase("late scans");
  }

  private void readParcels() {
    ViewReader reader = operator.createViewReader();
    int hotCount = (int) (parcelCount * HOT_SHARE / 2);
    for (int round = 0; round < 2; round++) {
      totals.clear();
      for (int viewIndex = 0; viewIndex < 2; viewIndex++) {
        readView(reader, viewIndex, "hot", () -> parcelCount - 1 - random.nextInt(hotCount));
        readView(reader, viewIndex, "cold", () -> random.nextInt(parcelCount / 2));
      }
    }
    totals.forEach((name, nanos) -> System.out.printf("%s: %d ns%n", name, nanos / READ_COUNT));
    totals.clear();
  }

  private void readView(ViewReader reader, int viewIndex, String kind, IntSupplier parcels) {
    measureTime(
        "%s read of view %d".formatted(kind, viewIndex),
        () -> {
          for (int count = 0; count < READ_COUNT; count++) {
            byte[] key = Workload.PARCELS.getKey(parcels.getAsInt()).getBytes(UTF_8);
            int keyGroup = OperatorDriver.getKeyGroup(key, 0, key.length) % keyGroupCount;
            while (reader.readView(viewIndex, keyGroup, key, 0, key.length)
                == ViewReader.Result.COLD) {
              reader.addColdRecord(readRecord(reader.getMissingRecords().addresses().getFirst()));
            }
            reader.clearColdRecords();
          }
        });
  }

  private void applyScans(int scanCount, IntSupplier parcels) {
    for (int count = 0; count < scanCount; count += OperatorDriver.RECORDS_PER_BATCH) {
      driver.generateBatch(parcels, 1);
      var addresses = new ArrayList<ColdAddress>();
      measureTime("lookahead", () -> driver.visitColdKeys(addresses::add));
      measureTime(
          "load", () -> addresses.forEach(address -> coldKeys.loadKey(readRecord(address))));
      addTotal("loaded keys", addresses.size());
      measureTime("apply", driver::applyBatch);
    }
    addTotal("scans", scanCount);
  }

  private void finishStep() {
    for (long excessBytes = coldKeys.getStatistics().hotBytes() - maxHotBytes; excessBytes > 0; ) {
      excessBytes -= offloadKeys();
    }
    boolean hasCompacted = true;
    while (hasCompacted) {
      hasCompacted = tryCompact();
    }
    if (++stepCount % STEPS_PER_CHECKPOINT == 0) {
      measureTime("checkpoint", this::runCheckpoint);
      segments
          .keySet()
          .retainAll(
              coldKeys.listSegments().stream().map(SegmentUsage::id).collect(Collectors.toSet()));
    }
  }

  /** Returns the memory that it has freed. */
  private long offloadKeys() {
    long startNanos = getCpuNanos();
    int keyGroup = coldKeys.selectOffloadKeyGroup();
    long hotBytes = coldKeys.getHotBytes(keyGroup);
    SegmentBuild build = coldKeys.beginSegment(createSegmentId(), keyGroup);
    build.addOldestKeys(hotBytes / 3, Long.MAX_VALUE);
    addTotal("offload selection", getCpuNanos() - startNanos);
    finishBuild("offload", build);
    return hotBytes - coldKeys.getHotBytes(keyGroup);
  }

  private boolean tryCompact() {
    long startNanos = getCpuNanos();
    List<SegmentUsage> inputs = coldKeys.planCompaction(MAX_COMPACTION_BYTES);
    addTotal("compaction plan", getCpuNanos() - startNanos);
    if (inputs.isEmpty()) {
      return false;
    }
    SegmentBuild build = coldKeys.beginSegment(createSegmentId(), inputs.getFirst().keyGroup());
    inputs.forEach(input -> build.addSegment(input.id(), requireNonNull(segments.get(input.id()))));
    finishBuild("compaction", build);
    inputs.forEach(input -> segments.remove(input.id()));
    return true;
  }

  private void finishBuild(String kind, SegmentBuild build) {
    measureTime(
        kind + " copy",
        () -> {
          runSteps(build::continueCopy);
          segments.put(build.getId(), requireNonNull(build.finishCopy()));
        });
    measureTime(kind + " install", () -> runSteps(build::continueInstall));
    addTotal(kind + " bytes", build.getSizeBytes());
    addTotal(kind + " segments", 1);
  }

  private void runCheckpoint() {
    try (StateSnapshot snapshot =
        operator.snapshot(checkpointId + 1, checkpointId, SnapshotMode.INCREMENTAL)) {
      for (SnapshotBlock block : snapshot.getBlocks()) {
        addTotal(block.isSelfContained() ? "base bytes" : "delta bytes", block.getSizeBytes());
      }
    }
    operator.commit(++checkpointId);
  }

  private ColdRecord readRecord(ColdAddress address) {
    byte[] segment = requireNonNull(segments.get(address.segment()));
    int end = address.offset() + address.length();
    return ColdRecord.parse(address, Arrays.copyOfRange(segment, address.offset(), end));
  }

  private SegmentId createSegmentId() {
    return new SegmentId(checkpointId, random.nextLong());
  }

  private void printPhase(String phase) {
    ColdStatistics cold = coldKeys.getStatistics();
    System.out.printf("%s: %s%n%s%n", phase, cold, operator.getStatistics());
    totals.forEach((name, total) -> System.out.printf("  %-20s %,d%n", name, total));
    totals.clear();
  }

  /** Adds the nanoseconds of this thread's CPU time that {@code action} takes. */
  private void measureTime(String name, Runnable action) {
    long startNanos = getCpuNanos();
    action.run();
    addTotal(name, getCpuNanos() - startNanos);
  }

  private void addTotal(String name, long value) {
    totals.merge(name, value, Long::sum);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static void runSteps(BooleanSupplier step) {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = step.getAsBoolean();
    }
  }
}
