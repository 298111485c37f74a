package io.keyflow.coordinator.membership;

import io.keyflow.coordinator.control.WorkerConnection;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.liveness.FailureDetector;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.LeaderAnnouncement;
import io.keyflow.protocol.control.Rejection;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.RetainedWorker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tracks the members of the current attempt and the workers that stand by.
 *
 * <p>Invariant: every member has a session, even if it has never connected to this leader. It is
 * suspected according to the {@link FailureDetector}, whose evidence outlives terms.
 */
public final class Membership implements LeaderComponent {
  private static final Duration STANDBY_EXPIRY = Duration.ofSeconds(60);

  /** A supervisor that stops a machine signals all its workers within this time. */
  private static final Duration SIGNAL_SPREAD = Duration.ofMillis(300);

  private static final int MIN_STARVATION_REPORT_COUNT = 3;
  private static final long MIN_BACKLOG_MILLIS = 1000;

  /** For a minority of the members. A silent majority has a wait reason of its own. */
  private static final long MIN_REPORTED_SILENCE_MILLIS = 1000;

  private final LeaderContext context;
  private final FailureDetector detector;
  private final NeedlessRollbacks needlessRollbacks;
  private final StoreProofs storeProofs;
  private final Map<Long, WorkerSession> sessions = new LinkedHashMap<>();
  private final List<WorkerConnection> unansweredConnections = new ArrayList<>();
  private Map<Long, WorkerAssignment> assignments = Map.of();
  private List<WorkerSession> members = List.of();
  private List<WorkerSession> standbys = List.of();
  private List<WorkerSession> joiners = List.of();
  private Set<WorkerSession> memberSet = Set.of();
  private List<RetainedWorker> retainedWorkers = List.of();
  private Handoff handoff = Handoff.getDefaultInstance();
  private Set<WorkerSession> suspects = new LinkedHashSet<>();
  private Set<Long> drainedIncarnations = Set.of();
  private Set<String> degradedMachines = Set.of();
  private AttemptId attempt = AttemptId.NONE;
  private int featureLevel;

  public Membership(LeaderContext context, FailureDetector detector) {
    this.context = context;
    this.detector = detector;
    this.featureLevel = FeatureLevels.getLevelNumber(context.getMetadata());
    this.storeProofs = new StoreProofs(context);
    this.needlessRollbacks = new NeedlessRollbacks(context);
  }

  /**
   * Returns the workers without which the attempt cannot continue: the owners in assignment order,
   * then those that join or leave in a committed handoff.
   */
  public List<WorkerSession> getMembers() {
    return members;
  }

  /** Returns whether the attempt has no member, or all have ended or are due for an eviction. */
  public boolean isJobStopped() {
    return members.stream()
        .allMatch(
            member ->
                member.getTerminationEvidence().isPresent()
                    || (member.isSuspected()
                        && context
                            .getLoop()
                            .hasElapsed(
                                member.getSilenceStartNanos(),
                                context.getConfig().recovery().majorityEvictionTimeout())));
  }

  /** Returns the job's state as a fraction of the capacity of {@code workers} (L6). */
  public double computeMemoryUsage(List<WorkerSession> workers) {
    double stateBytes =
        listOwners().stream()
            .mapToDouble(owner -> (double) owner.getStatistics().getStateBytes())
            .sum();
    return stateBytes
        / workers.stream()
            .mapToDouble(WorkerSession::getStateCapacityBytes)
            .map(bytes -> bytes == 0 ? Double.POSITIVE_INFINITY : bytes)
            .sum();
  }

  public List<WorkerSession> listOwners() {
    return members.stream().filter(this::isOwner).toList();
  }

  /** Returns the workers that become members if the handoff in preparation commits. */
  public List<WorkerSession> getJoiners() {
    return joiners;
  }

  /** Returns the connected, unsuspected workers that are not members. */
  public List<WorkerSession> getStandbys() {
    return standbys;
  }

  /** Returns the standbys, and the other non-members that are suspected but have not failed. */
  public List<WorkerSession> listLiveNonMembers() {
    return sessions.values().stream()
        .filter(
            worker ->
                !isMember(worker)
                    && worker.isConnected()
                    && !worker.getLiveness().getState().isFailed())
        .toList();
  }

