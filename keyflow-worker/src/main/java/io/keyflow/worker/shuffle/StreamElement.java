package io.keyflow.worker.shuffle;

/** What a channel carries, in order. */
public sealed interface StreamElement permits RecordBatch, Barrier, Progress {
  /** The credit that an element other than a batch consumes. */
  int MARKER_SIZE_BYTES = 32;

  /** Returns the credit that this element consumes. */
  default int getSizeBytes() {
    return MARKER_SIZE_BYTES;
  }
}
