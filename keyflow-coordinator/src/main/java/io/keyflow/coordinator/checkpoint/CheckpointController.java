package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.replication.BackupController;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.runtime.config.CheckpointConfig;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts barriers: it allocates their IDs, selects their participants and triggers them. The {@link
 * BarrierLifecycle} continues from there.
 */
public final class CheckpointController implements LeaderComponent {
  /** How long a handoff waits for the upload in progress, so that it can upload its own barrier. */
  private static final Duration HANDOFF_WAIT = Duration.ofSeconds(3);

  private final LeaderContext context;
  private final Membership membership;
  private final JobActivity activity;
  private final BarrierSchedule schedule;
  private final CheckpointHistory history;
  private final BarrierLifecycle lifecycle;
  private final CommandWriter writer;
  private final UploadReporter uploads;
  private final LogCompactor compactor;
  private final DeploymentSaver deploymentSaver;

  /** The latest allocation that this leader has proposed. */
  private AllocateCheckpoint allocation = AllocateCheckpoint.getDefaultInstance();

  /** The ID of the latest barrier that this leader has sent, or that another may have sent. */
  private long lastUsedId;

  /** Whether a prepared handoff has asked for its barrier since the previous step. */
  private boolean isHandoffWaiting;

  private @Nullable FinalBarrier finalBarrier;

  private boolean isFirstStep = true;

  /** Of the latest checkpoint that was uploaded. An entry of the checkpoint log has none. */
  private Duration uploadSpread = Duration.ZERO;

  public CheckpointController(
      LeaderContext context, Membership membership, BackupController backups) {
    this.context = context;
    this.membership = membership;
    activity = new JobActivity(context, membership);
    schedule = new BarrierSchedule(context, membership, backups, activity);
    history = new CheckpointHistory(context);
    lifecycle = new BarrierLifecycle(context, membership, schedule, history);
    uploads = lifecycle.getUploadReporter();
    compactor = lifecycle.getCompactor();
    deploymentSaver = new DeploymentSaver(context, membership, uploads::requestCheckpoint);
    writer = new CommandWriter(context);
    lastUsedId = context.getMetadata().getLastCheckpointId();
  }

  /** Returns the part that runs in an earlier phase of each step. */
  public LeaderComponent getLifecycle() {
    return lifecycle;
  }

  public DeploymentSaver getDeploymentSaver() {
    return deploymentSaver;
  }

  /** See {@link UploadReporter#requestCheckpoint}. */
  public CompletableFuture<CompletedCheckpoint> requestCheckpoint() {
    return uploads.requestCheckpoint();
  }

  public Optional<WorkerSession> findRepeatedlyFailingWorker() {
    return uploads.findRepeatedlyFailingWorker().or(compactor::findRepeatedlyFailingWorker);
  }

  /** Returns whether the log is about to list other copies than it does now. */
  public boolean isCommittingReplication() {
    return lifecycle.isCommittingReplication();
  }

  /** See {@link BarrierLifecycle#listKeptObjectNames}. */
  public Set<String> listKeptObjectNames() {
    return lifecycle.listKeptObjectNames();
  }

  public boolean isFailingSince(CheckpointId firstId) {
    return uploads.isFailingSince(firstId);
  }

  public List<CheckpointStatus> getHistory() {
    return uploads.getHistory();
  }

  /**
   * Proposes the checkpoint ID that commits a prepared handoff (H1). That barrier is only
   * replicated while an earlier one is being uploaded (D5), or if the leader does not own the store
   * (M8). Call it in every step.
   */
  public void allocateHandoffBarrier(OwnershipEpoch epoch) {
    isHandoffWaiting = true;
    Optional<Upload> upload = lifecycle.findUpload();
    if (!canTrigger() || upload.filter(this::delaysHandoff).isPresent()) {
      return;
    }
    // The handoff's barrier ends an alignment, and so the upload that has waited for it (B2).
    boolean keepsUpload = upload.filter(lifecycle::isAligned).isPresent();
    // Every leader sends the same trigger, so it cannot name the kept parts.
    boolean isUploaded =
        context.isStoreOwner() && !keepsUpload && lifecycle.getKeptParts().isEmpty();
    proposeAllocation(
        AllocateCheckpoint.newBuilder()
            .setHandoffEpoch(epoch.value())
            .setOnlyReplicated(!isUploaded)
            .setKeepsPendingCheckpoint(keepsUpload)
            .setLogged(isUploaded && context.getConfig().checkpoint().isLogEnabled()));
  }

