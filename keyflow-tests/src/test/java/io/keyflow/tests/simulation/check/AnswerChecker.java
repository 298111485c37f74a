package io.keyflow.tests.simulation.check;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.Totals;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.worker.task.SourceConfig;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks each answer at the instant at which a worker gives it, against the committed metadata and
 * the input.
 */
public final class AnswerChecker {
  /** What a worker answered for one key of one stage. */
  public record Answer(
      String stage, String key, long attempt, long version, long lagMillis, Totals totals) {}

  /**
   * What a read must be consistent with, as of its start.
   *
   * @param previous the key's latest answer
   * @param checkpoint the activated attempt's latest checkpoint
   */
  public record ReadStart(@Nullable Answer previous, CheckpointContent checkpoint) {}

  private static final long LAG_RESOLUTION_MILLIS = 500;

  /** Covers the simulated clocks' rate errors. */
  private static final double MAX_CLOCK_RATE_RATIO = 1.05;

  /** Five seconds on the fastest simulated clock. */
  private static final long MIN_CALL_WAIT_NANOS = 4_750_000_000L;

  private final EventQueue events;
  private final InputProducer producer;
  private final NavigableMap<Long, AttemptHistory> attempts = new TreeMap<>();
  private final NavigableMap<Long, OwnershipChecker> owners = new TreeMap<>();
  private final Map<List<String>, Answer> latestAnswers = new HashMap<>();
  private final SourceConfig config;

  /** Whether the groups follow a {@code mapAsync} stage. */
  private final boolean hasCalls;

  private final RollbackChecker rollbacks;
  private final Map<Integer, Long> checkpointedOffsets = new HashMap<>();

  private boolean hasWallClockJumped;
  private boolean isHandoffInProgress;

  /** The stages and keys whose lag has been small since the readers of the splits last changed. */
  private final Set<List<String>> confirmedKeys = new HashSet<>();

  private long activatedAttempt;
  private long durableCheckpointId;
  private Map<Integer, Long> durableOffsets = Map.of();
  private long answerCount;

  public AnswerChecker(
      EventQueue events, InputProducer producer, SourceConfig config, boolean hasCalls) {
    this.config = config;
    this.hasCalls = hasCalls;
    rollbacks = new RollbackChecker(events);
    this.events = events;
    this.producer = producer;
    producer
        .getSourceFaults()
        .setFailureListener(
            event -> attempts.values().forEach(attempt -> attempt.addFailedRecord(event)));
  }

  public long getActivatedAttemptNumber() {
    return activatedAttempt;
  }

  public long getAnswerCount() {
    return answerCount;
  }

  /** Returns the number of answers from workers that had not caught up (R4). */
  public long getEarlyAnswerCount() {
    return rollbacks.getEarlyAnswerCount();
  }

  /**
   * The lag of restored state depends on the coordinators' wall clocks until the replay has passed
   * an end.
   */
  public void recordWallClockJump() {
    hasWallClockJumped = true;
  }

  /** The event's key may be held from now on, and its groups may then lack its events. */
  public void recordFailedCall(String stage, InputEvent event) {
    attempts.values().forEach(attempt -> attempt.addFailedCall(stage, event));
  }

  public void checkHeldKey(String stage, String key) {
    events.checkInvariant(
        getActivatedAttempt().mayHoldKey(stage, key),
        () -> "%s of stage %s is held, but no call has failed for it".formatted(key, stage));
  }

  public void recordCommit(ClusterMetadata metadata, CheckpointContent latestCheckpoint) {
    Attempt attempt = metadata.getAttempt();
    isHandoffInProgress = metadata.hasHandoff();
    if (isHandoffInProgress || !attempts.containsKey(attempt.getNumber())) {
      confirmedKeys.clear();
    }
    owners
        .computeIfAbsent(attempt.getNumber(), _ -> new OwnershipChecker(events))
        .recordCommit(metadata);
    long previousCheckpointId = durableCheckpointId;
    durableCheckpointId = MetadataQueries.getDurableCheckpointId(metadata).value();
    if (durableCheckpointId > Math.max(0, previousCheckpointId)
        && isRestoreOfLatestState(metadata, latestCheckpoint)) {
      checkpointedOffsets.clear();
    }
    durableOffsets = latestCheckpoint.offsets();
    latestCheckpoint
        .offsets()
        .forEach((split, offset) -> checkpointedOffsets.merge(split, offset, Math::max));
    for (SplitPosition position :
        AttemptHistory.listInputSplits(metadata.getReplicatedCheckpoint().getInput())) {
      checkpointedOffsets.merge(
          AttemptHistory.parseSplit(position.getId()), position.getNextOffset(), Math::max);
    }
    if (!attempts.containsKey(attempt.getNumber())) {
      var history =
          new AttemptHistory(
              metadata, latestCheckpoint, computeRequiredOffsets(), events.getNowNanos());
      if (attempt.getReplicatedCheckpointId() > 0) {
        history.inheritFailures(attempts.lastEntry().getValue());
      }
      if (!attempts.isEmpty()) {
        history.inheritInputTimes(attempts.lastEntry().getValue());
      }
      attempts.put(attempt.getNumber(), history);
      rollbacks.recordAttemptStart(
          attempt.getNumber(),
          AssignmentUpdates.indexByIncarnation(attempt.getAssignment()).keySet());
    }
    attempts
        .lastEntry()
        .getValue()
        .recordCommit(metadata, latestCheckpoint, events.getWallMillis());
  }

