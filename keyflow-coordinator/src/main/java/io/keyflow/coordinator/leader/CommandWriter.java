package io.keyflow.coordinator.leader;

import io.keyflow.protocol.metadata.MetadataCommand;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps at most one log write of a component in flight. The component learns the outcome only from
 * the replicated state, and proposes again while the state lacks the effect (C5).
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class CommandWriter {
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final LeaderContext context;
  private boolean isWriting;
  private long retryNanos;

  public CommandWriter(LeaderContext context) {
    this.context = context;
  }

  public boolean isWriting() {
    return isWriting;
  }

  /** Returns whether a write may start. Call it only within a step. */
  public boolean isIdle() {
    return !isWriting && context.getLoop().hasReached(retryNanos);
  }

  /** Appends {@code command} if this writer is idle. */
  public void proposeCommand(MetadataCommand.Builder command) {
    proposeCommand(command, () -> {});
  }

  /**
   * Appends {@code command} if this writer is idle, and runs {@code onCommitted} if it is known to
   * have committed.
   */
  public void proposeCommand(MetadataCommand.Builder command, Runnable onCommitted) {
    if (!isIdle()) {
      return;
    }
    isWriting = true;
    var _ =
        context
            .appendCommand(command)
            .whenComplete(
                (_, failure) -> context.getLoop().execute(() -> finishWrite(failure, onCommitted)));
  }

  private void finishWrite(@Nullable Throwable failure, Runnable onCommitted) {
    isWriting = false;
    if (failure == null) {
      onCommitted.run();
    } else {
      Duration delay =
          failure instanceof OversizedCommandException
              ? OversizedCommandException.RETRY_DELAY
              : RETRY_DELAY;
      retryNanos = context.getNowNanos() + delay.toNanos();
    }
  }
}
