package io.keyflow.tests.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.client.Answer;
import io.keyflow.client.ConnectionPool;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.client.QueryTimeoutException;
import io.keyflow.client.StateView;
import io.keyflow.query.FakeNode;
import io.keyflow.query.FakeWait;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The Java client against real query servers. */
class KeyflowClientTest {
  private static final List<String> KEYS =
      IntStream.range(0, 5_000).mapToObj(index -> "\"ключ\\" + index).toList();

  record Length(int keyLength) {}

  @AutoClose private final FakeNode coordinator = new FakeNode();
  @AutoClose private final FakeNode first = new FakeNode();
  @AutoClose private final FakeNode second = new FakeNode();
  @AutoClose private final ConnectionPool pool = ConnectionPool.builder().build();
  private final KeyflowClient client = createClient();
  private final StateView<Length> view = client.getDefaultView(Length.class);

  @BeforeEach
  void startFirstAttempt() {
    LocationTable table = FakeNode.createTable("cluster", 1, first, second);
    List.of(coordinator, first, second).forEach(node -> node.setTable(table));
  }

  @Test
  void returnsTypedRawAndAbsentValues() {
    Answer<Length> answer = view.get("bar");

    assertThat(answer.getValue()).contains(new Length(3));
    assertThat(List.of(answer.getAttempt(), answer.getVersion(), answer.getLagMillis()))
        .containsExactly(1L, 42L, 5L);
    assertThat(client.getRawView("length").get("").getValue()).contains("{\"key_length\":0}");
    assertThat(view.get("absent").getValue()).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "215", message = "has not replied")
  void answersAPlainReadWhileTenThousandWait() {
    List.of(coordinator, first)
        .forEach(node -> node.setTable(FakeNode.createTable("cluster", 2, first)));
    var wait = new FakeWait(first, "w");
    List<String> keys = IntStream.range(0, 10_000).mapToObj(index -> "w" + index).toList();
    var _ = view.saved().getAllAsync(keys, Duration.ofMinutes(1));
    await().atMost(Duration.ofMinutes(1)).until(() -> wait.getWaitingKeyCount() >= 8192);

    await()
        .during(Duration.ofSeconds(1))
        .until(() -> view.get("bar", Duration.ofSeconds(2)).getValue().isPresent());
  }

  @Test
  void answersOtherReadsWhileManyWaitOnTheSameWorker() {
    List.of(coordinator, first)
        .forEach(node -> node.setTable(FakeNode.createTable("cluster", 2, first)));
    var wait = new FakeWait(first, "\"");
    var waiting = view.after("scans", 3, 17).saved().getAllAsync(KEYS, Duration.ofMinutes(1));
    await().atMost(Duration.ofMinutes(1)).until(() -> wait.getWaitingKeyCount() == KEYS.size());

    assertThat(view.get("bar").getValue()).contains(new Length(3));
    assertThat(waiting).isNotDone();
    wait.endWait();

    assertThat(waiting.join()).extracting(Answer::getKey).isEqualTo(KEYS);
    assertThat(first.getLatestOptions().isSaved()).isTrue();
    assertThat(first.getLatestOptions().positions()).hasToString("[scans:3:17]");
  }

