package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyTransportTest {
  private final NettyTransport transport =
      new NettyTransport("test", "127.0.0.1", Optional::empty, Runnable::run, () -> "");

  @Test
  void runsEveryTaskAndTimerWhileReadsAreDeferred() throws InterruptedException {
    var completions = new Semaphore(0);
    transport.getScheduler().schedule(Duration.ofHours(1), () -> {});
    transport.getScheduler().execute(() -> transport.setReadsDeferred(true));

    for (int count = 0; count < 2000; count++) {
      transport.getScheduler().execute(completions::release);
      completions.acquire();
    }
    transport.getScheduler().schedule(Duration.ofMillis(5), completions::release);
    completions.acquire();

    assertThat(completions.availablePermits()).isZero();
  }
}
