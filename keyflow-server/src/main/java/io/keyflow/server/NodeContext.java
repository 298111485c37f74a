package io.keyflow.server;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.connectors.Connectors;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.runtime.events.FileEventLog;
import io.keyflow.runtime.process.ProcessEnvironment;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.server.config.KeyflowConfig;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What both node kinds build from their configuration. */
public record NodeContext(
    KeyflowConfig config,
    NodeSecurity security,
    ProcessEnvironment environment,
    LoadedJob job,
    ConnectorBindings bindings) {
  /** {@code defaultJar} contains the job if {@code job.jar} is not set. */
  public static NodeContext create(KeyflowConfig config, Path defaultJar) {
    NodeSecurity security = NodeSecurity.load(config.security());
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new JvmMemoryMetrics().bindTo(registry);
    new JvmThreadMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    var eventLog =
        new OperatorEventLog(
            new FileEventLog(config.node().dataDirectory(), config.node().name()), registry);
    LoadedJob job = LoadedJob.loadCopy(config.job(), defaultJar, config.node().dataDirectory());

    // Gives every node a log, so that a coordinator that never leads differs from a lost log.
    eventLog.recordEvent("node_started", Map.of("process_id", ProcessHandle.current().pid()));
    return new NodeContext(
        config,
        security,
        new ProcessEnvironment(config.node().listenHost(), security, eventLog, registry),
        job,
        ConnectorBindings.resolve(config, job.graph()));
  }

  void startCredentialMonitor(boolean isCoordinator) {
    environment.startCredentialMonitor(
        List.of(config.node().advertisedHost(), config.node().clientHost()), isCoordinator);
  }

  /** Covers the source URIs too, so that nodes that read different data never run together. */
  String computeFingerprint() {
    String content = job.fingerprint() + new TreeMap<>(bindings.sourceUris());
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256")
                  .digest(content.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  CheckpointStore createStore(String uri) {
    return Connectors.createCheckpointStore(uri, config.s3());
  }

  /** Returns the connectors of the sources and of the reference tables. */
  Map<String, Source> createSources() {
    return createSources(config, job.graph(), bindings.sourceUris());
  }

  /** Like {@link #createSources()}, for any job. */
  static Map<String, Source> createSources(
      KeyflowConfig config, JobGraph graph, Map<String, String> sourceUris) {
    var sources = new TreeMap<String, Source>();
    sourceUris.forEach(
        (name, uri) ->
            sources.put(
                name,
                Connectors.createSource(uri, config.kafka(), config.source().followRotation())));
    graph
        .sources()
        .forEach(
            source ->
                sources.computeIfAbsent(source.name(), _ -> requireNonNull(source.connector())));
    return sources;
  }

  SinkBindings createSinks() {
    var jobSinks = new TreeMap<String, Sink>();
    job.graph()
        .sinks()
        .forEach(
            sink ->
                Optional.ofNullable(sink.connector())
                    .ifPresent(connector -> jobSinks.put(sink.name(), connector)));
    return new SinkBindings(
        jobSinks, bindings.sinkUris(), uri -> Connectors.createSink(uri, config.kafka()));
  }
}