  private boolean delaysHandoff(Upload upload) {
    return !hasElapsed(upload.getStartNanos(), HANDOFF_WAIT.plus(uploadSpread))
        || !hasElapsed(
            lifecycle.isAligned(upload) ? upload.getAlignedNanos() : upload.getProgressNanos(),
            HANDOFF_WAIT);
  }

  /**
   * Requests the barrier at which a deployment changes the job, and returns whether it is the
   * latest checkpoint. Call it in every step until {@link #cancelFinalBarrier} or the next attempt.
   */
  public boolean takeFinalBarrier(boolean isSaved) {
    if (finalBarrier == null || finalBarrier.isSaved() != isSaved) {
      finalBarrier =
          new FinalBarrier(context.getAttemptNumber(), lastUsedId, isSaved, context.getNowNanos());
      schedule.setReplicationRequired(true);
      context.getLoop().requestStep();
    }
    return finalBarrier.isComplete(context.getMetadata())
        && lifecycle.findBarrierInFlight().isEmpty();
  }

  public void cancelFinalBarrier() {
    finalBarrier = null;
    schedule.setReplicationRequired(false);
  }

  /** Returns the trigger of a committed handoff's barrier, which is the same on every leader. */
  public static TriggerCheckpoint createHandoffTrigger(LeaderContext context) {
    ClusterMetadata metadata = context.getMetadata();
    Handoff handoff = metadata.getHandoff();
    TriggerCheckpoint.Builder trigger =
        createTrigger(metadata, handoff.getCheckpointId()).setHandoffEpoch(handoff.getEpoch());
    if (!handoff.getOnlyReplicated()) {
      trigger
          .setBaseCheckpointId(handoff.getBaseCheckpointId())
          .setLogged(handoff.getLogged())
          .setUploadSpreadMillis((int) computeHandoffSpread(context).toMillis());
      if (!handoff.getLogged()) {
        trigger.setSnapshotBaseId(handoff.getSnapshotBaseId());
      }
    }
    return trigger.build();
  }

  /** A drained worker waits for this upload, so it is faster than a periodic one. */
  private static Duration computeHandoffSpread(LeaderContext context) {
    return context.getMetadata().getHandoff().getLogged()
        ? Duration.ZERO
        : BarrierSchedule.computeUploadSpread(context.getConfig().checkpoint()).dividedBy(3);
  }

  /** Returns whether every member of a running attempt can take part in a checkpoint. */
  public boolean canTrigger() {
    return !membership.getMembers().isEmpty()
        && membership.getSuspects().isEmpty()
        && context.getStoreAccess() != StoreAccess.CONFLICT
        && membership.getMembers().stream()
            .allMatch(
                member -> member.isConnected() && member.isProcessing() && !isAheadOfLog(member));
  }

  /** Returns the number of replicated checkpoints that this leader has skipped. */
  public long getSkippedReplicationCount() {
    return history.getSkippedCount();
  }

  /**
   * Returns how long ago the replicated checkpoint was last known to equal the live state: at its
   * barrier or, in an idle job, at the members' latest statistics. Returns 0 if there is none.
   */
  public long getReplicatedCheckpointAgeMillis() {
    ClusterMetadata metadata = context.getMetadata();
    long ageMillis =
        context.getWallMillis() - metadata.getReplicatedCheckpoint().getTriggerTimeMillis();
    return metadata.hasReplicatedCheckpoint()
        ? Math.clamp(
            ageMillis, 0, activity.isIdle() ? activity.getStatisticsAgeMillis() : Long.MAX_VALUE)
        : 0;
  }

