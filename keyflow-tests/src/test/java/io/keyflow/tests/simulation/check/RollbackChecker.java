package io.keyflow.tests.simulation.check;

import io.keyflow.tests.simulation.check.AnswerChecker.Answer;
import io.keyflow.tests.simulation.workload.Totals;
import io.keyflow.testsupport.runtime.EventQueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a recovery takes no answer back unless it has given up waiting for its replay (R4).
 * That is never so on a worker that has not caught up, nor in the first second of an attempt.
 */
final class RollbackChecker {
  private record OwnerAnswer(long incarnation, Answer answer) {}

  /** The second for which a worker waits, on the fastest simulated clock. */
  private static final long MIN_REPLAY_TIMEOUT_NANOS = 950_000_000;

  private final EventQueue events;

  /** For each stage and key, the answer of any attempt that has the most events. */
  private final Map<List<String>, Answer> greatestAnswers = new HashMap<>();

  /**
   * The same for timers, among the answers of the key's present owner. Another owner's watermark
   * can have been ahead, so that a timer that it has fired is not due here.
   */
  private final Map<List<String>, OwnerAnswer> greatestTimerAnswers = new HashMap<>();

  private long latestAttempt;
  private long latestAttemptStartNanos;
  private long earlyAnswerCount;

  RollbackChecker(EventQueue events) {
    this.events = events;
  }

  /** Returns the number of answers from workers that had not caught up. */
  long getEarlyAnswerCount() {
    return earlyAnswerCount;
  }

  /**
   * An attempt without members stops the job or restores a checkpoint, as an operator has asked.
   */
  void recordAttemptStart(long attempt, Set<Long> memberIncarnations) {
    if (memberIncarnations.isEmpty()) {
      greatestAnswers.clear();
    }
    greatestTimerAnswers
        .values()
        .removeIf(timers -> !memberIncarnations.contains(timers.incarnation()));
    latestAttempt = attempt;
    latestAttemptStartNanos = events.getNowNanos();
  }

  /**
   * Checks {@code answer} against those of earlier attempts.
   *
   * @param isCaughtUp whether the worker answers for all of its keys
   * @param mayLackHeldInput whether an earlier stage or a source may hold input of the key
   */
  void checkAnswer(long incarnation, Answer answer, boolean isCaughtUp, boolean mayLackHeldInput) {
    earlyAnswerCount += isCaughtUp ? 0 : 1;
    List<String> key = List.of(answer.stage(), answer.key());
    Answer greatest = greatestAnswers.get(key);
    boolean isLatestAttempt = answer.attempt() == latestAttempt;
    boolean mayHaveTimedOut =
        isCaughtUp
            && (!isLatestAttempt
                || events.getNowNanos() - latestAttemptStartNanos >= MIN_REPLAY_TIMEOUT_NANOS);
    boolean isChecked = !mayHaveTimedOut && !mayLackHeldInput;
    if (greatest != null && !includesEvents(answer.totals(), greatest.totals())) {
      checkOlderAnswer(answer, greatest, isChecked);
    } else if (isLatestAttempt) {
      // Later, an evicted worker may still read input that a replay has found absent.
      greatestAnswers.put(key, answer);
    }
    OwnerAnswer timers = greatestTimerAnswers.get(key);
    if (timers != null
        && timers.incarnation() == incarnation
        && answer.totals().firedTimerCount() < timers.answer().totals().firedTimerCount()) {
      checkOlderAnswer(answer, timers.answer(), isChecked);
    } else if (isLatestAttempt) {
      greatestTimerAnswers.put(key, new OwnerAnswer(incarnation, answer));
    }
  }

  /** P5 orders the answers of one attempt. */
  private void checkOlderAnswer(Answer answer, Answer newer, boolean isChecked) {
    events.checkInvariant(
        !isChecked || newer.attempt() >= answer.attempt(),
        () -> "R4: %s is older than %s".formatted(answer, newer));
  }

  private static boolean includesEvents(Totals totals, Totals earlier) {
    return totals.count() > earlier.count() || totals.hasSameEvents(earlier);
  }
}
