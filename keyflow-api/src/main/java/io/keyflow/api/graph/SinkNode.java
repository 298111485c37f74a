package io.keyflow.api.graph;

import io.keyflow.api.connector.Sink;
import org.jspecify.annotations.Nullable;

/**
 * A destination of output records.
 *
 * @param connector null if the configuration binds {@code name} to a connector
 */
public record SinkNode(String name, @Nullable Sink connector) {}
