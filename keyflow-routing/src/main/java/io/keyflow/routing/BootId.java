package io.keyflow.routing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Identifies a running kernel. Processes with different IDs have independent clocks. */
public final class BootId {
  /** The ID on a system that reports none. */
  public static final long UNKNOWN = 0;

  /** A hash of this kernel's boot ID, or {@link #UNKNOWN}. */
  public static final long LOCAL = readBootId();

  private BootId() {}

  private static long readBootId() {
    try {
      byte[] text = Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id"));
      return UUID.nameUUIDFromBytes(text).getMostSignificantBits();
    } catch (IOException e) {
      return UNKNOWN;
    }
  }
}
