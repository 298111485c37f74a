package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.ComparedSplits;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.coordinator.source.SplitMatch;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.SplitChanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks that the leader's job can continue the state, the input positions and the unpublished
 * output of the cluster's job, before anything changes. Confined to the control thread.
 */
final class UpgradeCheck {
  /** The outcome of one check. */
  sealed interface Result {}

  /** The upgrade may start, in an attempt that also commits {@code changes}. */
  record Accepted(SplitChanges changes) implements Result {}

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

  Result checkUpgrade(JobDescriptor previousJob) {
    Optional<String> incompatibility = deployment.findIncompatibility(previousJob);
    if (incompatibility.isPresent()) {
      return new Refused(incompatibility.get());
    }
    Optional<Result> outputResult = checkOutput();
    return outputResult.isPresent() ? outputResult.get() : checkInput();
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

  private Result checkInput() {
    List<SplitPosition> discovered = new ArrayList<>();
    List<ComparedSplits> comparisons = new ArrayList<>();
    Map<SplitId, Long> firstOffsets = new HashMap<>();
    for (SplitDiscovery discovery : discoveries) {
      if (discovery.getDiscoveredSplits().isEmpty()) {
        return new Pending(Optional.empty());
      }
      discovered.addAll(discovery.getDiscoveredSplits().get());
      firstOffsets.putAll(discovery.getFirstOffsets());
      discovery.getComparedSplits().ifPresent(comparisons::add);
    }
    var match =
        new SplitMatch(
            context.getMetadata().getInput().getSplitsList(),
            deployment.sources(),
            discovered,
            comparisons);
    for (SplitPosition position :
        MetadataQueries.applySplitChanges(context.getMetadata().getInput(), match.getChanges())
            .getSplitsList()) {
      if (position.getHeldRecordsCount() > 0
          && !deployment.sources().containsKey(position.getId().getSource())) {
        return new Refused(
            "The new job has no source '%s', which has held records. `keyflow rejected set-aside --kind held` stores them while the previous job runs."
                .formatted(position.getId().getSource()));
      }
    }
    List<String> problems = new ArrayList<>(match.getConflicts());
    problems.addAll(match.describeReboundSources());
    return problems.isEmpty()
        ? new Accepted(match.getChanges(firstOffsets))
        : new Refused(
            "The new job cannot continue the stored input positions: %s. `keyflow restore` lists the splits that need `--positions FILE`, and the input that `--skip-missing-input` gives up."
                .formatted(problems.getFirst()));
  }
}
