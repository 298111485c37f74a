package io.keyflow.tests.simulation.check;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.simulation.runtime.EventQueue;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.Totals;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks each answer at the instant at which a worker gives it, against the committed metadata and
 * the input.
 */
public final class AnswerChecker {
  /** What a worker answered for one key of one stage. */
  public record Answer(String stage, String key, long attempt, long version, Totals totals) {}

  /** {@code startOffsets} are the end offsets of the attempt's splits when it committed. */
  private record StartedAttempt(Map<Long, WorkerAssignment> members, List<Long> startOffsets) {}

  private final EventQueue events;
  private final InputProducer producer;
  private final Map<Long, StartedAttempt> attempts = new HashMap<>();
  private final Map<List<String>, Answer> latestAnswers = new HashMap<>();
  private long activatedAttempt;
  private long answerCount;

  public AnswerChecker(EventQueue events, InputProducer producer) {
    this.events = events;
    this.producer = producer;
  }

  public long getAnswerCount() {
    return answerCount;
  }

  /** Returns whether {@code attempt} has just been activated. */
  public boolean recordCommit(Attempt attempt) {
    attempts.computeIfAbsent(
        attempt.getNumber(),
        _ -> {
          Set<String> assigned =
              attempt.getAssignment().getWorkersList().stream()
                  .flatMap(worker -> worker.getSplitsList().stream())
                  .map(SplitId::getSplit)
                  .collect(Collectors.toSet());
          long[] endOffsets = producer.getEndOffsets();
          return new StartedAttempt(
              AssignmentUpdates.indexByIncarnation(attempt.getAssignment()),
              IntStream.range(0, endOffsets.length)
                  .mapToObj(
                      split -> assigned.contains(Integer.toString(split)) ? endOffsets[split] : 0)
                  .toList());
        });
    if (!attempt.getActivated() || attempt.getNumber() == activatedAttempt) {
      return false;
    }
    activatedAttempt = attempt.getNumber();

    return true;
  }

  /** Returns the latest answer for a key, with which a read that starts now must be consistent. */
  public @Nullable Answer getLatestAnswer(String stage, String key) {
    return latestAnswers.get(List.of(stage, key));
  }

  /** {@code previous} is the result of {@link #getLatestAnswer} at the start of the read. */
  public void checkAnswer(long incarnation, @Nullable Answer previous, Answer answer) {
    answerCount++;
    events.checkInvariant(
        answer.attempt() == activatedAttempt,
        () ->
            "P4: %s was given while attempt %d was the activated one"
                .formatted(answer, activatedAttempt));
    StartedAttempt attempt = attempts.get(activatedAttempt);
    WorkerAssignment owned =
        attempt.members().getOrDefault(incarnation, WorkerAssignment.getDefaultInstance());
    events.checkInvariant(
        KeyGroupSets.decode(owned.getKeyGroups()).get(KeyGroups.getKeyGroup(answer.key())),
        () -> "Q1: " + answer + " was not given by the owner");

    latestAnswers.put(List.of(answer.stage(), answer.key()), answer);
    events.checkInvariant(
        previous == null
            || answer.attempt() > previous.attempt()
            || (answer.version() >= previous.version()
                && answer.totals().count() >= previous.totals().count()),
        () -> "P5: %s followed %s".formatted(answer, previous));

    Totals minimum =
        producer.computeTotals(
            answer.stage(),
            answer.key(),
            attempt.startOffsets().stream().mapToLong(Long::longValue).toArray());
    Totals maximum = producer.computeTotals(answer.stage(), answer.key(), producer.getEndOffsets());
    events.checkInvariant(
        answer.totals().count() > minimum.count() || answer.totals().hasSameEvents(minimum),
        () ->
            "R2: %s lacks input from before its attempt, expected at least %s"
                .formatted(answer, minimum));
    events.checkInvariant(
        answer.totals().count() < maximum.count() || answer.totals().hasSameEvents(maximum),
        () -> "P3: %s repeats input, expected at most %s".formatted(answer, maximum));
  }
}
