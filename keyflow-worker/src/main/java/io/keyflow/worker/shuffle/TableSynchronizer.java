package io.keyflow.worker.shuffle;

import io.keyflow.protocol.backup.TableVersions;

/**
 * Keeps a record from seeing older rows of a reference table than it saw before the shuffle (K9).
 * Called on the exchange thread.
 */
public interface TableSynchronizer {
  /** For a job without tables. */
  TableSynchronizer NONE = new TableSynchronizer() {};

  /** Returns a number that starts at 0 and rises whenever {@link #getShuffleVersions} does. */
  default long getShuffleChangeCount() {
    return 0;
  }

  /** Returns the rows that the records which this worker sends or relays may have seen. */
  default TableVersions getShuffleVersions() {
    return TableVersions.getDefaultInstance();
  }

  /** Receives a peer's {@link #getShuffleVersions}, before the records to which they apply. */
  default void addPeerVersions(TableVersions versions) {}

  /** Returns a number that stands for all versions that were received so far. */
  default long getRequirementNumber() {
    return 0;
  }
}
