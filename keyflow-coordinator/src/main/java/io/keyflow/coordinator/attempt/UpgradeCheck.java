package io.keyflow.coordinator.attempt;

import io.keyflow.api.evolution.Removals;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.StateContinuation;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.InputBounds;
import io.keyflow.coordinator.source.SourceSurvey;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.SplitChanges;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that the leader's job can continue the state, the input positions and the unpublished
 * output of the cluster's job, before anything changes. Confined to the control thread.
 */
final class UpgradeCheck {
  /** The outcome of one check. */
  sealed interface Result {}

  /** The upgrade may start, in an attempt that also commits {@code changes}. */
  record Accepted(JobDescriptor job, SplitChanges changes) implements Result {}

  record Refused(String cause) implements Result {}

  /** A source or the store has not answered yet. */
  record Pending(Optional<WaitReason> reason) implements Result {}

  private final LeaderContext context;
  private final JobDeployment deployment;
  private final List<SplitDiscovery> discoveries;
  private final BlockingCaller caller;
  private long checkedOutputId = CheckpointId.NONE.value();
  private Optional<MissingSink> missingSink = Optional.empty();

  UpgradeCheck(LeaderContext context, List<SplitDiscovery> discoveries) {
    this.context = context;
    this.deployment = context.getJobs().getConfiguredJob();
    this.discoveries = discoveries;
    this.caller = new BlockingCaller(context);
  }

  /** Another release can derive another schema from the same jar. */
  boolean isUpgrade(JobDescriptor previousJob) {
    return !deployment.fingerprint().equals(previousJob.getFingerprint())
        || !(continueState(previousJob) instanceof StateContinuation.Accepted accepted)
        || !accepted.changes().isEmpty();
  }

  Result checkUpgrade(JobDescriptor previousJob) {
    return switch (continueState(previousJob)) {
      case StateContinuation.Refused(String cause) ->
          new Refused(
              cause.contains("--drop-") ? cause + " `keyflow restore` takes that option." : cause);
      case StateContinuation.Accepted accepted -> {
        Optional<Result> outputResult = checkOutput();
        yield outputResult.isPresent() ? outputResult.get() : checkInput(accepted.job());
      }
    };
  }

  /** A start confirms no removal, so held events make no difference. */
  private StateContinuation continueState(JobDescriptor previousJob) {
    return deployment.continueState(
        previousJob, JobDescriptor.getDefaultInstance(), Removals.NONE, Set.of());
  }

  private Optional<Result> checkOutput() {
    List<CompletedCheckpoint> unpublished =
        MetadataQueries.getUnpublishedCheckpoints(context.getMetadata());
    if (unpublished.isEmpty()) {
      return Optional.empty();
    }
    long lastId = unpublished.getLast().getCheckpointId();
    if (checkedOutputId != lastId
        || missingSink.filter(sink -> !unpublished.contains(sink.checkpoint())).isPresent()) {
      caller.startCall(
          () -> MissingSink.findMissingSink(deployment, unpublished),
          result -> {
            checkedOutputId = lastId;
            missingSink = result;
          });
      return Optional.of(
          new Pending(
              caller
                  .getFailure()
                  .map(
                      failure ->
                          new WaitReason(
                              WaitReason.Code.STORE_UNAVAILABLE,
                              "Cannot check the unpublished output before the upgrade: "
                                  + failure))));
    }
    return missingSink.map(
        sink ->
            new Refused(
                "The new job has no sink '%s', whose output of checkpoint %d is unpublished."
                    .formatted(sink.name(), sink.checkpoint().getCheckpointId())));
  }

  private Result checkInput(JobDescriptor job) {
    Optional<SourceSurvey> survey = SourceSurvey.combineResults(discoveries);
    if (survey.isEmpty()) {
      return new Pending(Optional.empty());
    }
    SourceSurvey.Continuation continuation =
        survey.get().continuePositions(context.getMetadata().getInput(), deployment);
    InputPosition input =
        MetadataQueries.applySplitChanges(
            MetadataQueries.getRestorableInput(context.getMetadata()), continuation.changes());
    Optional<String> refusal =
        continuation.refusal().or(() -> InputBounds.findRefusal(deployment.graph(), input));
    return refusal.isPresent()
        ? new Refused(refusal.get())
        : new Accepted(job, continuation.changes());
  }
}
