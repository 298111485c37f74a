package io.keyflow.coordinator.membership;

import static java.util.stream.Collectors.toMap;

import io.keyflow.coordinator.control.WorkerConnection;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.liveness.FailureDetector;
import io.keyflow.coordinator.liveness.LivenessState;
import io.keyflow.coordinator.liveness.WorkerLiveness;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.JobStatus;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.health.NodeVersion;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.JobDescriptor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What the leader of one term knows about one worker incarnation. Confined to the control thread.
 */
public final class WorkerSession {
  /** Statistics arrive about once a second. */
  private static final Duration MAX_STATISTICS_AGE = Duration.ofSeconds(3);

  /** A machine that is short of CPU time stalls in bursts, with seconds between them. */
  private static final Duration STALL_WINDOW = Duration.ofSeconds(15);

  private final LeaderContext context;
  private final WorkerDescriptor descriptor;
  private final String jobFingerprint;
  private final FailureDetector detector;
  private final long creationNanos;
  private final Deque<Long> stallReportTimesNanos = new ArrayDeque<>();
  private WorkerLiveness liveness;
  private @Nullable WorkerConnection connection;
  private int connectionCount;
  private boolean hasReportOnConnection;
  private AttemptId deliveredAttempt = AttemptId.NONE;
  private OwnershipEpoch deliveredEpoch = OwnershipEpoch.NONE;
  private WorkerReport lastReport = WorkerReport.getDefaultInstance();
  private WorkerStatistics statistics = WorkerStatistics.getDefaultInstance();
  private WorkerRates rates = WorkerRates.ZERO;
  private boolean hasRates;
  private boolean isSampleOfPresentPhase;
  private long lastReportNanos;
  private long responsiveSinceNanos;
  private long drainRequestNanos;
  private long leaseLossNanos;

  private long statisticsReceiptNanos;
  private Optional<String> terminationEvidence = Optional.empty();

  WorkerSession(
      LeaderContext context,
      FailureDetector detector,
      WorkerDescriptor descriptor,
      String jobFingerprint) {
    this.context = context;
    this.descriptor = descriptor;
    this.jobFingerprint = jobFingerprint;
    this.detector = detector;
    this.liveness = detector.trackWorker(descriptor);
    this.creationNanos = context.getNowNanos();
    this.lastReportNanos = creationNanos;
    this.responsiveSinceNanos = lastReportNanos;
    this.leaseLossNanos = lastReportNanos;
    this.statisticsReceiptNanos = lastReportNanos;
  }

  public WorkerDescriptor getDescriptor() {
    return descriptor;
  }

  public long getIncarnation() {
    return descriptor.getIncarnation();
  }

  public String formatIncarnation() {
    return HexFormat.of().toHexDigits(getIncarnation());
  }

  public String getName() {
    return descriptor.getName();
  }

  public String getMachine() {
    return descriptor.getMachine();
  }

  public static long countMachines(Collection<WorkerSession> workers) {
    return workers.stream().map(WorkerSession::getMachine).distinct().count();
  }

  public String getAddress() {
    return descriptor.getHost() + ":" + descriptor.getPort();
  }

  /** Returns whether the worker can run {@code job} without loading it first (J1). */
  public boolean canRunJob(JobDescriptor job) {
    return job.hasCode()
        ? getJobStatus(job).getState() == JobStatus.State.STATE_READY
        : jobFingerprint.equals(job.getFingerprint())
            && getJobStatus(job).getFingerprint().isEmpty();
  }

  /** Returns how far the worker has prepared a deployed job. */
  public JobStatus getJobStatus(JobDescriptor job) {
    return lastReport.getJobsList().stream()
        .filter(status -> status.getFingerprint().equals(job.getFingerprint()))
        .findFirst()
        .orElse(JobStatus.getDefaultInstance());
  }

  /** Returns the latest report, which may belong to an earlier attempt. */
  public WorkerReport getReport() {
    return lastReport;
  }

  /** Returns the latest report of the current attempt, or an empty one. */
  public WorkerReport getAttemptReport() {
    return lastReport.getAttempt() == context.getAttemptNumber().value()
        ? lastReport
        : WorkerReport.getDefaultInstance();
  }

