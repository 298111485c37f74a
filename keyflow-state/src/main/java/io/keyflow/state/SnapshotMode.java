package io.keyflow.state;

/** Selects the blocks that a snapshot has for the checkpoint store. */
public enum SnapshotMode {
  /** No blocks: the checkpoint is only replicated or logged. */
  NONE,
  /** Deltas, and a rolling share of self-contained blocks in proportion to the changed bytes. */
  INCREMENTAL,
  /** A self-contained block for every key group, empty ones included. */
  FULL
}
