package io.keyflow.query.backend;

import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's state as its query server sees it. A worker supplies values and its copy of the location
 * table; a coordinator supplies only the table.
 *
 * <p>Thread ownership: called concurrently by the server's event loops. No method may block. The
 * node calls {@code QueryServer.notifyStatusChanged()} when the result of {@link
 * #getLocationTable}, {@link #isTableCurrent}, {@link #getJoiningWorkers} or {@link #isReady}
 * changes.
 */
public interface QueryBackend {
  /** See {@link #getServedAttempt}. */
  long NOT_SERVED = -1;

  /**
   * Returns the table of the latest attempt that is known to have started, activated or not, or
   * null before the first. Returns the same instance until the table changes, because the server
   * caches its encodings by identity.
   */
  @Nullable LocationTable getLocationTable();

  /** Like {@link #getLocationTable}, with advertised addresses in place of those for clients. */
  default @Nullable LocationTable getInternalTable() {
    return getLocationTable();
  }

  /** Like {@link #getLocationTable}, with the attempt. Without it, HTTP serves no table. */
  default @Nullable AttemptLocations getAttemptLocations() {
    return null;
  }

  /**
   * Returns whether an operator or a takeover has stopped the job, so that the table names former
   * owners.
   */
  default boolean isJobSuspended() {
    return false;
  }

  /**
   * Returns whether the node has heard from the leader within the time that a failover can take.
   * Otherwise the server neither serves the table nor redirects by it.
   */
  boolean isTableCurrent();

  /**
   * Returns whether a worker now answers for all its key groups in {@link #getLocationTable}, or a
   * coordinator has caught up. Resumes waiting clients.
   */
  boolean isReady();

  /** Like {@link #isReady}, but also holds while a recovering worker answers for only some keys. */
  default boolean isAnswering() {
    return isReady();
  }

  /**
   * Returns the attempt in which this node now answers for any keys of a key group, or {@link
   * #NOT_SERVED}.
   */
  default long getServedAttempt(int keyGroup) {
    return NOT_SERVED;
  }

  /** Returns the RESP addresses of the workers that the present handoff adds. */
  default List<Endpoint> getJoiningWorkers() {
    return List.of();
  }

  /** Returns the newest list of coordinators that this node knows, or null before the first. */
  default @Nullable CoordinatorAddresses getCoordinators() {
    return null;
  }

  /** Returns the result of {@code /readyz}. */
  default boolean passesReadinessProbe() {
    return isReady();
  }

  /**
   * Returns the job's view names, the default view first. Returns the same instance until the job
   * changes, and then another one, even if it is equal.
   */
  List<String> getViewNames();

  /**
   * Returns whether {@link #getViewNames} are those of the running job. Any other node may still
   * have the configured job, or the one before a deployment.
   */
  default boolean hasRunningJob() {
    return isAnswering();
  }

  /** Returns the signatures, without spaces, of the job's records that have a Jackson creator. */
  default List<String> listJobRecords() {
    return List.of();
  }

  /** Returns the lease that a witness must confirm, or null if none must. Never changes. */
  default @Nullable WitnessedLease getWitnessedLease() {
    return null;
  }

  /** Receives one message for each view whose reads now time out, are refused or take long. */
  default void setViewProblems(List<String> messages) {}

  /** Creates the reader of one query thread, on that thread. The default never has a value. */
  default BackendReader createReader() {
    return (_, _, _, _, _) -> false;
  }
}
