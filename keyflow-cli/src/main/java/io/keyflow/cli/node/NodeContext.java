package io.keyflow.cli.node;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.Source;
import io.keyflow.cli.config.KeyflowConfig;
import io.keyflow.connectors.Connectors;
import io.keyflow.protocol.events.FileEventLog;
import io.keyflow.protocol.process.ProcessEnvironment;
import io.keyflow.protocol.runtime.NodeEnvironment;
import io.keyflow.protocol.security.NodeSecurity;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.TreeMap;

/** What both node kinds build from their configuration. */
record NodeContext(
    KeyflowConfig config,
    NodeSecurity security,
    NodeEnvironment environment,
    LoadedJob job,
    ConnectorBindings bindings) {
  static NodeContext create(KeyflowConfig config) {
    NodeSecurity security = NodeSecurity.load(config.security());
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new JvmMemoryMetrics().bindTo(registry);
    new JvmThreadMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    var eventLog = new FileEventLog(config.node().dataDirectory(), config.node().name());
    LoadedJob job = LoadedJob.loadCopy(config.job(), config.node().dataDirectory());
    return new NodeContext(
        config,
        security,
        new ProcessEnvironment(config.node().listenHost(), security, eventLog, registry),
        job,
        ConnectorBindings.resolve(config, job.graph()));
  }

  CheckpointStore createStore(String uri) {
    return Connectors.createCheckpointStore(uri, config.s3());
  }

  Map<String, Source> createSources() {
    var sources = new TreeMap<String, Source>();
    bindings
        .sourceUris()
        .forEach((name, uri) -> sources.put(name, Connectors.createSource(uri, config.kafka())));
    job.graph()
        .sources()
        .forEach(
            source ->
                sources.computeIfAbsent(source.name(), _ -> requireNonNull(source.connector())));
    return sources;
  }

  Map<String, Sink> createSinks() {
    var sinks = new TreeMap<String, Sink>();
    bindings
        .sinkUris()
        .forEach((name, uri) -> sinks.put(name, Connectors.createSink(uri, config.kafka())));
    job.graph()
        .sinks()
        .forEach(sink -> sinks.computeIfAbsent(sink.name(), _ -> requireNonNull(sink.connector())));
    return sinks;
  }
}
