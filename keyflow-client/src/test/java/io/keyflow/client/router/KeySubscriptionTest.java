package io.keyflow.client.router;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.client.router.FakeCluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeySubscriptionTest implements QueryListener {
  private final FakeCluster cluster = new FakeCluster();
  private final Node other = cluster.new Node("other");
  private final Node owner = cluster.new Node("owner");
  private final List<String> outcomes = new ArrayList<>();
  private final QueryRouter router =
      new QueryRouter(
          List.of(cluster.coordinator.address),
          new RouterEnvironment(cluster, cluster, new SplittableRandom(1)));
  private Cancellable subscription;

  @BeforeEach
  void subscribe() {
    cluster.startAttempt("cluster", 5, true, other, owner);
    subscription = router.subscribe(new byte[0], "foo".getBytes(UTF_8), SECONDS.toNanos(10), this);
    cluster.advanceMillis(500);
  }

  @Test
  void deliversEachVersionOnce() {
    List.of(0, 1, 1, 3).forEach(version -> push(owner, 5, version));

    assertThat(outcomes).containsExactly("5.0", "5.1", "5.3");
  }

  @Test
  void deliversChangedValueOfSameVersionOnce() {
    String json = new String(FakeCluster.createEnvelope(5, 0).getBytes(), UTF_8);
    Envelope changed = Envelope.parse(json.replace(":1}", ":2}").getBytes(UTF_8));
    owner.subscribers.get(0).onAnswer(changed);
    owner.subscribers.get(0).onAnswer(changed);

    assertThat(outcomes).containsExactly("5.0", "5.0");
  }

  @Test
  void leavesSilentOwnerAsSoonAsNextAttemptStarts() {
    push(owner, 5, 9);
    owner.silent = true;
    cluster.startAttempt("cluster", 6, true, other);
    cluster.advanceMillis(20);
    push(other, 6, 1);

    assertThat(outcomes).containsExactly("5.0", "5.9", "6.0", "6.1");
    assertThat(owner.subscribers).isEmpty();
  }

  @Test
  void findsNewOwnerAfterAllKnownWorkersAreSilent() {
    owner.silent = true;
    other.silent = true;
    cluster.startAttempt("cluster", 6, true, cluster.new Node("new"));
    cluster.advanceMillis(6_000);

    assertThat(outcomes).containsExactly("5.0", "6.0");
  }

  @Test
  void dropsPushOfSupersededAttempt() {
    push(owner, 6, 0);
    push(owner, 5, 9);

    assertThat(outcomes).containsExactly("5.0", "6.0");
  }

  @Test
  void reportsLastingSilenceOnce() {
    owner.silent = true;
    cluster.advanceMillis(30_000);

    assertThat(outcomes).containsExactly("5.0", "timeout");
  }

  @Test
  void stopsProbingAfterLastSubscriptionEnds() {
    subscription.cancel();
    cluster.advanceMillis(3_000);

    assertThat(owner.subscribers).isEmpty();
    assertThat(cluster.isIdleWithWatchers(2)).isTrue();
  }

  @Override
  public void onAnswers(List<Envelope> answers) {
    outcomes.add(answers.get(0).getAttempt() + "." + answers.get(0).getVersion());
  }

  @Override
  public void onTimeout(String cause) {
    outcomes.add("timeout");
  }

  @Override
  public void onRejection(String cause) {
    outcomes.add(cause);
  }

  private static void push(Node node, long attempt, long version) {
    node.subscribers.get(0).onAnswer(FakeCluster.createEnvelope(attempt, version));
  }
}