  /** Records a worker's answer to a trigger. */
  public void recordMessage(WorkerSession worker, WorkerMessage message) {
    switch (message.getBodyCase()) {
      case REPLICATION_ACKNOWLEDGEMENT ->
          lifecycle.recordSnapshot(worker, message.getReplicationAcknowledgement());
      case CHECKPOINT_ACKNOWLEDGEMENT -> {
        if (message.getCheckpointAcknowledgement().getCompaction()) {
          compactor.recordObject(worker, message.getCheckpointAcknowledgement());
        } else {
          lifecycle.recordObject(worker, message.getCheckpointAcknowledgement());
        }
      }
      case CHECKPOINT_PROGRESS -> {
        if (message.getCheckpointProgress().getCompaction()) {
          compactor.recordProgress(worker, message.getCheckpointProgress());
        } else {
          lifecycle.recordProgress(worker, message.getCheckpointProgress());
        }
      }
      case CHECKPOINT_DECLINE -> {
        if (message.getCheckpointDecline().getCompaction()) {
          compactor.recordDecline(worker, message.getCheckpointDecline());
        } else {
          lifecycle.recordDecline(worker, message.getCheckpointDecline());
        }
      }
      default ->
          throw new IllegalArgumentException(message.getBodyCase() + " does not answer a trigger");
    }
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.CHECKPOINT;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    uploads.observeStoreOwnership();
    activity.observeMembers();
    schedule.observeAttempt();
    history.recordImportIfAny();
    if (isFirstStep) {
      isFirstStep = false;
      adoptBarriers(metadata);
    }
    lifecycle.continueBarriers();
    Handoff handoff = metadata.getHandoff();
    if (finalBarrier != null && !finalBarrier.attempt().equals(context.getAttemptNumber())) {
      cancelFinalBarrier();
    }
    if (finalBarrier != null && !metadata.hasHandoff()) {
      triggerFinalBarrier(finalBarrier, metadata);
    } else if (handoff.getPhase() != Handoff.Phase.PHASE_COMMITTED) {
      triggerIfDue(metadata);
    } else if (handoff.getCheckpointId() > lastUsedId) {
      uploadSpread = computeHandoffSpread(context);
      startBarrier(createHandoffTrigger(context));
    }
    isHandoffWaiting = false;
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    uploads.collectWaitReasons(reasons);
    compactor.collectWaitReasons(reasons);
    deploymentSaver.collectWaitReasons(reasons);
    membership.getMembers().stream()
        .filter(this::isAheadOfLog)
        .findFirst()
        .ifPresent(member -> reasons.add(describeOldLog(member)));
  }

  private void triggerIfDue(ClusterMetadata metadata) {
    schedule.observeOutput();
    Optional<Barrier> inFlight = lifecycle.findBarrierInFlight();
    if (inFlight.filter(barrier -> !maySupersede(barrier)).isPresent()) {
      return;
    }
    boolean isSnapshotRequested = isAnyReported(WorkerReport::getSnapshotRequested);
    boolean isRequested =
        uploads.isRequested()
            || MetadataQueries.isHandoffAwaitingCheckpoint(metadata)
            || metadata.getRetainedWorkersCount() > 0
            || isAnyReported(
                report ->
                    report.getCheckpointRequested()
                        && !(report.getSnapshotRequested() && compactor.isCompacting()));
    boolean isSnapshotDue =
        !compactor.isCompacting() && schedule.isSnapshotDue(isSnapshotRequested);
    if (context.isStoreOwner()
        && !isHandoffWaiting
        && lifecycle.findUpload().isEmpty()
        && schedule.isUploadDue(
            isRequested, isSnapshotDue || (inFlight.isEmpty() && schedule.isEntryDue()))) {
      if (canTrigger()) {
        boolean isUrgent =
            context.getConfig().checkpoint().isLogEnabled() ? isSnapshotRequested : isRequested;
        triggerUpload(metadata, isSnapshotDue, isUrgent);
      }
    } else if (inFlight.isEmpty() && schedule.isReplicationEnabled()) {
      triggerReplication(metadata, false);
    }
  }

