package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.task.source.SourceLag.BlockingSplit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows how far the splits of one source task and attempt are behind their input (Q3), and
 * whether they have reached the logged positions (R2). It never waits for the source.
 *
 * <p>Invariant: in a recovery, a split counts as more than {@code source.catch-up-lag} behind, on
 * every worker's clock, until the task has passed an end that was observed in this attempt, or its
 * {@link SentPosition}. So a recovery that ends for its small lag has all input that was applied
 * before.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class CatchUpTracker {

  private static final class TrackedSplit {
    final SplitState state;
    final SplitLag lag;
    final HeldRecordTimes heldTimes;
    final long catchUpOffset;
    long endOffset = -1;

    /** Null if another task may have sent more of the split, or once the replay has reached it. */
    @Nullable SentPosition earlierPosition;

    boolean hasReachedEarlierPosition;

    TrackedSplit(SplitState state, SplitLag lag, long catchUpOffset, Clock clock) {
      heldTimes = new HeldRecordTimes(state.getStartPosition(), state.getHeldRecords(), clock);
      this.state = state;
      this.lag = lag;
      this.catchUpOffset = catchUpOffset;
    }

    BlockingSplit describeBlock(long targetOffset) {
      return new BlockingSplit(
          state.getName(), state.getNextOffset(), targetOffset, endOffset < targetOffset);
    }

    /** Returns the time of the first held record, and must precede each advance of {@code lag}. */
    long updateHeldNanos() {
      return heldTimes.updateLimitNanos(lag.getReadUpToNanos());
    }

    boolean isReplayed() {
      return hasReachedEarlierPosition || lag.isConfirmed();
    }

    /** A lower end does not count: a new partition leader's high watermark can be behind. */
    boolean hasReachedCatchUpOffset() {
      return state.getNextOffset() >= catchUpOffset;
    }
  }

  private final List<TrackedSplit> splits = new ArrayList<>();
  private final Clock clock;
  private final SplitStalls stalls;
  private long lagRecordCount;
  private long lagRecordCountNanos;
  private long dueNanos = Progress.UNKNOWN_TIME;
  private long dueMillis;

  /** {@code positions} are the restored positions of {@code states}, in the same order. */
  CatchUpTracker(
      List<SplitPosition> positions,
      List<SplitState> states,
      Clock clock,
      Duration unconfirmedLag,
      SplitStalls stalls) {
    this.clock = clock;
    long startNanos = clock.getElapsedNanos();
    this.stalls = stalls;
    for (int index = 0; index < states.size(); index++) {
      SplitPosition position = positions.get(index);
      long initialNanos = startNanos - unconfirmedLag.toNanos();
      if (position.hasReadUpToMillis()) {
        initialNanos =
            Math.min(initialNanos, clock.convertToElapsedNanos(position.getReadUpToMillis()));
      } else if (position.hasUnreadSinceMillis()) {
        initialNanos =
            Math.min(initialNanos, clock.convertToElapsedNanos(position.getUnreadSinceMillis()));
      }
      var lag = new SplitLag(startNanos, initialNanos, position.hasReadUpToMillis());
      lag.restoreEnds(
          position.getUnreadEndsList(), initialNanos, startNanos - unconfirmedLag.toNanos());
      splits.add(
          new TrackedSplit(
              states.get(index),
              lag,
              position.hasCatchUpOffset() ? position.getCatchUpOffset() : Long.MIN_VALUE,
              clock));
    }
    splits.forEach(this::addRecordTime);
    lagRecordCountNanos = splits.isEmpty() ? Progress.NO_INPUT : Progress.UNKNOWN_TIME;
  }

  /** Lets the replay of these splits end without a reply from the source. */
  void setEarlierPositions(Map<SplitId, SentPosition> positions) {
    for (TrackedSplit split : splits) {
      SentPosition position = positions.get(split.state.getId());
      if (position != null && position.identity().equals(split.state.getIdentity())) {
        split.earlierPosition = position;
      }
    }
  }

  /** Returns the argument of {@link #setEarlierPositions} for the attempt that follows this one. */
  Map<SplitId, SentPosition> listSentPositions() {
    Map<SplitId, SentPosition> positions = new HashMap<>();
    for (TrackedSplit split : splits) {
      SplitState state = split.state;
      if (state.isInterrupted()) {
        continue; // It may have sent records beyond its offset.
      }
      if (split.isReplayed()) {
        positions.put(
            state.getId(),
            new SentPosition(
                state.getIdentity(), state.getNextOffset(), split.lag.getReadUpToNanos()));
      } else if (split.earlierPosition != null) {
        positions.put(state.getId(), split.earlierPosition);
      }
    }
    return positions;
  }

  /**
   * Returns whether the task has sent all that an earlier epoch can have sent of its splits (R4).
   */
  boolean checkReplay() {
    boolean isReplayed = true;
    for (TrackedSplit split : splits) {
      SentPosition earlier = split.earlierPosition;
      if (earlier != null && split.state.getNextOffset() >= earlier.nextOffset()) {
        split.earlierPosition = null;
        split.hasReachedEarlierPosition = true;
        split.updateHeldNanos();
        split.lag.advanceTo(earlier.readUpToNanos());
      }
      isReplayed &= split.isReplayed();
    }
    return isReplayed;
  }

  boolean hasReachedCatchUpOffsets() {
    return splits.stream().allMatch(TrackedSplit::hasReachedCatchUpOffset);
  }

  /** Returns the indexes of the splits that are before their catch-up offsets. */
  int[] listSplitsInCatchUp() {
    return IntStream.range(0, splits.size())
        .filter(index -> !splits.get(index).hasReachedCatchUpOffset())
        .toArray();
  }

  /** Returns whether a split past its catch-up offset is not read up to {@code cutoffNanos}. */
  boolean hasNewInputBacklog(long cutoffNanos) {
    return splits.stream()
        .anyMatch(
            split -> split.hasReachedCatchUpOffset() && split.lag.getReadUpToNanos() < cutoffNanos);
  }

  /** Returns whether the task has passed an end of each split that it observed in this epoch. */
  boolean isConfirmed() {
    for (int index = 0; index < splits.size(); index++) {
      if (!splits.get(index).lag.isConfirmed()) {
        return false;
      }
    }
    return true;
  }

  /** Records what the reader knows after a poll. */
  void sampleReader(SourceReader reader, boolean wasPollEmpty, long nowNanos) {
    for (int index = 0; index < splits.size(); index++) {
      TrackedSplit split = splits.get(index);
      long recordCount = reader.estimateLagRecords(index);
      long ageNanos = reader.getLagAgeNanos(index);
      long nextOffset = split.state.getNextOffset();
      boolean isAtEnd = recordCount == 0 && reader.getPosition(index) == nextOffset;
      split.endOffset = reader.getKnownEndOffset(index);
      if (split.endOffset >= 0) {
        split.state.setEndCheckMillis(clock.convertToClusterMillis(nowNanos - ageNanos));
      }
      split.updateHeldNanos();
      addRecordTime(split);
      split.lag.addSample(nextOffset, isAtEnd, split.endOffset, nowNanos - ageNanos, nowNanos);
      split.state.addSample(
          split.lag.isConfirmed() ? split.lag.getReadUpToNanos() : Long.MIN_VALUE,
          wasPollEmpty
              && recordCount < 0
              && ageNanos == 0
              && reader.getPosition(index) == nextOffset,
          nowNanos);
      List<HeldRecord> heldRecords = split.state.getHeldRecords();
      stalls.addSample(
          index,
          heldRecords.isEmpty() ? nextOffset : heldRecords.getFirst().getOffset(),
          split.state.getReadUpToNanos(),
          split.endOffset >= 0 || recordCount >= 0,
          nowNanos);
    }
    countUnreadRecords(reader, nowNanos);
  }

  void countUnreadRecords(SourceReader reader, long nowNanos) {
    lagRecordCount = 0;
    lagRecordCountNanos = Progress.NO_INPUT;
    for (int index = 0; index < splits.size(); index++) {
      long recordCount = reader.estimateLagRecords(index);
      long ageNanos = reader.getLagAgeNanos(index);
      lagRecordCount +=
          Math.max(0, recordCount) + splits.get(index).state.getBlockedRecords().getRecordCount();
      lagRecordCountNanos =
          Math.min(
              lagRecordCountNanos, recordCount < 0 ? Progress.UNKNOWN_TIME : nowNanos - ageNanos);
    }
  }

  /**
   * Returns the task's {@link Progress#dueMillis}. It rises only with the input, although the drift
   * between the clocks changes the cluster time of an old monotonic time (T1).
   */
  long computeDueMillis() {
    long timeNanos = stalls.computeReadUpToNanos(clock.getElapsedNanos());
    if (timeNanos == Progress.UNKNOWN_TIME || timeNanos == Progress.NO_INPUT) {
      return timeNanos;
    }
    long timeMillis = clock.convertToClusterMillis(timeNanos);
    dueMillis = timeNanos == dueNanos ? Math.min(dueMillis, timeMillis) : timeMillis;
    dueNanos = timeNanos;
    return dueMillis;
  }

  /** Returns the time before the task's first held record, or {@link Progress#NO_INPUT}. */
  long computeHeldNanos() {
    long heldNanos = Progress.NO_INPUT;
    for (TrackedSplit split : splits) {
      heldNanos = Math.min(heldNanos, split.updateHeldNanos());
    }
    return heldNanos;
  }

  SourceLag measureLag() {
    long readUpToNanos = Progress.NO_INPUT;
    BlockingSplit blockingSplit = null;
    BlockingSplit catchUpSplit = null;
    for (TrackedSplit split : splits) {
      long offset = split.state.getNextOffset();
      long targetOffset = split.hasReachedCatchUpOffset() ? split.endOffset : split.catchUpOffset;
      if (offset < targetOffset
          && (blockingSplit == null || split.lag.getReadUpToNanos() < readUpToNanos)) {
        blockingSplit = split.describeBlock(targetOffset);
      }
      if (catchUpSplit == null && !split.hasReachedCatchUpOffset()) {
        catchUpSplit = split.describeBlock(targetOffset);
      }
      readUpToNanos = Math.min(readUpToNanos, split.lag.getReadUpToNanos());
    }
    return new SourceLag(
        lagRecordCount,
        lagRecordCountNanos,
        readUpToNanos,
        catchUpSplit == null ? blockingSplit : catchUpSplit);
  }

  /** Returns the splits' positions, with what a later attempt needs to know of their lag. */
  List<SplitPosition> createPositions() {
    long nowNanos = clock.getElapsedNanos();
    List<SplitPosition> positions = new ArrayList<>();
    for (TrackedSplit split : splits) {
      SplitPosition.Builder position = split.state.createPosition().toBuilder().clearUnreadEnds();
      long boundMillis = clock.convertToClusterMillis(split.lag.getReadUpToNanos());
      if (split.lag.isKnown()) {
        position
            .setReadUpToMillis(boundMillis)
            .clearUnreadSinceMillis()
            .addAllUnreadEnds(split.lag.listUnreadEnds(nowNanos));
      } else {
        position.setUnreadSinceMillis(boundMillis);
      }
      if (position.getHeldRecordsCount() > 0) {
        position.setHeldReadUpToMillis(clock.convertToClusterMillis(split.updateHeldNanos()));
      } else {
        position.clearHeldReadUpToMillis();
      }
      if (split.hasReachedCatchUpOffset()) {
        position.clearCatchUpOffset().clearCatchUpFingerprint();
      }
      position.setStalledMillis(stalls.computeStalledMillis(positions.size(), nowNanos));
      positions.add(position.build());
    }
    return positions;
  }

  private void addRecordTime(TrackedSplit split) {
    if (!split.lag.isKnown() && split.state.getRecordTimeMillis() != Long.MIN_VALUE) {
      split.lag.setRecordTime(clock.convertToElapsedNanos(split.state.getRecordTimeMillis()));
    }
  }
}
