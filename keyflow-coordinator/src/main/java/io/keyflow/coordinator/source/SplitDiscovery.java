package io.keyflow.coordinator.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.MissingInputException;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.leader.StoreAccess;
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
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Polls one source for splits and commits new ones with their start offsets, before any worker
 * reads them. A split that has the data of a stored position gets that position instead (R3).
 */
public final class SplitDiscovery implements LeaderComponent {
  /** {@code metadata} has the positions with which the splits were compared. */
  private record Discovery(
      ClusterMetadata metadata,
      ComparedSplits compared,
      List<SplitPosition> splits,
      Map<SplitId, Long> firstOffsets,
      List<String> changes,
      List<String> omissions,
      boolean hasUnavailableSplit,
      Optional<StartPositions> startPositions) {}

  /** The discovery that first found a split to be new, and the last checkpoint ID after it. */
  private record FirstDiscovery(long number, long lastCheckpointId) {}

  private final LeaderContext context;
  private final JobDeployment job;
  private final String sourceName;
  private final Source source;
  private final CheckpointController checkpoints;
  private final SourceEnumerator enumerator;
  private final BlockingCaller caller;
  private final CommandWriter writer;
  private @Nullable Discovery discovery;

  private final Map<SplitId, FirstDiscovery> firstDiscoveriesBySplit = new HashMap<>();
  private long discoveryNumber;

  private @Nullable InputPosition matchedInput;
  private Optional<SplitMatch> match = Optional.empty();
  private CheckpointId reportedCheckpointId = CheckpointId.NONE;
  private long discoveryStartNanos = Long.MIN_VALUE;
  private long nextDiscoveryNanos;
  private long lastCheckpointIdBeforeMoves;
  private long lastNanosBeforeMoves;
  private long lastCheckpointIdWithoutStore;
  private boolean hasRequestedCheckpoint;
  private Set<SplitId> missingIds = Set.of();

  SplitDiscovery(
      LeaderContext context,
      JobDeployment job,
      String sourceName,
      CheckpointController checkpoints) {
    this.job = job;
    this.checkpoints = checkpoints;
    this.context = context;
    this.sourceName = sourceName;
    this.source = requireNonNull(job.sources().get(sourceName));
    this.enumerator = new SourceEnumerator(sourceName, job.sources());
    this.caller = new BlockingCaller(context);
    this.writer = new CommandWriter(context);
  }

  /**
   * Returns the result of the latest successful discovery, unless the positions on which it depends
   * have been replaced since.
   */
  public Optional<List<SplitPosition>> getDiscoveredSplits() {
    return findValidDiscovery().map(Discovery::splits);
  }

  String getSourceName() {
    return sourceName;
  }

  /** See {@link SourceEnumerator#resolveStartPositions}. */
  Optional<StartPositions> getStartPositions() {
    return findValidDiscovery().flatMap(Discovery::startPositions);
  }

  /** Returns this source's positions in checkpoint 0, once they are known. */
  public Optional<List<SplitPosition>> getInitialPositions() {
    return getStartPositions().isEmpty()
        ? getDiscoveredSplits()
        : getStartPositions()
            .filter(start -> start.failure().isEmpty())
            .map(StartPositions::positions);
  }

  /** Is present if {@link #getDiscoveredSplits} is. */
  public Optional<ComparedSplits> getComparedSplits() {
    return findValidDiscovery().map(Discovery::compared);
  }

  public Map<SplitId, Long> getFirstOffsets() {
    return findValidDiscovery().map(Discovery::firstOffsets).orElse(Map.of());
  }

  /** Starts the next discovery after at most {@code maxDelay}, unless one is running. */
  public void scheduleDiscovery(Duration maxDelay) {
    nextDiscoveryNanos = Math.min(nextDiscoveryNanos, context.getNowNanos() + maxDelay.toNanos());
  }

  /**
   * Returns whether the latest finished discovery began within {@code maxAge}, and has found the
   * input that a fallback would replay.
   */
  public boolean hasFoundInputWithin(Duration maxAge) {
    return caller.getFailure().isEmpty()
        && discovery != null
        && !discovery.hasUnavailableSplit()
        && !hasUnsavedMoves()
        && !context.getLoop().hasElapsed(discoveryStartNanos, maxAge);
  }

