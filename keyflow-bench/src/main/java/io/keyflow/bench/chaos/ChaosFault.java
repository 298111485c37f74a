package io.keyflow.bench.chaos;

import io.keyflow.bench.chaos.ChaosEnvironment.Requirement;
import java.util.Locale;

/** The faults of {@code keyflow chaos}. {@link ChaosInjector} implements them. */
public enum ChaosFault {
  KILL_WORKER,
  TERMINATE_WORKER,
  PAUSE_WORKER,
  /** A pause that ends only when another worker serves the paused one's key groups. */
  ZOMBIE_WORKER,
  /** A pause that outlasts the probe timeout, but not the eviction timeout. */
  SHORT_PAUSE,
  /** Every packet to and from a worker is dropped, at least until another worker replaces it. */
  LOSE_MACHINE(Requirement.NAMESPACES),
  /** A paused virtual machine: a worker and its network stop, and later both continue. */
  FREEZE_MACHINE(Requirement.NAMESPACES),
  /**
   * A worker and its clock stop until it has been replaced. It then reaches only the clients, whose
   * queries have waited in its sockets.
   */
  STOP_CLOCK(Requirement.NAMESPACES),
  PAUSE_ALL_WORKERS,
  DRAIN_WORKER,
  SLOW_WORKER,

  /** A machine runs for half of the time, until it has been drained. */
  DEGRADE_MACHINE(Requirement.NAMESPACES),

  /** The machines of a third of the workers and of a coordinator are lost together. */
  LOSE_ZONE(Requirement.NAMESPACES),

