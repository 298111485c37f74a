package io.keyflow.coordinator.output;

import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.coordinator.metadata.OutputQueries;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the sinks how far any copy of a cluster has published. */
public final class PublishedIds {
  private static final Logger LOG = LoggerFactory.getLogger(PublishedIds.class);

  private PublishedIds() {}

  /**
   * Returns each sink's last published ID, or -1. An unavailable sink must not prevent a takeover,
   * so {@link SinkPublication} checks it later. Blocks.
   */
  public static Map<String, Long> readIds(SinkBindings sinks, String clusterId) {
    Map<String, Long> idsBySink = new TreeMap<>();
    sinks
        .getSinks()
        .forEach(
            (outputName, sink) -> {
              String sinkName =
                  outputName.equals(OutputRecords.REJECTED_SINK)
                      ? OutputQueries.DEAD_LETTER_SINK
                      : outputName;
              try (SinkPublisher publisher = sink.createPublisher(clusterId, outputName)) {
                publisher.fenceEarlierPublishers();
                idsBySink.put(sinkName, publisher.getLastPublishedId());
              } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot read the progress of sink '{}': {}", sinkName, e.toString());
                idsBySink.put(sinkName, -1L);
              }
            });
    return idsBySink;
  }
}
