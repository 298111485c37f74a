package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.state.cold.PackCompactionPlanner;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.worker.memory.OffloadPolicy;
import io.keyflow.worker.segment.SegmentStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the offloads and the compactions of one keyed task, in bounded steps. It collects the
 * segments of many key groups in one {@link PendingPack}, because each of them is often small.
 *
 * <p>Thread ownership: the keyed task's thread. No method blocks.
 */
final class SegmentDriver {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(2);

  /** For all tasks of a stage. The throughput comes from overlapping the writes. */
  private static final int MAX_PENDING_COUNT = 16;

  private static final int MIN_TASK_PENDING_COUNT = 4;

  /** Each segment and each input is one call of the disk. */
  private static final int MAX_PACK_SEGMENT_COUNT = 256;

  private static final int MAX_PACK_INPUT_COUNT = 512;

  /**
   * The memory that one pack offloads, and likewise the inputs of its compactions. G1 grows the
   * heap for arrays from 512 KiB on, and most such packs are smaller once they are compressed.
   */
  private static final long MAX_BATCH_BYTES = 768 << 10;

  private static final int MIN_PENDING_BATCH_COUNT = 4;

  private static final long MAX_OFFLOAD_BYTES = 4 << 20;
  private static final int MAX_COMPACTION_BYTES = 16 << 20;

  /** A larger part of a key group makes fewer segments, but includes more recently changed keys. */
  private static final int HOT_BYTES_PER_OFFLOADED_BYTE = 8;

  /** Each segment is a file, so an offload takes up to half of a key group to reach this size. */
  private static final long MIN_OFFLOAD_BYTES = 16 << 10;

  private static final long MEASUREMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long COMPACTION_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long LISTING_INTERVAL_NANOS = MILLISECONDS.toNanos(900);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** The input does not wait for offloads while a write has taken longer than this. */
  private static final long MAX_WRITE_NANOS = SECONDS.toNanos(5);

  private static final long NOT_PAUSED = Long.MAX_VALUE;

  private final LongSupplier nonces;
  private final Runnable wakeUp;
  private final int maxPendingCount;
  private final KeyedOperator operator;
  private final ColdKeys coldKeys;
  private final SegmentStore segments;
  private final Clock clock;
  private final KeyedTaskStatistics statistics;
  private final List<PendingPack> pending = new ArrayList<>();

  /** The inputs of the compactions that free sparse packs, as of the latest listing. */
  private final Queue<List<SegmentUsage>> packCompactions = new ArrayDeque<>();

  /** The last of {@link #pending}, while it takes further segments. */
  private @Nullable PendingPack collectingPack;

  /** The memory that {@link #collectingPack} should offload. */
  private long plannedOffloadBytes;

  // The policy's bounds when that pack was begun.
  private long maxPendingBytes;
  private long batchBytes;

  private @Nullable OffloadPolicy policy;
  private OffloadPolicy.@Nullable Account account;
  private long pauseUpdateNanos = NOT_PAUSED;

  /** What offloads have freed since the latest measurement. */
  private long unmeasuredBytes;

  private long nextMeasurementNanos = Long.MIN_VALUE;
  private long nextListingNanos = Long.MIN_VALUE;
  private long nextOffloadNanos = Long.MIN_VALUE;
  private long nextCompactionNanos = Long.MIN_VALUE;

  SegmentDriver(
      KeyedTask.Definition<?> definition,
      KeyedOperator operator,
      KeyedTaskStatistics statistics,
      Runnable wakeUp) {
    this.statistics = statistics;
    this.wakeUp = wakeUp;
    maxPendingCount = Math.max(MIN_TASK_PENDING_COUNT, MAX_PENDING_COUNT / definition.taskCount());
    this.operator = operator;
    coldKeys = operator.getColdKeys();
    segments = definition.segments();
    clock = definition.clock();
    nonces = definition.segmentNonces();
  }

  /** Continues in a new epoch. A handoff keeps the segments of the key groups that stay. */
  void startEpoch(OffloadPolicy nextPolicy) {
    policy = nextPolicy;
    account = nextPolicy.openAccount();
    pauseUpdateNanos = NOT_PAUSED;
    measureState();
  }

  /** Updates the task's statistics, and with them its part of the policy. */
  void measureState() {
    statistics.setStateStatistics(operator.getStatistics());
    statistics.setColdStatistics(coldKeys.getStatistics());
    unmeasuredBytes = 0;
    if (account != null) {
      account.setSizes(
          statistics.getStateStatistics().stateBytes(), statistics.getColdStatistics().hotBytes());
      account.setPendingBytes(sumOffloadBytes());
    }
  }

