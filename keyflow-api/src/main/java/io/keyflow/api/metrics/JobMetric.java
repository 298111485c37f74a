package io.keyflow.api.metrics;

/** A number that the job keeps in each worker's memory. It is not state. Thread-safe. */
public sealed interface JobMetric permits JobCounter, JobGauge {
  String getName();

  double getValue();
}
