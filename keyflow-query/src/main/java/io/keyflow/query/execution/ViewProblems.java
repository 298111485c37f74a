package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.io.JsonStringEncoder;

/** The most severe recent problem of each view, as text for the cluster's status. Thread-safe. */
final class ViewProblems {
  /** In ascending order. */
  enum Severity {
    DELAYED,
    REFUSED,
    TIMED_OUT
  }

  private record Problem(Query query, Severity severity, String cause, long expiryNanos) {}

  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_KEY_CHARS = 64;

  private final ViewCatalog catalog;
  private final Map<Integer, Problem> problemByViewIndex = new TreeMap<>();

  ViewProblems(ViewCatalog catalog) {
    this.catalog = catalog;
  }

  /** Records that the read of {@code query} did what {@code cause} says, such as "took 3 s". */
  synchronized void recordProblem(Query query, Severity severity, String cause) {
    problemByViewIndex.merge(
        query.getViewIndex(),
        new Problem(query, severity, cause, System.nanoTime() + RETENTION_NANOS),
        (old, added) -> old.severity().compareTo(added.severity()) > 0 ? old : added);
  }

  synchronized List<String> listProblems() {
    long nowNanos = System.nanoTime();
    problemByViewIndex.values().removeIf(problem -> problem.expiryNanos() - nowNanos < 0);
    return problemByViewIndex.values().stream()
        .map(problem -> describeProblem(problem.query(), problem.cause()))
        .toList();
  }

  String describeProblem(Query query, String cause) {
    var key = new String(query.getKey(), 0, query.getKeyLength(), UTF_8);
    var quotedKey = new StringBuilder();
    JsonStringEncoder.getInstance()
        .quoteAsString(
            key.length() > MAX_KEY_CHARS ? key.substring(0, MAX_KEY_CHARS) + "..." : key,
            quotedKey);
    return "View %s: the read of key \"%s\" %s"
        .formatted(catalog.getName(query.getViewIndex()), quotedKey, cause);
  }
}
