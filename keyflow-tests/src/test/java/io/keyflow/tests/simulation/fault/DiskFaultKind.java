package io.keyflow.tests.simulation.fault;

/** Everything that {@link DiskFaults} can do to a worker's disk. */
public enum DiskFaultKind {
  CORRUPT_FILES,
  LOSE_SOME_FILES,
  LOSE_ALL_FILES,
  /** The files of the fault's start replace those of its end, while the worker restarts. */
  RESTORE_OLD_COPY,
  /** The worker restarts with another worker's files. */
  RESTORE_OTHER_WORKER,
  /** The worker's machine restarts, and the latest writes are torn. */
  LOSE_POWER,
  NO_SPACE,
  SLOWDOWN,
  STALL,
  ERRORS
}