  /** Two machines cannot reach each other, until one of them has been replaced. */
  PARTITION_MACHINES(Requirement.NAMESPACES),
  /** One task thread stops while heartbeats continue, at least until the cluster reacts. */
  HANG_TASK(Requirement.NAMESPACES),
  /** The store is gone, and stays so until backups have replaced a killed worker. */
  KILL_WORKER_WITHOUT_STORE(Requirement.BACKUPS),
  /** SIGKILL of two workers, which in a small cluster hold backups for each other. */
  KILL_OWNER_AND_BACKUP,
  /** SIGKILL of a second worker as soon as the leader logs the attempt that replaces the first. */
  KILL_PROMOTED_BACKUP,
  /** SIGKILL of a worker as soon as the leader logs the trigger of an upload, or its first end. */
  WORKER_AT_UPLOAD,
  /**
   * SIGKILL of a drained worker or of another, as soon as the leader logs a step of the handoff.
   */
  WORKER_AT_HANDOFF,
  /** The running jar is deployed again. */
  DEPLOY,
  /** SIGKILL of a worker as soon as the leader logs a phase of a deployment. */
  WORKER_AT_DEPLOYMENT,
  /** The same for the leader. The deployment must still succeed. */
  LEADER_AT_DEPLOYMENT,
  /** No backup reaches one worker, until checkpoints complete without it. */
  UNREACHABLE_BACKUP(Requirement.BACKUPS),
  KILL_LEADER,
  TERMINATE_LEADER,
  PAUSE_LEADER,
  /**
   * SIGKILL or SIGSTOP as soon as the leader logs this step of a checkpoint; likewise the next two.
   */
  LEADER_AT_TRIGGER,
  LEADER_AT_ACKNOWLEDGEMENT,
  LEADER_AT_COMPLETION,
  /** A coordinator restarts with a copy of its disk from before the latest checkpoint. */
  OLD_COORDINATOR_DISK,
  EMPTY_COORDINATOR_DISK,
  CORRUPT_COORDINATOR_DISK,
  FULL_COORDINATOR_DISK,
  /**
   * Only a coordinator that missed a checkpoint and one with an old disk run. They must elect
   * nobody.
   */
  STALE_MAJORITY,
  /** SIGKILL of every coordinator and worker. */
  KILL_ALL,
  /**
   * A worker is cut off from all other nodes, but still reaches Kafka, the store and the clients.
   */
  ISOLATE_WORKER(Requirement.NAMESPACES),
  ISOLATE_LEADER(Requirement.NAMESPACES),
  /** The leader reaches the workers but not its followers. */
  PARTITION_COORDINATORS(Requirement.NAMESPACES),
  /** A worker reaches the other workers but no coordinator. */
  PARTITION_CONTROL(Requirement.NAMESPACES),
  /** A worker reaches no coordinator but the leader, until it has been replaced. */
  WORKER_WITHOUT_FOLLOWERS(Requirement.NAMESPACES),
  /**
   * A worker and a follower are cut off together. Once the worker has been replaced, the other
   * follower restarts on their side with an old disk. They must give the worker no lease.
   */
  STALE_GRANTORS(Requirement.NAMESPACES),
  /** Only the link between two workers fails. */
  PARTITION_WORKERS(Requirement.NAMESPACES),
  /** A worker or the leader either cannot send to the other nodes or cannot receive from them. */
  PARTITION_ONE_WAY(Requirement.NAMESPACES),
  /** One worker cannot reach Kafka, until it has given up its splits and kept its key groups. */
  WORKER_WITHOUT_KAFKA(Requirement.NAMESPACES),
  /**
   * Only the leader cannot reach the workers, until another coordinator leads the same attempt;
   * likewise the next three.
   */
  LEADER_WITHOUT_WORKERS(Requirement.NAMESPACES),
  LEADER_WITHOUT_ONE_WORKER(Requirement.NAMESPACES),
  LEADER_WITHOUT_KAFKA(Requirement.NAMESPACES),
  LEADER_WITHOUT_STORE(Requirement.NAMESPACES),
  KILL_KAFKA,
  PAUSE_KAFKA,
  STORE_OUTAGE(Requirement.NAMESPACES),
  /** No worker can write to the store. */
  FULL_STORE(Requirement.FILE_STORE),
  /**
   * Every stored object is corrupt when an owner and its backup are killed, and is repaired later.
   */
  CORRUPT_SNAPSHOT(Requirement.FILE_STORE),
  /** S3 applies requests, but its responses are 503 errors, are reset, or stall. */
  S3_ERRORS(Requirement.S3),
  /** The wall clock of a worker or the leader moves by up to 60 days, and back. */
  CLOCK_JUMP(Requirement.FAKETIME),
  /** Writes to S3 share 256 kB/s, until a checkpoint has completed. */
  SLOW_STORE(Requirement.S3),
  FAIL_KEYED_FUNCTION,
  HANG_KEYED_FUNCTION,
  /** A keyed function allocates more than the heap holds. */
  OVERSIZED_ALLOCATION,
  FAIL_STATELESS_FUNCTION,
  HANG_STATELESS_FUNCTION,
  OVERSIZED_RECORD,
  STALLED_READ,
  OVERSIZED_READ,
  /** A worker gets twice as many idle or half-sent connections as it accepts. */
  IDLE_CONNECTIONS,
  REFUSED_OUTPUT,
  MEMORY_LIMIT,
  /** Kafka is killed or paused, and stays so until the job has recovered from a killed worker. */
  KILL_WORKER_WITHOUT_KAFKA,
  KILL_WORKER_UNDER_BACKLOG,
  /** One of five coordinators is down, and another restarts with an old disk. */
  RESTART_SECOND_COORDINATOR(Requirement.FIVE_COORDINATORS),
  /** A coordinator at a new address replaces a follower; likewise the next one. */
  REPLACE_FOLLOWER,
  REPLACE_LEADER,
  /** From three coordinators to five and back, or from five to three and back. */
  RESIZE_COORDINATORS,
  /** A member restarts with an old disk as soon as the leader logs a phase of a replacement. */
  OLD_DISK_DURING_CHANGE,
  /** A replaced coordinator runs again, with its disk from before the removal. */
  RETURN_REMOVED_COORDINATOR;

  private final Requirement requirement;

  ChaosFault() {
    this(Requirement.NONE);
  }

  ChaosFault(Requirement requirement) {
    this.requirement = requirement;
  }

  public Requirement getRequirement() {
    return requirement;
  }

