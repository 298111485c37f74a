package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.security.NodeSecurity;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The view {@code large} becomes slow, and then blocks on the key {@code blocking}. */
class SlowViewTest {
  private final CompletableFuture<Boolean> blockingReadStarted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> blockingReadReleased = new CompletableFuture<>();

  @AutoClose
  private final FakeNode node =
      new FakeNode(Map.of("thread-count", "1", "max-queue-delay", "1m"), NodeSecurity.DISABLED);

  @AutoClose private RawConnection connection;

  @BeforeEach
  void makeViewSlow() throws IOException {
    node.setReadListener(
        key -> {
          if (key.equals("slow")) {
            new CompletableFuture<>().completeOnTimeout(true, 100, TimeUnit.MILLISECONDS).join();
          } else if (key.equals("blocking")) {
            blockingReadStarted.complete(true);
            blockingReadReleased.join();
          }
        });
    connection = new RawConnection(node.getAddress().getRespEndpoint());
    connection.executeCommand("HGET", "slow", "large");
    assertThat(node.isViewSlow("large")).isTrue();
  }

  @AfterEach
  void releaseBlockingRead() {
    blockingReadReleased.complete(true);
  }

  @Test
  void servesOtherViewsAndKeepsPipelineOrderWhileViewBlocks() throws IOException {
    connection.sendBytes("GET first\nHGET blocking large\nHGET third large\nGET fourth\nPING\n");
    connection.shutDownOutput();

    assertThat(connection.readReply()).startsWith("{\"key\":\"first\"");
    assertOtherViewIsServed();

    releaseBlockingRead();
    assertThat(connection.readUntilClosed())
        .containsSubsequence("blocking", "third", "fourth", "+PONG")
        .containsOnlyOnce("blocking")
        .containsOnlyOnce("third");
  }

  @Test
  void servesOtherViewsWhileViewBlocksOverHttp() throws IOException {
    try (var http = new RawConnection(node.getAddress().getHttpEndpoint())) {
      http.sendBytes("GET /v1/state/large/blocking HTTP/1.1\r\n\r\n");

      assertOtherViewIsServed();

      releaseBlockingRead();
      assertThat(http.executeHttp("GET /v1/state/length/second"))
          .containsSubsequence("200 OK", "\"key\":\"blocking\"", "200 OK", "\"key\":\"second\"");
    }
  }

  @Test
  void refusesSlowViewWhileRecovering() throws IOException {
    node.setReady(false);

    assertThat(connection.executeCommand("HGET", "key", "large")).startsWith("-TRYAGAIN ");
    assertThat(connection.executeCommand("KF.GET", "key", "large", "cluster"))
        .isEqualTo("+RECOVERING 1 cluster");
  }

  private void assertOtherViewIsServed() throws IOException {
    blockingReadStarted.orTimeout(1, TimeUnit.MINUTES).join();
    try (var other = new RawConnection(node.getAddress().getRespEndpoint())) {
      assertThat(other.executeCommand("GET", "other")).endsWith("{\"key_length\":5}}");
    }
  }
}
