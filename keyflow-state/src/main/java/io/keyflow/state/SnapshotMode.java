package io.keyflow.state;

/** Selects which key groups a snapshot writes as self-contained blocks. */
public enum SnapshotMode {
  /** Deltas, and a rolling share of self-contained blocks in proportion to the changed bytes. */
  INCREMENTAL,
  /** A self-contained block for every key group, empty ones included. */
  FULL
}
