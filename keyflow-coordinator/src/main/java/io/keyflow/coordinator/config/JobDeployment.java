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
import io.keyflow.checkpoint.DeferredInputs;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.StageWatermark;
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
   * Returns why this job cannot read the checkpoint that {@code previousJob} wrote at {@code
   * input}, if it cannot.
   */
  public Optional<String> findIncompatibility(JobDescriptor previousJob, InputPosition input) {
    try {
      var _ =
          JobMigration.plan(
              JobSchema.fromBytes(previousJob.getSchema().toByteArray()), JobSchema.of(graph));
      return input.getWatermarksList().stream()
          .flatMap(clocks -> checkDeferredEvents(clocks).stream())
          .findFirst();
    } catch (IncompatibleSchemaException | DecodeException e) {
      return Optional.of(
          "Job %s cannot read the state of job %s: %s"
              .formatted(fingerprint, previousJob.getFingerprint(), e.getMessage()));
    }
  }

  private Optional<String> checkDeferredEvents(StageWatermark clocks) {
    return graph.stages().stream()
        .filter(stage -> stage.name().equals(clocks.getStage()))
        .findFirst()
        .flatMap(stage -> DeferredInputs.findIncompatibility(clocks.getDeferredInputsList(), stage))
        .map(
            cause ->
                "Job %s cannot convert the events that an unfinished fallback has deferred in stage '%s' (%s). First let a job with the previous event types finish the fallback, or end it with `keyflow restore`."
                    .formatted(fingerprint, clocks.getStage(), cause));
  }
}
