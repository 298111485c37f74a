package io.keyflow.worker;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import java.util.Map;

/**
 * A job bound to its connectors.
 *
 * @param fingerprint must equal the coordinators' fingerprint, or the worker is rejected
 * @param sources by logical source name
 */
public record WorkerJob(
    JobGraph graph, String fingerprint, Map<String, Source> sources, CheckpointStore store) {}
