package io.keyflow.coordinator.leader;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Keeps at most one blocking call of a component in flight, delays retries and remembers the latest
 * failure.
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class BlockingCaller {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final LeaderContext context;
  private boolean isCalling;
  private long retryNanos;
  private Optional<Exception> failure = Optional.empty();

  public BlockingCaller(LeaderContext context) {
    this.context = context;
  }

  public boolean isIdle() {
    return !isCalling && context.getLoop().hasReached(retryNanos);
  }

  /** Returns the exception of the latest finished call. */
  public Optional<Exception> getFailure() {
    return failure;
  }

  /** Starts {@code call} if this caller is idle. */
  public <T> void startCall(Callable<T> call, Consumer<T> onResult) {
    if (!isIdle()) {
      return;
    }
    isCalling = true;
    context.callBlocking(
        call,
        result -> {
          isCalling = false;
          failure = Optional.empty();
          onResult.accept(result);
        },
        exception -> {
          isCalling = false;
          failure = Optional.of(exception);
          retryNanos = context.getNowNanos() + RETRY_DELAY.toNanos();
        });
  }
}
