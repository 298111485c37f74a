package io.keyflow.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.ReadWait;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that wait for a position or a saved checkpoint (Q5, Q6). */
class WaitingReadTest {
  private static final String SAVED = "?isolation=saved&timeout_ms=60000";

  @AutoClose
  private final FakeNode node =
      new FakeNode(
          Map.of("thread-count", "1", "max-queue-delay", "1m", "max-buffered-size", "1MiB"),
          NodeSecurity.DISABLED);

  private final FakeWait wait = new FakeWait(node, "w");
  @AutoClose private RawConnection connection;

  @BeforeEach
  void connect() throws IOException {
    connection = new RawConnection(node.getAddress().getRespEndpoint());
  }

  @Test
  void startsTheWaitsOfAPipelineTogetherAndRepliesInOrder() throws IOException {
    for (int endIndex : new int[] {1, 150, 300}) {
      connection.sendBytes(
          IntStream.range(wait.getWaitingKeyCount(), endIndex)
              .mapToObj(index -> "HGET w%d %s\nGET k%d\n".formatted(index, SAVED, index))
              .collect(Collectors.joining()));
      await().until(() -> wait.getWaitingKeyCount() == endIndex);
    }

    wait.endWait();

    for (int index = 0; index < 300; index++) {
      assertThat(connection.readReply()).startsWith("{\"key\":\"w" + index + "\"");
      assertThat(connection.readReply()).startsWith("{\"key\":\"k" + index + "\"");
    }
  }

  @Test
  @ExpectedFailure(bug = "214", message = "the waiting reads of another client")
  void freesTheWaitingReadsOfAClientThatReadsNoReplies() throws Exception {
    var settings =
        Map.of("thread-count", "1", "max-buffered-size", "16MiB", "request-timeout", "300ms");
    try (var strictNode = new FakeNode(settings, NodeSecurity.DISABLED);
        var paused = new RawConnection(strictNode.getAddress().getRespEndpoint())) {
      strictNode.setLargeValueLength(8000);
      var pausedWait = new FakeWait(strictNode, "w");
      int acceptedCount = startWaitingReads(paused, "w");
      pausedWait.endWait();
      Thread.sleep(3000);

      var _ = new FakeWait(strictNode, "other");
      try (var other = new RawConnection(strictNode.getAddress().getRespEndpoint())) {
        assertThat(startWaitingReads(other, "other"))
            .as("the waiting reads of another client")
            .isGreaterThan(acceptedCount / 2);
      }
    }
  }

  /** P5. */
  @Test
  void keepsAnEarlyAnswerOnlyIfNoEarlierReadOfItsKeyIsUnanswered() throws IOException {
    var earlyAnswer =
        new ReadWait() {
          @Override
          public CompletableFuture<?> findPendingChange() {
            return wait.findPendingChange();
          }

          @Override
          public String describeCondition() {
            return "a saved checkpoint";
          }

          @Override
          public boolean tryAnswer(ReadResult result) {
            result.setValue(1, 42, 0, "\"early\"".getBytes(UTF_8), 7);
            return true;
          }

          @Override
          public long getRetainedBytes() {
            return 7;
          }
        };
    var lastKeyRead = new CompletableFuture<Void>();
    node.setReadListener(
        key -> {
          if (key.equals("last")) {
            lastKeyRead.complete(null);
          }
          if (wait.findPendingChange() != null) {
            throw new ReadPendingException(earlyAnswer);
          }
        });
    connection.sendBytes("HGET first %1$s\nGET k\nHGET k %1$s\nHGET last %1$s\n".formatted(SAVED));
    await().until(lastKeyRead::isDone);
    try (var other = new RawConnection(node.getAddress().getRespEndpoint())) {
      other.executeCommand("PING"); // The event loop has finished that read.
    }

    node.changeAllKeys();
    wait.endWait();

    assertThat(connection.readReply()).contains("early");
    assertThat(connection.readReply()).contains("\"version\":43");
    assertThat(connection.readReply()).contains("\"version\":43");
    assertThat(connection.readReply()).contains("early");
  }

