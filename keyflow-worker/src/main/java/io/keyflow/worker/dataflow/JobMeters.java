package io.keyflow.worker.dataflow;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.metrics.JobCounter;
import io.keyflow.api.metrics.JobGauge;
import io.keyflow.api.metrics.JobMetric;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;

/**
 * Exports the job's own metrics, this worker's rate and watermark of each stage, and its tables.
 */
final class JobMeters {
  private JobMeters() {}

  /**
   * Returns the meters. Those of the previous job, which can have the same names, must be removed.
   */
  static List<Meter> registerMeters(MeterRegistry registry, JobGraph graph, Tasks tasks) {
    List<Meter> meters = new ArrayList<>(tasks.getTables().registerMeters(registry));
    for (JobMetric metric : graph.metrics()) {
      meters.add(
          switch (metric) {
            case JobCounter _ ->
                FunctionCounter.builder("keyflow.job.counter", metric, JobMetric::getValue)
                    .description("A counter of the job")
                    .tag("name", metric.getName())
                    .register(registry);
            case JobGauge _ ->
                Gauge.builder("keyflow.job.gauge", metric, JobMetric::getValue)
                    .description("A gauge of the job")
                    .tag("name", metric.getName())
                    .register(registry);
          });
    }
    for (List<KeyedTask<?>> stage : tasks.stages()) {
      String name = stage.getFirst().getDefinition().stage().name();
      meters.add(
          FunctionCounter.builder("keyflow.stage.events", stage, JobMeters::countEvents)
              .description("Events that the stage has processed, replays included")
              .tag("stage", name)
              .register(registry));
      if (stage.getFirst().getDefinition().eventTime().isDeclared()) {
        meters.add(
            Gauge.builder("keyflow.stage.watermark.seconds", stage, JobMeters::getWatermarkSeconds)
                .description("The stage's event time since the epoch")
                .tag("stage", name)
                .register(registry));
      }
    }
    return meters;
  }

  private static double countEvents(List<KeyedTask<?>> stage) {
    return (double) stage.stream().mapToLong(task -> task.getStatistics().getRecordCount()).sum();
  }

  private static double getWatermarkSeconds(List<KeyedTask<?>> stage) {
    long millis =
        stage.stream()
            .mapToLong(task -> task.getStatistics().getWatermarkMillis())
            .min()
            .orElseThrow();
    return millis == Long.MIN_VALUE ? Double.NaN : millis / 1e3;
  }
}
