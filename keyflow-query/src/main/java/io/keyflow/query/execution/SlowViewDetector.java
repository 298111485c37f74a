package io.keyflow.query.execution;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Detects the views that would delay an event loop, with a leaky bucket per view. A slow read adds
 * its duration and a fast one subtracts a constant, so a rare collection pause or preemption inside
 * a fast view changes nothing. Thread-safe.
 */
public final class SlowViewDetector {
  private static final long MAX_FAST_READ_NANOS = 250_000;
  private static final long LEAK_PER_FAST_READ_NANOS = 50_000;
  private static final long SLOW_LEVEL_NANOS = 50_000_000;
  private static final long MAX_LEVEL_NANOS = 1_000_000_000;

  private final AtomicLongArray levelNanosByView;
  private final long maxFastReadNanos;

  public SlowViewDetector(List<String> viewNames, MeterRegistry registry) {
    this(viewNames, MAX_FAST_READ_NANOS, registry);
  }

  /** Creates a detector for which a read is slow if it exceeds {@code maxFastReadNanos}. */
  public SlowViewDetector(List<String> viewNames, long maxFastReadNanos, MeterRegistry registry) {
    this.maxFastReadNanos = maxFastReadNanos;
    levelNanosByView = new AtomicLongArray(viewNames.size());
    for (String name : viewNames) {
      int viewIndex = viewNames.indexOf(name);
      Gauge.builder("keyflow.query.view.slow", () -> isSlow(viewIndex) ? 1 : 0)
          .description("1 while a view is slow and runs on its own threads")
          .tag("view", name)
          .register(registry);
    }
  }

  boolean isSlow(int viewIndex) {
    return levelNanosByView.get(viewIndex) >= SLOW_LEVEL_NANOS;
  }

  void recordRead(int viewIndex, long durationNanos) {
    boolean isFast = durationNanos <= maxFastReadNanos;
    if (!isFast || levelNanosByView.get(viewIndex) > 0) {
      levelNanosByView.accumulateAndGet(
          viewIndex,
          isFast ? -LEAK_PER_FAST_READ_NANOS : durationNanos,
          (level, change) -> Math.clamp(level + change, 0, MAX_LEVEL_NANOS));
    }
  }
}