  /** Updates {@link KeyedTaskStatistics#getSegments} about once a second. */
  void listSegmentsIfDue() {
    long nowNanos = clock.getElapsedNanos();
    if (statistics.getSegments() == null || nowNanos >= nextListingNanos) {
      nextListingNanos = nowNanos + LISTING_INTERVAL_NANOS;
      List<SegmentUsage> listed = coldKeys.listSegments();
      statistics.setSegments(listed);
      packCompactions.clear();
      packCompactions.addAll(PackCompactionPlanner.planCompactions(listed));
    }
  }

  /** Returns whether the state grows faster than offloads free it, while those make progress. */
  boolean isOffloadBehind() {
    return policy != null && policy.isInputTooFast();
  }

  /** Returns whether the input must wait for offloads, and measures for how long it does. */
  boolean updateInputPause() {
    boolean isPaused = isOffloadBehind();
    if (isPaused || pauseUpdateNanos != NOT_PAUSED) {
      long nowNanos = clock.getElapsedNanos();
      statistics.addInputPause(nowNanos - Math.min(nowNanos, pauseUpdateNanos));
      pauseUpdateNanos = isPaused ? nowNanos : NOT_PAUSED;
    }
    return isPaused;
  }

  /**
   * Does a bounded amount of work, and returns the result of {@link Tasklet#runStep}.
   *
   * @param mayBegin false defers new segments, so that they do not compete with a replay
   */
  long runStep(boolean mayBegin) {
    if (policy == null || account == null) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    long nowNanos = clock.getElapsedNanos();
    boolean hasWork = !pending.isEmpty() && advancePacks(nowNanos + STEP_NANOS);
    if (unmeasuredBytes > 0 && nowNanos >= nextMeasurementNanos) {
      nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL_NANOS;
      measureState();
    }
    // A job that fits never asks the segment store, which therefore stays idle.
    boolean isAboveTarget = policy.isAboveTarget();
    boolean canOffload = isAboveTarget && nowNanos >= nextOffloadNanos && segments.canWrite();
    boolean isStalled =
        !pending.isEmpty() && nowNanos - pending.getFirst().getStartNanos() > MAX_WRITE_NANOS;
    account.setCanOffload(!isAboveTarget || (canOffload && !isStalled));
    if (collectingPack == null && mayBegin && pending.size() < maxPendingCount) {
      beginPack(policy, canOffload && account.computeExcessBytes() > 0, nowNanos);
    }
    if (collectingPack != null) {
      hasWork |= collectSegments(collectingPack, nowNanos);
    }
    if (hasWork) {
      return Tasklet.RUN_AGAIN;
    }
    return unmeasuredBytes > 0 ? MEASUREMENT_INTERVAL_NANOS : Tasklet.WAIT_FOR_WAKE_UP;
  }

  private void beginPack(OffloadPolicy limits, boolean hasExcess, long nowNanos) {
    if (!hasExcess && statistics.getColdStatistics().segmentCount() == 0) {
      return;
    }
    maxPendingBytes = limits.getMaxPendingBytes();
    batchBytes = Math.min(MAX_BATCH_BYTES, maxPendingBytes / MIN_PENDING_BATCH_COUNT);
    boolean needsOffload = hasExcess && sumOffloadBytes() < maxPendingBytes;
    if (needsOffload || mayCompact(nowNanos)) {
      plannedOffloadBytes = needsOffload ? batchBytes : 0;
      var id = new SegmentId(operator.getLastCheckpointId(), nonces.getAsLong());
      collectingPack = new PendingPack(id, nowNanos, coldKeys, segments, statistics, wakeUp);
      pending.add(collectingPack);
    }
  }

  /** Returns whether the pack has any segment, and so more work. */
  private boolean collectSegments(PendingPack pack, long nowNanos) {
    boolean isCollecting;
    long endNanos = clock.getElapsedNanos() + STEP_NANOS;
    do {
      isCollecting =
          pack.getSegmentCount() < MAX_PACK_SEGMENT_COUNT
              && (tryAddCompaction(pack, nowNanos) || tryAddOffload(pack, nowNanos));
    } while (isCollecting && clock.getElapsedNanos() < endNanos);
    if (!isCollecting) {
      collectingPack = null;
      if (pack.getSegmentCount() == 0) {
        pending.remove(pack);
      } else {
        pack.finishCollection();
      }
    }
    updatePendingBytes();
    return pack.getSegmentCount() > 0;
  }

