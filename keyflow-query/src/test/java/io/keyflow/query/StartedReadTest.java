package io.keyflow.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.ReadWait;
import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The answers that a pipeline's reads take ahead of their turn belong to those reads only. */
class StartedReadTest {
  /** Withholds the answer {@code "saved KEY"} until {@code save} completes. */
  private record SavedWait(String key, CompletableFuture<?> save) implements ReadWait {
    @Override
    public CompletableFuture<?> findPendingChange() {
      return save.isDone() ? null : save;
    }

    @Override
    public String describeCondition() {
      return "a saved checkpoint";
    }

    @Override
    public boolean tryAnswer(ReadResult result) {
      if (!save.isDone()) {
        throw new ReadPendingException(this);
      }
      byte[] json = ("\"saved " + key + "\"").getBytes(UTF_8);
      result.setValue(1, 42, 0, json, json.length);
      return true;
    }

    @Override
    public long getRetainedBytes() {
      return key.length();
    }
  }

  private static final String SAVED = "?isolation=saved&timeout_ms=60000";

  @AutoClose
  private final FakeNode node =
      new FakeNode(Map.of("thread-count", "1", "max-queue-delay", "1m"), NodeSecurity.DISABLED);

  private final CompletableFuture<Void> save = new CompletableFuture<>();
  private final CompletableFuture<Void> lastKeyRead = new CompletableFuture<>();
  @AutoClose private RawConnection connection;

  @BeforeEach
  void connect() throws IOException {
    connection = new RawConnection(node.getAddress().getRespEndpoint());
    node.setReadListener(
        key -> {
          if (key.equals("last")) {
            lastKeyRead.complete(null);
          }
          if (!save.isDone()) {
            throw new ReadPendingException(new SavedWait(key, save));
          }
        });
  }

  @Test
  void givesNoLaterAnswerToAReadThatARecoverySuspends() throws IOException {
    startPipeline("HGET first %1$s\nGET k\nHGET other %1$s\nHGET last %1$s\n".formatted(SAVED));

    node.startRecoveryAtNextRead();
    save.complete(null);
    await().until(() -> node.getArrivingQueryCount() >= 2);
    node.setReady(true);
    node.setKeyGroupsArriving(false);

    assertThat(connection.readReply()).contains("saved first");
    assertThat(connection.readReply()).startsWith("{\"key\":\"k\"").contains("\"key_length\":1");
    assertThat(connection.readReply()).contains("\"key\":\"other\"").doesNotContain("saved last");
    assertThat(connection.readReply()).contains("\"key\":\"last\"").doesNotContain("saved other");
  }

  @Test
  void givesNoEarlierAnswerToAReadAfterOneThatIsRefusedWithoutAQuery() throws IOException {
    startPipeline("HGET first %1$s\nKF.GET other %1$s cluster\nHGET last %1$s\n".formatted(SAVED));

    node.setTable(FakeNode.createTable("successor", 1, node));
    save.complete(null);

    assertThat(connection.readReply()).contains("saved first");
    assertThat(connection.readReply()).contains("successor");
    assertThat(connection.readReply()).contains("\"key\":\"last\"").doesNotContain("saved other");
  }

  private void startPipeline(String requests) throws IOException {
    connection.sendBytes(requests);
    await().until(lastKeyRead::isDone);
    try (var other = new RawConnection(node.getAddress().getRespEndpoint())) {
      other.executeCommand("PING"); // The event loop has finished that read.
    }
  }
}
