package io.keyflow.runtime.process;

import java.util.BitSet;

/** The cores on which the operating system may run threads. Thread-safe. */
interface CoreAffinity {
  /** Returns the cores of the process's first thread, or none if they are unknown. */
  BitSet getProcessCores();

  /** Confines the current thread to {@code cores}, unless the system refuses that. */
  void setThreadCores(BitSet cores);
}
