package io.keyflow.query.backend;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read must wait: for a key that is not in memory (K11), an input position (Q5) or a saved
 * checkpoint (Q6). The lease is checked after the wait (L4). It has no stack trace.
 */
public final class ReadPendingException extends RuntimeException {
  private record LoadWait(CompletableFuture<?> load) implements ReadWait {
    @Override
    public @Nullable CompletableFuture<?> findPendingChange() {
      return load.isDone() && !load.isCompletedExceptionally() ? null : load;
    }

    @Override
    public String describeCondition() {
      return "the key's state from the disk or the store";
    }
  }

  private static final long serialVersionUID = 1;

  private final transient ReadWait wait;

  public ReadPendingException(ReadWait wait) {
    super("The read must wait", null, false, false);
    this.wait = wait;
  }

  /** {@code load} completes on any thread, and exceptionally if the key is unreadable for now. */
  public ReadPendingException(CompletableFuture<?> load) {
    this(new LoadWait(load));
  }

  public ReadWait getWait() {
    return wait;
  }
}
