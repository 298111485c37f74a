package io.keyflow.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.query.FakeNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ConnectionSchedulerTest {
  @AutoClose private final FakeNode node = new FakeNode();
  private final EmbeddedChannel taskRunner = new EmbeddedChannel();
  private final ConnectionScheduler scheduler = createScheduler();
  private final List<String> answeredRequests = new ArrayList<>();

  @Test
  void answersSingleRequestFirstAndAlternatesBetweenBacklogs() {
    new AcceptedConnection().receiveRequests("a1", "a2", "a3");
    new AcceptedConnection().receiveRequests("b1", "b2");
    new AcceptedConnection().receiveRequests("single");

    runUntilIdle();

    assertThat(answeredRequests).containsExactly("single", "a1", "b1", "a2", "b2", "a3");
  }

  @Test
  void closesOnlyConnectionWhoseTurnFails() {
    var failing = new AcceptedConnection();
    failing.receiveRequests("fail", "unanswered");
    new AcceptedConnection().receiveRequests("b1", "b2");

    runUntilIdle();

    assertThat(answeredRequests).containsExactly("b1", "b2");
    assertThat(failing.channel.isOpen()).isFalse();
  }

  private void runUntilIdle() {
    while (taskRunner.hasPendingTasks()) {
      taskRunner.runPendingTasks();
    }
  }

  private ConnectionScheduler createScheduler() {
    var registry = new SimpleMeterRegistry();
    var metrics = new QueryMetrics(registry);
    var limits = new ReadLimits(1, 1 << 20, 1 << 20, Duration.ofDays(1), Duration.ofDays(1));
    var detector = new SlowViewDetector(node.getViewNames(), registry);
    var locations = new LocationService(node, node.getAddress().getRespEndpoint(), metrics);
    IntFunction<QueryExecutor> executorFactory =
        maxBytes ->
            new QueryExecutor(node, locations, detector, limits.maxQueueDelay(), metrics, maxBytes);
    return new ConnectionScheduler(
        taskRunner.eventLoop(),
        () -> executorFactory.apply(ReadLimits.MAX_SMALL_READ_BYTES),
        new ReadPool(node.getViewNames(), limits, detector, metrics, executorFactory),
        null);
  }

  /** Answers one request per turn. */
  private final class AcceptedConnection extends ScheduledConnection {
    private final Queue<String> requests = new ArrayDeque<>();

    AcceptedConnection() {
      super(new EmbeddedChannel(), scheduler);
      channel.pipeline().addLast(this);
    }

    void receiveRequests(String... received) {
      requests.addAll(List.of(received));
      onInput(received.length);
    }

    @Override
    protected void collectQueries(QueryBatch batch) {}

    @Override
    protected boolean answerRequests(QueryBatch batch, long waitStartNanos) {
      if (requests.element().equals("fail")) {
        throw new IllegalStateException("Injected failure");
      }
      answeredRequests.add(requests.remove());
      return !requests.isEmpty();
    }

    @Override
    protected void startDeferredReply(Query query, DeferredResult result) {
      throw new AssertionError("No query was deferred");
    }

    @Override
    protected void writeEnvelopeChunk(byte[] envelope, int offset, int length) {
      throw new AssertionError("No query was deferred");
    }

    @Override
    protected void flushReplies() {}

    @Override
    protected int getInputSize() {
      return requests.size();
    }

    @Override
    protected boolean hasBacklog() {
      return requests.size() > 1;
    }
  }
}
