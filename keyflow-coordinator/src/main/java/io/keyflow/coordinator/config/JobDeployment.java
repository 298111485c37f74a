package io.keyflow.coordinator.config;

import com.google.protobuf.ByteString;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.api.evolution.IncompatibleSchemaException;
import io.keyflow.api.evolution.JobMigration;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.StageNode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.ownership.ClusterLocation;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The job that this coordinator was started with, and its connectors.
 *
 * @param sources by logical name
 */
public record JobDeployment(
    JobGraph graph,
    String fingerprint,
    Map<String, Source> sources,
    SinkBindings sinks,
    CheckpointStore store,
    ClusterLocation location) {
  /** Returns the job's durable description. A job is named after its stages. */
  public JobDescriptor describeJob() {
    return JobDescriptor.newBuilder()
        .setName(graph.stages().stream().map(StageNode::name).collect(Collectors.joining(", ")))
        .setFingerprint(fingerprint)
        .addAllSources(new TreeSet<>(sources.keySet()))
        .setSchema(ByteString.copyFrom(JobSchema.of(graph).toBytes()))
        .build();
  }

  /**
   * Returns why this job cannot read the checkpoint that {@code previousJob} wrote, if it cannot.
   */
  public Optional<String> findIncompatibility(JobDescriptor previousJob) {
    try {
      var _ =
          JobMigration.plan(
              JobSchema.fromBytes(previousJob.getSchema().toByteArray()), JobSchema.of(graph));
      return Optional.empty();
    } catch (IncompatibleSchemaException | DecodeException e) {
      return Optional.of(
          "Job %s cannot read the state of job %s: %s"
              .formatted(fingerprint, previousJob.getFingerprint(), e.getMessage()));
    }
  }
}
