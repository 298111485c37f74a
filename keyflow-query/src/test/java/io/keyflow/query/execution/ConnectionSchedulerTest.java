package io.keyflow.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.query.FakeNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** Without a watchdog, a sleep in a read is equivalent to a wait for a core. */
  @Test
  void continuesATurnWhoseThreadWasDescheduled() {
    node.setReadListener(
        _ -> new CompletableFuture<>().completeOnTimeout(true, 2, TimeUnit.MILLISECONDS).join());

    assertThat(countTurns(200)).isLessThan(200);
  }

  @Test
  void endsATurnWhoseReadsHaveUsedItsCpuTime() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    node.setReadListener(
        _ -> {
          long endCpuNanos = threads.getCurrentThreadCpuTime() + 1_500_000;
          while (threads.getCurrentThreadCpuTime() < endCpuNanos) {
            Thread.onSpinWait();
          }
        });

    assertThat(countTurns(3)).isEqualTo(3);
  }

  private int countTurns(int queryCount) {
    var connection = new PipelinedConnection();
    connection.receiveRequests(Collections.nCopies(queryCount, "query").toArray(String[]::new));
    runUntilIdle();
    assertThat(answeredRequests).hasSize(queryCount);
    return connection.turnCount;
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
        new ReadPool(limits, detector, metrics, executorFactory),
        null);
  }

  /** Executes a query for each request, until the turn is over. */
  private final class PipelinedConnection extends AcceptedConnection {
    private int turnCount;

    @Override
    protected boolean answerRequests(QueryBatch batch, long waitStartNanos) {
      turnCount++;
      var query = new Query();
      query.setTarget(0, Unpooled.wrappedBuffer(new byte[] {'k'}), 0, 1);
      boolean hasRequest = true;
      while (hasRequest && !isTurnOver()) {
        assertThat(tryExecuteQuery(query, waitStartNanos)).isTrue();
        hasRequest = super.answerRequests(batch, waitStartNanos);
      }
      return hasRequest;
    }
  }

  /** Answers one request per turn. */
  private class AcceptedConnection extends ScheduledConnection {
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
    protected void writeEnvelopeChunk(byte[] envelope, int offset, int length, boolean isLast) {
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
