package io.keyflow.state;

import java.util.List;
import java.util.Optional;

/** Keeps the undo records that exceed a store's memory limit on a disk (K2). Thread-safe. */
public interface UndoSpill {
  /** Consecutive records. Thread ownership: the store's writer. */
  interface Run {
    /** Returns whether the run has left the memory. After a failed write, it never does. */
    boolean isWritten();

    /** Returns the verified bytes, or empty if they are lost. It may block. */
    Optional<ByteQueue> readBytes();

    void discard();
  }

  /** Returns the memory that the undo log of a store with little state may use at most. */
  long getMemoryShareBytes();

  /** Takes ownership of {@code segments}, and writes them in the background. */
  Run spillSegments(List<SharedBytes> segments);
}
