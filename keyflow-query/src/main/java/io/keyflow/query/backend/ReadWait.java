package io.keyflow.query.backend;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one read waits for. Any thread may call these methods, and none blocks. */
public interface ReadWait {
  /**
   * Returns null if the wait is over, and otherwise a future after which to ask again. Many waits
   * should share one future. If it fails, the read is refused.
   */
  @Nullable CompletableFuture<?> findPendingChange();

  /** Completes the sentence "The read has timed out while waiting for ...". */
  String describeCondition();

  /**
   * Supplies an answer that was read before the wait, with the checks of {@link
   * BackendReader#read}. Returns false if the whole read must be repeated.
   *
   * @throws ReadPendingException if that answer is valid, but must still wait
   */
  default boolean tryAnswer(ReadResult result) {
    return false;
  }

  /** Returns the options for the read's later executions. */
  default ReadOptions continueOptions(ReadOptions options) {
    return options;
  }

  /** Returns the size of the answer that this wait holds, or 0 if it holds none. */
  default long getRetainedBytes() {
    return 0;
  }
}
