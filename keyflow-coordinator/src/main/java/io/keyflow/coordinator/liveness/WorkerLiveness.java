package io.keyflow.coordinator.liveness;

import io.keyflow.coordinator.lease.HeartbeatSession;
import io.keyflow.runtime.transport.PortProbe;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's evidence about one incarnation, and its {@link LivenessState}.
 *
 * <p>A silent worker's machine is probed until it accepts a connection, and then no more: the
 * accept queue of a paused process is finite, and a full one drops requests as a lost machine does.
 * A closed connection is probed again, because an exiting process closes its sockets in turn, and
 * so is a worker for which the leader prolongs its wait (S3).
 *
 * <p>Thread ownership: the control thread.
 */
public final class WorkerLiveness {
  /** Each probe is an independent trial, so a few lost packets do not make a lost machine. */
  private static final int MIN_UNANSWERED_PROBE_COUNT = 4;

  /** How soon a refusal is noticed. */
  private static final long REFUSAL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long REPEATED_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final DetectionTimeouts timeouts;
  private PortProbe.@Nullable Target probeTarget;
  private LivenessState state = LivenessState.RESPONSIVE;
  private @Nullable ProbeSeries probes;
  private Supplier<HeartbeatSession.Receipt> heartbeatSource = () -> HeartbeatSession.Receipt.NONE;
  private long lastMessageNanos;
  private long silenceStartNanos;
  private long stateChangeNanos;
  private long heartbeatSequence;
  private boolean isExpired;
  private boolean isDisconnected;
  private boolean hasAcceptedProbe;
  private boolean hasLostNeighbor;

  WorkerLiveness(DetectionTimeouts timeouts, long nowNanos) {
    this.timeouts = timeouts;
    this.lastMessageNanos = nowNanos;
    this.silenceStartNanos = nowNanos;
    this.stateChangeNanos = nowNanos;
  }

  public LivenessState getState() {
    return state;
  }

  /** Returns when the state last changed, or when the worker became known. */
  public long getStateChangeNanos() {
    return stateChangeNanos;
  }

  /** Returns the time of the latest message, plus this coordinator's own stalls since. */
  public long getSilenceStartNanos() {
    return silenceStartNanos;
  }

  /** Returns whether the worker is silent although its machine accepts probes. */
  public boolean isPaused() {
    return (state == LivenessState.SUSPECTED || state == LivenessState.TIMED_OUT)
        && hasAcceptedProbe;
  }

  /**
   * Probes the machine again if its last answer is old, so that its loss ends {@link #isPaused}.
   */
  public void repeatProbeIfDue(long nowNanos) {
    if (probes != null
        && probes.isAccepted()
        && nowNanos - probes.getLastSendNanos() >= REPEATED_PROBE_INTERVAL_NANOS) {
      discardProbes();
    }
  }

  DetectionTimeouts getTimeouts() {
    return timeouts;
  }

  /** Returns 0 before the first heartbeat. */
  long getHeartbeatSequence() {
    return heartbeatSequence;
  }

  /** Returns the latest heartbeat of the open connection, which may be newer than the state. */
  public HeartbeatSession.Receipt getLatestHeartbeat() {
    return heartbeatSource.get();
  }

  /**
   * Returns whether the worker's control thread has been stuck for {@code
   * recovery.unhealthy-timeout}.
   */
  public boolean isControlStuck() {
    return getLatestHeartbeat().request().getControlStallMillis()
        >= timeouts.getControlStallTimeoutMillis();
  }

  void setHeartbeatSource(Supplier<HeartbeatSession.Receipt> source) {
    heartbeatSource = source;
  }

  /**
   * Returns whether the state has changed. A worker whose control thread is stuck counts as silent
   * (S1).
   */
  boolean readHeartbeat() {
    HeartbeatSession.Receipt receipt = getLatestHeartbeat();
    if (receipt.request().getSequence() <= heartbeatSequence || isControlStuck()) {
      return false;
    }
    heartbeatSequence = receipt.request().getSequence();
    return recordMessage(Math.max(silenceStartNanos, receipt.timeNanos()));
  }

  /** Records a message from the worker, and returns whether the state has changed. */
  boolean recordMessage(long nowNanos) {
    if (probes != null) {
      recordGap(probes, nowNanos);
    }
    discardProbes();
    hasLostNeighbor = false;
    lastMessageNanos = nowNanos;
    silenceStartNanos = nowNanos;
    isDisconnected = false;
    hasAcceptedProbe = false;
    return changeState(LivenessState.RESPONSIVE, nowNanos);
  }

  void recordDisconnection() {
    isDisconnected = true;
    heartbeatSource = () -> HeartbeatSession.Receipt.NONE;
    discardProbes();
  }

  void discountStall(long stallNanos, long nowNanos) {
    silenceStartNanos = Math.min(nowNanos, silenceStartNanos + stallNanos);
  }

