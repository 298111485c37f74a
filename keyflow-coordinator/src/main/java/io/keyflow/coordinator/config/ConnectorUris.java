package io.keyflow.coordinator.config;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.TableNode;
import io.keyflow.runtime.config.ConfigException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Selects the URI of each source, reference table and sink for which a job supplies no connector:
 * the given one, or else the inherited one, or else the Kafka topic of the same name.
 */
public final class ConnectorUris {
  public static final String KAFKA_PREFIX = "kafka:";

  private ConnectorUris() {}

  public static Map<String, String> bindSources(
      JobGraph graph, Map<String, String> givenUris, Map<String, String> inheritedUris) {
    Stream<String> sources =
        graph.sources().stream().filter(source -> source.connector() == null).map(SourceNode::name);
    Stream<String> tables = graph.tables().stream().map(TableNode::getName);
    return bindNames("sources", Stream.concat(sources, tables).toList(), givenUris, inheritedUris);
  }

  public static Map<String, String> bindSinks(
      JobGraph graph, Map<String, String> givenUris, Map<String, String> inheritedUris) {
    List<String> names =
        graph.sinks().stream()
            .filter(sink -> sink.connector() == null)
            .map(SinkNode::name)
            .toList();
    return bindNames("sinks", names, givenUris, inheritedUris);
  }

  private static Map<String, String> bindNames(
      String section,
      List<String> names,
      Map<String, String> givenUris,
      Map<String, String> inheritedUris) {
    for (String name : givenUris.keySet()) {
      if (!names.contains(name)) {
        throw new ConfigException(
            "Unknown configuration key '%s.%s'. The job's %s are %s."
                .formatted(section, name, section, names));
      }
    }
    var uris = new LinkedHashMap<String, String>();
    for (String name : names) {
      uris.put(
          name,
          givenUris.getOrDefault(name, inheritedUris.getOrDefault(name, KAFKA_PREFIX + name)));
    }
    return uris;
  }
}
