package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.SegmentBuild;
import io.keyflow.worker.memory.OffloadPolicy;
import io.keyflow.worker.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the offloads and the compactions of one keyed task, in bounded steps. Each builds one
 * segment: READING (a compaction's input) → COPYING → WRITING → INSTALLING. A failed read or write,
 * a rollback, and the departure of the key group discard it in any phase.
 *
 * <p>Invariant (K13): no stub refers to a segment before the store has it.
 *
 * <p>Thread ownership: the keyed task's thread. No method blocks.
 */
final class SegmentDriver {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDriver.class);
  private static final long STEP_NANOS = MILLISECONDS.toNanos(2);

  /**
   * For all tasks of a stage. A key group's segment is often small, so the throughput comes from
   * overlapping the writes.
   */
  private static final int MAX_PENDING_COUNT = 32;

  private static final int MIN_TASK_PENDING_COUNT = 4;
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final long MAX_OFFLOAD_BYTES = 4 << 20;
  private static final int MAX_COMPACTION_BYTES = 16 << 20;

  /** A larger part of a key group makes fewer segments, but includes more recently changed keys. */
  private static final int HOT_BYTES_PER_OFFLOADED_BYTE = 2;

  private static final long MEASUREMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long COMPACTION_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long LISTING_INTERVAL_NANOS = MILLISECONDS.toNanos(900);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** The input does not wait for offloads while a write has taken longer than this. */
  private static final long MAX_WRITE_NANOS = SECONDS.toNanos(5);

  private static final long NOT_PAUSED = Long.MAX_VALUE;

  private enum Phase {
    READING,
    COPYING,
    WRITING,
    INSTALLING,
    ENDED
  }

  private static final class PendingSegment {
    final SegmentBuild build;
    final List<SegmentUsage> inputs;
    final long startNanos;
    long offloadBytes;
    List<CompletableFuture<byte[]>> reads = List.of();
    CompletableFuture<?> awaited = CompletableFuture.completedFuture(true);
    Phase phase = Phase.READING;

    PendingSegment(SegmentBuild build, List<SegmentUsage> inputs, long startNanos) {
      this.build = build;
      this.inputs = inputs;
      this.startNanos = startNanos;
    }

    boolean isCompaction() {
      return !inputs.isEmpty();
    }
  }

  private final LongSupplier nonces;
  private final Runnable wakeUp;
  private final int maxPendingCount;
  private final KeyedOperator operator;
  private final ColdKeys coldKeys;
  private final SegmentStore segments;
  private final Clock clock;
  private final KeyedTaskStatistics statistics;
  private final List<PendingSegment> pending = new ArrayList<>();
  private @Nullable OffloadPolicy policy;
  private OffloadPolicy.@Nullable Account account;
  private long pauseUpdateNanos = NOT_PAUSED;

  /** What offloads have freed since the latest measurement. */
  private long unmeasuredBytes;

  private long nextMeasurementNanos = Long.MIN_VALUE;
  private long nextListingNanos = Long.MIN_VALUE;
  private boolean wasCompaction;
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
      statistics.setSegments(coldKeys.listSegments());
    }
  }

  /** Returns whether the input must wait for offloads, and measures for how long it does. */
  boolean updateInputPause() {
    boolean isPaused = policy != null && policy.isInputTooFast();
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
    boolean hasWork = !pending.isEmpty() && advanceSegments(nowNanos + STEP_NANOS);
    if (unmeasuredBytes > 0 && nowNanos >= nextMeasurementNanos) {
      nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL_NANOS;
      measureState();
    }
    // A job that fits never asks the segment store, which therefore stays idle.
    boolean isAboveTarget = policy.isAboveTarget();
    boolean canOffload = isAboveTarget && nowNanos >= nextOffloadNanos && segments.canWrite();
    boolean isStalled =
        !pending.isEmpty() && nowNanos - pending.getFirst().startNanos > MAX_WRITE_NANOS;
    account.setCanOffload(!isAboveTarget || (canOffload && !isStalled));
    if (!hasWork && mayBegin) {
      hasWork = tryBeginSegment(canOffload && account.computeExcessBytes() > 0, nowNanos);
    }
    if (hasWork) {
      return Tasklet.RUN_AGAIN;
    }
    return unmeasuredBytes > 0 ? MEASUREMENT_INTERVAL_NANOS : Tasklet.WAIT_FOR_WAKE_UP;
  }

  /**
   * Compactions come first, or a lasting offload would let the segments multiply. They offload too,
   * which saves a write to the store.
   */
  private boolean tryBeginSegment(boolean needsOffload, long nowNanos) {
    if (pending.size() >= maxPendingCount || sumOffloadBytes() >= MAX_PENDING_BYTES) {
      return false;
    }
    // A paused input adds no garbage, and a compaction's key group may have little to offload.
    boolean defersCompaction = needsOffload && pauseUpdateNanos != NOT_PAUSED && wasCompaction;
    List<SegmentUsage> inputs = defersCompaction ? List.of() : planCompaction(nowNanos);
    wasCompaction = !inputs.isEmpty();
    if (inputs.isEmpty() && !needsOffload) {
      return false;
    }
    int keyGroup =
        inputs.isEmpty() ? coldKeys.selectOffloadKeyGroup() : inputs.getFirst().keyGroup();
    if (keyGroup == ColdKeys.NO_KEY_GROUP) {
      nextOffloadNanos = pending.isEmpty() ? nowNanos + RETRY_DELAY_NANOS : nextOffloadNanos;
      return false;
    }

    var id = new SegmentId(operator.getLastCheckpointId(), nonces.getAsLong());
    var segment = new PendingSegment(coldKeys.beginSegment(id, keyGroup), inputs, nowNanos);
    pending.add(segment);
    if (needsOffload) {
      segment.offloadBytes =
          Math.clamp(
              coldKeys.getHotBytes(keyGroup) / HOT_BYTES_PER_OFFLOADED_BYTE, 1, MAX_OFFLOAD_BYTES);
      segment.build.addOldestKeys(segment.offloadBytes, Long.MAX_VALUE);
      updatePendingBytes();
    }
    if (segment.isCompaction()) {
      segment.reads = inputs.stream().map(segments::readSegment).toList();
      awaitResult(
          segment, CompletableFuture.allOf(segment.reads.toArray(CompletableFuture<?>[]::new)));
    }
    return true;
  }

  /** Returns the input of the next compaction, or nothing if none should begin now. */
  private List<SegmentUsage> planCompaction(long nowNanos) {
    if (nowNanos < nextCompactionNanos
        || statistics.getColdStatistics().segmentCount() == 0
        || !segments.canCompact()) {
      return List.of();
    }
    int compactionCount = 0;
    long inputBytes = 0;
    for (PendingSegment segment : pending) {
      compactionCount += segment.isCompaction() ? 1 : 0;
      for (SegmentUsage input : segment.inputs) {
        inputBytes += input.sizeBytes();
      }
    }
    if (compactionCount >= maxPendingCount / 2 || inputBytes >= MAX_PENDING_BYTES) {
      return List.of();
    }
    List<SegmentUsage> inputs = coldKeys.planCompaction(MAX_COMPACTION_BYTES);
    if (inputs.isEmpty()) {
      nextCompactionNanos = nowNanos + COMPACTION_INTERVAL_NANOS;
    }
    return inputs;
  }

  /** Returns whether a segment can continue without a wait. */
  private boolean advanceSegments(long endNanos) {
    boolean hasWork = false;
    for (PendingSegment segment : pending) {
      while (!hasWork && segment.phase != Phase.ENDED && segment.awaited.isDone()) {
        try {
          advanceSegment(segment);
        } catch (CorruptSegmentException e) {
          LOG.warn("Cannot compact key group {}: {}", segment.build.getKeyGroup(), e.getMessage());
          discardSegment(segment);
        }
        hasWork = clock.getElapsedNanos() >= endNanos;
      }
    }
    if (pending.removeIf(segment -> segment.phase == Phase.ENDED)) {
      updatePendingBytes();
    }
    return hasWork;
  }

  private void advanceSegment(PendingSegment segment) {
    if (segment.build.isDiscarded()) {
      segment.phase = Phase.ENDED;
      return;
    }
    if (segment.awaited.isCompletedExceptionally()) {
      discardSegment(segment);
      return;
    }
    switch (segment.phase) {
      case READING -> {
        for (int index = 0; index < segment.inputs.size(); index++) {
          segment.build.addSegment(segment.inputs.get(index).id(), segment.reads.get(index).join());
        }
        segment.reads = List.of();
        segment.phase = Phase.COPYING;
      }
      case COPYING -> {
        if (!segment.build.continueCopy()) {
          writeSegment(segment);
        }
      }
      case WRITING -> segment.phase = Phase.INSTALLING;
      case INSTALLING -> {
        if (!segment.build.continueInstall()) {
          unmeasuredBytes += Math.max(1, segment.offloadBytes);
          segment.phase = Phase.ENDED;
        }
      }
      case ENDED ->
          throw new IllegalStateException("Segment " + segment.build.getId() + " has ended");
    }
  }

  private void writeSegment(PendingSegment segment) {
    byte[] bytes = segment.build.finishCopy();
    if (bytes == null) {
      segment.phase = Phase.ENDED;
      return;
    }
    statistics.addSegmentBytes(bytes.length, segment.isCompaction());
    segment.phase = Phase.WRITING;
    awaitResult(
        segment, segments.writeSegment(segment.build.getId(), segment.build.getKeyGroup(), bytes));
  }

  private void discardSegment(PendingSegment segment) {
    segment.build.discard();
    segment.phase = Phase.ENDED;
    nextCompactionNanos = clock.getElapsedNanos() + RETRY_DELAY_NANOS;
    if (!segment.isCompaction()) {
      nextOffloadNanos = nextCompactionNanos;
    }
  }

  private void awaitResult(PendingSegment segment, CompletableFuture<?> result) {
    segment.awaited = result;
    var _ = result.whenComplete((_, _) -> wakeUp.run());
  }

  private void updatePendingBytes() {
    if (account != null) {
      account.setPendingBytes(unmeasuredBytes + sumOffloadBytes());
    }
  }

  private long sumOffloadBytes() {
    long sumBytes = 0;
    for (PendingSegment segment : pending) {
      sumBytes += segment.offloadBytes;
    }
    return sumBytes;
  }
}