  /**
   * Returns the names of the non-members that have become silent within {@link #STANDBY_EXPIRY}
   * without a drain, and that have no successor.
   */
  public Set<String> listSilentWorkerNames() {
    Set<String> names = new TreeSet<>();
    sessions.values().stream()
        .filter(worker -> !isDraining(worker))
        .forEach(worker -> names.add(worker.getName()));
    Stream.concat(members.stream(), listLiveNonMembers().stream())
        .forEach(worker -> names.remove(worker.getName()));
    return names;
  }

  /** Returns the standbys that run {@code job}, have proved their store and are not draining. */
  public List<WorkerSession> getAvailableStandbys(JobDescriptor job) {
    return standbys.stream()
        .filter(StoreProofs::isProven)
        .filter(worker -> worker.canRunJob(job) && !isDraining(worker))
        .toList();
  }

  /** Returns how far the slowest owner is behind the input. Without a report, the checkpoint is. */
  public long getJobLagMillis() {
    long checkpointLagMillis =
        Math.max(
            0, context.getWallMillis() - MetadataQueries.getReadUpToMillis(context.getMetadata()));
    return members.stream()
        .filter(this::isOwner)
        .mapToLong(member -> member.getLagMillis().orElse(checkpointLagMillis))
        .max()
        .orElse(checkpointLagMillis);
  }

  /** Like {@link #getJobLagMillis}, but without the age of the events that a stage holds. */
  public long getBacklogMillis() {
    return members.stream().anyMatch(member -> member.getStatistics().getHeld().getKeyCount() > 0)
        ? listOwners().stream()
            .mapToLong(owner -> owner.getStatistics().getInputLagMillis())
            .max()
            .orElse(0)
        : getJobLagMillis();
  }

  /** Returns whether the job lags for a reason that more CPU time could remove. */
  public boolean hasBacklog() {
    return getBacklogMillis() >= MIN_BACKLOG_MILLIS
        && members.stream()
            .filter(member -> getAssignment(member).getSplitsCount() > 0)
            .noneMatch(
                member ->
                    member.isWaitingFor(WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)
                        || member.isWaitingFor(WaitCondition.Kind.KIND_SOURCE_RECORD_FAILING));
  }

  /** Returns whether more standbys are likely to become available within seconds. */
  public boolean isStoreProofInProgress() {
    return storeProofs.isInProgress();
  }

  /** Returns the members, followed by the standbys. */
  public List<WorkerSession> getWorkers() {
    return standbys.isEmpty()
        ? members
        : Stream.concat(members.stream(), standbys.stream()).toList();
  }

  /** Returns the members that were suspected at the start of this step. */
  public Set<WorkerSession> getSuspects() {
    return suspects;
  }

  /** Records that the next attempt is proposed without the suspects. */
  public void recordEviction() {
    needlessRollbacks.recordEviction(suspects);
  }

  /** Returns how many attempts of this term evicted only workers that then returned. */
  public long getNeedlessRollbackCount() {
    return needlessRollbacks.getRollbackCount();
  }

  /** Returns the longest silence that a member's machine needs at present to count as lost. */
  public Duration getMachineLossTimeout() {
    return detector.getMachineLossTimeout(members.stream().map(WorkerSession::getMachine));
  }

  /** Returns the known workers of {@code machine}, including silent ones that may return. */
  public List<WorkerSession> listMachineWorkers(String machine) {
    return sessions.values().stream()
        .filter(worker -> worker.getDescriptor().getMachine().equals(machine))
        .filter(worker -> isMember(worker) || worker.getTerminationEvidence().isEmpty())
        .sorted(Comparator.comparing(WorkerSession::getName))
        .toList();
  }

  public Optional<WorkerSession> findSession(long incarnation) {
    return Optional.ofNullable(sessions.get(incarnation));
  }

  public boolean isMember(WorkerSession worker) {
    return memberSet.contains(worker);
  }

  public boolean isOwner(WorkerSession worker) {
    return assignments.containsKey(worker.getIncarnation());
  }

  /** Returns whether the worker is a member only for its unsaved output (H4). */
  public boolean isRetained(WorkerSession worker) {
    return MetadataQueries.findRetainedWorker(context.getMetadata(), worker.getIncarnation())
        .isPresent();
  }

