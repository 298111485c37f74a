package io.keyflow.api.metrics;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts calls, including those of replays, retries and warm-ups. For an exact count, use state.
 */
public final class JobCounter implements JobMetric {
  private final String name;
  private final LongAdder count = new LongAdder();

  /** Only a counter from {@code JobBuilder.createCounter} is exported. */
  public JobCounter(String name) {
    this.name = name;
  }

  public void increment() {
    count.increment();
  }

  public void add(long amount) {
    if (amount < 0) {
      throw new IllegalArgumentException(
          "amount of counter '%s' is %d, expected at least 0".formatted(name, amount));
    }
    count.add(amount);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public double getValue() {
    return count.doubleValue();
  }
}
