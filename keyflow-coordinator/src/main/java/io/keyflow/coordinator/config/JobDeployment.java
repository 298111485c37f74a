package io.keyflow.coordinator.config;

import com.google.protobuf.ByteString;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.ownership.ClusterLocation;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  public Optional<SourceNode<?>> findSourceNode(String sourceName) {
    return graph.sources().stream().filter(node -> node.name().equals(sourceName)).findFirst();
  }

  /** Returns the job's durable description for an empty state. It is named after its stages. */
  public JobDescriptor describeJob() {
    return (isDeployed() ? JobDescriptor.newBuilder().setCode(code) : JobDescriptor.newBuilder())
        .setName(graph.stages().stream().map(StageNode::name).collect(Collectors.joining(", ")))
        .setFingerprint(fingerprint)
        .addAllSources(new TreeSet<>(sources.keySet()))
        .setSchema(ByteString.copyFrom(JobSchema.of(graph).toBytes()))
        .build();
  }

  /**
   * Compares this job with the state that {@code storedJob} has written.
   *
   * @param latestJob the cluster's job. It differs from {@code storedJob} in a restore
   * @param heldStages the names of the stored stages that have held events
   */
  public StateContinuation continueState(
      JobDescriptor storedJob, JobDescriptor latestJob, Removals removals, Set<String> heldStages) {
    String refusal;
    try {
      JobComparison comparison =
          JobComparison.compare(
              parseSchema(storedJob), addHistory(latestJob), removals, heldStages);
      if (!comparison.isRefused()) {
        return new StateContinuation.Accepted(
            describeJob().toBuilder()
                .setSchema(ByteString.copyFrom(comparison.schema().toBytes()))
                .build(),
            comparison.changes().stream()
                .filter(change -> change.kind() != JobComparison.Kind.IRREVERSIBLE)
                .map(JobComparison.Change::toString)
                .toList());
      }
      refusal = comparison.describeRefusal();
    } catch (DecodeException e) {
      refusal = e.getMessage();
    }
    return new StateContinuation.Refused(
        "Job %s cannot read the state of job %s: %s"
            .formatted(fingerprint, storedJob.getFingerprint(), refusal));
  }

  /** With the steps of earlier deployments, every checkpoint of the cluster stays restorable. */
  private JobSchema addHistory(JobDescriptor latestJob) {
    JobSchema declared = JobSchema.of(graph);
    if (latestJob.getSchema().isEmpty()) {
      return declared;
    }
    JobComparison comparison =
        JobComparison.compare(parseSchema(latestJob), declared, Removals.NONE, Set.of());
    return comparison.isRefused() ? declared : comparison.schema();
  }

  private static JobSchema parseSchema(JobDescriptor job) {
    return JobSchema.fromBytes(job.getSchema().toByteArray());
  }
}
