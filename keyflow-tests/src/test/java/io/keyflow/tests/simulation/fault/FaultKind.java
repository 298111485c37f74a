package io.keyflow.tests.simulation.fault;

/** Everything that {@link FaultInjector} can do to a cluster. */
public enum FaultKind {
  KILL_WORKER,
  TERMINATE_WORKER,
  PAUSE_WORKER,
  PAUSE_MOST_WORKERS,
  LOSE_MACHINE,
  LOSE_TWO_MACHINES,
  /** Every third machine, and a coordinator. */
  LOSE_ZONE,
  DEGRADE_MACHINE,
  PARTITION_MACHINES,
  /** A paused virtual machine: neither its workers nor its kernel answer, and then all continue. */
  FREEZE_MACHINE,
  /** The same, and the machine's clocks stop too. */
  STOP_CLOCKS,
  /** A firewall drops the coordinators' probes. */
  DROP_PROBES,
  LOSE_OWNER_AND_BACKUP,
  /** A worker is killed, and so is its backup soon after the attempt that promotes it. */
  KILL_PROMOTED_BACKUP,
  /** No packet passes a worker's transfer port, which delays or ends the backups that it holds. */
  STALL_BACKUP,
  SLOW_WORKER,
  HANG_TASK,
  HANG_QUERY,
  FAIL_USER_CODE,
  FAIL_SOURCE_DEPENDENCY,
  FAIL_SOURCE_RECORDS,
  HANG_SOURCE_FUNCTION,
  KILL_LEADER,
  KILL_COORDINATOR,
  /** Every coordinator restarts at once, each with a lease of another duration. */
  RESTART_COORDINATORS,
  PAUSE_LEADER,
  SPURIOUS_ELECTION,
  UNKNOWN_LOG_OUTCOMES,
  DELAY_LOG_COMMANDS,
  LOSE_MACHINE_AND_LEADER,
  RESTART_ALL_NODES,
  ISOLATE_WORKER,
  ISOLATE_LEADER,
  ISOLATE_LEADER_WITH_WORKER,
  /** The follower keeps granting the worker's attempt. */
  ISOLATE_FOLLOWER_WITH_WORKER,
  PARTITION_FOLLOWERS_FROM_WORKER,
  PARTITION_WORKERS,
  PARTITION_LEADER_FROM_WORKERS,
  PARTITION_ONE_WAY,
  DELAY_CLIENT_REPLIES,
  RESET_CONNECTIONS,
  PACKET_LOSS,
  WALL_CLOCK_JUMP,
  SOURCE_OUTAGE,
  SPLIT_OUTAGE,
  WORKER_SOURCE_OUTAGE,
  LEADER_DEPENDENCY_OUTAGE,
  STORE_OUTAGE,
  STORE_FULL,
  WORKER_STORE_OUTAGE,
  STORE_ERRORS,
  STORE_STALL,
  SINK_ERRORS,
  /** The sink refuses some records, which an operator sets aside and resubmits. */
  REFUSE_OUTPUT,
  ADD_WORKER,
  DRAIN_WORKER,
  ADD_SPLIT,
  SUSPEND_JOB,
  RESTORE_CHECKPOINT,
  /** A savepoint of the running job, whose copy starts late. */
  WRITE_SAVEPOINT,
  /** A savepoint that stops the job, and its restore. */
  RESTORE_SAVEPOINT
}
