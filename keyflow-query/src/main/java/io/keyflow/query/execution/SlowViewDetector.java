package io.keyflow.query.execution;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Detects the views and the single keys that would delay an event loop.
 *
 * <p>Each view has a leaky bucket. An expensive read adds its cost, as {@link ReadMonitor} measures
 * it. Each fast read and the passing of time subtract from it. No single read fills the bucket: a
 * key that is very slow is remembered instead, so that the view's other keys are unaffected.
 *
 * <p>Any view is expensive until its code is compiled, so its first expensive reads do not count.
 * Reads that block or stall have no such allowance.
 *
 * <p>Thread-safe.
 */
public final class SlowViewDetector {
  static final long MAX_FAST_READ_NANOS = 250_000;
  static final long MAX_COST_PER_READ_NANOS = 25_000_000;
  static final long LEAK_PER_FAST_READ_NANOS = 50_000;

  /** With {@link #SLOW_LEVEL_NANOS}, less than the default of {@code query.max-queue-delay}. */
  private static final long COLD_ALLOWANCE_NANOS = 300_000_000;

  /** Interpretation explains no higher cost. Loading classes does, but only in a few reads. */
  private static final long MAX_INTERPRETED_READ_NANOS = 2_000_000;

  private static final long CLASS_LOADING_ALLOWANCE_NANOS = 50_000_000;

  private static final long ELAPSED_NANOS_PER_LEAKED_NANO = 200;
  private static final long SLOW_LEVEL_NANOS = 50_000_000;
  private static final long MAX_LEVEL_NANOS = 100_000_000;
  private static final long SLOW_KEY_RETENTION_NANOS = 60_000_000_000L;
  private static final int MAX_SLOW_KEY_COUNT = 1_024;

  private record ViewKey(int viewIndex, ByteBuffer key) {
    ViewKey(Query query) {
      this(query.getViewIndex(), ByteBuffer.wrap(query.getKey(), 0, query.getKeyLength()));
    }
  }

  private record ViewCosts(
      AtomicLong levelNanos, AtomicLong expensiveReadNanos, AtomicLong longReadNanos) {}

  private final MeterRegistry registry;
  private final ViewCatalog catalog;
  private volatile ViewCosts[] costsByView = {};
  private final Map<ViewKey, Long> expiryNanosBySlowKey = new ConcurrentHashMap<>();

  /** Advanced only by the watchdog. */
  private volatile long timeNanos;

  public SlowViewDetector(List<String> viewNames, MeterRegistry registry) {
    this.registry = registry;
    catalog = new ViewCatalog(viewNames, this::resetViews);
  }

  ViewCatalog getCatalog() {
    return catalog;
  }

  /** The views of a new job have other code. */
  private void resetViews(List<String> viewNames) {
    int previousCount = costsByView.length;
    costsByView =
        viewNames.stream()
            .map(_ -> new ViewCosts(new AtomicLong(), new AtomicLong(), new AtomicLong()))
            .toArray(ViewCosts[]::new);
    expiryNanosBySlowKey.clear();
    for (String name : viewNames.subList(previousCount, viewNames.size())) {
      int viewIndex = viewNames.indexOf(name);
      Gauge.builder("keyflow.query.view.slow", () -> isSlowView(viewIndex) ? 1 : 0)
          .description("1 while a view is slow and runs on its own threads")
          .tag("view", name)
          .register(registry);
    }
  }

  boolean isSlowView(int viewIndex) {
    return costsByView[viewIndex].levelNanos.get() >= SLOW_LEVEL_NANOS;
  }

  boolean hasSlowView() {
    return IntStream.range(0, costsByView.length).anyMatch(this::isSlowView);
  }

  int getViewCount() {
    return costsByView.length;
  }

  boolean isSlowKey(Query query) {
    return !expiryNanosBySlowKey.isEmpty() && expiryNanosBySlowKey.containsKey(new ViewKey(query));
  }

  /** Remembers the key of {@code query}, which must not change afterwards. */
  void markSlowKey(Query query) {
    if (expiryNanosBySlowKey.size() >= MAX_SLOW_KEY_COUNT) {
      expiryNanosBySlowKey.clear();
    }
    expiryNanosBySlowKey.put(new ViewKey(query), timeNanos + SLOW_KEY_RETENTION_NANOS);
  }

  void recordRead(Query query, long elapsedNanos, long cpuNanos) {
    int viewIndex = query.getViewIndex();
    if (isSlowKey(query)) {
      if (elapsedNanos < MAX_COST_PER_READ_NANOS) {
        expiryNanosBySlowKey.remove(new ViewKey(query));
      }
    } else if (cpuNanos > MAX_FAST_READ_NANOS) {
      boolean exceedsAllowance =
          cpuNanos <= MAX_INTERPRETED_READ_NANOS
              ? costsByView[viewIndex].expensiveReadNanos.addAndGet(cpuNanos) > COLD_ALLOWANCE_NANOS
              : costsByView[viewIndex].longReadNanos.addAndGet(cpuNanos)
                  > CLASS_LOADING_ALLOWANCE_NANOS;
      if (exceedsAllowance) {
        addCost(viewIndex, Math.min(cpuNanos, MAX_COST_PER_READ_NANOS));
      }
    } else if (costsByView[viewIndex].levelNanos.get() > 0) {
      addCost(viewIndex, -LEAK_PER_FAST_READ_NANOS);
    }
  }

  void addCost(int viewIndex, long costNanos) {
    costsByView[viewIndex].levelNanos.accumulateAndGet(
        costNanos, (level, change) -> Math.clamp(level + change, 0, MAX_LEVEL_NANOS));
  }

  void advanceTime(long elapsedNanos) {
    long nowNanos = timeNanos + elapsedNanos;
    timeNanos = nowNanos;
    for (int viewIndex = 0; viewIndex < costsByView.length; viewIndex++) {
      addCost(viewIndex, -elapsedNanos / ELAPSED_NANOS_PER_LEAKED_NANO);
    }
    expiryNanosBySlowKey.values().removeIf(expiryNanos -> expiryNanos <= nowNanos);
  }
}