  /** Returns what the worker owns in the current attempt, which is nothing for a standby. */
  public WorkerAssignment getAssignment(WorkerSession worker) {
    return assignments.getOrDefault(worker.getIncarnation(), WorkerAssignment.getDefaultInstance());
  }

  /** Returns whether the worker or an operator has asked that it own nothing. */
  public boolean isDraining(WorkerSession worker) {
    return worker.getReport().getDrainRequested()
        || drainedIncarnations.contains(worker.getIncarnation());
  }

  /** Returns whether the worker's machine should have no splits and hold no backups (S4). */
  public boolean isDegraded(WorkerSession worker) {
    return degradedMachines.contains(worker.getMachine());
  }

  public boolean hasDegradedMachines() {
    return !degradedMachines.isEmpty();
  }

  public void setDegradedMachines(Set<String> machines) {
    degradedMachines = machines;
  }

  /**
   * Returns whether a third of the members on the machine of {@code worker} have recently waited to
   * run, so that a shortage of CPU time may explain its silence (S4). The stalls of only one of
   * several members are its own, such as garbage collections.
   */
  public boolean isMachineStarved(WorkerSession worker) {
    int memberCount = 0;
    int stalledMemberCount = 0;
    int reportCount = 0;
    for (WorkerSession member : members) {
      if (member.getDescriptor().getMachine().equals(worker.getDescriptor().getMachine())) {
        int memberReportCount = member.countRecentStallReports();
        memberCount++;
        stalledMemberCount += Math.min(1, memberReportCount);
        reportCount += memberReportCount;
      }
    }
    return reportCount >= MIN_STARVATION_REPORT_COUNT
        && 3 * stalledMemberCount >= memberCount
        && stalledMemberCount >= Math.min(2, memberCount);
  }

  /** Returns whether a member has just received SIGTERM, and another on its machine has not yet. */
  public boolean expectsFurtherDrains() {
    Set<String> machines =
        members.stream()
            .filter(
                member ->
                    member.getReport().getDrainRequested()
                        && !context
                            .getLoop()
                            .hasElapsed(member.getDrainRequestNanos(), SIGNAL_SPREAD))
            .map(member -> member.getDescriptor().getMachine())
            .collect(Collectors.toSet());
    return members.stream()
        .anyMatch(
            member ->
                machines.contains(member.getDescriptor().getMachine()) && !isDraining(member));
  }

  /** Answers the connection's {@link Hello} in the next step in which the cluster has an ID. */
  public void addConnection(WorkerConnection connection) {
    unansweredConnections.add(connection);
    findSession(connection.getIncarnation())
        .ifPresent(worker -> worker.attachConnection(connection));
  }

  /** Records a report and returns whether it calls for an immediate step. */
  public boolean recordReport(WorkerSession worker, WorkerReport report) {
    boolean isUrgent =
        !worker.isConnected()
            || worker.isSuspected()
            || !getControlFields(report).equals(getControlFields(worker.getReport()));
    worker.recordReport(report);
    for (long incarnation : report.getDeadIncarnationsList()) {
      findSession(incarnation).ifPresent(dead -> dead.recordTermination("its process ended"));
    }
    return isUrgent;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.OBSERVE;
  }