  /** Sends and reads probes, and returns whether the state has changed. */
  boolean updateState(long nowNanos) {
    if (probeTarget != null && isProbeDue(nowNanos)) {
      probes = new ProbeSeries(probeTarget, nowNanos);
    }
    if (probes != null) {
      probes.pollProbes(nowNanos, timeouts.getProbeIntervalNanos());
      hasAcceptedProbe |= probes.isAccepted();
    }
    LivenessState computed = computeState(nowNanos);
    if (probes != null
        && (computed == LivenessState.EXITED || computed == LivenessState.MACHINE_LOST)) {
      probes.closeProbes();
    }
    // A timeout that has grown since does not revive the worker.
    return (computed.isFailed() || !state.isFailed()) && changeState(computed, nowNanos);
  }

  /**
   * Suspects this worker if nothing shows that it was reachable after the first probe of {@code
   * lost}, a worker on its machine. Its own probes may be late, lack a tested route or have been
   * accepted just before the loss, and it would then cost another attempt.
   */
  void recordLostNeighbor(WorkerLiveness lost, long nowNanos) {
    if (state != LivenessState.RESPONSIVE || lost.probes == null) {
      return;
    }
    boolean isAccepted = probes != null && probes.isAccepted();
    long reachedNanos = probes != null && isAccepted ? probes.getLastSendNanos() : lastMessageNanos;
    if (reachedNanos < lost.probes.getStartNanos()) {
      if (isAccepted) {
        discardProbes();
      }
      hasAcceptedProbe = false;
      hasLostNeighbor = true;
      changeState(LivenessState.SUSPECTED, nowNanos);
    }
  }

  /** Returns when {@link #updateState} has work next, or {@code Long.MAX_VALUE}. */
  long getNextUpdateNanos(long nowNanos) {
    long nextNanos = Long.MAX_VALUE;
    if (probes != null && (probes.isOpen() || (isDisconnected && !state.isFailed()))) {
      nextNanos =
          isDisconnected && probes.isOpen() && probes.getUnansweredCount() == 0
              ? nowNanos + REFUSAL_POLL_NANOS
              : probes.getLastSendNanos() + timeouts.getProbeIntervalNanos();
      long lossNanos = probes.getStartNanos() + timeouts.getProbeTimeoutNanos();
      nextNanos = lossNanos > nowNanos ? Math.min(nextNanos, lossNanos) : nextNanos;
    }
    long timeoutNanos = timeouts.findNextTimeoutNanos(nowNanos - silenceStartNanos);
    return timeoutNanos == 0 ? nextNanos : Math.min(nextNanos, silenceStartNanos + timeoutNanos);
  }

  /** Returns whether the worker has failed so long ago that it is no longer tracked. */
  boolean expireIfDue(long nowNanos) {
    isExpired = state.isFailed() && nowNanos - stateChangeNanos > EXPIRY_NANOS;
    if (isExpired) {
      discardProbes();
    }
    return isExpired;
  }

  boolean isExpired() {
    return isExpired;
  }

  void setProbeTarget(PortProbe.Target target) {
    probeTarget = target;
  }

  private void discardProbes() {
    if (probes != null) {
      probes.closeProbes();
      probes = null;
    }
  }

  private boolean isProbeDue(long nowNanos) {
    if (probes == null) {
      return isDisconnected || nowNanos - silenceStartNanos >= timeouts.getProbeDelayNanos();
    }
    return isDisconnected
        && probes.isAccepted()
        && !state.isFailed()
        && nowNanos - probes.getLastSendNanos() >= timeouts.getProbeIntervalNanos();
  }

  private LivenessState computeState(long nowNanos) {
    long silenceNanos = nowNanos - silenceStartNanos;
    int unansweredCount = 0;
    if (probes != null && !probes.isAccepted()) {
      // With an open connection, the refusal may be a firewall's, and counts as no answer.
      if (isDisconnected && probes.isRefused()) {
        return LivenessState.EXITED;
      }
      unansweredCount = probes.getUnansweredCount();
      if (state == LivenessState.MACHINE_LOST
          || (unansweredCount >= MIN_UNANSWERED_PROBE_COUNT
              && nowNanos - probes.getStartNanos() >= timeouts.getProbeTimeoutNanos())) {
        return LivenessState.MACHINE_LOST;
      }
    }
    if (silenceNanos >= timeouts.getEvictionTimeoutNanos()) {
      return LivenessState.TIMED_OUT;
    }
    return isDisconnected
            || unansweredCount > 0
            || (hasLostNeighbor && !hasAcceptedProbe)
            || silenceNanos >= timeouts.getSuspicionTimeoutNanos()
        ? LivenessState.SUSPECTED
        : LivenessState.RESPONSIVE;
  }

  private void recordGap(ProbeSeries series, long nowNanos) {
    timeouts.recordMachineGap(
        nowNanos,
        state == LivenessState.MACHINE_LOST
            ? nowNanos - series.getStartNanos()
            : series.getUnansweredNanos());
    if (series.isAccepted()) {
      timeouts.recordProcessGap(nowNanos, nowNanos - silenceStartNanos);
    }
  }

  private boolean changeState(LivenessState newState, long nowNanos) {
    if (newState == state) {
      return false;
    }
    state = newState;
    stateChangeNanos = nowNanos;
    return true;
  }
}
