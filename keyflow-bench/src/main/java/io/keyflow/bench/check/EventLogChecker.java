package io.keyflow.bench.check;

import static java.util.stream.Collectors.groupingBy;

import io.keyflow.bench.check.Violations.Promise;
import io.keyflow.routing.KeyGroups;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks P1 and P2, P4 through {@link HandoffLog}, and that no leader forgets what an earlier one
 * reported. Leaders' events are replayed in the order of (term, sequence), which needs no clock.
 *
 * <p>A leader can die between a commit and its event, so each election may reveal progress that no
 * event showed. After a gap in a term's sequence numbers, checks that need every event are skipped
 * for the rest of that term.
 */
public final class EventLogChecker {
  private final Violations violations;
  private final Map<Long, Event> attemptStarts = new HashMap<>();
  private final Set<String> acknowledgedWorkers = new HashSet<>();
  private final CheckpointMembers members = new CheckpointMembers();
  private final Set<Long> incompleteAttempts = new HashSet<>();
  private Set<String> requiredWorkers = Set.of();
  private @Nullable Event previous;
  private @Nullable Event trigger;
  private boolean termHasGap;
  private long maxAllocatedId = -1;
  private long latestCompletedId = -1;

  /** The replicated checkpoint that an attempt may restore, or 0. */
  private long restorableReplicatedId;

  /** No checkpoint up to this ID can be replicated any more. */
  private long maxReplicatedId;

  /** Whether every attempt since {@link #trigger} has restored a checkpoint that contains it. */
  private boolean isTriggerValid;

  private long currentAttempt;
  private long maxEpoch;

  private EventLogChecker(Violations violations) {
    this.violations = violations;
  }

  /**
   * Checks the events of all nodes of one cluster, given in any order, and the answers that came
   * from several owners of a key.
   */
  public static void checkEvents(List<Event> events, Violations violations) {
    var checker = new EventLogChecker(violations);
    Set<String> leaders = new HashSet<>();
    events.stream()
        .filter(event -> event.type().equals("leader_elected"))
        .forEach(event -> leaders.add(event.node()));
    events.stream()
        .filter(event -> event.term() > 0 && leaders.contains(event.node()))
        .sorted(Comparator.comparingLong(Event::term).thenComparingLong(Event::sequence))
        .forEach(checker::applyLeaderEvent);
    events.stream()
        .filter(event -> event.type().equals("attempt_restored"))
        .collect(groupingBy(Event::attempt))
        .values()
        .forEach(checker::checkRestores);
    new HandoffLog(events, checker.incompleteAttempts, violations)
        .checkAnswers(violations.takeOwnerHistories());
    violations.getRolledBackReads().checkReads(events, violations);
  }

  private void applyLeaderEvent(Event event) {
    boolean isNewTerm = previous == null || previous.term() != event.term();
    boolean followsGap;
    if (previous == null || isNewTerm) {
      followsGap = !event.type().equals("leader_elected");
      termHasGap = followsGap;
    } else {
      checkCondition(
          previous.node().equals(event.node()),
          Promise.P6,
          event,
          "the term has another leader, " + previous.node());
      followsGap = event.sequence() != previous.sequence() + 1;
      termHasGap |= followsGap;
    }
    if (followsGap || (isNewTerm && event.attempt() != currentAttempt)) {
      members.forgetMembers();
    }
    if (isNewTerm || termHasGap) {
      incompleteAttempts.add(currentAttempt);
      incompleteAttempts.add(event.attempt());
    }
    previous = event;
    members.applyEvent(event);
    switch (event.type()) {
      case "leader_elected" -> applyElection(event);
      case "checkpoint_triggered" -> {
        allocateId(event);
        awaitAcknowledgements(event);
      }
      case "checkpoint_adopted" -> awaitAcknowledgements(event);
      case "checkpoint_acknowledged" -> {
        if (matchesTrigger(event)) {
          acknowledgedWorkers.add(String.valueOf(event.worker()));
        }
      }
      case "checkpoint_completed" -> applyCompletion(event);
      case "checkpoint_replicated" -> applyReplication(event);
      case "checkpoint_imported" -> {
        allocateId(event);
        latestCompletedId = event.checkpointId();
      }
      case "attempt_started" -> applyAttemptStart(event);
      case "handoff_started" -> applyHandoffStart(event);
      default -> {}
    }
  }

  private void applyElection(Event event) {
    checkCondition(
        event.completedCheckpointId() >= latestCompletedId && event.attempt() >= currentAttempt,
        Promise.P6,
        event,
        "it starts from checkpoint %d, but earlier leaders reached checkpoint %d and attempt %d"
            .formatted(event.completedCheckpointId(), latestCompletedId, currentAttempt));
    checkCondition(
        event.attempt() > currentAttempt
            || event.replicatedCheckpointId() >= restorableReplicatedId,
        Promise.P6,
        event,
        "its replicated checkpoint is %d, but an earlier leader reached %d in that attempt"
            .formatted(event.replicatedCheckpointId(), restorableReplicatedId));
    latestCompletedId = event.completedCheckpointId();
    restorableReplicatedId = event.replicatedCheckpointId();
    maxReplicatedId = Math.max(maxReplicatedId, restorableReplicatedId);
    maxAllocatedId = Math.max(maxAllocatedId, latestCompletedId);
    currentAttempt = event.attempt();
  }