  private void triggerFinalBarrier(FinalBarrier request, ClusterMetadata metadata) {
    if (request.isComplete(metadata) || lifecycle.findBarrierInFlight().isPresent()) {
      return;
    }
    Optional<Upload> upload = lifecycle.findUpload();
    if (!request.isSaved()) {
      if (upload.isEmpty() || hasElapsed(request.requestNanos(), FinalBarrier.UPLOAD_WAIT)) {
        triggerReplication(metadata, true);
      }
    } else if (upload.isEmpty() && context.isStoreOwner() && schedule.isUploadDue(true, true)) {
      if (canTrigger()) {
        triggerUpload(metadata, false, true);
      }
    } else if (upload.stream()
        .allMatch(slow -> hasElapsed(slow.getAlignedNanos(), FinalBarrier.MAX_REPLICATION_PAUSE))) {
      triggerReplication(metadata, false);
    }
  }

  private boolean isAnyReported(Predicate<WorkerReport> condition) {
    return membership.getMembers().stream()
        .map(WorkerSession::getAttemptReport)
        .anyMatch(condition);
  }

  /** An upload supersedes only a barrier without one (M6), and only if its alignment is slow. */
  private boolean maySupersede(Barrier barrier) {
    return barrier.getUpload() == null
        && barrier.getPhase() == BarrierPhase.ALIGNING
        && hasElapsed(
            barrier.getTriggerNanos(), context.getConfig().checkpoint().replicationInterval());
  }

  private void triggerUpload(ClusterMetadata metadata, boolean isSnapshotDue, boolean isUrgent) {
    long checkpointId = allocation.getCheckpointId();
    if (checkpointId > lastUsedId
        && checkpointId == metadata.getPendingCheckpointId()
        && checkpointId == metadata.getLastCheckpointId()
        && allocation.getAttempt() == context.getAttemptNumber().value()) {
      sendTriggers(createUploadTrigger(metadata, isUrgent));
    } else {
      boolean isLogged = compactor.isCompacting() || schedule.needsEntry();
      proposeAllocation(
          AllocateCheckpoint.newBuilder()
              .setLogged(isLogged)
              .setHasKeptParts(isLogged && !lifecycle.getKeptParts().isEmpty())
              .setStartsSnapshot(
                  isLogged && isSnapshotDue && (isUrgent || !schedule.shouldSaveBeforeSnapshot())));
    }
  }

  private TriggerCheckpoint createUploadTrigger(ClusterMetadata metadata, boolean isUrgent) {
    CheckpointConfig config = context.getConfig().checkpoint();
    boolean isLogged = allocation.getLogged();
    // The next entry would wait for a snapshot that is uploaded without one.
    Duration spread =
        isUrgent || isLogged != config.isLogEnabled()
            ? Duration.ZERO
            : BarrierSchedule.computeUploadSpread(config);
    uploadSpread = isLogged ? Duration.ZERO : spread;
    TriggerCheckpoint.Builder trigger =
        createTrigger(metadata, allocation.getCheckpointId())
            .setBaseCheckpointId(MetadataQueries.getDurableCheckpointId(metadata).value())
            .setLogged(isLogged);
    if (allocation.getHasKeptParts()) {
      trigger.addAllKeptKeyGroups(lifecycle.getKeptParts().keyGroups());
    }
    if (!isLogged || allocation.getStartsSnapshot()) {
      trigger
          .setSnapshotBaseId(MetadataQueries.getLatestSnapshotId(metadata).value())
          .setUploadSpreadMillis((int) spread.toMillis());
    }
    return trigger.build();
  }

