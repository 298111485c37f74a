package io.keyflow.worker.serving;

import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.query.backend.AttemptLocations;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.lease.OwnershipLease;
import io.keyflow.worker.shuffle.Progress;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the control thread publishes to query threads: the served key groups and the location table.
 *
 * <p>Thread ownership: only the control thread changes it; any thread may call the getters.
 */
public final class ServingState {
  /**
   * The key groups for which this worker answers in {@code attempt}. The set is never modified.
   *
   * @param isCaughtUp false restricts the answers to the keys that no rollback has changed (R4)
   */
  record Ownership(long attempt, BitSet keyGroups, boolean isCaughtUp) {}

  /** Outlasts the time after a log entry in which a worker reports no unsaved changes. */
  private static final Duration SAVE_REQUEST_DURATION = Duration.ofSeconds(3);

  private static final Ownership NOT_SERVING = new Ownership(-1, new BitSet(), false);

  private final Clock clock;
  private final OwnershipLease lease;
  private final long leaderTimeoutNanos;
  private final LongAdder answeredQueryCount = new LongAdder();
  private final LongAdder refusedQueryCount = new LongAdder();
  private volatile Ownership ownership = NOT_SERVING;
  private volatile BitSet arrivingKeyGroups = new BitSet();
  private volatile BitSet recoveringKeyGroups = new BitSet();
  private volatile @Nullable AttemptLocations locations;
  private volatile @Nullable LocationTable internalTable;
  private volatile List<Endpoint> joiningWorkers = List.of();
  private volatile long leaderDeadlineNanos;
  private volatile boolean isJobSuspended;
  private volatile boolean isClusterReplaced;
  private volatile long restoredReadUpToNanos;
  private volatile long callWaitEndNanos = Long.MAX_VALUE;
  private volatile long saveRequestEndNanos = Long.MIN_VALUE;

  private volatile Runnable statusListener = () -> {};

  public ServingState(Clock clock, OwnershipLease lease, Duration leaderTimeout) {
    this.clock = clock;
    this.lease = lease;
    this.leaderTimeoutNanos = leaderTimeout.toNanos();
  }

  /** Sets the callback for a new table, for a change of attempt and for becoming ready. */
  public void setStatusListener(Runnable listener) {
    statusListener = listener;
  }

  /**
   * Answers for {@code keyGroups} whenever the lease of {@code attempt} is held. Call it after
   * catch-up (R2).
   */
  public void startServing(long attempt, BitSet keyGroups) {
    ownership = new Ownership(attempt, (BitSet) keyGroups.clone(), true);
    statusListener.run();
  }

  /** Like {@link #startServing}, before the catch-up and only for unchanged keys (R4). */
  public void startServingUnchangedKeys(long attempt, BitSet keyGroups) {
    ownership = new Ownership(attempt, (BitSet) keyGroups.clone(), false);
    onMoreKeysAvailable();
  }

  /** Resumes the waiting queries after a task has rolled back or finished its replay. */
  public void onMoreKeysAvailable() {
    if (isAnswering() && !ownership.isCaughtUp) {
      statusListener.run();
    }
  }

  /** Refuses all queries, including those in progress. Call it before any state rolls back (L4). */
  public void stopServing() {
    ownership = NOT_SERVING;
    arrivingKeyGroups = new BitSet();
    statusListener.run();
  }

  /** Makes queries for {@code keyGroups} wait until their previous owners have released them. */
  public void setArrivingKeyGroups(BitSet keyGroups) {
    if (!keyGroups.equals(arrivingKeyGroups)) {
      arrivingKeyGroups = (BitSet) keyGroups.clone();
      statusListener.run();
    }
  }

  /** Makes queries for {@code keyGroups} wait while this worker is not {@link #isReady ready}. */
  public void setRecoveringKeyGroups(BitSet keyGroups) {
    if (!keyGroups.equals(recoveringKeyGroups)) {
      recoveringKeyGroups = (BitSet) keyGroups.clone();
      statusListener.run();
    }
  }

  boolean isArriving(int keyGroup) {
    return arrivingKeyGroups.get(keyGroup) || (recoveringKeyGroups.get(keyGroup) && !isReady());
  }

  void notifyStatusChanged() {
    statusListener.run();
  }

  /** Extends the lease; see {@link OwnershipLease#applyGrant}. */
  public void applyLeaseGrant(LeaseGrant grant) {
    boolean wasAnswering = isAnswering();
    lease.applyGrant(grant);
    if (!wasAnswering && isAnswering()) {
      statusListener.run();
    }
  }

  /** Call it before {@link #setLocationTable}, which notifies the query server. */
  public void setInternalTable(LocationTable table) {
    internalTable = table;
  }

