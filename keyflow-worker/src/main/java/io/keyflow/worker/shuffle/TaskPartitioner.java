package io.keyflow.worker.shuffle;

/** Maps key groups to a worker's keyed tasks. Records, restores and queries must agree on it. */
public final class TaskPartitioner {
  private TaskPartitioner() {}

  /** The result is independent of the assignment, so a key group never changes threads. */
  public static int getTaskIndex(int keyGroup, int taskCount) {
    return keyGroup % taskCount;
  }
}