  private void triggerReplication(ClusterMetadata metadata, boolean isUrgent) {
    if (metadata.getReservedCheckpointId() <= lastUsedId) {
      if (canTrigger()) {
        proposeAllocation(AllocateCheckpoint.newBuilder().setOnlyReplicated(true));
      }
    } else if ((isUrgent || schedule.isReplicationDue()) && canTrigger()) {
      sendTriggers(createTrigger(metadata, metadata.getReservedCheckpointId()).build());
    }
  }

  private void proposeAllocation(AllocateCheckpoint.Builder request) {
    if (writer.isIdle()) {
      allocation =
          request
              .setAttempt(context.getAttemptNumber().value())
              .setCheckpointId(context.getMetadata().getLastCheckpointId() + 1)
              .setTimeMillis(context.getWallMillis())
              .build();
      writer.proposeCommand(MetadataCommand.newBuilder().setAllocateCheckpoint(allocation));
    }
  }

  private static TriggerCheckpoint.Builder createTrigger(
      ClusterMetadata metadata, long checkpointId) {
    return TriggerCheckpoint.newBuilder()
        .setAttempt(metadata.getAttempt().getNumber())
        .setCheckpointId(checkpointId)
        .setReplicatedCheckpointId(metadata.getReplicatedCheckpoint().getCheckpointId());
  }

  private void sendTriggers(TriggerCheckpoint trigger) {
    Set<WorkerSession> participants = startBarrier(trigger).getParticipants();
    TriggerCheckpoint sent =
        trigger.hasBaseCheckpointId()
            ? trigger.toBuilder().setParticipantCount(participants.size()).build()
            : trigger;
    for (WorkerSession worker : participants) {
      worker.sendMessage(CoordinatorMessage.newBuilder().setTriggerCheckpoint(sent));
    }
  }

  private Barrier startBarrier(TriggerCheckpoint trigger) {
    Map<WorkerSession, WorkerAssignment> shares = indexShares();
    long nowMillis = context.getWallMillis();
    long checkpointId = trigger.getCheckpointId();
    Upload upload = null;
    if (trigger.hasBaseCheckpointId()) {
      upload = createUpload(nowMillis, shares.keySet(), false);
      schedule.recordUpload(nowMillis, trigger.hasSnapshotBaseId());
      if (trigger.getKeptKeyGroupsCount() > 0) {
        upload.setKeptParts(lifecycle.getKeptParts());
      }
      if (upload.isLogged()) {
        routeEntry(upload, shares.keySet());
      }
      if (upload.isLogged() && trigger.hasSnapshotBaseId()) {
        compactor.startSnapshot(upload, shares.keySet());
      }
    }
    var barrier =
        new Barrier(context, checkpointId, nowMillis, shares, upload, trigger.hasSnapshotBaseId());
    lastUsedId = checkpointId;
    schedule.recordBarrier();
    lifecycle.addBarrier(barrier);
    return barrier;
  }

  private void routeEntry(Upload entry, Set<WorkerSession> participants) {
    entry.setRoutes(lifecycle.getLogWriters().assignRoutes(entry.getId().value(), participants));
    entry
        .getRoutes()
        .forEach(
            (worker, route) ->
                worker.sendMessage(CoordinatorMessage.newBuilder().setLogRoute(route)));
    schedule.recordLogWrites(participants.stream().filter(entry::isWriter).count() + 1);
  }