  @Override
  public void advance() {

    ClusterMetadata metadata = context.getMetadata();
    drainedIncarnations = new HashSet<>(metadata.getDrainedIncarnationsList());
    if (!attempt.equals(context.getAttemptNumber())
        || !handoff.equals(metadata.getHandoff())
        || !retainedWorkers.equals(metadata.getRetainedWorkersList())) {
      attempt = context.getAttemptNumber();
      handoff = metadata.getHandoff();
      retainedWorkers = metadata.getRetainedWorkersList();
      updateMembers();
      needlessRollbacks.confirmEviction(this::isMember);
    }
    if (!metadata.getClusterId().isEmpty()) {
      unansweredConnections.stream().filter(WorkerConnection::isOpen).forEach(this::answerHello);
      unansweredConnections.clear();
    }
    if (featureLevel != FeatureLevels.getLevelNumber(metadata)) {
      featureLevel = FeatureLevels.getLevelNumber(metadata);
      sessions
          .values()
          .forEach(worker -> worker.findConnection().ifPresent(this::rejectIfInadmissible));
    }
    updateStandbys();
    storeProofs.advance(
        standbys,
        worker -> findSession(worker.getIncarnation()).filter(worker::equals).isPresent());
    updateSuspects();
    needlessRollbacks.countReturns();
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    storeProofs.collectWaitReasons(reasons);
    for (WorkerSession member : members) {
      if (member.isSuspected()) {
        long silenceMillis = context.getMillisSince(member.getSilenceStartNanos());
        if (silenceMillis >= MIN_REPORTED_SILENCE_MILLIS && 2 * suspects.size() <= members.size()) {
          reasons.add(
              new WaitReason(
                  WaitReason.Code.UNHEALTHY_WORKER,
                  member.getName(),
                  "%s has been silent for %d ms. Checkpoints wait until it returns or is evicted."
                      .formatted(member.getName(), silenceMillis)));
        }
        continue; // Its last report may no longer hold.
      }
      for (WaitCondition condition : member.getAttemptReport().getWaitConditionsList()) {
        if (condition.getKind() == WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE
            && getAssignment(member).getSplitsCount() == 0) {
          continue; // No input waits for this worker's reader.
        }
        WaitReason.Code code =
            switch (condition.getKind()) {
              case KIND_SOURCE_LAG, UNRECOGNIZED -> WaitReason.Code.SOURCE_LAG;
              case KIND_SOURCE_UNAVAILABLE -> WaitReason.Code.SOURCE_UNAVAILABLE;
              case KIND_SOURCE_RECORD_FAILING -> WaitReason.Code.SOURCE_RECORD_FAILING;
              case KIND_SOURCE_DATA_LOST -> WaitReason.Code.SOURCE_DATA_LOST;
              case KIND_CHECKPOINT_UNREADABLE -> WaitReason.Code.CHECKPOINT_UNREADABLE;
              case KIND_STORE_UNAVAILABLE -> WaitReason.Code.STORE_UNAVAILABLE;
              case KIND_RESUBMISSION_UNREADABLE -> WaitReason.Code.STORE_UNAVAILABLE;
              case KIND_SLOW_VIEW -> WaitReason.Code.SLOW_VIEW;
              case KIND_INDEX_FAILING -> WaitReason.Code.INDEX_FAILING;
              case KIND_CALLS_DELAYED -> WaitReason.Code.CALLS_DELAYED;
              case KIND_OUTPUT_BUFFER_FULL -> WaitReason.Code.OUTPUT_BUFFER_FULL;
              case KIND_DISK_FILLING -> WaitReason.Code.DISK_FILLING;
              case KIND_DISK_FAILING -> WaitReason.Code.DISK_FAILING;
              case KIND_MEMORY_FULL -> WaitReason.Code.MEMORY_FULL;
            };
        reasons.add(
            new WaitReason(
                code,
                member.getName(),
                condition.getMessage() + getCorrectiveAction(code, condition.getMessage())));
      }
    }
  }

  private static String getCorrectiveAction(WaitReason.Code code, String message) {
    return switch (code) {
      // A connector that needs another command names it.
      case SOURCE_DATA_LOST ->
          message.contains("`keyflow restore")
              ? ""
              : ". To continue without that input, run `keyflow restore --skip-missing-input`.";
      case CHECKPOINT_UNREADABLE ->
          ". If the store cannot be repaired, run `keyflow restore` with an earlier --checkpoint or a savepoint.";
      default -> "";
    };
  }

  private static WorkerReport getControlFields(WorkerReport report) {
    return report.toBuilder()
        .clearSequence()
        .clearLagMillis()
        .clearStatistics()
        .clearWaitConditions()
        .clearSourceAccess()
        .build();
  }

  private WorkerSession getOrCreateSession(WorkerDescriptor descriptor, String jobFingerprint) {
    return sessions.computeIfAbsent(
        descriptor.getIncarnation(),
        _ -> new WorkerSession(context, detector, descriptor, jobFingerprint));
  }

