package io.keyflow.server;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.config.ConnectorUris;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.server.config.KeyflowConfig;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The connector URI of each source, reference table and sink for which the job supplies no
 * connector.
 */
public record ConnectorBindings(Map<String, String> sourceUris, Map<String, String> sinkUris) {
  /** The optional entry of the {@code sinks} section that receives rejected records. */
  static final String DEAD_LETTER_KEY = "rejected-records";

  public static ConnectorBindings resolve(KeyflowConfig config, JobGraph graph) {
    var configuredSinks = new LinkedHashMap<>(config.sinks());
    String deadLetterUri = configuredSinks.remove(DEAD_LETTER_KEY);
    var bindings =
        new ConnectorBindings(
            ConnectorUris.bindSources(graph, config.sources(), Map.of()),
            ConnectorUris.bindSinks(graph, configuredSinks, Map.of()));
    if (deadLetterUri != null) {
      bindings.sinkUris.put(OutputRecords.REJECTED_SINK, deadLetterUri);
    }
    return bindings;
  }

  /** Returns the bindings of {@code code}, in the order of the graph. */
  static ConnectorBindings of(JobGraph graph, JobCode code) {
    return new ConnectorBindings(
        ConnectorUris.bindSources(graph, Map.of(), code.getSourceUrisMap()),
        ConnectorUris.bindSinks(graph, Map.of(), code.getSinkUrisMap()));
  }

  /** Returns {@link #sinkUris} without the dead-letter sink. */
  Map<String, String> getJobSinkUris() {
    var uris = new LinkedHashMap<>(sinkUris);
    uris.remove(OutputRecords.REJECTED_SINK);
    return uris;
  }

  /** Returns the Kafka topics of the sources, then those of the sinks. */
  public List<String> listKafkaTopics() {
    return selectTopics(Stream.concat(sourceUris.values().stream(), sinkUris.values().stream()))
        .toList();
  }

  /** Returns the topic of the first Kafka source, or empty text if there is none. */
  public String getInputTopic() {
    return selectTopics(sourceUris.values().stream()).findFirst().orElse("");
  }

  public static Stream<String> selectTopics(Stream<String> uris) {
    return uris.filter(uri -> uri.startsWith(ConnectorUris.KAFKA_PREFIX))
        .map(uri -> uri.substring(ConnectorUris.KAFKA_PREFIX.length()));
  }
}
