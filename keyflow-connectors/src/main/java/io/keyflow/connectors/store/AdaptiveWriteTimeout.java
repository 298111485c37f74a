package io.keyflow.connectors.store;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/**
 * The timeout of a store's write requests. A short one replaces a dead connection quickly, but on
 * an overloaded store it discards every request before its reply and adds the retries to the load.
 * So the timeout doubles when it expires, later requests start from that value, and it shrinks
 * again as replies become faster. Thread-safe.
 */
final class AdaptiveWriteTimeout {
  private static final Logger LOG = LoggerFactory.getLogger(AdaptiveWriteTimeout.class);
  private static final int MAX_GROWTH_FACTOR = 16;
  private static final int TIMEOUT_PER_LATENCY = 4;

  private final long minNanos;
  private final long maxNanos;
  private final AtomicLong currentNanos;

  AdaptiveWriteTimeout(Duration minTimeout) {
    minNanos = minTimeout.toNanos();
    maxNanos = MAX_GROWTH_FACTOR * minNanos;
    currentNanos = new AtomicLong(minNanos);
  }

  /** Returns a value for the SDK's other timeouts with which they never expire first. */
  Duration getUpperBound() {
    return Duration.ofNanos(2 * maxNanos);
  }

  /**
   * Calls {@code request}, which must apply the given configuration, until it does not time out or
   * has had the longest timeout. The SDK retries other errors within each call.
   */
  <T> T sendRequest(Function<AwsRequestOverrideConfiguration, T> request) {
    for (long timeoutNanos = currentNanos.get(); ; ) {
      long startNanos = System.nanoTime();
      try {
        T response =
            request.apply(
                AwsRequestOverrideConfiguration.builder()
                    .apiCallTimeout(Duration.ofNanos(timeoutNanos))
                    .apiCallAttemptTimeout(getUpperBound())
                    .build());
        long targetNanos = TIMEOUT_PER_LATENCY * (System.nanoTime() - startNanos);
        currentNanos.updateAndGet(
            nanos -> Math.clamp(Math.max(targetNanos, nanos - nanos / 4), minNanos, maxNanos));
        return response;
      } catch (ApiCallTimeoutException e) {
        // The retries can outlast checkpoint.timeout, and a cancelled upload reports no failure.
        LOG.warn(
            "An S3 write got no reply within {} ms", Duration.ofNanos(timeoutNanos).toMillis());
        if (timeoutNanos == maxNanos) {
          throw e;
        }
        timeoutNanos = Math.min(2 * timeoutNanos, maxNanos);
        currentNanos.accumulateAndGet(timeoutNanos, Math::max);
      }
    }
  }
}
