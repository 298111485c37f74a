package io.keyflow.coordinator.status;

import io.keyflow.runtime.SafeText;
import org.jspecify.annotations.Nullable;

/**
 * One condition that the cluster waits for.
 *
 * @param worker the name of the worker concerned, if there is one
 * @param message names the cause, the values and the corrective action
 */
public record WaitReason(Code code, @Nullable String worker, String message) {
  public WaitReason {
    message = SafeText.escapeLine(message);
  }

  /** Creates a reason that concerns no particular worker. */
  public WaitReason(Code code, String message) {
    this(code, null, message);
  }

  /** The stable identifier of a condition. */
  public enum Code {
    STORE_NOT_EMPTY,
    STORE_NOT_OWNED,
    STORE_UNAVAILABLE,
    SOURCE_UNAVAILABLE,
    SOURCE_DATA_LOST,
    SOURCE_RECORD_FAILING,
    SOURCE_LAG,
    SINK_UNAVAILABLE,
    INPUT_REJECTED,
    OUTPUT_BUFFER_FULL,
    HELD_EVENTS,
    HELD_EVENTS_FULL,
    THREADS_ABANDONED,
    MEMORY_FULL,
    DISK_FILLING,
    DISK_FAILING,
    CHECKPOINT_UNREADABLE,
    CHECKPOINT_FAILING,
    CHECKPOINT_DELAYED,
    BACKUP_UNAVAILABLE,
    WORKERS_JOINING,
    MOST_WORKERS_SILENT,
    INSUFFICIENT_MEMORY,
    JOB_INCOMPATIBLE,
    JOB_UNAVAILABLE,
    RESTART_BACKOFF,
    LEASE_EXPIRY,
    SLOW_VIEW,
    INDEX_FAILING,
    /** Events of a {@code mapAsync} stage have awaited their calls for seconds. */
    CALLS_DELAYED,
    CERTIFICATE_EXPIRING,
    CREDENTIALS_INVALID,
    UNHEALTHY_WORKER,
    DEGRADED_MACHINE,
    UNHEALTHY_COORDINATOR,
    COORDINATOR_CHANGE,
    PLANNED_MOVE
  }
}
