package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DrainedNodeTest {
  private static final Duration UNREACHED_TIMEOUT = Duration.ofDays(1);

  @AutoClose private final FakeNode node = new FakeNode();
  @AutoClose private final FakeNode successor = new FakeNode();

  @AutoClose("interrupt")
  private Thread shutdown;

  @Test
  void exitsAtOnceWithoutClients() throws InterruptedException {
    startShutdown(UNREACHED_TIMEOUT);

    assertThat(shutdown.join(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void redirectsEarlierClientUntilItIsIdle() throws IOException, InterruptedException {
    try (var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.executeCommand("GET", "key");
      node.setTable(FakeNode.createTable("cluster", 2, successor));
      startShutdown(UNREACHED_TIMEOUT);

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> shutdown.getState() == Thread.State.TIMED_WAITING);
      assertThat(connection.executeCommand("GET", "key")).startsWith("-MOVED");

      shutdown.interrupt();
      startShutdown(Duration.ofMillis(10));
      assertThat(shutdown.join(Duration.ofMinutes(1))).isTrue();
    }
  }

  private void startShutdown(Duration idleInterval) {
    shutdown =
        Thread.ofPlatform()
            .start(() -> node.waitUntilRedirectsEnd(idleInterval, UNREACHED_TIMEOUT));
  }
}
