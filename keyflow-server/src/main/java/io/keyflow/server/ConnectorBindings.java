package io.keyflow.server;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.TableNode;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.runtime.config.ConfigException;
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

  private static final String KAFKA_PREFIX = "kafka:";

  public static ConnectorBindings resolve(KeyflowConfig config, JobGraph graph) {
    var configuredSinks = new LinkedHashMap<>(config.sinks());
    String deadLetterUri = configuredSinks.remove(DEAD_LETTER_KEY);
    var bindings =
        new ConnectorBindings(
            resolveUris(
                "sources",
                config.sources(),
                Stream.concat(
                        graph.sources().stream()
                            .filter(source -> source.connector() == null)
                            .map(SourceNode::name),
                        graph.tables().stream().map(TableNode::getName))
                    .toList()),
            resolveUris(
                "sinks",
                configuredSinks,
                graph.sinks().stream()
                    .filter(sink -> sink.connector() == null)
                    .map(SinkNode::name)
                    .toList()));
    if (deadLetterUri != null) {
      bindings.sinkUris.put(OutputRecords.REJECTED_SINK, deadLetterUri);
    }
    return bindings;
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

  private static Stream<String> selectTopics(Stream<String> uris) {
    return uris.filter(uri -> uri.startsWith(KAFKA_PREFIX))
        .map(uri -> uri.substring(KAFKA_PREFIX.length()));
  }

  private static Map<String, String> resolveUris(
      String section, Map<String, String> configuredUris, List<String> names) {
    for (String name : configuredUris.keySet()) {
      if (!names.contains(name)) {
        throw new ConfigException(
            "Unknown configuration key '%s.%s'. The job's %s are %s."
                .formatted(section, name, section, names));
      }
    }
    var uris = new LinkedHashMap<String, String>();
    names.forEach(name -> uris.put(name, configuredUris.getOrDefault(name, KAFKA_PREFIX + name)));
    return uris;
  }
}
