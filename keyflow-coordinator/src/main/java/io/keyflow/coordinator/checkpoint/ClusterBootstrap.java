package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.InitializeCluster;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Commits the cluster ID and checkpoint 0 (C4), unless the store holds checkpoints that the log
 * does not know (C7).
 */
public final class ClusterBootstrap implements LeaderComponent {
  private static final Duration STORE_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final List<SplitDiscovery> discoveries;
  private final CommandWriter writer;
  private final BlockingCaller caller;
  private Optional<String> unknownObject = Optional.empty();
  private boolean isStoreEmpty;
  private long nextStoreCheckNanos;
  private @Nullable CompleteCheckpoint completion;

  public ClusterBootstrap(LeaderContext context, List<SplitDiscovery> discoveries) {
    this.context = context;
    this.discoveries = discoveries;
    this.writer = new CommandWriter(context);
    this.caller = new BlockingCaller(context);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    if (metadata.getCheckpointsCount() > 0) {
      return;
    }
    if (metadata.getClusterId().isEmpty()) {
      String clusterId =
          HexFormat.of().toHexDigits(context.getEnvironment().getRandom().nextLong());
      writer.proposeCommand(
          MetadataCommand.newBuilder()
              .setInitializeCluster(
                  InitializeCluster.newBuilder()
                      .setClusterId(clusterId)
                      .setFeatureLevel(FeatureLevels.getHighestLevel().number())
                      .setJob(context.getJobs().getConfiguredJob().describeJob())));
    } else if (context.isStoreOwner()) {
      createFirstCheckpoint(metadata);
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    if (context.getMetadata().getCheckpointsCount() > 0 || !context.isStoreOwner()) {
      return;
    }
    String uri = context.getConfig().checkpoint().uri();
    caller
        .getFailure()
        .ifPresent(
            failure ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.STORE_UNAVAILABLE,
                        "Cannot create checkpoint 0 in checkpoint.uri %s: %s"
                            .formatted(uri, failure))));
    if (context.getMetadata().getLastCheckpointId() > 0) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.STORE_NOT_EMPTY,
              "A restore into this cluster has begun. If it has failed, repeat `keyflow restore`."));
    } else {
      unknownObject.ifPresent(
          name ->
              reasons.add(
                  new WaitReason(
                      WaitReason.Code.STORE_NOT_EMPTY,
                      ("The coordinators have no checkpoint, but checkpoint.uri %s already contains %s. Run `keyflow restore` to continue"
                              + " from that data, or set checkpoint.uri to an empty location.")
                          .formatted(uri, name))));
    }
  }

  private void createFirstCheckpoint(ClusterMetadata metadata) {
    if (completion != null && metadata.getLastCheckpointId() == 0) {
      writer.proposeCommand(MetadataCommand.newBuilder().setCompleteCheckpoint(completion));
    } else if (!isStoreEmpty) {
      checkStore(metadata.getClusterId());
    } else if (metadata.getLastCheckpointId() == 0
        && context.getConfig().checkpoint().initialSavepoint().isEmpty()
        && discoveries.stream()
            .allMatch(discovery -> discovery.getInitialPositions().isPresent())) {
      writeInitialManifest(metadata);
    }
  }

  private void checkStore(String clusterId) {
    if (!context.getLoop().hasReached(nextStoreCheckNanos)) {
      return;
    }
    CheckpointStore store = context.getStore();
    caller.startCall(
        () ->
            store.listAllObjects(ObjectNames.ROOT_PREFIX).stream()
                .map(CheckpointStore.ObjectInfo::name)
                .filter(
                    name ->
                        !ObjectNames.parseCheckpointId(clusterId, name).equals(OptionalLong.of(0)))
                .findFirst(),
        name -> {
          unknownObject = name;
          isStoreEmpty = name.isEmpty();
          nextStoreCheckNanos = context.getNowNanos() + STORE_CHECK_INTERVAL.toNanos();
        });
  }

  private void writeInitialManifest(ClusterMetadata metadata) {
    InputPosition.Builder input = InputPosition.newBuilder();
    discoveries.forEach(
        discovery -> input.addAllSplits(discovery.getInitialPositions().orElseThrow()));
    Manifest manifest =
        Manifests.createHeader(metadata, 0, context.getWallMillis()).setInput(input).build();
    // ID 0 is not allocated to one leader, so the term keeps a deposed leader from overwriting the
    // manifest.
    String name = ObjectNames.getManifestName(metadata.getClusterId(), 0, context.getTerm());
    ManifestStore manifestStore = new ManifestStore(context.getStore());
    caller.startCall(
        () -> {
          manifestStore.writeManifest(name, manifest);
          return Manifests.createCompletion(manifest, name, 0).build();
        },
        command -> completion = command);
  }
}
