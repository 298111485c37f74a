package io.keyflow.bench.check;

import io.keyflow.bench.check.OwnerAnswers.KeyHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts violations of the promises and keeps the first few of each. It also holds the answers that
 * came from several owners of a key, until {@link EventLogChecker} compares them with the logged
 * handoffs. Thread-safe.
 */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_PROMISE = 10;

  /** The promises of docs/guarantees.md. */
  public enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    /** The limit on refused keys that the page states for each fault. */
    AVAILABILITY
  }

  /** An immutable copy of the collected violations. */
  public record Summary(
      Map<Promise, Long> counts, List<String> examples, List<KeyHistory> ownerHistories) {
    public long countAll() {
      return counts.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private final Map<Promise, Long> counts = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();
  private final Map<List<Object>, KeyHistory> ownerHistories = new LinkedHashMap<>();

  private final RolledBackReads rolledBackReads = new RolledBackReads();

  /** Returns the reads that {@link EventLogChecker} compares with the completed checkpoints. */
  public RolledBackReads getRolledBackReads() {
    return rolledBackReads;
  }

  /** Replaces the earlier history of the same key and attempt. */
  synchronized void addOwnerHistory(KeyHistory history) {
    ownerHistories.put(List.of(history.attempt(), history.key()), history);
  }

  synchronized List<KeyHistory> takeOwnerHistories() {
    List<KeyHistory> histories = List.copyOf(ownerHistories.values());
    ownerHistories.clear();
    return histories;
  }

  public synchronized void addViolation(Promise promise, String description) {
    long count = counts.getOrDefault(promise, 0L) + 1;
    counts.put(promise, count);
    if (count <= MAX_EXAMPLES_PER_PROMISE) {
      examples.add(promise + ": " + description);
    }
  }

  public synchronized void addSummary(Summary summary) {
    summary.counts().forEach((promise, count) -> counts.merge(promise, count, Long::sum));
    examples.addAll(summary.examples());
    summary.ownerHistories().forEach(this::addOwnerHistory);
  }

  public synchronized Summary getSummary() {
    return new Summary(
        new TreeMap<>(counts), List.copyOf(examples), List.copyOf(ownerHistories.values()));
  }
}