  public boolean isWaitingFor(WaitCondition.Kind kind) {
    return getAttemptReport().getWaitConditionsList().stream()
        .anyMatch(condition -> condition.getKind() == kind);
  }

  public WorkerStatistics getStatistics() {
    return statistics;
  }

  /** Returns the most state that the worker can hold at present (L6); 0 means no limit. */
  public long getStateCapacityBytes() {
    return statistics.getStateCapacityBytes() > 0
        ? statistics.getStateCapacityBytes()
        : getDescriptor().getStateCapacityBytes();
  }

  /** Returns the present capacity of each of {@code workers}, by incarnation. */
  public static Map<Long, Long> indexCapacities(List<WorkerSession> workers) {
    return workers.stream()
        .collect(toMap(WorkerSession::getIncarnation, WorkerSession::getStateCapacityBytes));
  }

  public WorkerRates getRates() {
    return rates;
  }

  /** Returns the age of {@link #getStatistics}, or of the session if there are none. */
  public long getStatisticsAgeMillis() {
    return context.getMillisSince(statisticsReceiptNanos);
  }

  /**
   * Returns whether this leader has the two samples that {@link #getRates} needs, and the later one
   * is of the present attempt and phase.
   */
  public boolean hasCompleteStatistics() {
    return hasRates && isSampleOfPresentPhase;
  }

  /** Returns whether {@link #getStatistics} and {@link #getRates} describe the present. */
  public boolean hasCurrentStatistics() {
    return statistics.getSampleTimeNanos() != 0
        && !isSuspected()
        && getStatisticsAgeMillis() <= MAX_STATISTICS_AGE.toMillis();
  }

  /** Returns the worker's lag in the current attempt, which rises while the worker is silent. */
  OptionalLong getLagMillis() {
    return getAttemptReport().getSequence() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(
            lastReport.getLagMillis()
                + (isSuspected() ? context.getMillisSince(lastReportNanos) : 0));
  }

  /** Returns when this term received {@link #getReport}, or else the creation time. */
  public long getLastReportNanos() {
    return lastReportNanos;
  }

  /** Returns the time of the latest report or lease request. */
  public long getLastContactNanos() {
    return connection == null
        ? lastReportNanos
        : Math.max(lastReportNanos, connection.getHeartbeats().getLatestReceipt().timeNanos());
  }

  /** Returns this coordinator's evidence about the worker, which may be older than the term. */
  public WorkerLiveness getLiveness() {
    return liveness;
  }

  /** Returns the start of the worker's silence within this term, without the leader's stalls. */
  public long getSilenceStartNanos() {
    return Math.max(creationNanos, liveness.getSilenceStartNanos());
  }

  /** Returns when the worker last reported that its lease had ended, or else the creation time. */
  public long getLeaseLossNanos() {
    return leaseLossNanos;
  }

  /** Returns the end of the latest period in which the worker was suspected or unknown. */
  public long getResponsiveSinceNanos() {
    return isSuspected()
        ? responsiveSinceNanos
        : Math.max(responsiveSinceNanos, liveness.getStateChangeNanos());
  }

  /** Returns a number that changes whenever messages to or from the worker may have been lost. */
  public int getConnectionCount() {
    return connectionCount;
  }

  /** Returns the attempt that the worker will have after reading the messages sent so far. */
  public AttemptId getDeliveredAttempt() {
    return deliveredAttempt;
  }

  /** Like {@link #getDeliveredAttempt}, for the ownership epoch. */
  public OwnershipEpoch getDeliveredEpoch() {
    return deliveredEpoch;
  }

  /**
   * Returns why the process is not expected back. This ends the wait for a heartbeat, never a
   * lease.
   */
  public Optional<String> getTerminationEvidence() {
    return terminationEvidence;
  }

  /** Returns whether the worker has answered this leader on a connection that is still open. */
  public boolean isConnected() {
    return connection != null && connection.isOpen() && hasReportOnConnection;
  }

  public boolean isSuspected() {
    return terminationEvidence.isPresent()
        || (connection != null && !connection.isOpen())
        || liveness.getState() != LivenessState.RESPONSIVE;
  }

