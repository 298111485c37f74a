package io.keyflow.client.router;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A query for one or more keys of a view, and the answers that have arrived. */
final class PendingQuery {
  private final byte[] viewName;
  private final List<KeyRead> reads;
  private final QueryListener listener;
  private Cancellable deadlineTimer = Cancellable.NONE;
  private int unansweredCount;
  private boolean finished;

  PendingQuery(byte[] viewName, List<byte[]> keys, QueryListener listener) {
    this.viewName = viewName;
    this.listener = listener;
    this.unansweredCount = keys.size();
    this.reads = new ArrayList<>(keys.size());
    for (byte[] key : keys) {
      reads.add(new KeyRead(key));
    }
  }

  byte[] getViewName() {
    return viewName;
  }

  List<KeyRead> getReads() {
    return reads;
  }

  void setDeadlineTimer(Cancellable deadlineTimer) {
    this.deadlineTimer = deadlineTimer;
  }

  boolean isFullyAnswered() {
    return unansweredCount == 0;
  }

  List<Envelope> getAnswers() {
    List<Envelope> answers = new ArrayList<>(reads.size());
    for (KeyRead read : reads) {
      answers.add(Objects.requireNonNull(read.answer));
    }
    return answers;
  }

  /** Ends the query, and returns the listener to which the caller reports the outcome. */
  QueryListener finish() {
    finished = true;
    deadlineTimer.cancel();
    return listener;
  }

  /** One key of the query. While unanswered, it is in at most one {@link WorkerQueue}. */
  final class KeyRead {
    private final byte[] key;
    private @Nullable Envelope answer;
    private @Nullable String pendingCause;

    private KeyRead(byte[] key) {
      this.key = key;
    }

    PendingQuery getQuery() {
      return PendingQuery.this;
    }

    byte[] getKey() {
      return key;
    }

    /** Returns the latest reason for which a worker has delayed this read alone, or null. */
    @Nullable String getPendingCause() {
      return pendingCause;
    }

    void setPendingCause(String cause) {
      pendingCause = cause;
    }

    boolean isAnswered() {
      return answer != null;
    }

    /** Returns whether the query has ended, so that no answer is needed. */
    boolean isAbandoned() {
      return finished;
    }

    void setAnswer(Envelope envelope) {
      answer = envelope;
      unansweredCount--;
    }

    /** Discards an answer of an attempt below {@code minAttempt}, and returns whether it did. */
    boolean discardAnswerBelow(long minAttempt) {
      if (answer == null || answer.getAttempt() >= minAttempt) {
        return false;
      }
      answer = null;
      unansweredCount++;
      return true;
    }
  }
}