  /** Returns whether a later attempt has had a lease. */
  public boolean isSuperseded(long attempt) {
    return attempt < activatedAttempt;
  }

  /** Returns whether this is the attempt's first lease, which activates it. */
  public boolean recordLease(long attempt) {
    events.checkInvariant(
        attempt >= activatedAttempt,
        () -> "L3: attempt %d got a lease after attempt %d".formatted(attempt, activatedAttempt));
    if (attempt == activatedAttempt) {
      return false;
    }
    activatedAttempt = attempt;
    attempts.headMap(attempt).clear();
    owners.headMap(attempt).clear();
    return true;
  }

  public ReadStart startRead(long incarnation, String stage, String key) {
    AttemptHistory attempt = attempts.get(activatedAttempt);
    return new ReadStart(
        latestAnswers.get(List.of(stage, key)),
        attempt == null
            ? CheckpointContent.EMPTY
            : attempt.getLatestCheckpoint(getActivatedOwners().isOwner(incarnation, key)));
  }

  /** The answer's lag must hold at the true time {@code timeMillis}. */
  public void checkAnswer(long incarnation, ReadStart start, Answer answer, long timeMillis) {
    answerCount++;
    events.checkInvariant(
        answer.attempt() == activatedAttempt,
        () ->
            "P4: %s was given while attempt %d was the activated one"
                .formatted(answer, activatedAttempt));
    getActivatedOwners().checkOwner(incarnation, answer);
    // A saved read can be older than an answer that was given while it waited.
    latestAnswers.merge(
        List.of(answer.stage(), answer.key()),
        answer,
        (known, added) ->
            known.attempt() == added.attempt() && known.version() > added.version()
                ? known
                : added);
    Answer previous = start.previous();
    events.checkInvariant(
        previous == null
            || answer.attempt() > previous.attempt()
            || (answer.version() >= previous.version()
                && answer.totals().count() >= previous.totals().count()),
        () -> "P5: %s followed %s".formatted(answer, previous));

    checkLag(start, answer, timeMillis);
    checkRequiredInput(start, answer);
    Totals maximum = sumEvents(answer, _ -> true);
    events.checkInvariant(
        answer.totals().count() < maximum.count() || answer.totals().hasSameEvents(maximum),
        () -> "P3: %s repeats input, expected at most %s".formatted(answer, maximum));
  }

  /** Q5: the answer has the named records, and those before them that are not held. */
  public void checkPositions(Answer answer, Map<Integer, Long> offsetsBySplit) {
    Totals minimum =
        sumEvents(
            answer,
            event -> {
              long offset = offsetsBySplit.getOrDefault(event.split(), -1L);
              boolean mayBeHeld = mayBeHeldBefore(answer.stage(), event);
              return event.offset() == offset || (event.offset() < offset && !mayBeHeld);
            });
    events.checkInvariant(
        answer.totals().count() > minimum.count() || answer.totals().hasSameEvents(minimum),
        () -> "Q5: %s after %s, expected at least %s".formatted(answer, offsetsBySplit, minimum));
  }

  /** Q6: one of the saved checkpoints has all events of the answer. */
  public void checkSaved(Answer answer, List<CheckpointContent> savedCheckpoints) {
    List<Totals> saved =
        savedCheckpoints.stream()
            .map(content -> sumEvents(answer, event -> content.isApplied(answer.stage(), event)))
            .toList();
    events.checkInvariant(
        saved.stream()
            .anyMatch(
                totals ->
                    answer.totals().count() < totals.count()
                        || answer.totals().hasSameEvents(totals)),
        () -> "Q6: %s is not saved, expected at most %s".formatted(answer, saved));
  }

