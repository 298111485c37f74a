package io.keyflow.state;

import io.keyflow.state.log.SpillFile;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.ResidentReserve;
import java.nio.file.Path;

/** Measures and tunes the off-heap memory that all stores of the process share. Thread-safe. */
public final class StateMemory {
  private StateMemory() {}

  public static long getAllocatedBytes() {
    return Allocator.INSTANCE.getAllocatedBytes();
  }

  public static long getResidentBytes() {
    return Allocator.INSTANCE.getResidentBytes();
  }

  /** Sets the resident bytes to keep for each byte of live state. */
  public static void setResidentRatio(double ratio) {
    ResidentReserve.INSTANCE.setTargetRatio(ratio);
  }

  /** Limits the resident bytes that are kept for state that the process does not have yet. */
  public static void setMaxPrefaultedBytes(long maxBytes) {
    ResidentReserve.INSTANCE.setMaxPrefaultedBytes(maxBytes);
  }

  /** Makes snapshots continue in a temporary file while {@code thresholdBytes} are allocated. */
  public static void configureSpilling(Path directory, long thresholdBytes) {
    SpillFile.configureSpilling(directory, thresholdBytes);
  }
}
