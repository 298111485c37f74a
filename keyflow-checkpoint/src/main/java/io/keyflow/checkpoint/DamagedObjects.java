package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Tells a damaged object, such as one on a bad sector, from an outage of its store. */
public final class DamagedObjects {
  private static final int MAX_TRY_COUNT = 3;

  /** A repeatable read of one object. */
  @FunctionalInterface
  public interface Read {
    void readObject() throws IOException;
  }

  private DamagedObjects() {}

  /**
   * Returns the failure of {@code read} if the object {@code name} is corrupt or missing, or if it
   * stays unreadable while {@code store} answers other requests. Blocks.
   *
   * @throws IOException if the store fails
   */
  public static Optional<IOException> findDamage(CheckpointStore store, String name, Read read)
      throws IOException {
    for (int tryCount = 1; ; tryCount++) {
      IOException failure;
      try {
        read.readObject();
        return Optional.empty();
      } catch (IOException e) {
        failure = e;
      } catch (UncheckedIOException e) {
        failure = requireNonNull(e.getCause());
      }
      if (CorruptCheckpointException.isDataFailure(failure)) {
        return Optional.of(failure);
      }
      var _ = store.getObjectSize(name);
      if (tryCount == MAX_TRY_COUNT) {
        return Optional.of(failure);
      }
    }
  }
}
