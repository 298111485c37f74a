package io.keyflow.worker.task.keyed;

import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.SegmentBuild;
import io.keyflow.worker.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds one object of the store, from one segment for each of its key groups: COLLECTING → READING
 * (the inputs of compactions) → COPYING → WRITING → INSTALLING → ENDED. A failed read, a rollback
 * and the departure of a key group discard single segments in any phase, and a failed write all.
 *
 * <p>Invariant (K13): no stub refers to a segment before the store has it.
 *
 * <p>Thread ownership: the keyed task's thread. No method blocks.
 */
final class PendingPack {
  private static final Logger LOG = LoggerFactory.getLogger(PendingPack.class);

  private enum Phase {
    COLLECTING,
    READING,
    COPYING,
    WRITING,
    INSTALLING,
    ENDED
  }

  private record Member(
      SegmentBuild build, List<SegmentUsage> inputs, List<CompletableFuture<byte[]>> reads) {}

  private final SegmentId id;
  private final long startNanos;
  private final ColdKeys coldKeys;
  private final SegmentStore segments;
  private final KeyedTaskStatistics statistics;
  private final Runnable wakeUp;
  private final List<Member> members = new ArrayList<>();
  private CompletableFuture<?> awaited = CompletableFuture.completedFuture(true);
  private Phase phase = Phase.COLLECTING;
  private int memberIndex;
  private long offloadBytes;
  private long inputBytes;
  private int inputCount;
  private boolean hasFailedRead;
  private boolean hasFailedWrite;

  PendingPack(
      SegmentId id,
      long startNanos,
      ColdKeys coldKeys,
      SegmentStore segments,
      KeyedTaskStatistics statistics,
      Runnable wakeUp) {
    this.id = id;
    this.startNanos = startNanos;
    this.coldKeys = coldKeys;
    this.segments = segments;
    this.statistics = statistics;
    this.wakeUp = wakeUp;
  }

  long getStartNanos() {
    return startNanos;
  }

  int getSegmentCount() {
    return members.size();
  }

  /** Returns the memory that the installation is expected to free. */
  long getOffloadBytes() {
    return offloadBytes;
  }

  long getInputBytes() {
    return inputBytes;
  }

  int getInputCount() {
    return inputCount;
  }

  boolean isEnded() {
    return phase == Phase.ENDED;
  }

  boolean hasFailedRead() {
    return hasFailedRead;
  }

  boolean hasFailedWrite() {
    return hasFailedWrite;
  }

  /**
   * Adds a segment for a key group that has no pending one, with the live records of {@code inputs}
   * and its least recently changed keys of about {@code hotBytes}.
   */
  void addSegment(int keyGroup, List<SegmentUsage> inputs, long hotBytes) {
    SegmentBuild build = coldKeys.beginSegment(id, keyGroup);
    if (hotBytes > 0) {
      build.addOldestKeys(hotBytes, Long.MAX_VALUE);
    }
    members.add(
        new Member(
            build, inputs, new ArrayList<>(inputs.stream().map(segments::readSegment).toList())));
    offloadBytes += hotBytes;
    inputBytes += inputs.stream().mapToLong(SegmentUsage::sizeBytes).sum();
    inputCount += inputs.size();
  }

  void finishCollection() {
    phase = Phase.READING;
    awaitResult(
        CompletableFuture.allOf(
            members.stream()
                .flatMap(member -> member.reads().stream())
                .toArray(CompletableFuture<?>[]::new)));
  }

  boolean canAdvance() {
    return phase != Phase.COLLECTING && phase != Phase.ENDED && awaited.isDone();
  }

  /** Does a bounded amount of work. {@link #canAdvance} must be true. */
  void advance() {
    switch (phase) {
      case READING -> {
        addInputs(members.get(memberIndex));
        selectNextMember(Phase.COPYING);
      }
      case COPYING -> {
        if (!continueCopy(members.get(memberIndex).build())) {
          selectNextMember(Phase.WRITING);
        }
        if (phase == Phase.WRITING) {
          writeSegments();
        }
      }
      case WRITING -> {
        hasFailedWrite = awaited.isCompletedExceptionally();
        if (hasFailedWrite) {
          members.forEach(member -> member.build().discard());
        }
        phase = hasFailedWrite ? Phase.ENDED : Phase.INSTALLING;
      }
      case INSTALLING -> {
        if (!members.get(memberIndex).build().continueInstall()) {
          selectNextMember(Phase.ENDED);
        }
      }
      case COLLECTING, ENDED ->
          throw new IllegalStateException(
              "Pack %s cannot advance in phase %s".formatted(id, phase));
    }
  }

  private void selectNextMember(Phase nextPhase) {
    if (++memberIndex == members.size()) {
      memberIndex = 0;
      phase = nextPhase;
    }
  }

  private void addInputs(Member member) {
    if (member.reads().stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
      hasFailedRead = true;
      member.build().discard();
    } else {
      try {
        for (int index = 0; index < member.inputs().size(); index++) {
          member
              .build()
              .addSegment(member.inputs().get(index).id(), member.reads().get(index).join());
        }
      } catch (CorruptSegmentException e) {
        discardCompaction(member.build(), e);
      }
    }
    member.reads().clear();
  }

  private boolean continueCopy(SegmentBuild build) {
    try {
      return build.continueCopy();
    } catch (CorruptSegmentException e) {
      discardCompaction(build, e);
      return false;
    }
  }

  private void discardCompaction(SegmentBuild build, CorruptSegmentException failure) {
    LOG.warn("Cannot compact key group {}: {}", build.getKeyGroup(), failure.getMessage());
    hasFailedRead = true;
    build.discard();
  }

  private void writeSegments() {
    List<Segment> copies = SegmentBuild.finishCopies(members.stream().map(Member::build).toList());
    if (copies.isEmpty()) {
      phase = Phase.ENDED;
      return;
    }
    for (Member member : members) {
      statistics.addSegmentBytes(member.build().getSizeBytes(), !member.inputs().isEmpty());
    }
    awaitResult(segments.writeSegments(copies));
  }

  private void awaitResult(CompletableFuture<?> result) {
    awaited = result;
    var _ = result.whenComplete((_, _) -> wakeUp.run());
  }
}
