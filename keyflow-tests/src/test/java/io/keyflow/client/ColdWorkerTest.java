package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.client.router.Cancellable;
import io.keyflow.client.router.Envelope;
import io.keyflow.client.router.QueryListener;
import io.keyflow.client.router.QueryRouter;
import io.keyflow.client.router.QueryTransport;
import io.keyflow.client.router.RouterEnvironment;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** A client sends 200 reads a second to a worker that can answer only 50 at first. */
class ColdWorkerTest implements QueryTransport, QueryListener {
  private static final Endpoint WORKER = new Endpoint("worker", 7000);

  private final EventQueue events = new EventQueue();
  private long busyUntilMillis;
  private int readCount;
  private int answerCount;

  @Test
  void getsAnswersOnceTheWorkerKeepsUp() {
    var router =
        new QueryRouter(
            List.of(WORKER),
            new RouterEnvironment(this, this::scheduleTimer, new SplittableRandom(1)));
    sendQueries(router, 800);
    assertThat(answerCount).as("answers before the first timeout").isPositive();
    answerCount = 0;

    sendQueries(router, 200);

    assertThat(answerCount).as("answers in the fifth second").isGreaterThan(100);
  }

  /** A starting job's workers report that they are ready before their query path is compiled. */
  @Test
  @ExpectedFailure(bug = "112", message = "answers to the first queries")
  void getsEveryAnswerFromAWorkerThatHasJustStarted() {
    var router =
        new QueryRouter(
            List.of(WORKER),
            new RouterEnvironment(this, this::scheduleTimer, new SplittableRandom(1)));

    sendQueries(router, 400);
    events.runFor(Duration.ofSeconds(2));

    assertThat(answerCount).as("answers to the first queries").isEqualTo(400);
  }

  @Override
  public void readKey(
      Endpoint node, String clusterId, byte[] viewName, byte[] key, ReadListener listener) {
    long nowMillis = events.getWallMillis();
    busyUntilMillis = Math.max(nowMillis, busyUntilMillis) + (readCount++ < 100 ? 20 : 5);
    byte[] json =
        "{\"key\":\"k\",\"attempt\":1,\"version\":1,\"lag_ms\":0,\"value\":1}".getBytes(UTF_8);
    events.schedule(
        Duration.ofMillis(busyUntilMillis - nowMillis),
        () -> listener.onAnswer(Envelope.parse(json)));
  }

  @Override
  public Cancellable watchStatus(Endpoint node, StatusListener listener) {
    events.schedule(
        Duration.ofMillis(Math.max(1, busyUntilMillis - events.getWallMillis())),
        () -> listener.onStatus(new NodeStatus(NodeStatus.State.READY, 1, "cluster")));
    return Cancellable.NONE;
  }

  @Override
  public void fetchTable(Endpoint node, TableListener listener) {
    var owner =
        new WorkerLocation(
            "worker", WORKER, WORKER, List.of(new KeyGroupRange(0, KeyGroups.COUNT)), true);
    events.schedule(
        Duration.ZERO, () -> listener.onTable(new LocationTable("cluster", 1, List.of(owner))));
  }

  @Override
  public Cancellable subscribeToKey(
      Endpoint node, String clusterId, byte[] viewName, byte[] key, PushListener listener) {
    throw new AssertionError("The test has no subscription");
  }

  @Override
  public void onAnswers(List<Envelope> answers) {
    answerCount += answers.size();
  }

  @Override
  public void onTimeout(String cause) {}

  @Override
  public void onRejection(String cause) {
    throw new AssertionError(cause);
  }

  private void sendQueries(QueryRouter router, int queryCount) {
    for (int index = 0; index < queryCount; index++) {
      router.submitQuery(
          new byte[0], List.of("k".getBytes(UTF_8)), Duration.ofSeconds(1).toNanos(), this);
      events.runFor(Duration.ofMillis(5));
    }
  }

  private Cancellable scheduleTimer(long delayNanos, Runnable task) {
    var timer = new FutureTask<>(task, true);
    events.schedule(Duration.ofNanos(delayNanos), timer);
    return () -> timer.cancel(false);
  }
}