  @Nullable LocationTable getInternalTable() {
    return internalTable;
  }

  public void setLocationTable(long attempt, LocationTable table) {
    locations = new AttemptLocations(attempt, table);
    statusListener.run();
  }

  /** Lets clients connect to these workers before they own key groups. */
  public void setJoiningWorkers(List<Endpoint> addresses) {
    joiningWorkers = addresses;
    statusListener.run();
  }

  List<Endpoint> getJoiningWorkers() {
    return joiningWorkers;
  }

  /** Records that the leader has just confirmed the attempt of the location table. */
  public void recordLeaderContact() {
    boolean hadContact = hasRecentLeaderContact();
    leaderDeadlineNanos = clock.getElapsedNanos() + leaderTimeoutNanos;
    if (!hadContact) {
      statusListener.run();
    }
  }

  /** Sets the time up to which the restored state reflects the input, until its task knows more. */
  public void setRestoredReadUpToNanos(long timeNanos) {
    restoredReadUpToNanos = timeNanos;
  }

  /** Lowers that time, for key groups that arrive in a handoff. */
  public void limitRestoredReadUpTo(long timeNanos) {
    setRestoredReadUpToNanos(Math.min(restoredReadUpToNanos, timeNanos));
  }

  /** Returns the {@code lag_ms} of a value that reflects all input up to {@code readUpToNanos}. */
  public long computeLagMillis(long readUpToNanos) {
    long timeNanos = readUpToNanos == Progress.UNKNOWN_TIME ? restoredReadUpToNanos : readUpToNanos;
    return Progress.computeLagMillis(
        timeNanos - lease.sumClockStopsSince(timeNanos), clock.getElapsedNanos());
  }

  /** Sets when the stages behind asynchronous calls answer without the repeated ones (R2). */
  public void setCallWaitEndNanos(long timeNanos) {
    callWaitEndNanos = timeNanos;
  }

  boolean isWaitingForCalls() {
    return clock.getElapsedNanos() < callWaitEndNanos;
  }

  long getClusterMillis() {
    return clock.getClusterMillis();
  }

  public boolean hasRecentLeaderContact() {
    return clock.getElapsedNanos() < leaderDeadlineNanos;
  }

  public void setJobSuspended(boolean isSuspended) {
    isJobSuspended = isSuspended;
  }

  boolean isJobSuspended() {
    return isJobSuspended;
  }

  public void setClusterReplaced(boolean isReplaced) {
    isClusterReplaced = isReplaced;
  }

  boolean isClusterReplaced() {
    return isClusterReplaced;
  }

  /** Returns the lease as the query server confirms it with a witness (L11). */
  public WitnessedLease createWitnessedLease(
      Supplier<List<Endpoint>> voters, LongSupplier configurationId, Runnable grantRequester) {
    return new WitnessedLease(
        clock,
        lease::getTerm,
        voters,
        () -> configurationId.getAsLong() >= lease.getConfigurationId(),
        grantRequester);
  }

  /** Returns whether this worker answers for all of its keys. */
  public boolean isReady() {
    Ownership current = ownership;
    return current.isCaughtUp && lease.isHeld(current.attempt);
  }

  /** Returns whether this worker answers at least for its unchanged keys. */
  boolean isAnswering() {
    return lease.isHeld(ownership.attempt);
  }

  public long getAnsweredQueryCount() {
    return answeredQueryCount.sum();
  }

  /** Returns the number of queries that were refused or redirected. */
  public long getRefusedQueryCount() {
    return refusedQueryCount.sum();
  }

  @Nullable LocationTable getLocationTable() {
    AttemptLocations current = locations;
    return current == null ? null : current.table();
  }

  @Nullable AttemptLocations getAttemptLocations() {
    return locations;
  }

  Ownership getOwnership() {
    return ownership;
  }

  /**
   * Returns whether a value that the caller has just read as the owner in {@code attempt} may be
   * sent (L4).
   */
  boolean isStillServing(long attempt, int keyGroup) {
    if (!lease.isHeld(attempt)) {
      return false;
    }
    Ownership current = ownership;
    return current.attempt == attempt && current.keyGroups.get(keyGroup);
  }

  /** Asks for a saved checkpoint even if the job seems idle (Q6). Any thread may call this. */
  void requestSave() {
    saveRequestEndNanos = clock.getElapsedNanos() + SAVE_REQUEST_DURATION.toNanos();
  }

  public boolean isSaveRequested() {
    return clock.getElapsedNanos() < saveRequestEndNanos;
  }

  void countQuery(boolean answered) {
    (answered ? answeredQueryCount : refusedQueryCount).increment();
  }
}
