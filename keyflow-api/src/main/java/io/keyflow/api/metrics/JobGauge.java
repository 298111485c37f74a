package io.keyflow.api.metrics;

/** The value that any thread of this worker has set last, or NaN. */
public final class JobGauge implements JobMetric {
  private final String name;
  private volatile double value = Double.NaN;

  /** Only a gauge from {@code JobBuilder.createGauge} is exported. */
  public JobGauge(String name) {
    this.name = name;
  }

  public void set(double newValue) {
    value = newValue;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public double getValue() {
    return value;
  }
}
