package io.keyflow.coordinator.source;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.AddSplits;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.protocol.metadata.SplitMove;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Polls one source for splits and commits new ones with their start offsets, before any worker
 * reads them. A split that has the data of a stored position gets that position instead (R3).
 */
public final class SplitDiscovery implements LeaderComponent {
  /**
   * A new split with the data ID of a stored one can be a copy that a log rotation is about to
   * complete by truncating the original. It then gets the original's position instead.
   */
  private static final Duration COPY_DELAY = Duration.ofSeconds(10);

  private record Discovery(List<SplitPosition> splits, List<VerifiedRename> renames) {}

  private final LeaderContext context;
  private final String sourceName;
  private final Source source;
  private final SourceEnumerator enumerator;
  private final BlockingCaller caller;
  private final CommandWriter writer;
  private Optional<List<SplitPosition>> discoveredSplits = Optional.empty();
  private List<VerifiedRename> renames = List.of();
  private Map<SplitId, Long> firstSeenNanosBySplit = Map.of();
  private long discoveryNanos;
  private boolean precedesFirstCheckpoint;
  private @Nullable InputPosition matchedInput;
  private Optional<SplitMatch> match = Optional.empty();
  private CheckpointId reportedCheckpointId = CheckpointId.NONE;
  private long nextDiscoveryNanos;

  public SplitDiscovery(LeaderContext context, String sourceName, Source source) {
    this.context = context;
    this.sourceName = sourceName;
    this.source = source;
    this.enumerator = new SourceEnumerator(sourceName, source);
    this.caller = new BlockingCaller(context);
    this.writer = new CommandWriter(context);
  }

  /**
   * Returns the result of the latest successful discovery, unless a first checkpoint has been
   * imported since. Its positions decide where an added split starts.
   */
  public Optional<List<SplitPosition>> getDiscoveredSplits() {
    return precedesFirstCheckpoint && context.getMetadata().getCheckpointsCount() > 0
        ? Optional.empty()
        : discoveredSplits;
  }

  public List<VerifiedRename> getVerifiedRenames() {
    return renames;
  }

  /** Returns the positions whose splits have been renamed within this source. */
  public List<SplitMove> getMoves() {
    return getChanges().getMovesList();
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    CheckpointId checkpointId = MetadataQueries.getDurableCheckpointId(metadata);
    if (!checkpointId.equals(reportedCheckpointId)
        || context.getLoop().hasReached(nextDiscoveryNanos)) {
      boolean isStoreOwner = context.isStoreOwner();
      caller.startCall(
          () -> discoverSplits(metadata, isStoreOwner),
          discovery -> {
            recordDiscovery(discovery);
            precedesFirstCheckpoint = metadata.getCheckpointsCount() == 0;
            matchedInput = null;
            reportedCheckpointId = checkpointId;
            nextDiscoveryNanos =
                context.getNowNanos()
                    + context.getConfig().checkpoint().splitDiscoveryInterval().toNanos();
          });
    }
    SplitChanges changes = getChanges();
    List<SplitPosition> added =
        changes.getAddedList().stream().filter(split -> !mayBeCopy(split, metadata)).toList();
    if (changes.getMovesCount() == 0 && !added.isEmpty()) {
      writer.proposeCommand(
          MetadataCommand.newBuilder().setAddSplits(AddSplits.newBuilder().addAllSplits(added)));
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    findMatch()
        .flatMap(found -> found.getConflicts().stream().findFirst())
        .ifPresent(
            conflict ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.SOURCE_DATA_LOST,
                        "No new split is read, because %s. `keyflow restore --skip-missing-input` accepts that."
                            .formatted(conflict))));
    caller
        .getFailure()
        .ifPresent(
            failure ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.SOURCE_UNAVAILABLE,
                        "Cannot list the splits of source %s: %s".formatted(sourceName, failure))));
  }

  @Override
  public void close() {
    context.getEnvironment().getBlockingExecutor().execute(enumerator::close);
  }

  /** Blocks. */
  private Discovery discoverSplits(ClusterMetadata metadata, boolean isStoreOwner)
      throws IOException {
    List<SplitPosition> splits =
        enumerator.synchronizeSplits(metadata.getClusterId(), metadata.getInput(), isStoreOwner);
    return new Discovery(
        splits, VerifiedRename.findRenames(source, selectOwnPositions(metadata), splits));
  }

  private void recordDiscovery(Discovery discovery) {
    discoveredSplits = Optional.of(discovery.splits());
    renames = discovery.renames();
    discoveryNanos = context.getNowNanos();
    Map<SplitId, Long> firstSeenNanos = new HashMap<>();
    for (SplitPosition split : discovery.splits()) {
      firstSeenNanos.put(
          split.getId(), firstSeenNanosBySplit.getOrDefault(split.getId(), discoveryNanos));
    }
    firstSeenNanosBySplit = firstSeenNanos;
  }

  private boolean mayBeCopy(SplitPosition split, ClusterMetadata metadata) {
    long ageNanos =
        discoveryNanos - firstSeenNanosBySplit.getOrDefault(split.getId(), discoveryNanos);
    return ageNanos < COPY_DELAY.toNanos()
        && VerifiedRename.sharesDataId(source, split, selectOwnPositions(metadata));
  }

  private List<SplitPosition> selectOwnPositions(ClusterMetadata metadata) {
    return metadata.getInput().getSplitsList().stream()
        .filter(split -> split.getId().getSource().equals(sourceName))
        .toList();
  }

  private SplitChanges getChanges() {
    return findMatch()
        .filter(found -> found.getConflicts().isEmpty())
        .map(SplitMatch::getChanges)
        .orElse(SplitChanges.getDefaultInstance());
  }

  /** Returns empty unless this source is known to be the one that the cluster's job reads. */
  private Optional<SplitMatch> findMatch() {
    ClusterMetadata metadata = context.getMetadata();
    Optional<List<SplitPosition>> splits = getDiscoveredSplits();
    if (splits.isEmpty() || metadata.getCheckpointsCount() == 0) {
      return Optional.empty();
    }
    if (matchedInput == null || !matchedInput.equals(metadata.getInput())) {
      matchedInput = metadata.getInput();
      match =
          Optional.of(
              new SplitMatch(
                  selectOwnPositions(metadata), Map.of(sourceName, source), splits.get(), renames));
    }
    // Until an upgrade has started, this coordinator's source can read other data than the
    // workers'.
    return match.filter(
        found ->
            metadata.getJob().getFingerprint().equals(context.getDeployment().fingerprint())
                || found.isContinued(sourceName));
  }
}