  /**
   * Compactions come first, or a lasting offload would let the segments multiply. They offload too,
   * which saves a file. They leave half of the pack to offloads that the input may wait for.
   */
  private boolean tryAddCompaction(PendingPack pack, long nowNanos) {
    if (pack.getInputBytes() >= batchBytes
        || pack.getInputCount() >= MAX_PACK_INPUT_COUNT
        || (plannedOffloadBytes > 0 && pack.getSegmentCount() >= MAX_PACK_SEGMENT_COUNT / 2)
        || !mayCompact(nowNanos)) {
      return false;
    }
    List<SegmentUsage> inputs = planCompaction();
    if (inputs.isEmpty()) {
      nextCompactionNanos = nowNanos + COMPACTION_INTERVAL_NANOS;
      return false;
    }
    int keyGroup = inputs.getFirst().keyGroup();
    pack.addSegment(keyGroup, inputs, computeOffloadBytes(pack, keyGroup));
    return true;
  }

  private boolean tryAddOffload(PendingPack pack, long nowNanos) {
    if (pack.getOffloadBytes() >= plannedOffloadBytes) {
      return false;
    }
    int keyGroup = coldKeys.selectOffloadKeyGroup();
    if (keyGroup == ColdKeys.NO_KEY_GROUP) {
      if (pending.size() == 1 && pack.getSegmentCount() == 0) {
        nextOffloadNanos = nowNanos + RETRY_DELAY_NANOS;
      }
      return false;
    }
    pack.addSegment(keyGroup, List.of(), computeOffloadBytes(pack, keyGroup));
    return true;
  }

  private long computeOffloadBytes(PendingPack pack, int keyGroup) {
    if (pack.getOffloadBytes() >= plannedOffloadBytes) {
      return 0;
    }
    long hotBytes = coldKeys.getHotBytes(keyGroup);
    return Math.clamp(
        hotBytes / HOT_BYTES_PER_OFFLOADED_BYTE,
        Math.clamp(hotBytes / 2, 1, MIN_OFFLOAD_BYTES),
        MAX_OFFLOAD_BYTES);
  }

  private boolean mayCompact(long nowNanos) {
    return nowNanos >= nextCompactionNanos
        && statistics.getColdStatistics().segmentCount() > 0
        && segments.canCompact()
        && pending.stream().mapToLong(PendingPack::getInputBytes).sum() < maxPendingBytes;
  }

  /** Returns the input of the next compaction, or nothing if none is due. */
  private List<SegmentUsage> planCompaction() {
    while (!packCompactions.isEmpty()) {
      List<SegmentUsage> inputs = packCompactions.remove();
      if (coldKeys.isIdle(inputs.getFirst().keyGroup())) {
        return inputs.subList(0, countFittingInputs(inputs, batchBytes));
      }
    }
    return coldKeys.planCompaction(MAX_COMPACTION_BYTES);
  }

  private static int countFittingInputs(List<SegmentUsage> inputs, long maxBytes) {
    int count = 0;
    for (long sumBytes = 0; count < inputs.size() && sumBytes < maxBytes; count++) {
      sumBytes += inputs.get(count).sizeBytes();
    }
    return count;
  }

  /** Returns whether a pack can continue without a wait. */
  private boolean advancePacks(long endNanos) {
    boolean hasWork = false;
    for (PendingPack pack : pending) {
      while (!hasWork && pack.canAdvance()) {
        pack.advance();
        hasWork = clock.getElapsedNanos() >= endNanos;
      }
      if (pack.isEnded()) {
        recordEnd(pack);
      }
    }
    if (pending.removeIf(PendingPack::isEnded)) {
      updatePendingBytes();
    }
    return hasWork;
  }

  private void recordEnd(PendingPack pack) {
    long retryNanos = clock.getElapsedNanos() + RETRY_DELAY_NANOS;
    if (pack.hasFailedRead() || pack.hasFailedWrite()) {
      nextCompactionNanos = retryNanos;
    }
    if (pack.hasFailedWrite()) {
      nextOffloadNanos = retryNanos;
    } else {
      unmeasuredBytes += Math.max(1, pack.getOffloadBytes());
    }
  }

  private void updatePendingBytes() {
    if (account != null) {
      account.setPendingBytes(unmeasuredBytes + sumOffloadBytes());
    }
  }

  private long sumOffloadBytes() {
    long sumBytes = 0;
    for (PendingPack pack : pending) {
      sumBytes += pack.getOffloadBytes();
    }
    return sumBytes;
  }
}