  /** A leader that adopts its predecessor's checkpoint needs every acknowledgement again. */
  private void awaitAcknowledgements(Event event) {
    trigger = event;
    isTriggerValid = event.attempt() == currentAttempt;
    requiredWorkers = members.getRequiredWorkers(event.checkpointId(), latestCompletedId);
    acknowledgedWorkers.clear();
  }

  private void allocateId(Event event) {
    checkCondition(
        event.checkpointId() > maxAllocatedId
            && (maxReplicatedId == 0 || event.checkpointId() > maxReplicatedId),
        Promise.P2,
        event,
        "checkpoint ID %d was used before".formatted(Math.max(maxAllocatedId, maxReplicatedId)));
    maxAllocatedId = Math.max(maxAllocatedId, event.checkpointId());
  }

  private void applyCompletion(Event event) {
    checkCondition(
        event.checkpointId() > latestCompletedId,
        Promise.P2,
        event,
        "checkpoint %d had already completed".formatted(latestCompletedId));
    latestCompletedId = event.checkpointId();
    if (termHasGap) {
      return;
    }
    checkCondition(
        isTriggerValid,
        Promise.P1,
        event,
        "attempt %d does not contain it".formatted(currentAttempt));
    boolean isAcknowledged =
        trigger != null
            && matchesTrigger(event)
            && acknowledgedWorkers.size() == trigger.workerCount()
            && acknowledgedWorkers.containsAll(requiredWorkers);
    checkCondition(
        isAcknowledged,
        Promise.P1,
        event,
        "only %d workers acknowledged it in that attempt"
            .formatted(matchesTrigger(event) ? acknowledgedWorkers.size() : 0));
  }

  private void applyReplication(Event event) {
    long id = event.checkpointId();
    checkCondition(
        id > maxReplicatedId,
        Promise.P2,
        event,
        "checkpoint %d was replicated or cancelled before".formatted(maxReplicatedId));
    maxReplicatedId = Math.max(maxReplicatedId, id);

    restorableReplicatedId = id;
    if (termHasGap) {
      return;
    }
    checkCondition(
        event.attempt() == currentAttempt,
        Promise.P1,
        event,
        "the current attempt is " + currentAttempt);
    int requiredCount = members.getRequiredWorkers(id, latestCompletedId).size();
    checkCondition(
        event.workerCount() >= requiredCount,
        Promise.P1,
        event,
        "only %d of %d workers acknowledged it".formatted(event.workerCount(), requiredCount));
  }

  private void applyAttemptStart(Event event) {
    checkCondition(
        event.attempt() > currentAttempt,
        Promise.P4,
        event,
        "attempt %d had already started".formatted(currentAttempt));
    long restoredId = event.restoredCheckpointId();
    checkCondition(
        restoredId == latestCompletedId
            || (restoredId > latestCompletedId
                && (termHasGap || restoredId == restorableReplicatedId)),
        Promise.P1,
        event,
        "it restores checkpoint %d, but the latest durable one is %d and the latest replicated one %d"
            .formatted(restoredId, latestCompletedId, restorableReplicatedId));
    restorableReplicatedId = event.restoresReplicatedCheckpoint() ? restoredId : 0;
    maxReplicatedId = Math.max(maxReplicatedId, maxAllocatedId);
    isTriggerValid &= trigger != null && trigger.checkpointId() <= restoredId;
    currentAttempt = event.attempt();
    attemptStarts.put(event.attempt(), event);
  }

  private void applyHandoffStart(Event event) {
    checkCondition(
        event.epoch() > Math.max(maxEpoch, currentAttempt),
        Promise.P4,
        event,
        "ownership epoch %d is not greater than all earlier ones".formatted(event.epoch()));
    maxEpoch = event.epoch();
  }

  /** Checks what the workers of one attempt restored. */
  private void checkRestores(List<Event> restores) {
    Event first = restores.getFirst();
    Event start = attemptStarts.get(first.attempt());
    long expectedId = start == null ? first.checkpointId() : start.restoredCheckpointId();
    restores.forEach(
        event ->
            checkCondition(
                event.checkpointId() == expectedId,
                Promise.P1,
                event,
                "the attempt restores checkpoint " + expectedId));
    int keyGroupCount = restores.stream().mapToInt(Event::keyGroupCount).sum();
    checkCondition(
        keyGroupCount <= KeyGroups.COUNT,
        Promise.P4,
        first,
        "the attempt's workers own %d key groups in all".formatted(keyGroupCount));
  }

  private boolean matchesTrigger(Event event) {
    return trigger != null
        && trigger.checkpointId() == event.checkpointId()
        && trigger.attempt() == event.attempt();
  }

  private void checkCondition(boolean condition, Promise promise, Event event, String cause) {
    if (!condition) {
      violations.addViolation(
          promise,
          "%s on %s (term %d, sequence %d, attempt %d, checkpoint %d): %s"
              .formatted(
                  event.type(),
                  event.node(),
                  event.term(),
                  event.sequence(),
                  event.attempt(),
                  event.checkpointId(),
                  cause));
    }
  }
}