  /**
   * Returns whether the worker has ended or is unreachable. A paused one has not failed, but
   * without a connection, the process that accepts the probes can be its successor.
   */
  public boolean hasFailed() {
    return terminationEvidence.isPresent()
        || (liveness.getState().isFailed() && !(isConnected() && liveness.isPaused()));
  }

  /** Returns whether the worker has restored the current attempt and has not failed in it. */
  public boolean isProcessing() {
    WorkerReport report = getAttemptReport();
    return report.getPhaseValue() >= WorkerPhase.WORKER_PHASE_CATCHING_UP_VALUE
        && !report.hasFailure();
  }

  /** Sends {@code message} with this leader's term, or drops it unless {@link #isConnected}. */
  public void sendMessage(CoordinatorMessage.Builder message) {
    if (connection != null && isConnected()) {
      deliveredAttempt =
          AttemptId.max(deliveredAttempt, new AttemptId(message.getAttemptPlan().getAttempt()));
      deliveredEpoch =
          OwnershipEpoch.max(
              deliveredEpoch,
              new OwnershipEpoch(
                  Math.max(
                      message.getAttemptPlan().getEpoch(),
                      message.getOwnershipUpdate().getEpoch())));
      connection.sendMessage(message.setTerm(context.getTerm()).build());
    }
  }

  /** Returns how many recent statistics showed that the process had waited to run. */
  int countRecentStallReports() {
    removeOldStallReports();
    return stallReportTimesNanos.size();
  }

  private void removeOldStallReports() {
    stallReportTimesNanos.removeIf(
        timeNanos -> context.getMillisSince(timeNanos) > STALL_WINDOW.toMillis());
  }

  long getDrainRequestNanos() {
    return drainRequestNanos;
  }

  /** Returns the default instance if the worker has not connected to this leader. */
  public NodeVersion getVersion() {
    return connection == null
        ? NodeVersion.getDefaultInstance()
        : connection.getHello().getVersion();
  }

  Optional<WorkerConnection> findConnection() {
    return Optional.ofNullable(connection).filter(WorkerConnection::isOpen);
  }

  void attachConnection(WorkerConnection newConnection) {
    connection = newConnection;
    liveness = detector.trackWorker(descriptor);
    connectionCount++;
    hasReportOnConnection = false;
    deliveredAttempt = AttemptId.NONE;
    deliveredEpoch = OwnershipEpoch.NONE;
  }

  void recordReport(WorkerReport received) {
    liveness = detector.trackWorker(descriptor);
    responsiveSinceNanos =
        terminationEvidence.isPresent()
            ? context.getNowNanos()
            : Math.max(responsiveSinceNanos, liveness.getStateChangeNanos());
    if (received.getDrainRequested() && !lastReport.getDrainRequested()) {
      drainRequestNanos = context.getNowNanos();
    }
    if (lastReport.getLeaseHeld() && !received.getLeaseHeld()) {
      leaseLossNanos = context.getNowNanos();
    }
    isSampleOfPresentPhase &=
        received.getAttempt() == lastReport.getAttempt()
            && received.getPhase() == lastReport.getPhase();
    lastReport = received;

    hasReportOnConnection = true;
    terminationEvidence = Optional.empty();
    lastReportNanos = context.getNowNanos();
    deliveredAttempt = AttemptId.max(deliveredAttempt, new AttemptId(received.getAttempt()));
    deliveredEpoch = OwnershipEpoch.max(deliveredEpoch, new OwnershipEpoch(received.getEpoch()));
    if (received.getStatistics().getSampleTimeNanos() > statistics.getSampleTimeNanos()) {
      if (statistics.getSampleTimeNanos() > 0) {
        rates = WorkerRates.computeRates(statistics, received.getStatistics());
        hasRates = true;
        if (rates.hasStalled()) {
          removeOldStallReports();
          stallReportTimesNanos.add(context.getNowNanos());
        }
      }
      statistics = received.getStatistics();
      isSampleOfPresentPhase = true;
      statisticsReceiptNanos = lastReportNanos;
    }
  }

  void closeConnection() {
    if (connection != null) {
      connection.close();
    }
  }

  void recordTermination(String evidence) {
    terminationEvidence = Optional.of(evidence);
  }
}
