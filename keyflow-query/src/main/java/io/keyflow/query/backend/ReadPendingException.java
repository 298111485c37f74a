package io.keyflow.query.backend;

import java.util.concurrent.CompletableFuture;

/**
 * A read needs a key that is not in memory, and has started to load it (K11). The caller repeats
 * the whole read afterwards, so the lease is checked after the I/O (L4). It has no stack trace.
 */
public final class ReadPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient CompletableFuture<?> load;

  /** {@code load} completes on any thread, and exceptionally if the key is unreadable for now. */
  public ReadPendingException(CompletableFuture<?> load) {
    super("The key is being loaded", null, false, false);
    this.load = load;
  }

  public CompletableFuture<?> getLoad() {
    return load;
  }
}
