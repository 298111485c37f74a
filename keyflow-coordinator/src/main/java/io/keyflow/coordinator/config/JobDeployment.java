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
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.ownership.ClusterLocation;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A loaded job and its connectors.
 *
 * @param code has no jar if the job is that of this coordinator's configuration
 * @param sources by logical name
 */
public record JobDeployment(
    JobGraph graph,
    String fingerprint,
    JobCode code,
    Map<String, Source> sources,
    SinkBindings sinks,
    CheckpointStore store,
    ClusterLocation location) {
  /** Creates a configured job without a class name, parameters or source URIs. */
  public JobDeployment(
      JobGraph graph,
      String fingerprint,
      Map<String, Source> sources,
      SinkBindings sinks,
      CheckpointStore store,
      ClusterLocation location) {
    this(graph, fingerprint, JobCode.getDefaultInstance(), sources, sinks, store, location);
  }

  public boolean isDeployed() {
    return !code.getJarName().isEmpty();
  }

  /** Returns the job's durable description. A job is named after its stages. */
  public JobDescriptor describeJob() {
    return (isDeployed() ? JobDescriptor.newBuilder().setCode(code) : JobDescriptor.newBuilder())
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
