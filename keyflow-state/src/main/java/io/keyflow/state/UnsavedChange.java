package io.keyflow.state;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A change of a key that no saved checkpoint contained when it was read (Q6). Thread-safe. */
public interface UnsavedChange {
  /**
   * Returns null once a saved checkpoint contains the change, and otherwise a future after which to
   * ask again. The result is arbitrary after a rollback.
   */
  @Nullable CompletableFuture<?> findPendingSave();
}
