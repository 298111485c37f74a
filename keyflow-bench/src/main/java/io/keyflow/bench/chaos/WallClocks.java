package io.keyflow.bench.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Shifts the wall clock of single processes with libfaketime. Monotonic clocks are unaffected. */
record WallClocks(Path library, Path directory) {
  /** libfaketime caches the offset for up to this long. */
  static final Duration MAX_DELAY = Duration.ofSeconds(2);

  List<String> getCommandPrefix(String node) {
    setOffset(node, Duration.ZERO);
    return List.of(
        "env",
        "LD_PRELOAD=" + library,
        "FAKETIME_TIMESTAMP_FILE=" + getOffsetFile(node),
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1");
  }

  /** Takes effect within {@link #MAX_DELAY}. */
  void setOffset(String node, Duration offset) {
    try {
      Path pendingFile =
          Files.writeString(
              directory.resolve("pending.clock"),
              String.format(Locale.ROOT, "%+d%n", offset.toSeconds()));
      Files.move(pendingFile, getOffsetFile(node), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new UncheckedIOException("Cannot set the clock of " + node, exception);
    }
  }

  private Path getOffsetFile(String node) {
    return directory.resolve(node + ".clock");
  }
}
