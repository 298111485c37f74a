package io.keyflow.worker.dataflow;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.metrics.JobCounter;
import io.keyflow.api.metrics.JobGauge;
import io.keyflow.api.metrics.JobMetric;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** Exports the job's own metrics, and this worker's rate and watermark of each stage. */
final class JobMeters {
  private JobMeters() {}

  static void registerMeters(MeterRegistry registry, JobGraph graph, Tasks tasks) {
    for (JobMetric metric : graph.metrics()) {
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
      }
    }
    for (List<KeyedTask<?>> stage : tasks.stages()) {
      String name = stage.getFirst().getDefinition().stage().name();
      FunctionCounter.builder("keyflow.stage.events", stage, JobMeters::countEvents)
          .description("Events that the stage has processed, replays included")
          .tag("stage", name)
          .register(registry);
      if (stage.getFirst().getDefinition().eventTime().isDeclared()) {
        Gauge.builder("keyflow.stage.watermark.seconds", stage, JobMeters::getWatermarkSeconds)
            .description("The stage's event time since the epoch")
            .tag("stage", name)
            .register(registry);
      }
    }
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
