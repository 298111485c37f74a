package io.keyflow.worker.task.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.operators.held.HeldEvents;
import io.keyflow.runtime.Clock;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldEventDriverTest implements Clock {
  private static final long RETRY_NANOS = 10_000;
  private static final long PERIOD_NANOS = 10_000_000_000L;

  private long nowNanos;
  private long deferredUntilNanos;
  private long retryCount;

  /** A retry is always due, and one in {@code successInterval} succeeds. */
  @ParameterizedTest
  @CsvSource({"100, 0.1", "1000000000, 0.01"})
  void limitsTheShareOfFailingRetriesFurtherWhileAllFail(
      long successInterval, double expectedShare) {
    var heldEvents =
        (HeldEvents)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {HeldEvents.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "applyNextItem" -> {
                        nowNanos += RETRY_NANOS;
                        yield ++retryCount % successInterval == 0
                            ? HeldEvents.Outcome.PROGRESS
                            : HeldEvents.Outcome.FAILURE;
                      }
                      case "deferRetries" -> {
                        deferredUntilNanos = (long) arguments[0];
                        yield null;
                      }
                      default -> null;
                    });
    var driver = new HeldEventDriver(heldEvents, this, 0);

    while (nowNanos < PERIOD_NANOS) {
      driver.applyDueItems(0);
      nowNanos = deferredUntilNanos;
    }

    assertThat((double) retryCount * RETRY_NANOS / nowNanos)
        .isBetween(0.9 * expectedShare, 1.1 * expectedShare);
  }

  @Override
  public long getElapsedNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }
}
