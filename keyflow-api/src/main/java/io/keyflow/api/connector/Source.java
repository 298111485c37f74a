package io.keyflow.api.connector;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A replayable input that consists of splits, each an ordered sequence of records with increasing
 * offsets. Reading a split again from an offset must give the same records.
 *
 * <p>Thread ownership: an immutable factory, shared by all threads. Constructing it performs no
 * I/O.
 */
public interface Source {
  /** Called on the leading coordinator, and by the default {@link #createProbe}. */
  SplitEnumerator createEnumerator() throws IOException;

  /** Called once for each source task of a worker. The reader outlives attempts. */
  SourceReader createReader() throws IOException;

  /**
   * Called on the leading coordinator before a restore. With null, a restore compares each position
   * with its split's identity, start offset and end offset only.
   */
  default @Nullable PositionVerifier createPositionVerifier() throws IOException {
    return null;
  }

  /** Called on every node. By default, a probe lists the splits. */
  default AccessProbe createProbe() {
    return () -> {
      try (SplitEnumerator enumerator = createEnumerator()) {
        var _ = enumerator.discoverSplits();
      }
    };
  }

  /**
   * Returns a name for a split's data that stays the same when the source or the split is renamed,
   * and that no other data has. A stored position moves to the split whose data has its name. The
   * arguments can come from another connector. Performs no I/O.
   *
   * <p>By default the data has no name, and an upgrade that appears to rename the source is
   * refused.
   */
  default Optional<String> identifyData(String splitId, String identity) {
    return Optional.empty();
  }

  /**
   * Returns whether a split's ID can pass to other data while it is read, as a file's name does in
   * a rotation. A read that names a record then waits until the reader has {@linkplain
   * SourceReader#getKnownEndOffset found an end} of the split after that read began, which it must
   * do only while the ID names the same data.
   */
  default boolean canReuseSplitIds() {
    return false;
  }
}