  /** Returns whether {@link Admission} refuses the worker, which then exits. */
  private boolean rejectIfInadmissible(WorkerConnection connection) {
    Hello hello = connection.getHello();
    Optional<String> rejection =
        Admission.findRejectionCause(
            hello, context.getMetadata(), context.getJobs().getConfiguredJob().fingerprint());
    if (rejection.isPresent()) {
      context.recordEvent(
          "worker_rejected",
          Map.of("worker", hello.getWorker().getName(), "cause", rejection.get()));
      connection.sendMessage(
          CoordinatorMessage.newBuilder()
              .setTerm(context.getTerm())
              .setRejection(Rejection.newBuilder().setMessage(rejection.get()))
              .build());
    }
    return rejection.isPresent();
  }

  private void answerHello(WorkerConnection connection) {
    if (rejectIfInadmissible(connection)) {
      return;
    }
    Hello hello = connection.getHello();
    WorkerSession worker = getOrCreateSession(hello.getWorker(), hello.getJobFingerprint());
    if (worker.getConnectionCount() == 0) {
      worker.attachConnection(connection);
      context.recordEvent(
          "worker_joined",
          Map.of(
              "worker",
              worker.getName(),
              "incarnation",
              worker.formatIncarnation(),
              "address",
              worker.getAddress()));
    }
    connection.sendMessage(
        CoordinatorMessage.newBuilder()
            .setTerm(context.getTerm())
            .setLeaderAnnouncement(
                LeaderAnnouncement.newBuilder()
                    .setClusterId(context.getMetadata().getClusterId())
                    .setLeaderName(context.getConfig().name()))
            .build());
  }

  private void updateMembers() {
    assignments = AssignmentUpdates.indexByIncarnation(context.getAssignment());
    Set<WorkerSession> workers = new LinkedHashSet<>(listSessions(context.getAssignment()));
    List<WorkerSession> targets = listSessions(handoff.getTarget());
    boolean isPreparing = handoff.getPhase() == Handoff.Phase.PHASE_PREPARING;
    joiners = targets.stream().filter(worker -> isPreparing && !workers.contains(worker)).toList();
    if (!isPreparing) {
      workers.addAll(targets);
      handoff.getLeavingWorkersList().forEach(leaving -> workers.add(getMemberSession(leaving)));
    }
    retainedWorkers.forEach(retained -> workers.add(getMemberSession(retained.getWorker())));
    memberSet = workers;
    members = List.copyOf(workers);
  }

  private List<WorkerSession> listSessions(Assignment assignment) {
    return assignment.getWorkersList().stream()
        .map(member -> getMemberSession(member.getWorker()))
        .toList();
  }

  private WorkerSession getMemberSession(WorkerDescriptor descriptor) {
    return getOrCreateSession(descriptor, context.getMetadata().getJob().getFingerprint());
  }

  private void updateStandbys() {
    List<WorkerSession> responsive = new ArrayList<>();
    for (Iterator<WorkerSession> iterator = sessions.values().iterator(); iterator.hasNext(); ) {
      WorkerSession worker = iterator.next();
      if (isMember(worker)) {
        continue;
      }
      if (worker.isConnected() && !worker.isSuspected()) {
        responsive.add(worker);
      } else if (context.getLoop().hasElapsed(worker.getSilenceStartNanos(), STANDBY_EXPIRY)) {
        worker.closeConnection();
        iterator.remove();
      }
    }
    standbys = responsive;
  }

  private void updateSuspects() {
    Set<WorkerSession> previous = suspects;
    suspects = new LinkedHashSet<>();
    Map<String, String> standbyNamesByAddress = new HashMap<>();
    standbys.forEach(standby -> standbyNamesByAddress.put(standby.getAddress(), standby.getName()));
    for (WorkerSession member : members) {
      if (!member.isConnected()
          && member.getTerminationEvidence().isEmpty()
          && standbyNamesByAddress.containsKey(member.getAddress())) {
        String successor = standbyNamesByAddress.get(member.getAddress());
        member.recordTermination(
            member.getName().equals(successor)
                ? "it has restarted"
                : successor + " has taken its address");
      }
      if (member.isSuspected()) {
        suspects.add(member);
        if (!previous.contains(member)) {
          context.recordEvent(
              "worker_suspected", Map.of("worker", member.getName(), "attempt", attempt.value()));
        }
      }
    }
  }
}