  /**
   * Returns the moves within this source and the removals, once their positions are durable. Either
   * restarts from the store, and a copy may lack the last records that were read.
   */
  public SplitChanges getMovesAndRemovals() {
    boolean mayLackStore =
        hasWorkers(context.getMetadata()) && !context.hasReachedStoreSince(lastNanosBeforeMoves);
    return mayLackStore || hasUnsavedMoves()
        ? SplitChanges.getDefaultInstance()
        : getChanges().toBuilder().clearAdded().build();
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    CheckpointId checkpointId = MetadataQueries.getDurableCheckpointId(metadata);
    if (needsDiscoveryAfter(checkpointId)
        || (discovery != null && mayHaveMoved(discovery))
        || context.getLoop().hasReached(nextDiscoveryNanos)) {
      boolean isStoreOwner = context.isStoreOwner();
      long startNanos = context.getNowNanos();
      caller.startCall(
          () -> discoverSplits(metadata, isStoreOwner),
          result -> {
            discovery = result;
            discoveryStartNanos = startNanos;
            discoveryNumber++;
            hasRequestedCheckpoint = false;
            matchedInput = null;
            reportedCheckpointId = checkpointId;
            nextDiscoveryNanos =
                context.getNowNanos()
                    + context.getConfig().checkpoint().splitDiscoveryInterval().toNanos();
          });
    }
    requestFinalPositions();
    SplitChanges changes = getChanges();
    if (context.getStoreAccess() != StoreAccess.OWNED) {
      lastCheckpointIdWithoutStore = metadata.getLastCheckpointId();
    }
    boolean needsRestart = changes.getMovesCount() + changes.getRemovedCount() > 0;
    if (!needsRestart) {
      lastNanosBeforeMoves = context.getNowNanos();
      lastCheckpointIdBeforeMoves = metadata.getLastCheckpointId();
    } else if (!hasRequestedCheckpoint && hasUnsavedMoves()) {
      hasRequestedCheckpoint = true;
      var _ = checkpoints.requestCheckpoint();
    }
    List<SplitPosition> added =
        selectConfirmedSplits(
            !needsRestart
                ? SplitBudget.selectFittingSplits(metadata.getInput(), changes.getAddedList())
                : List.of());
    if (!added.isEmpty()) {
      writer.proposeCommand(
          MetadataCommand.newBuilder().setAddSplits(AddSplits.newBuilder().addAllSplits(added)));
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    if (hasWorkers(context.getMetadata()) && !getChanges().equals(getMatchedChanges())) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.SOURCE_UNAVAILABLE,
              "New or renamed splits of source %s are not read, because the leader has another job or other sources than the workers. Restart all nodes with the same ones."
                  .formatted(sourceName)));
    }
    getStartPositions()
        .flatMap(StartPositions::failure)
        .filter(_ -> context.getMetadata().getCheckpointsCount() == 0)
        .ifPresent(
            failure -> reasons.add(new WaitReason(WaitReason.Code.SOURCE_UNAVAILABLE, failure)));
    describeExcessSplits()
        .ifPresent(
            message -> reasons.add(new WaitReason(WaitReason.Code.SOURCE_UNAVAILABLE, message)));
    findMatch()
        .flatMap(found -> found.getConflicts().stream().findFirst())
        .ifPresent(
            conflict ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.SOURCE_DATA_LOST,
                        "No new split is read, because %s. `keyflow restore --skip-missing-input` accepts that."
                            .formatted(conflict))));
    findValidDiscovery()
        .flatMap(found -> found.changes().stream().findFirst())
        .ifPresent(change -> reasons.add(new WaitReason(WaitReason.Code.SOURCE_DATA_LOST, change)));
    findValidDiscovery()
        .flatMap(found -> found.omissions().stream().findFirst())
        .ifPresent(
            omission -> reasons.add(new WaitReason(WaitReason.Code.SOURCE_UNAVAILABLE, omission)));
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

  /** Listing the splits after each entry of the log would be too costly for the source. */
  private boolean needsDiscoveryAfter(CheckpointId durableId) {
    ClusterMetadata metadata = context.getMetadata();
    return !durableId.equals(reportedCheckpointId)
        && (hasRequestedCheckpoint
            || !missingIds.isEmpty()
            || !hasWorkers(metadata)
            || MetadataQueries.getLatestSnapshotId(metadata).value()
                > reportedCheckpointId.value());
  }

  /** Only a later checkpoint can show that a missing split was read to its end. */
  private void requestFinalPositions() {
    Set<SplitId> current =
        getComparedSplits().map(ComparedSplits::getMissingIds).orElse(missingIds);
    if (!missingIds.containsAll(current) && hasWorkers(context.getMetadata())) {
      var _ = checkpoints.requestCheckpoint();
    }
    missingIds = current;
  }

  /** A checkpoint from before the end of a store outage would make the job replay that outage. */
  private boolean hasUnsavedMoves() {
    SplitChanges changes = getChanges();
    Set<SplitId> movedIds = new HashSet<>(changes.getRemovedList());
    changes.getMovesList().forEach(move -> movedIds.add(move.getFrom()));
    ClusterMetadata metadata = context.getMetadata();
    if (movedIds.isEmpty() || !hasWorkers(metadata)) {
      return false;
    }
    long durableId = MetadataQueries.getDurableCheckpointId(metadata).value();
    return durableId <= lastCheckpointIdWithoutStore
        || (durableId <= lastCheckpointIdBeforeMoves
            && (changes.getRemovedCount() > 0
                || streamUnsavedSplitIds(metadata).anyMatch(movedIds::contains)));
  }

  private static Stream<SplitId> streamUnsavedSplitIds(ClusterMetadata metadata) {
    Map<SplitId, SplitPosition> durable = MetadataQueries.indexBySplit(metadata.getInput());
    return MetadataQueries.getRestorableInput(metadata).getSplitsList().stream()
        .filter(
            read -> read.getNextOffset() > durable.getOrDefault(read.getId(), read).getNextOffset())
        .map(SplitPosition::getId);
  }

  private Optional<String> describeExcessSplits() {
    InputPosition input = context.getMetadata().getInput();
    List<SplitPosition> added = getChanges().getAddedList();
    int fittingCount = SplitBudget.selectFittingSplits(input, added).size();
    return fittingCount == added.size()
        ? Optional.empty()
        : Optional.of(
            "%d new splits of source %s, such as %s, are not read, because the positions of the job's splits would exceed %d bytes. Put their records into splits that are read."
                .formatted(
                    added.size() - fittingCount,
                    sourceName,
                    added.get(fittingCount).getId().getSplit(),
                    SplitBudget.MAX_POSITION_BYTES));
  }

  /** Blocks. */
  private Discovery discoverSplits(ClusterMetadata metadata, boolean isStoreOwner)
      throws IOException {
    // Another source's positions can move to this one only in an upgrade.
    Map<String, Source> sources = job.sources();
    boolean isUpgrade = !runsLeadersJob(metadata);
    List<SplitPosition> positions =
        MetadataQueries.getRestorableInput(metadata).getSplitsList().stream()
            .filter(
                position ->
                    isUpgrade
                        || position.getId().getSource().equals(sourceName)
                        || !sources.containsKey(position.getId().getSource()))
            .toList();
    ComparedSplits compared;
    try {
      compared =
          enumerator.synchronizeSplits(
              metadata.getClusterId(), metadata.getInput(), positions, isStoreOwner);
    } catch (MissingInputException e) {
      enumerator.recordMissingInput(job, metadata);
      throw e;
    }
    List<SplitPosition> splits = compared.getDiscoveredSplits();
    List<String> omissions = new ArrayList<>(compared.describeMissingSplit().stream().toList());
    omissions.addAll(compared.describeWaitingSplits());
    omissions.addAll(enumerator.describeOmittedSplits());
    return new Discovery(
        metadata,
        compared,
        compared.listReadableSplits(),
        enumerator.getFirstOffsets(splits),
        compared.describeChanges(),
        omissions,
        enumerator.hasUnavailableSplit() || lacksUnsavedSplit(metadata, splits),
        enumerator.resolveStartPositions(job, metadata, compared));
  }

  /** Returns whether {@code splits} lacks one that was read since the durable checkpoint. */
  private boolean lacksUnsavedSplit(ClusterMetadata metadata, List<SplitPosition> splits) {
    Set<SplitId> listedIds = splits.stream().map(SplitPosition::getId).collect(Collectors.toSet());
    return streamUnsavedSplitIds(metadata)
        .anyMatch(id -> id.getSource().equals(sourceName) && !listedIds.contains(id));
  }

  /** The positions of a first checkpoint decide where an added split starts. */
  private Optional<Discovery> findValidDiscovery() {
    return Optional.ofNullable(discovery)
        .filter(
            found ->
                found.metadata().getCheckpointsCount() > 0
                    || context.getMetadata().getCheckpointsCount() == 0)
        .filter(found -> !mayHaveMoved(found));
  }

  /**
   * Positions move at the start of an attempt, or by an import while no worker runs (R3). One that
   * was added since may belong to a split that is renamed already.
   */
  private boolean mayHaveMoved(Discovery found) {
    ClusterMetadata metadata = context.getMetadata();
    return found.compared().dependsOnPositions()
        && (metadata.getAttempt().getNumber() != found.metadata().getAttempt().getNumber()
            || metadata.getInput().getSplitsCount() != found.metadata().getInput().getSplitsCount()
            || (!hasWorkers(metadata)
                && !MetadataQueries.getDurableCheckpointId(metadata)
                    .equals(MetadataQueries.getDurableCheckpointId(found.metadata()))));
  }

  /**
   * A split that starts like another may be that one, renamed during the comparison, so a second
   * discovery must find it new. If its reader may have passed the compared position before the
   * rename, that discovery needs the positions of a later barrier.
   */
  private List<SplitPosition> selectConfirmedSplits(List<SplitPosition> newSplits) {
    firstDiscoveriesBySplit
        .keySet()
        .retainAll(newSplits.stream().map(SplitPosition::getId).collect(Collectors.toSet()));
    List<SplitPosition> confirmed = new ArrayList<>();
    for (SplitPosition split : newSplits) {
      Discovery found = requireNonNull(discovery);
      FirstDiscovery first =
          firstDiscoveriesBySplit.computeIfAbsent(
              split.getId(),
              _ ->
                  new FirstDiscovery(discoveryNumber, context.getMetadata().getLastCheckpointId()));
      long comparedId =
          Math.max(
              MetadataQueries.getDurableCheckpointId(found.metadata()).value(),
              found.metadata().getReplicatedCheckpoint().getCheckpointId());
      boolean needsCheckpoint =
          found.compared().findPrefixPosition(split.getId()).isPresent()
              && comparedId <= first.lastCheckpointId();
      if (!found.compared().resemblesKnownSplit(split)
          || (discoveryNumber > first.number() && !needsCheckpoint)) {
        confirmed.add(split);
      } else if (needsCheckpoint && !hasRequestedCheckpoint) {
        hasRequestedCheckpoint = true; // An idle job has no frequent barriers.
        var _ = checkpoints.requestCheckpoint();
      }
    }
    return confirmed;
  }

  private boolean runsLeadersJob(ClusterMetadata metadata) {
    return metadata.getJob().getFingerprint().equals(job.fingerprint());
  }

  private static boolean hasWorkers(ClusterMetadata metadata) {
    return metadata.getAttempt().getAssignment().getWorkersCount() > 0;
  }

  private List<SplitPosition> selectOwnPositions(ClusterMetadata metadata) {
    return InputBounds.selectPositions(sourceName, metadata.getInput());
  }

  /** Before an upgrade has started, only a split of a known identity surely is the workers' too. */
  private SplitChanges getChanges() {
    SplitChanges changes = getMatchedChanges();
    ClusterMetadata metadata = context.getMetadata();
    if (runsLeadersJob(metadata)) {
      return changes;
    }
    Set<String> identities =
        selectOwnPositions(metadata).stream()
            .map(SplitPosition::getIdentity)
            .collect(Collectors.toSet());
    return SplitChanges.newBuilder()
        .addAllAdded(
            changes.getAddedList().stream()
                .filter(
                    split ->
                        identities.contains(split.getIdentity())
                            && !requireNonNull(discovery).compared().resemblesKnownSplit(split))
                .toList())
        .build();
  }

  /** A bounded source gets no further splits (R5). */
  private SplitChanges getMatchedChanges() {
    boolean isBounded = job.findSourceNode(sourceName).filter(SourceNode::isBounded).isPresent();
    return findMatch()
        .filter(found -> found.getConflicts().isEmpty())
        .map(found -> requireNonNull(discovery).compared().selectChanges(found.getChanges()))
        .map(changes -> isBounded ? changes.toBuilder().clearAdded().build() : changes)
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
                  selectOwnPositions(metadata),
                  Map.of(sourceName, source),
                  splits.get(),
                  getComparedSplits().stream().toList()));
    }
    // Until an upgrade has started, this coordinator's source can read other data than the
    // workers'.
    return match.filter(found -> runsLeadersJob(metadata) || found.isContinued(sourceName));
  }
}
