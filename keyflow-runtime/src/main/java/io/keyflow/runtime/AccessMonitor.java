package io.keyflow.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.protocol.health.AccessReport;
import io.keyflow.protocol.health.AccessReport.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Probes one external system on the blocking executor: at first, on request, and after a failure
 * until a probe succeeds.
 *
 * <p>Thread ownership: confined to the owner's thread. Invariant: at most one call is in progress.
 */
public final class AccessMonitor {
  private static final Duration INTERVAL_AFTER_SUCCESS = Duration.ofSeconds(2);
  private static final Duration INTERVAL_AFTER_FAILURE = Duration.ofSeconds(1);

  /** A call that has not returned counts as one failed probe for each such period. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** A gap this long between two calls of {@link #advance} may have stopped the probe too. */
  private static final Duration MIN_OWN_STALL = Duration.ofSeconds(2);

  /** A busy node can need longer than one timeout to load a client library and connect. */
  private static final Duration CONCLUSIVE_SILENCE = PROBE_TIMEOUT.multipliedBy(2);

  private static final int MAX_ERROR_LENGTH = 500;

  /** A blocking call that throws if the system is not usable from this node. */
  @FunctionalInterface
  public interface Probe {
    void checkAccess() throws IOException;
  }

  private final NodeEnvironment environment;
  private final Executor ownerThread;
  private final String dependency;
  private final Probe probe;
  private final Runnable closeAction;
  private boolean isActive = true;
  private boolean isCalling;
  private boolean isClosed;
  private long callStartNanos;
  private long nextProbeNanos;
  private long lastAdvanceNanos;
  private boolean hasTimedOut;
  private Outcome outcome = Outcome.OUTCOME_PENDING;
  private String error = "";
  private long firstProbeEndNanos;
  private long lastProbeStartNanos;

  /** {@code closeAction} frees the probe's connections whenever probing stops. */
  public AccessMonitor(
      NodeEnvironment environment,
      Executor ownerThread,
      String dependency,
      Probe probe,
      Runnable closeAction) {
    this.environment = environment;
    this.ownerThread = ownerThread;
    this.dependency = dependency;
    this.probe = probe;
    this.closeAction = closeAction;
  }

  /** Starts the call that is due, if any. Call it a few times a second. */
  public void advance(boolean isProbingRequested) {
    long nowNanos = getNowNanos();
    if (nowNanos - lastAdvanceNanos >= MIN_OWN_STALL.toNanos()) {
      callStartNanos = nowNanos;
    }
    lastAdvanceNanos = nowNanos;
    if (isCalling) {
      if (isActive && nowNanos - callStartNanos >= PROBE_TIMEOUT.toNanos()) {
        recordOutcome(
            Outcome.OUTCOME_FAILURE, "no reply within %d s".formatted(PROBE_TIMEOUT.toSeconds()));
        hasTimedOut = true;
        callStartNanos = nowNanos;
      }
    } else if (isProbingRequested || (isActive && outcome != Outcome.OUTCOME_SUCCESS)) {
      if (nowNanos >= nextProbeNanos) {
        startProbe();
      }
    } else if (isActive && nowNanos >= nextProbeNanos) {
      stopProbing();
    }
  }

  /** Frees the probe's connections and returns true, unless a call is in progress. */
  public boolean tryClose() {
    if (isCalling) {
      return false;
    }
    stopProbing();
    return true;
  }

  /** Returns no report while the monitor is not probing. */
  public Optional<AccessReport> createReport() {
    if (!isActive) {
      return Optional.empty();
    }
    AccessReport.Builder report =
        AccessReport.newBuilder().setDependency(dependency).setOutcome(outcome).setError(error);
    if (outcome != Outcome.OUTCOME_PENDING) {
      report
          .setFirstProbeAgeMillis(NANOSECONDS.toMillis(getNowNanos() - firstProbeEndNanos))
          .setLastProbeAgeMillis(NANOSECONDS.toMillis(getNowNanos() - lastProbeStartNanos));
    }
    return Optional.of(report.build());
  }

  /** Returns whether the reported failure is only a timeout that this node's load may explain. */
  public boolean isTimeoutInconclusive() {
    return hasTimedOut && getNowNanos() - firstProbeEndNanos < CONCLUSIVE_SILENCE.toNanos();
  }

  /**
   * Frees the probe's connections, after any call in progress. The monitor must not be used again.
   */
  public void close() {
    isClosed = true;
    if (isActive && !isCalling) {
      stopProbing();
    }
  }

  private void startProbe() {
    isActive = true;
    isCalling = true;
    long startNanos = getNowNanos();
    callStartNanos = startNanos;
    environment.callBlocking(
        () -> {
          probe.checkAccess();
          return Outcome.OUTCOME_SUCCESS;
        },
        ownerThread,
        success -> finishProbe(startNanos, success, "", INTERVAL_AFTER_SUCCESS),
        failure ->
            finishProbe(
                startNanos,
                Outcome.OUTCOME_FAILURE,
                Objects.requireNonNullElse(failure.getMessage(), failure.toString()),
                INTERVAL_AFTER_FAILURE));
  }

  private void finishProbe(long startNanos, Outcome result, String message, Duration interval) {
    isCalling = false;
    callStartNanos = startNanos;
    hasTimedOut = false;
    recordOutcome(result, message);
    nextProbeNanos = getNowNanos() + interval.toNanos();
    if (isClosed) {
      stopProbing();
    }
  }

  private void recordOutcome(Outcome result, String message) {
    if (outcome != result) {
      outcome = result;
      firstProbeEndNanos = getNowNanos();
      lastProbeStartNanos = callStartNanos;
    }
    lastProbeStartNanos = Math.max(lastProbeStartNanos, callStartNanos);
    error = message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH));
  }

  private void stopProbing() {
    isActive = false;
    isCalling = true;
    outcome = Outcome.OUTCOME_PENDING;
    environment.callBlocking(
        () -> {
          closeAction.run();
          return true;
        },
        ownerThread,
        _ -> isCalling = false,
        _ -> isCalling = false);
  }

  private long getNowNanos() {
    return environment.getClock().getElapsedNanos();
  }
}
