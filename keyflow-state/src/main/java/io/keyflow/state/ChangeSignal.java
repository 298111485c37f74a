package io.keyflow.state;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets readers wait for the next change of a volatile value. They all share one future, so the
 * writer's cost does not depend on their number. Thread-safe.
 */
public final class ChangeSignal {
  private volatile @Nullable CompletableFuture<@Nullable Void> nextChange;

  /** Call it before reading the value, so that no change is missed. */
  public CompletableFuture<@Nullable Void> getNextChange() {
    CompletableFuture<@Nullable Void> change = nextChange;
    return change != null ? change : createNextChange();
  }

  /** Call it after writing the value, on one thread at a time. */
  public void signalChange() {
    CompletableFuture<@Nullable Void> change = nextChange;
    if (change != null) {
      nextChange = null;
      change.complete(null);
    }
  }

  private synchronized CompletableFuture<@Nullable Void> createNextChange() {
    CompletableFuture<@Nullable Void> change = nextChange;
    if (change == null) {
      change = new CompletableFuture<>();
      nextChange = change;
    }
    return change;
  }
}
