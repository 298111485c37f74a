package io.keyflow.coordinator.replication;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AssignmentUpdate;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.AttemptPreview;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.HandoffStep;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.JobPlan;
import io.keyflow.protocol.control.JobStatus;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.LoadReport;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A worker without state that follows the control protocol, except where a test intervenes. */
final class ScriptedWorker implements ConnectionHandler {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);

  final SimulatedProcess process;
  final WorkerDescriptor descriptor;
  final WorkerReport.Builder report = WorkerReport.newBuilder();

  /** The time from a trigger to each acknowledgement. */
  Duration alignmentTime = Duration.ofMillis(10);

  Duration uploadTime = Duration.ofMillis(100);
  Duration backupTime = Duration.ZERO;

  /** What the worker reports for the job of the log and for a candidate, from the next plan on. */
  JobStatus.State jobState = JobStatus.State.STATE_READY;

  JobStatus.State candidateState = JobStatus.State.STATE_READY;

  @Nullable String heldStage;
  boolean declinesUploads;
  boolean hasLargePart;
  boolean hasOutput;
  boolean hasSeededBackups = true;

  /** If not null, the worker confirms these backups instead of those of its plan. */
  @Nullable List<BackupTarget> fixedBackups;

  /**
   * If positive, the worker reports this size for each of its key groups, and capacity for 150 MiB.
   */
  long keyGroupBytes;

  long maxSplitOffset = Long.MAX_VALUE;

  private final List<CoordinatorMessage> messages = new ArrayList<>();
  private final Scheduler scheduler;
  private final Connection connection;
  private WorkerMessage.@Nullable Builder latestUpload;
  private Assignment assignment = Assignment.getDefaultInstance();
  private List<BackupTarget> targets = List.of();

  ScriptedWorker(SimulatedProcess process, long incarnation, Endpoint coordinator) {
    this.process = process;
    descriptor =
        WorkerDescriptor.newBuilder()
            .setIncarnation(incarnation)
            .setName(process.getHost())
            .setHost(process.getHost())
            .setPort(7000)
            .setMachine(process.getHost())
            .build();
    Transport transport = process.createTransport("control");
    transport.listen(
        new NodeAddress(process.getHost(), 7000).getInternalEndpoint().port(), _ -> this);
    scheduler = transport.getScheduler();
    connection = transport.connect(coordinator, this);
    send(
        WorkerMessage.newBuilder()
            .setHello(
                Hello.newBuilder()
                    .setProtocolVersion(ProtocolVersions.WIRE_PROTOCOL)
                    .setVersion(FeatureLevels.getLocalVersion())
                    .setWorker(descriptor)
                    .setJobFingerprint(LeaderFixture.FINGERPRINT)));
    sendHeartbeats();
  }

  /** Returns the bodies of one kind that the worker has received, oldest first. */
  <T> List<T> listReceived(
      Predicate<CoordinatorMessage> hasBody, Function<CoordinatorMessage, T> getBody) {
    return messages.stream().filter(hasBody).map(getBody).toList();
  }

  List<TriggerCheckpoint> listTriggers() {
    return listReceived(
        CoordinatorMessage::hasTriggerCheckpoint, CoordinatorMessage::getTriggerCheckpoint);
  }

  List<Long> listAbortedIds() {
    return listReceived(
        CoordinatorMessage::hasAbortCheckpoint,
        message -> message.getAbortCheckpoint().getCheckpointId());
  }

  List<AttemptPreview> listPreviews() {
    return listReceived(
        CoordinatorMessage::hasAttemptPreview, CoordinatorMessage::getAttemptPreview);
  }

  AttemptPlan getLatestPlan() {
    return listReceived(CoordinatorMessage::hasAttemptPlan, CoordinatorMessage::getAttemptPlan)
        .getLast();
  }

  List<BackupTarget> getTargets() {
    return targets;
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    CoordinatorMessage message = CoordinatorMessage.parseFrom(ByteBufUtil.getBytes(frame));
    messages.add(message);
    if (message.hasAttemptPlan()) {
      AttemptPlan plan = message.getAttemptPlan();
      applyAssignment(
          plan.getEpoch(),
          plan.getPreviewId() == 0
              ? plan.getAssignment()
              : listPreviews().getLast().getAssignment());
      report
          .setAttempt(plan.getAttempt())
          .setPhase(WorkerPhase.WORKER_PHASE_CAUGHT_UP)
          .clearFailure();
      targets = plan.getReplicatedRestore().getBackupsList();
    } else if (message.hasLeaderAnnouncement() && latestUpload != null) {
      send(latestUpload);
    } else if (message.hasJobPlan()) {
      JobPlan plan = message.getJobPlan();
      report.clearJobs();
      if (plan.getJob().hasCode()) {
        report.addJobsBuilder().setFingerprint(plan.getJob().getFingerprint()).setState(jobState);
      }
      if (plan.hasCandidate()) {
        report
            .addJobsBuilder()
            .setFingerprint(plan.getCandidate().getFingerprint())
            .setState(candidateState);
      }
    } else if (message.hasBackupPlan()) {
      targets = message.getBackupPlan().getTargetsList();
    } else if (message.hasHandoffPlan()) {
      report
          .getHandoffBuilder()
          .setEpoch(message.getHandoffPlan().getEpoch())
          .setStep(HandoffStep.HANDOFF_STEP_PREPARED);
    } else if (message.hasOwnershipUpdate()) {
      applyAssignment(
          message.getOwnershipUpdate().getEpoch(), message.getOwnershipUpdate().getAssignment());
      report.getHandoffBuilder().setStep(HandoffStep.HANDOFF_STEP_ANSWERING);
    } else if (message.hasTriggerCheckpoint()) {
      answerTrigger(message.getTriggerCheckpoint());
    }
  }

  @Override
  public void onClosed(String cause) {}

  private void applyAssignment(long epoch, AssignmentUpdate update) {
    assignment = AssignmentUpdates.applyUpdate(report.getEpoch(), assignment, update).orElseThrow();
    report.setEpoch(epoch);
  }

  /** A split's offset at a barrier is the barrier's ID. */
  private void answerTrigger(TriggerCheckpoint trigger) {
    WorkerAssignment share = getShare();
    InputPosition.Builder input = InputPosition.newBuilder();
    for (SplitId split : share.getSplitsList()) {
      input
          .addSplitsBuilder()
          .setId(split)
          .setIdentity(LeaderFixture.SPLIT_IDENTITY)
          .setNextOffset(Math.min(maxSplitOffset, trigger.getCheckpointId()));
    }
    if (heldStage != null) {
      input
          .addWatermarksBuilder()
          .setStage(heldStage)
          .getSnapshotTimesBuilder()
          .setHeldReadUpToMillis(0);
    }
    ReplicationAcknowledgement.Builder replicated =
        ReplicationAcknowledgement.newBuilder()
            .setAttempt(trigger.getAttempt())
            .setCheckpointId(trigger.getCheckpointId())
            .setInput(input)
            .setKeyGroups(share.getKeyGroups())
            .setLastOutputCheckpointId(hasOutput ? trigger.getCheckpointId() : 0);
    List<BackupTarget> backups = fixedBackups == null ? targets : fixedBackups;
    for (BackupTarget target : hasSeededBackups ? backups : List.<BackupTarget>of()) {
      replicated
          .addBackupsBuilder()
          .setHolderIncarnation(target.getHolder().getIncarnation())
          .setKeyGroups(target.getKeyGroups())
          .setHoldsOutput(target.getHoldsOutput());
    }
    sendAfter(
        alignmentTime.plus(backupTime),
        WorkerMessage.newBuilder().setReplicationAcknowledgement(replicated));
    if (trigger.getHandoffEpoch() != 0) {
      report.getHandoffBuilder().setStep(HandoffStep.HANDOFF_STEP_TRANSFERRED);
    }
    if (trigger.getLogged() && hasLargePart) {
      WorkerMessage.Builder progress = WorkerMessage.newBuilder();
      progress
          .getCheckpointProgressBuilder()
          .setAttempt(trigger.getAttempt())
          .setCheckpointId(trigger.getCheckpointId())
          .setLargePart(true);
      sendAfter(alignmentTime, progress);
    }
    if (trigger.hasBaseCheckpointId()) {
      WorkerMessage.Builder answer = WorkerMessage.newBuilder();
      if (declinesUploads) {
        answer
            .getCheckpointDeclineBuilder()
            .setAttempt(trigger.getAttempt())
            .setCheckpointId(trigger.getCheckpointId());
      } else {
        answer
            .getCheckpointAcknowledgementBuilder()
            .setStateBytes(keyGroupBytes * KeyGroupSets.countKeyGroups(share.getKeyGroups()))
            .setAttempt(trigger.getAttempt())
            .setCheckpointId(trigger.getCheckpointId())
            .setInput(input);
      }
      sendAfter(alignmentTime.plus(uploadTime), answer);
    }
  }

  private WorkerAssignment getShare() {
    return AssignmentUpdates.indexByIncarnation(assignment)
        .getOrDefault(descriptor.getIncarnation(), WorkerAssignment.getDefaultInstance());
  }

  private void reportLoad() {
    int count = KeyGroupSets.countKeyGroups(getShare().getKeyGroups());
    report
        .getStatisticsBuilder()
        .setSampleTimeNanos(process.getClock().getElapsedNanos())
        .setStateBytes(count * keyGroupBytes)
        .setStateCapacityBytes(count * (150L << 20))
        .setLoad(
            LoadReport.newBuilder()
                .setEpoch(report.getEpoch())
                .setDurationNanos(HEARTBEAT_INTERVAL.toNanos())
                .setKeyGroups(getShare().getKeyGroups())
                .addAllRecordCounts(Collections.nCopies(count, 0L))
                .addAllStateBytes(Collections.nCopies(count, keyGroupBytes)));
  }

  private void sendHeartbeats() {
    if (keyGroupBytes > 0) {
      reportLoad();
    }
    send(WorkerMessage.newBuilder().setReport(report.setSequence(report.getSequence() + 1)));
    send(
        WorkerMessage.newBuilder()
            .setLeaseRequest(
                LeaseRequest.newBuilder()
                    .setSequence(report.getSequence())
                    .setAttempt(report.getAttempt())));
    var _ = scheduler.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeats);
  }

  private void sendAfter(Duration delay, WorkerMessage.Builder message) {
    var _ = scheduler.schedule(delay, () -> send(message));
  }

  private void send(WorkerMessage.Builder message) {
    latestUpload = message.hasCheckpointAcknowledgement() ? message : latestUpload;
    connection.sendMessage(message.build());
  }
}
