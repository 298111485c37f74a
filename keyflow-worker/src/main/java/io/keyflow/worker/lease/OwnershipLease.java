package io.keyflow.worker.lease;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.query.backend.LeaseTerm;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.GapHistory;
import io.keyflow.runtime.config.LeaseConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This incarnation's lease for its current attempt.
 *
 * <p>Thread ownership: the liveness thread requests and applies grants, and the control thread
 * releases. They share no lock (S1). Any thread may call {@link #isHeld}, {@link
 * #sumClockStopsSince}, {@link #getConfigurationId} and {@link #getTerm}.
 *
 * <p>Invariants: a grant runs from the time at which its request was sent, and the lease lasts
 * while the grants of a majority of the voters do (L1). The voters are those of the newest
 * configuration that a grant for this attempt has named (L8). The attempt never decreases, and a
 * grant counts only for a request of the current attempt, so a release is final (L2).
 */
public final class OwnershipLease {
  /** A grant for an older request is ignored. */
  private static final int TRACKED_REQUEST_COUNT = 256;

  /** Occasional stalls lengthen no lease, because that would slow a recovery. */
  private static final int REPEATED_GAP_COUNT = 3;

  private static final Duration GAP_WINDOW = Duration.ofSeconds(15);

  /** Shorter gaps are those of ordinary renewals. */
  private static final long MIN_GAP_NANOS = Duration.ofMillis(200).toNanos();

  /** Of one coordinator: the grant that ends last, and the latest request that it has granted. */
  private record Grants(long requestNanos, long deadlineNanos, long latestRequestNanos) {
    Grants merge(Grants other) {
      Grants longest = other.deadlineNanos > deadlineNanos ? other : this;
      return new Grants(
          longest.requestNanos,
          longest.deadlineNanos,
          Math.max(latestRequestNanos, other.latestRequestNanos));
    }
  }

  private record Validity(long attempt, LeaseTerm term) {}

  private static final Comparator<Grants> LATEST_FIRST =
      (first, second) -> Long.compare(second.deadlineNanos, first.deadlineNanos);

  private final Clock clock;
  private final long[] requestTimesNanos = new long[TRACKED_REQUEST_COUNT];
  private final Map<String, Grants> grantsByCoordinator = new LinkedHashMap<>();
  private final GapHistory gaps = new GapHistory(GAP_WINDOW);
  private final ClockStops clockStops = new ClockStops();
  private @Nullable ClockSynchronizer synchronizer;
  private List<String> voterNames = List.of();
  private long renewalRequestNanos;
  private long lastSequence;
  private long firstSequenceOfAttempt = 1;

  /** Refers to the attempt of the latest request, which may have been released since. */
  private volatile Validity validity = new Validity(0, LeaseTerm.NONE);

  private volatile long currentAttempt;
  private volatile long configurationId;

  public OwnershipLease(Clock clock) {
    this.clock = clock;
  }

  /** Lets the replies correct the process's clock. A warm-up's lease has synthetic ones. */
  public void startClockSynchronization() {
    synchronizer = new ClockSynchronizer(clock);
    clock.setStoppedNanosFunction(clockStops::sumStopsSince);
  }

  /**
   * Releases the lease of every attempt below {@code attempt}, which becomes the current attempt.
   */
  public void releaseAttemptsBelow(long attempt) {
    if (attempt > currentAttempt) {
      currentAttempt = attempt;
    }
  }

  /** Returns the attempt of the latest request. The leases of all lower attempts are released. */
  public long getRequestedAttempt() {
    return validity.attempt;
  }

  /** Returns the sequence number of a new request. Call it before the request is sent. */
  public long startRequest() {
    long attempt = currentAttempt;
    if (attempt > validity.attempt) {
      validity = new Validity(attempt, LeaseTerm.NONE);
      grantsByCoordinator.clear();
      firstSequenceOfAttempt = lastSequence + 1;
    }
    lastSequence++;
    requestTimesNanos[(int) (lastSequence % TRACKED_REQUEST_COUNT)] = clock.getElapsedNanos();
    return lastSequence;
  }

  /** Compares the coordinator's clock in {@code reply} with the local one, and extends no lease. */
  public void applyClockReading(LeaseGrant reply) {
    long sequence = reply.getHeartbeatSequence();
    String name = reply.getCoordinatorName();
    // A coordinator with an empty disk has no name yet.
    if (isTracked(sequence)
        && (voterNames.isEmpty() ? !name.isEmpty() : voterNames.contains(name))) {
      var reading =
          new ClockStops.Reading(
              sequence,
              getRequestNanos(sequence),
              reply.getProcessId(),
              reply.getUptimeNanos(),
              reply.getWallMillis(),
              clock.getElapsedNanos());
      clockStops.addReading(name, reading);
      if (synchronizer != null) {
        synchronizer.addReading(name, reading);
      }
    }
  }

  public void applyGrant(LeaseGrant grant) {
    if (!isTracked(grant.getHeartbeatSequence())) {
      return;
    }
    if (grantsByCoordinator.isEmpty() || grant.getConfigurationId() > configurationId) {
      applyConfiguration(grant);
    }
    applyClockReading(grant);
    long requestNanos = getRequestNanos(grant.getHeartbeatSequence());
    // The grants of a future voter are kept, so that they count as soon as it is one.
    grantsByCoordinator.merge(
        grant.getCoordinatorName(),
        new Grants(requestNanos, requestNanos + grant.getDurationNanos(), requestNanos),
        Grants::merge);

    // This runs for every reply, with cold caches. Streams took a fifth of the thread's time.
    List<Grants> voterGrants = new ArrayList<>(voterNames.size());
    for (String name : voterNames) {
      Grants grants = grantsByCoordinator.get(name);
      if (grants != null) {
        voterGrants.add(grants);
      }
    }
    int majorityCount = CoordinatorConfigurations.getMajorityCount(voterNames.size());
    if (voterGrants.size() >= majorityCount) {
      recordRenewalGap(voterGrants, majorityCount);
      voterGrants.sort(LATEST_FIRST);
      renewLease(voterGrants.subList(0, majorityCount));
    }
  }

  /** Returns the ID of the configuration whose voters count. No lease has a newer one. */
  public long getConfigurationId() {
    return configurationId;
  }

  /**
   * Returns for how long the grants show this machine's clock to have been stopped since {@code
   * timeNanos}.
   */
  public long sumClockStopsSince(long timeNanos) {
    return clockStops.sumStopsSince(timeNanos);
  }

  /** Returns how long repeated late renewals have recently needed the lease to last, or 0. */
  public long findRenewalGapNanos() {
    long nowNanos = clock.getElapsedNanos();
    return gaps.findGapNanos(nowNanos, REPEATED_GAP_COUNT) == 0
        ? 0
        : gaps.findGapNanos(nowNanos, 1);
  }

  /** Returns when the lease of the current attempt ends or ended, or 0 if there has been none. */
  public long getDeadlineNanos() {
    return getTerm().deadlineNanos();
  }

  /** Returns the latest lease of the current attempt, which may have expired. */
  public LeaseTerm getTerm() {
    Validity current = validity;
    return current.attempt == currentAttempt ? current.term : LeaseTerm.NONE;
  }

  /** Reads the clock on every call, so the result does not depend on a timer (L4). */
  public boolean isHeld(long attempt) {
    Validity current = validity;
    return current.attempt == attempt
        && clock.getElapsedNanos() < current.term.deadlineNanos()
        && attempt == currentAttempt;
  }

  private void applyConfiguration(LeaseGrant grant) {
    configurationId = grant.getConfigurationId();
    voterNames = List.copyOf(grant.getVoterNamesList());
    clockStops.retainCoordinators(voterNames);
    if (synchronizer != null) {
      synchronizer.retainCoordinators(voterNames);
    }
  }

  private boolean isTracked(long sequence) {
    return sequence >= Math.max(firstSequenceOfAttempt, lastSequence - TRACKED_REQUEST_COUNT + 1)
        && sequence <= lastSequence;
  }

  private long getRequestNanos(long sequence) {
    return requestTimesNanos[(int) (sequence % TRACKED_REQUEST_COUNT)];
  }

  /** A renewal counts even if a longer grant outlasts it, or shortening a lease would be a gap. */
  private void recordRenewalGap(List<Grants> voterGrants, int majorityCount) {
    long[] timesNanos = new long[voterGrants.size()];
    for (int index = 0; index < timesNanos.length; index++) {
      timesNanos[index] = voterGrants.get(index).latestRequestNanos;
    }
    Arrays.sort(timesNanos);
    long requestNanos = timesNanos[timesNanos.length - majorityCount];
    if (requestNanos == renewalRequestNanos) {
      return;
    }
    long nowNanos = clock.getElapsedNanos();
    long gapNanos = nowNanos - renewalRequestNanos;
    if (validity.term.deadlineNanos() != 0 && gapNanos > MIN_GAP_NANOS) {
      gaps.recordGap(nowNanos, Math.min(gapNanos, LeaseConfig.MAX_LENGTHENED_DURATION.toNanos()));
    }
    renewalRequestNanos = requestNanos;
  }

  private void renewLease(List<Grants> majority) {
    Grants majorityGrant = majority.getLast();
    Validity current = validity;
    if (majorityGrant.deadlineNanos <= current.term.deadlineNanos()) {
      return;
    }

    // With grants of different durations, the first to end need not be the first requested.
    long requestNanos = Long.MAX_VALUE;
    for (Grants grants : majority) {
      requestNanos = Math.min(requestNanos, grants.requestNanos);
    }
    validity =
        new Validity(current.attempt, new LeaseTerm(requestNanos, majorityGrant.deadlineNanos));
  }
}
