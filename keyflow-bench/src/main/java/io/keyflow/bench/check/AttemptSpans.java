package io.keyflow.bench.check;

import io.keyflow.bench.check.Violations.Promise;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each attempt, when its first answer arrived and when the last query that it answered was
 * sent. These two times suffice to check P4 across load processes. Thread-safe.
 */
public final class AttemptSpans {
  /** Times are epoch milliseconds on the load process's clock. */
  public record Span(long attempt, long firstReceivedMillis, long lastSentMillis) {
    Span mergeWith(Span other) {
      return new Span(
          attempt,
          Math.min(firstReceivedMillis, other.firstReceivedMillis),
          Math.max(lastSentMillis, other.lastSentMillis));
    }
  }

  private final Map<Long, Span> spans = new ConcurrentHashMap<>();

  void recordAnswer(long attempt, long sentMillis, long receivedMillis) {
    Span span = spans.get(attempt);
    if (span == null
        || sentMillis > span.lastSentMillis()
        || receivedMillis < span.firstReceivedMillis()) {
      addSpan(new Span(attempt, receivedMillis, sentMillis));
    }
  }

  public void addSpan(Span span) {
    spans.merge(span.attempt(), span, Span::mergeWith);
  }

  /** Returns the spans in the order of their attempts. */
  public List<Span> getSpans() {
    return spans.values().stream().sorted(Comparator.comparingLong(Span::attempt)).toList();
  }

  /**
   * Checks that no attempt answered a query sent after any process had received a later attempt.
   */
  public void checkOrder(Duration clockTolerance, Violations violations) {
    Span lastServing = null;
    for (Span span : getSpans()) {
      if (lastServing != null
          && lastServing.lastSentMillis() - span.firstReceivedMillis()
              > clockTolerance.toMillis()) {
        violations.addViolation(
            Promise.P4,
            "Attempt %d answered a query sent at %d, but attempt %d was received at %d"
                .formatted(
                    lastServing.attempt(),
                    lastServing.lastSentMillis(),
                    span.attempt(),
                    span.firstReceivedMillis()));
      }
      if (lastServing == null || span.lastSentMillis() > lastServing.lastSentMillis()) {
        lastServing = span;
      }
    }
  }
}