  @ParameterizedTest
  @ValueSource(strings = {"length", "large"})
  void answersLaterReadsFirstIfTheClientAcceptsThat(String view) throws IOException {
    acceptUnorderedReplies(connection);

    assertThat(connection.executeCommand("KF.GET", "w", view + SAVED, "cluster")).isEqualTo(":1");
    assertThat(connection.executeCommand("KF.GET", "k", "", "cluster")).contains("key_length");
    wait.endWait();

    assertThat(connection.readReply()).startsWith(">[kf.reply, 1, {\"key\":\"w\"").endsWith("}]");
    assertThat(connection.executeCommand("PING")).isEqualTo("+PONG");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void refusesAtTheDeadline(int timeoutMillis) throws IOException {
    String options = "?after=s:0:1&timeout_ms=" + timeoutMillis;

    assertThat(connection.executeCommand("HGET", "w", options))
        .isEqualTo(
            "-TRYAGAIN The read has timed out while waiting for the test's condition. Retry.");
    try (var http = new RawConnection(node.getAddress().getHttpEndpoint())) {
      assertThat(http.executeHttp("GET /v1/state/length/w" + options))
          .startsWith("HTTP/1.1 503")
          .containsIgnoringCase("retry-after");
    }
    acceptUnorderedReplies(connection);
    assertThat(connection.executeCommand("KF.GET", "w", options, "cluster")).startsWith(":");
    assertThat(connection.readReply()).contains("-PENDING The read has timed out while waiting");
  }

  @Test
  void redirectsAsSoonAsTheKeyHasAnotherOwner() throws IOException {
    try (var other = new FakeNode()) {
      connection.sendBytes("HGET w " + SAVED + "\n");
      await().until(() -> wait.getWaitingKeyCount() == 1);

      node.setTable(FakeNode.createTable("cluster", 2, other));

      assertThat(connection.readReply()).startsWith("-MOVED");
    }
  }

  @Test
  void boundsTheWaitingReadsAndFreesThoseOfAClosedConnection() throws IOException {
    try (var flooding = new RawConnection(node.getAddress().getRespEndpoint())) {
      acceptUnorderedReplies(flooding);
      int acceptedCount = 0;
      while (flooding.executeCommand("KF.GET", "w", SAVED, "cluster").startsWith(":")) {
        assertThat(++acceptedCount).isLessThan(1_000);
      }
      assertThat(connection.executeCommand("HGET", "w", SAVED)).contains("max-buffered-size");

      var load = new CompletableFuture<Void>();
      node.setReadListener(
          key -> {
            if (key.startsWith("w")) {
              throw new ReadPendingException(wait);
            } else if (load.complete(null)) {
              throw new ReadPendingException(load);
            }
          });
      assertThat(connection.executeCommand("GET", "cold")).contains("key_length");
    }

    await().until(() -> readWithShortTimeout().contains("timed out"));
  }

  @Test
  @Timeout(30)
  void endsTheWaitsOfAPipelineSoonAfterItsClientMayHaveClosed() throws IOException {
    connection.sendBytes(("HGET w " + SAVED + "\n").repeat(100));

    connection.shutDownOutput();

    assertThat(connection.readUntilClosed().lines())
        .hasSize(100)
        .allMatch(reply -> reply.startsWith("-TRYAGAIN The read has timed out"));
  }

  @Test
  void keepsTheEventLoopRunningIfAViewStallsAheadOfItsTurnOrAfterItsWait() throws IOException {
    var release = new CompletableFuture<Void>();
    node.setReadListener(
        key -> {
          if (key.equals("w") && wait.findPendingChange() != null) {
            throw new ReadPendingException(wait);
          } else if (!key.equals("other")) {
            release.join();
          }
        });
    connection.sendBytes("HGET w %s\nHGET ahead %s\n".formatted(SAVED, SAVED));

    try (var other = new RawConnection(node.getAddress().getRespEndpoint())) {
      for (Runnable step : List.<Runnable>of(wait::endWait, () -> release.complete(null))) {
        assertThat(other.executeCommand("HGET", "other", "large")).startsWith("{");
        step.run();
      }
    }

    assertThat(connection.readReply()).startsWith("{\"key\":\"w\"");
    assertThat(connection.readReply()).startsWith("{\"key\":\"ahead\"");
  }

  /** Returns how many the node accepts. */
  private static int startWaitingReads(RawConnection target, String key) throws IOException {
    acceptUnorderedReplies(target);
    int acceptedCount = 0;
    while (target.executeCommand("KF.GET", key, "large" + SAVED, "cluster").startsWith(":")) {
      acceptedCount++;
    }
    return acceptedCount;
  }

  private String readWithShortTimeout() throws IOException {
    return connection.executeCommand("HGET", "w", "?isolation=saved&timeout_ms=20");
  }

  private static void acceptUnorderedReplies(RawConnection target) throws IOException {
    target.executeCommand("HELLO", "3");
    assertThat(target.executeCommand("KF.UNORDERED")).isEqualTo("+OK");
  }
}