  public AvailabilityLimit getLimit() {
    return switch (this) {
      case TERMINATE_WORKER,
          DEGRADE_MACHINE,
          SHORT_PAUSE,
          DRAIN_WORKER,
          WORKER_WITHOUT_KAFKA,
          UNREACHABLE_BACKUP,
          KILL_LEADER,
          TERMINATE_LEADER,
          PAUSE_LEADER,
          LEADER_AT_TRIGGER,
          LEADER_AT_ACKNOWLEDGEMENT,
          LEADER_AT_COMPLETION,
          OLD_COORDINATOR_DISK,
          EMPTY_COORDINATOR_DISK,
          CORRUPT_COORDINATOR_DISK,
          FULL_COORDINATOR_DISK,
          ISOLATE_LEADER,
          PARTITION_COORDINATORS,
          LEADER_WITHOUT_WORKERS,
          LEADER_WITHOUT_ONE_WORKER,
          LEADER_WITHOUT_KAFKA,
          LEADER_WITHOUT_STORE,
          KILL_KAFKA,
          PAUSE_KAFKA,
          STORE_OUTAGE,
          FULL_STORE,
          S3_ERRORS,
          SLOW_STORE,
          CLOCK_JUMP,
          FAIL_STATELESS_FUNCTION,
          HANG_STATELESS_FUNCTION,
          OVERSIZED_RECORD,
          IDLE_CONNECTIONS,
          REFUSED_OUTPUT,
          RESTART_SECOND_COORDINATOR,
          REPLACE_FOLLOWER,
          REPLACE_LEADER,
          RESIZE_COORDINATORS,
          OLD_DISK_DURING_CHANGE,
          RETURN_REMOVED_COORDINATOR,
          MEMORY_LIMIT ->
          AvailabilityLimit.NO_KEY;
      case FAIL_KEYED_FUNCTION,
          HANG_KEYED_FUNCTION,
          OVERSIZED_ALLOCATION,
          STALLED_READ,
          OVERSIZED_READ ->
          AvailabilityLimit.FAULTY_KEY;
      case DEPLOY -> AvailabilityLimit.DEPLOYMENT;
      case KILL_WORKER,
          LEADER_AT_DEPLOYMENT,
          KILL_WORKER_WITHOUT_STORE,
          WORKER_AT_UPLOAD,
          LOSE_MACHINE,
          FREEZE_MACHINE,
          STOP_CLOCK,
          ISOLATE_WORKER,
          PARTITION_CONTROL ->
          AvailabilityLimit.QUICK_RECOVERY;
      case PAUSE_WORKER,
          LOSE_ZONE,
          PARTITION_MACHINES,
          KILL_OWNER_AND_BACKUP,
          KILL_PROMOTED_BACKUP,
          WORKER_AT_HANDOFF,
          WORKER_AT_DEPLOYMENT,
          ZOMBIE_WORKER,
          SLOW_WORKER,
          HANG_TASK,
          WORKER_WITHOUT_FOLLOWERS,
          PARTITION_ONE_WAY,
          PARTITION_WORKERS,
          KILL_WORKER_WITHOUT_KAFKA,
          KILL_WORKER_UNDER_BACKLOG ->
          AvailabilityLimit.ONE_RECOVERY;
      case STALE_GRANTORS, PAUSE_ALL_WORKERS, KILL_ALL, STALE_MAJORITY, CORRUPT_SNAPSHOT ->
          AvailabilityLimit.UNTIL_REPAIRED;
    };
  }

  /** Returns whether this fault adds and removes coordinators. */
  public boolean changesMembers() {
    return switch (this) {
      case REPLACE_FOLLOWER,
          REPLACE_LEADER,
          RESIZE_COORDINATORS,
          OLD_DISK_DURING_CHANGE,
          RETURN_REMOVED_COORDINATOR ->
          true;
      default -> false;
    };
  }

  /** Returns whether this fault leaves all nodes, their memory and the store to a recovery. */
  boolean permitsRecovery() {
    return switch (this) {
      case KILL_KAFKA,
          PAUSE_KAFKA,
          CLOCK_JUMP,
          FAIL_KEYED_FUNCTION,
          HANG_KEYED_FUNCTION,
          OVERSIZED_ALLOCATION,
          FAIL_STATELESS_FUNCTION,
          HANG_STATELESS_FUNCTION,
          OVERSIZED_RECORD,
          STALLED_READ,
          OVERSIZED_READ,
          IDLE_CONNECTIONS,
          REFUSED_OUTPUT ->
          true;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  boolean blocksInput() {
    return stopsKafka() || this == FAIL_STATELESS_FUNCTION || this == HANG_STATELESS_FUNCTION;
  }

  boolean stopsKafka() {
    return this == KILL_KAFKA || this == PAUSE_KAFKA || this == KILL_WORKER_WITHOUT_KAFKA;
  }

  /** Returns whether this fault can end both the owner and the backup of a key group. */
  boolean canDestroyBothCopies() {
    return switch (this) {
      case KILL_OWNER_AND_BACKUP, KILL_PROMOTED_BACKUP, KILL_ALL, CORRUPT_SNAPSHOT -> true;
      default -> false;
    };
  }
}