  @Test
  void retriesAWaitUntilItsOwnTimeoutAndNamesTheCondition() {
    List.of(first, second).forEach(node -> new FakeWait(node, "w"));
    view.getAll(KEYS);
    StateView<Length> saved = view.after("scans", 3, 17).saved().withParameter("timeout_ms", "0");

    assertThatThrownBy(() -> saved.get("w", Duration.ofSeconds(2)))
        .isInstanceOf(QueryTimeoutException.class)
        .hasMessageContainingAll("the test's condition", "after=scans:3:17");
    assertThatThrownBy(() -> saved.subscribe("w", _ -> {}))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void connectsToAJoiningWorkerBeforeItOwnsAKey() throws IOException {
    view.getAll(KEYS);
    try (var joining =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      joining.configureBlocking(false);
      var address = new Endpoint("127.0.0.1", joining.socket().getLocalPort());

      // The client starts its watches in the background, so the join is announced repeatedly.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                first.setJoiningWorkers(
                    first.getJoiningWorkers().isEmpty() ? List.of(address) : List.of());
                return joining.accept();
              },
              Objects::nonNull)
          .close();
    }
  }

  @Test
  void subscriptionFollowsKeyAcrossMoveAndWorkerLoss() throws InterruptedException {
    var answers = new LinkedBlockingQueue<String>();
    try (var _ =
        view.subscribe(
            "foo", answer -> answers.add(answer.getAttempt() + "." + answer.getVersion()))) {
      assertThat(answers.poll(1, TimeUnit.MINUTES)).isEqualTo("1.42");
      second.changeAllKeys();
      assertThat(answers.poll(1, TimeUnit.MINUTES)).isEqualTo("1.43");

      List.of(first, second)
          .forEach(node -> node.setTable(FakeNode.createTable("cluster", 2, second, first)));
      assertThat(answers.poll(1, TimeUnit.MINUTES)).isEqualTo("2.42");

      first.close();
      second.setTable(FakeNode.createTable("cluster", 3, second));
      assertThat(answers.poll(1, TimeUnit.MINUTES)).isEqualTo("3.43");
      second.changeAllKeys();
      assertThat(answers.poll(1, TimeUnit.MINUTES)).isEqualTo("3.44");
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> second.getWatchCount() == 0);
  }

  @Test
  void returnsBatchInKeyOrder() {
    assertThat(view.getAll(KEYS))
        .zipSatisfy(
            KEYS,
            (answer, key) ->
                assertThat(JsonMapper.shared().readTree(answer.getEnvelope()).get("key").asString())
                    .isEqualTo(key));
    assertThat(view.getAll(List.of())).isEmpty();
  }

  @Test
  void clientsOfOnePoolResumeAfterWorkerLossWithoutCoordinator() {
    List<StateView<String>> views =
        Stream.generate(() -> createClient().getRawView("")).limit(50).toList();
    views.forEach(each -> each.get("foo"));
    second.close();
    var answers = views.stream().map(each -> each.getAsync("foo")).toList();

    first.setReady(false);
    first.setTable(FakeNode.createTable("cluster", 2, first));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> first.getCount("keyflow.queries", "outcome", "recovering") == 50);
    first.setReady(true);

    assertThat(answers).allSatisfy(answer -> assertThat(answer.join().getAttempt()).isEqualTo(2));
    assertThat(first.getCount("keyflow.queries", "outcome", "found")).isEqualTo(50);
  }

  @Test
  void namesTheCauseOfEachFailure() {
    assertThatThrownBy(() -> client.getRawView("typo").get("bar"))
        .isExactlyInstanceOf(KeyflowException.class)
        .hasMessageContaining("Unknown view");
    assertThatThrownBy(() -> client.getView("large", Length.class).get("bar").getValue())
        .hasMessageContaining("Cannot decode");
    assertThatThrownBy(() -> view.get("\uD800")).hasMessageContaining("unpaired surrogate");
    first.setReady(false);
    assertThatThrownBy(() -> view.get("bar", Duration.ofMillis(50)))
        .isInstanceOf(QueryTimeoutException.class)
        .hasMessageContaining(first.getAddress().toString());
  }

  @Test
  void rejectsSynchronousQueryOnIoThread() {
    first.setReady(false);
    var nested = view.getAsync("bar").thenApply(_ -> view.get("foo"));
    first.setReady(true);

    assertThatThrownBy(nested::join).hasMessageContaining("deadlock");
  }

  @Test
  void closingPoolFailsPendingAndLaterQueries() {
    first.setReady(false);
    var pending = view.getAsync("bar");

    pool.close();

    assertThatThrownBy(pending::join).hasMessageContaining("closed");
    assertThatThrownBy(() -> view.get("foo")).hasMessageContaining("closed");
  }

  private KeyflowClient createClient() {
    return KeyflowClient.builder(coordinator.getAddress().toString())
        .connectionPool(pool)
        .timeout(Duration.ofMinutes(1))
        .build();
  }
}
