package io.keyflow.runtime.process;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WatchdogTimerTest {
  static List<WatchdogTimer> createTimers() {
    return List.of(WatchdogTimer.create(), new PortableWatchdogTimer());
  }

  @ParameterizedTest
  @MethodSource("createTimers")
  void expiresOnlyAfterTheLatestDelay(WatchdogTimer timer) throws Exception {
    timer.setDelay(1);
    timer.setDelay(HOURS.toNanos(1));
    var expiry = CompletableFuture.runAsync(timer::awaitExpiry);
    assertThatThrownBy(() -> expiry.get(50, MILLISECONDS)).isInstanceOf(TimeoutException.class);

    timer.setDelay(1);

    expiry.get(1, MINUTES);
  }
}
