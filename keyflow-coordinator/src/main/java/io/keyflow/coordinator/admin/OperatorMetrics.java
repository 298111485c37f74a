package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.OperatorStatus;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Exposes the load of the job's operators as gauges. Only the leader has them.
 *
 * <p>Thread ownership: thread-safe.
 */
final class OperatorMetrics {
  private record Metric(MultiGauge gauge, ToDoubleFunction<OperatorStatus> reader) {}

  private final MeterRegistry registry;
  private final Supplier<Optional<ClusterStatus>> statusSupplier;
  private final List<Metric> metrics = new ArrayList<>();
  private List<String> registeredIds = List.of();

  OperatorMetrics(MeterRegistry registry, Supplier<Optional<ClusterStatus>> statusSupplier) {
    this.registry = registry;
    this.statusSupplier = statusSupplier;
    addLoadMetric(
        "records.in.per.second",
        "Records that it receives",
        OperatorStatus.Load::recordsInPerSecond);
    addLoadMetric(
        "records.out.per.second",
        "Records that it writes",
        OperatorStatus.Load::recordsOutPerSecond);
    addLoadMetric("busy.ratio", "Mean busy time of its tasks", OperatorStatus.Load::busyRatio);
    addLoadMetric(
        "max.busy.ratio", "Busy time of its busiest task", OperatorStatus.Load::maxBusyRatio);
    addLoadMetric(
        "backpressure.ratio",
        "Mean time for which its tasks wait for later operators",
        OperatorStatus.Load::backpressureRatio);
    addLoadMetric(
        "max.backpressure.ratio",
        "The greatest such time of a task",
        OperatorStatus.Load::maxBackpressureRatio);
    addLoadMetric(
        "output.delay.seconds",
        "How long a sink's oldest saved output has waited",
        load -> load.outputDelayMs() / 1e3);
    addMetric(
        "bottleneck",
        "1 if it is the job's bottleneck",
        operator ->
            statusSupplier
                    .get()
                    .map(ClusterStatus::bottleneck)
                    .filter(bottleneck -> bottleneck.operator().equals(operator.id()))
                    .isPresent()
                ? 1
                : 0);
  }

  /** Registers the gauges of the present operators, and removes the others. */
  synchronized void updateOperators() {
    List<String> ids = streamOperators().map(OperatorStatus::id).toList();
    if (!ids.equals(registeredIds)) {
      registeredIds = ids;
      for (Metric metric : metrics) {
        metric.gauge().register(ids.stream().map(id -> createRow(id, metric)).toList(), true);
      }
    }
  }

  private MultiGauge.Row<Supplier<Number>> createRow(String id, Metric metric) {
    return MultiGauge.Row.of(
        Tags.of("operator", id),
        () ->
            streamOperators()
                .filter(operator -> operator.id().equals(id))
                .mapToDouble(metric.reader())
                .findFirst()
                .orElse(Double.NaN));
  }

  private Stream<OperatorStatus> streamOperators() {
    return statusSupplier.get().stream().flatMap(status -> status.operators().stream());
  }

  private void addLoadMetric(
      String name, String description, ToDoubleFunction<OperatorStatus.Load> reader) {
    addMetric(
        name,
        description,
        operator -> operator.load() == null ? Double.NaN : reader.applyAsDouble(operator.load()));
  }

  private void addMetric(String name, String description, ToDoubleFunction<OperatorStatus> reader) {
    metrics.add(
        new Metric(
            MultiGauge.builder("keyflow.operator." + name)
                .description(description)
                .register(registry),
            reader));
  }
}