  /** Continues or ends the previous leader's barriers. Workers repeat what they have sent it. */
  private void adoptBarriers(ClusterMetadata metadata) {
    long replicatedId = metadata.getReplicatedCheckpoint().getCheckpointId();
    long pendingId = metadata.getPendingCheckpointId();
    // The barrier of an upload must have passed, with the present owners. A worker that was leaving
    // can have left since, which the CompletenessCheck finds.
    if (pendingId != 0
        && pendingId <= replicatedId
        && !metadata.getPendingCheckpointHasKeptParts()
        && metadata.getOwnershipChangeCheckpointIdsList().stream()
            .allMatch(changeId -> changeId < pendingId)) {
      Map<WorkerSession, WorkerAssignment> shares = indexShares();
      long triggerMillis = metadata.getPendingCheckpointTimeMillis();
      Upload upload = createUpload(triggerMillis, shares.keySet(), true);
      schedule.recordUpload(triggerMillis, !upload.isLogged());
      var barrier =
          new Barrier(context, pendingId, triggerMillis, shares, upload, !upload.isLogged());
      barrier.changePhase(BarrierPhase.UPLOADING);
      lifecycle.addBarrier(barrier);
    }
    Handoff handoff = metadata.getHandoff();
    if (handoff.getPhase() == Handoff.Phase.PHASE_COMMITTED) {
      if (handoff.getCheckpointId() > replicatedId) {
        // Its upload may have been declined, so a later barrier becomes the durable one.
        startBarrier(createTrigger(metadata, handoff.getCheckpointId()).build());
      }
    } else if (metadata.getReservedCheckpointId() != 0) {
      lifecycle.announceAbort(lastUsedId); // It may have reached only some of the workers.
    }
  }

  private Upload createUpload(
      long triggerMillis, Set<WorkerSession> participants, boolean isAdopted) {
    ClusterMetadata metadata = context.getMetadata();
    Manifest header =
        Manifests.createHeader(metadata, metadata.getPendingCheckpointId(), triggerMillis)
            .putAllSinkUris(context.getJobs().getSinkUris(metadata.getJob()))
            .build();
    var upload =
        new Upload(
            header,
            context.getNowNanos(),
            participants,
            isAdopted ? new CompletableFuture<>() : uploads.takeRequest(),
            isAdopted,
            metadata.getPendingCheckpointLogged());
    history.recordStarted(upload, participants.size());
    return upload;
  }

  /** Workers that have left in a handoff take part until a checkpoint has their output (H4). */
  private Map<WorkerSession, WorkerAssignment> indexShares() {
    ClusterMetadata metadata = context.getMetadata();
    boolean needsLeavingWorkers =
        metadata.getHandoff().getPhase() == Handoff.Phase.PHASE_SWITCHED
            && MetadataQueries.isHandoffAwaitingCheckpoint(metadata);
    Map<WorkerSession, WorkerAssignment> shares = new LinkedHashMap<>();
    for (WorkerSession member : membership.getMembers()) {
      if (needsLeavingWorkers || membership.isOwner(member) || membership.isRetained(member)) {
        shares.put(member, membership.getAssignment(member));
      }
    }
    return shares;
  }

  /** Returns whether the member has seen an ID or epoch that the log lacks, which is old (M8). */
  private boolean isAheadOfLog(WorkerSession member) {
    WorkerReport report = member.getReport();
    return report.getEarlierCheckpointId() > context.getMetadata().getLastCheckpointId()
        || Math.max(report.getEpoch(), report.getHandoff().getEpoch())
            > MetadataQueries.getLastEpoch(context.getMetadata()).value();
  }

  private WaitReason describeOldLog(WorkerSession member) {
    return new WaitReason(
        WaitReason.Code.CHECKPOINT_FAILING,
        member.getName(),
        ("No checkpoint starts, because the coordinators' log is old: it ends at checkpoint %d and epoch %d, but %s has seen checkpoint %d and epoch %d."
                + " Start the coordinators with their latest data, or restart the workers.")
            .formatted(
                context.getMetadata().getLastCheckpointId(),
                MetadataQueries.getLastEpoch(context.getMetadata()).value(),
                member.getName(),
                member.getReport().getEarlierCheckpointId(),
                member.getReport().getEpoch()));
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return context.getLoop().hasElapsed(startNanos, duration);
  }
}
