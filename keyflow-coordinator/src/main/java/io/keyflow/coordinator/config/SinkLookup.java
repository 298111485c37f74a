package io.keyflow.coordinator.config;

import io.keyflow.api.connector.Sink;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.Optional;

/** Finds the destination of stored output. Thread-safe. */
public interface SinkLookup {
  /** Returns the connector for the output that {@code manifest} has for a sink. May block. */
  Optional<Sink> findSink(Manifest manifest, String sinkName) throws IOException;
}