  /**
   * Follows {@link #checkAnswer}. {@code isCaughtUp} is whether the worker answers for all keys.
   */
  public void checkRollback(long incarnation, Answer answer, boolean isCaughtUp) {
    Totals mayBeHeld = sumEvents(answer, event -> mayBeHeldBefore(answer.stage(), event));
    rollbacks.checkAnswer(incarnation, answer, isCaughtUp, mayBeHeld.count() > 0);
  }

  /**
   * Only an operator's restore of the latest durable state gives up later checkpoints (R2). An
   * imported checkpoint belongs to an attempt without workers.
   */
  private boolean isRestoreOfLatestState(ClusterMetadata metadata, CheckpointContent completed) {
    Attempt attempt = metadata.getAttempt();
    return attempt.getAssignment().getWorkersCount() == 0
        && MetadataQueries.getDurableCheckpoint(metadata).getAttempt() == attempt.getNumber()
        && durableOffsets.entrySet().stream()
            .allMatch(
                split -> completed.offsets().getOrDefault(split.getKey(), 0L) >= split.getValue());
  }

  /** Returns, by split index, the offsets that a new attempt must reach before it answers. */
  long[] computeRequiredOffsets() {
    long[] offsets = producer.getEndOffsets();
    if (config.serveWhileBehind()) {
      Arrays.setAll(offsets, split -> checkpointedOffsets.getOrDefault(split, 0L));
    }
    return offsets;
  }

  private boolean mayBeHeldBefore(String stage, InputEvent event) {
    AttemptHistory attempt = getActivatedAttempt();
    return attempt.mayHoldRecord(event)
        || (!stage.equals(CountingJob.KEY_STAGE)
            && (attempt.mayHoldKey(CountingJob.KEY_STAGE, event.key())
                || producer.getCallService().mayHoldKey(event.key())));
  }

  /**
   * A group lacks what is held before it. Unless checkpoints were lost, it stops waiting for
   * repeated calls after five seconds. Its lag must say so.
   */
  private void checkRequiredInput(ReadStart start, Answer answer) {
    AttemptHistory attempt = getActivatedAttempt();
    boolean mayAwaitCalls =
        hasCalls
            && !answer.stage().equals(CountingJob.KEY_STAGE)
            && config.serveWhileBehind()
            && !attempt.hasCatchUpOffsets()
            && events.getNowNanos() - attempt.getStartNanos() >= MIN_CALL_WAIT_NANOS;
    Totals minimum =
        sumEvents(
            answer,
            event ->
                start.checkpoint().isApplied(answer.stage(), event)
                    || (attempt.isRequired(event)
                        && !mayAwaitCalls
                        && !mayBeHeldBefore(answer.stage(), event)));
    events.checkInvariant(
        answer.totals().count() > minimum.count() || answer.totals().hasSameEvents(minimum),
        () ->
            "R2: %s lacks input from before its attempt or its latest checkpoint, expected at least %s"
                .formatted(answer, minimum));
  }

  /** With {@code source.serve-while-behind: false}, the lag omits held source records. */
  private void checkLag(ReadStart start, Answer answer, long timeMillis) {
    AttemptHistory attempt = getActivatedAttempt();
    List<String> key = List.of(answer.stage(), answer.key());
    boolean isLagConfirmed =
        confirmedKeys.contains(key) || answer.lagMillis() < config.catchUpLag().toMillis();
    if (isLagConfirmed && !isHandoffInProgress && activatedAttempt == attempts.lastKey()) {
      confirmedKeys.add(key);
    }
    long maxInputMillis =
        timeMillis - (long) (answer.lagMillis() * MAX_CLOCK_RATE_RATIO) - LAG_RESOLUTION_MILLIS;
    long minimumCount =
        sumEvents(
                answer,
                event ->
                    start.checkpoint().isApplied(answer.stage(), event)
                        || (attempt.getInputMillis(event, hasCalls) <= maxInputMillis
                            && (config.serveWhileBehind() || !attempt.mayHoldRecord(event))
                            && (isLagConfirmed
                                || (!hasWallClockJumped && attempt.isDated(event.split())))))
            .count();
    events.checkInvariant(
        answer.totals().count() >= minimumCount,
        () ->
            "Q3: %s is staler than its lag, expected at least %d events"
                .formatted(answer, minimumCount));
  }

  private Totals sumEvents(Answer answer, Predicate<InputEvent> filter) {
    return producer.computeTotals(answer.stage(), answer.key(), filter);
  }

  private AttemptHistory getActivatedAttempt() {
    return requireNonNull(attempts.get(activatedAttempt));
  }

  private OwnershipChecker getActivatedOwners() {
    return requireNonNull(owners.get(activatedAttempt));
  }
}
