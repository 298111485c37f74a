package io.keyflow.client.router;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.client.router.FakeCluster.Node;
import io.keyflow.routing.CoordinatorAddresses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueryRouterTest {
  private static final String FIRST_KEY = "bar";
  private static final String SECOND_KEY = "c";
  private static final String THIRD_KEY = "foo";

  private final List<Long> deliveredAttempts = new ArrayList<>();
  private final FakeCluster cluster = new FakeCluster();
  private final Node first = cluster.new Node("first");
  private final Node second = cluster.new Node("second");
  private final Node third = cluster.new Node("third");
  private final QueryRouter router = createRouter(cluster.coordinator);

  @BeforeEach
  void loadFirstTable() {
    cluster.startAttempt("cluster", 5, true, first, second, third);
    Result result = submitQuery(router, 1_000, FIRST_KEY, SECOND_KEY, THIRD_KEY);
    cluster.advanceMillis(1_000);
    assertThat(result.attempts).containsExactly(5L, 5L, 5L);
    assertThat(List.of(first.readCount, second.readCount, third.readCount)).containsOnly(1);
  }

  @Test
  void keepsNoTimerAfterATimelyAnswer() {
    Result result = submitQuery(router, 60_000, FIRST_KEY);
    cluster.advanceMillis(5);

    assertThat(result.attempts).containsExactly(5L);
    assertThat(cluster.isIdleWithWatchers(2)).isTrue();
  }

  @Test
  void leavesSilentWorkerWithoutTimeoutOrCoordinator() {
    third.silent = true;
    Result result = submitQuery(router, 60_000, THIRD_KEY);
    cluster.advanceMillis(1_300);
    cluster.startAttempt("cluster", 6, false, first, second);
    cluster.advanceMillis(800);
    assertThat(result.attempts).isNull();

    second.setStatus(second.table, true);
    cluster.advanceMillis(2);

    assertThat(result.attempts).containsExactly(6L);
    assertThat(cluster.coordinator.watchCount).isEqualTo(1);
    assertThat(router.getCoordinatorLookupCount()).isEqualTo(1);
    cluster.advanceMillis(1_000);
    assertThat(cluster.isIdleWithWatchers(2)).isTrue();
  }

  @Test
  void sendsAReadThatWaitsBehindAnExpiredBatch() {
    first.silent = true;
    Result batch =
        submitQuery(router, 250, Collections.nCopies(2_000, FIRST_KEY).toArray(String[]::new));
    Result result = submitQuery(router, 10_000, FIRST_KEY);
    first.silent = false;

    cluster.advanceMillis(1_000);

    assertThat(batch.failure).contains("has not replied");
    assertThat(result.attempts).containsExactly(5L);
  }

  @Test
  void sendsAReadThatWaitsBehindMovedReads() {
    cluster.startAttempt("cluster", 6, true, first);
    cluster.advanceMillis(1_000);
    first.silent = true;
    submitQuery(router, 10_000, Collections.nCopies(2_000, THIRD_KEY).toArray(String[]::new));
    Result result = submitQuery(router, 10_000, FIRST_KEY);
    first.silent = false;

    cluster.startAttempt("cluster", 7, true, first, second, third);
    cluster.advanceMillis(2_000);

    assertThat(result.attempts).containsExactly(7L);
  }

  @Test
  void leavesAnAddressThatANodeOfAnotherAuthorityHasTaken() {
    List.of(first, second, third).forEach(node -> node.untrusted = true);
    cluster.startAttempt("cluster", 6, true, cluster.new Node("replacement"));
    submitQuery(router, 1_000, FIRST_KEY);
    cluster.advanceMillis(1_000);

    Result result = submitQuery(router, 1_000, FIRST_KEY);
    cluster.advanceMillis(1_000);

    assertThat(result.attempts).containsExactly(6L);
  }

  @Test
  void reroutesReadInFlightWhenAnotherAnswerRevealsNewAttempt() {
    third.silent = true;
    Result result = submitQuery(router, 60_000, THIRD_KEY);
    cluster.startAttempt("cluster", 6, true, first, second);

    submitQuery(router, 60_000, FIRST_KEY, FIRST_KEY, FIRST_KEY);
    cluster.advanceMillis(3);

    assertThat(result.attempts).containsExactly(6L);
    assertThat(first.lookupCount).isEqualTo(1);
  }

  @Test
  void learnsOfEveryMachineLossByAPushWithoutSendingAQuery() {
    List<Node> owners = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      owners.add(cluster.new Node("machine-" + index / 8, 7_000 + index));
    }
    cluster.startAttempt("cluster", 6, true, owners.toArray(Node[]::new));
    List<QueryRouter> routers = new ArrayList<>();
    for (int seed = 0; seed < 50; seed++) {
      routers.add(
          new QueryRouter(
              List.of(cluster.coordinator.address),
              new RouterEnvironment(cluster, cluster, new SplittableRandom(seed))));
      submitQuery(routers.get(seed), 1_000, FIRST_KEY);
    }
    cluster.advanceMillis(1_000);

    for (int attempt = 7; owners.size() > 8; attempt++) {
      List<Node> lost = owners.subList(0, 8);
      lost.forEach(node -> node.silent = true);
      lost.clear();
      cluster.startAttempt("cluster", attempt, true, owners.toArray(Node[]::new));
      cluster.advanceMillis(2); // The push and the fetch of the table.
      List<Result> results =
          routers.stream().map(client -> submitQuery(client, 1_000, FIRST_KEY)).toList();
      cluster.advanceMillis(1);

      for (Result result : results) {
        assertThat(result.attempts).containsExactly((long) attempt);
      }
      cluster.advanceMillis(1_000);
    }
    assertThat(routers).allMatch(client -> client.getCoordinatorLookupCount() == 1);
  }

  @Test
  void stopsSendingReadsThatARecoveringWorkerKeepsRefusing() {
    first.watchCount = 0;
    second.watchCount = 0;
    cluster.startAttempt("cluster", 6, false, first, second);
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      results.add(submitQuery(router, 60_000, FIRST_KEY));
      cluster.advanceMillis(2);
    }
    assertThat(first.readCount).isEqualTo(1 + 32);
    assertThat(first.watchCount + second.watchCount).isLessThan(10);

    first.setStatus(first.table, true);
    cluster.advanceMillis(2);

    assertThat(results).allSatisfy(result -> assertThat(result.attempts).containsExactly(6L));
  }

  /** R4. */
  @Test
  void readsUnchangedKeysWhileOthersWaitForTheirWorker() {
    cluster.startAttempt("cluster", 6, false, first);
    first.unchangedKey = SECOND_KEY;
    cluster.advanceMillis(10);
    first.readCount = 0;
    List<Result> waiting = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      waiting.add(submitQuery(router, 60_000, FIRST_KEY));
      cluster.advanceMillis(2);
      Result unchanged = submitQuery(router, 60_000, SECOND_KEY);
      cluster.advanceMillis(2);
      assertThat(unchanged.attempts).containsExactly(6L);
    }
    assertThat(first.readCount).as("no read is repeated").isEqualTo(200);

    first.setStatus(first.table, true);
    cluster.advanceMillis(2);

    assertThat(waiting).allSatisfy(result -> assertThat(result.attempts).containsExactly(6L));
  }

  @Test
  void sendsMovedReadsOnlyOnceTheirNewOwnerIsReady() {
    third.silent = true;
    Result result = submitQuery(router, 60_000, THIRD_KEY, THIRD_KEY);
    second.readCount = 0;
    cluster.startAttempt("cluster", 6, false, first, second);
    cluster.advanceMillis(50);
    assertThat(second.readCount).isZero();

    second.setStatus(second.table, true);
    cluster.advanceMillis(2);

    assertThat(result.attempts).containsExactly(6L, 6L);
  }

  @Test
  void neverReturnsLowerAttemptEvenWithoutNewTable() {
    cluster.startAttempt("cluster", 6, true, first, second);
    Result newer = submitQuery(router, 50, FIRST_KEY);
    first.silent = true;
    cluster.advanceMillis(1);
    assertThat(newer.attempts).containsExactly(6L);

    Result fromDeposedOwner = submitQuery(router, 50, THIRD_KEY);
    cluster.advanceMillis(50);

    assertThat(fromDeposedOwner.attempts).isNull();
    assertThat(fromDeposedOwner.failure).contains("third:7000");
  }

  @Test
  void readsBatchAgainWhenRollbackSupersedesItsFirstAnswers() {
    third.silent = true;
    Result result = submitQuery(router, 60_000, FIRST_KEY, THIRD_KEY);
    cluster.advanceMillis(1_000);

    cluster.startAttempt("cluster", 6, true, first, second);
    cluster.advanceMillis(10);

    assertThat(result.attempts).containsExactly(6L, 6L);
  }

  @Test
  void asksCoordinatorOnceWhenNoWorkerReplies() {
    List.of(first, second, third).forEach(node -> node.silent = true);
    Result result = submitQuery(router, 60_000, FIRST_KEY);
    cluster.advanceMillis(30_000);

    cluster.startAttempt("cluster", 6, true, cluster.new Node("replacement"));
    cluster.advanceMillis(10);

    assertThat(result.attempts).containsExactly(6L);
    assertThat(cluster.coordinator.lookupCount).isEqualTo(2);
  }

  @Test
  void findsNewTableDespiteRareQueriesWithShortTimeouts() {
    List.of(first, second, third).forEach(node -> node.silent = true);
    cluster.startAttempt("cluster", 6, true, cluster.new Node("replacement"));
    Result result = null;
    for (int index = 0; index < 6; index++) {
      result = submitQuery(router, 20, FIRST_KEY);
      cluster.advanceMillis(5_000);
    }

    assertThat(result.attempts).containsExactly(6L);
  }

  @Test
  void backsOffFromWorkerThatRefusesConnections() {
    first.refusingConnections = true;
    Result result = submitQuery(router, 5_000, FIRST_KEY);
    cluster.advanceMillis(6_000);

    assertThat(result.failure).contains("first:7000", "Connection refused");
    assertThat(first.readCount + first.watchCount).isLessThan(60);
    assertThat(cluster.isIdleWithWatchers(2)).isTrue();
  }

  @Test
  void followsSeedsToNewClusterWithLowerAttempt() {
    cluster.startAttempt("restored", 1, true, first, second, third);
    Result result = submitQuery(router, 5_000, FIRST_KEY);
    cluster.advanceMillis(1_000);

    assertThat(result.attempts).containsExactly(1L);
    assertThat(first.lookupCount + second.lookupCount + third.lookupCount).isZero();
  }

  @Test
  void skipsFailedSeeds() {
    first.silent = true;
    second.refusingConnections = true;
    Result answered =
        submitQuery(
            createRouter(first, second, cluster.coordinator, first, second), 5_000, THIRD_KEY);
    Result failed = submitQuery(createRouter(second), 5_000, THIRD_KEY);
    cluster.advanceMillis(5_000);

    assertThat(answered.attempts).containsExactly(5L);
    assertThat(failed.failure).contains("seeds [second:7000]", "Connection refused");
  }

  @Test
  void limitsReadsInFlightForLargeBatch() {
    Result result =
        submitQuery(router, 5_000, Collections.nCopies(10_000, FIRST_KEY).toArray(String[]::new));
    assertThat(first.readCount).isLessThan(2_000);
    cluster.advanceMillis(100);

    assertThat(result.attempts).hasSize(10_000);
  }

  @Test
  void closeRejectsPendingAndLaterQueries() {
    first.ready = false;
    Result pending = submitQuery(router, 5_000, FIRST_KEY);
    cluster.advanceMillis(500);

    router.close();
    cluster.advanceMillis(500);

    assertThat(pending.failure).contains("closed");
    assertThat(submitQuery(router, 5_000, FIRST_KEY).failure).contains("closed");
    assertThat(cluster.isIdleWithWatchers(0)).isTrue();
  }

  @Test
  void answersEveryQueryInAttemptOrderAcrossRandomFailures() {
    var random = new Random(7);
    List<Node> owners = new ArrayList<>(List.of(first, second, third));
    List<Result> results = new ArrayList<>();
    for (int attempt = 6; attempt < 500; attempt++) {
      // The replaced worker is silent, has crashed, or keeps answering from its old attempt.
      Node replaced =
          owners.set(random.nextInt(owners.size()), cluster.new Node("worker-" + attempt));
      replaced.silent = random.nextBoolean();
      replaced.refusingConnections = random.nextBoolean();
      cluster.startAttempt("cluster", attempt, random.nextBoolean(), owners.toArray(Node[]::new));
      for (String key : List.of(FIRST_KEY, SECOND_KEY, THIRD_KEY)) {
        results.add(submitQuery(router, 600_000, key, "key-" + random.nextInt()));
        cluster.advanceMillis(random.nextInt(1 << random.nextInt(10)));
      }
    }
    owners.forEach(owner -> owner.setStatus(owner.table, true));
    cluster.advanceMillis(5_000);

    assertThat(results).allSatisfy(result -> assertThat(result.attempts).hasSize(2));
    assertThat(deliveredAttempts).isSorted();
    assertThat(cluster.isIdleWithWatchers(2)).isTrue();
  }

  @Test
  void idleClientFindsNewWorkersThroughAnAddedCoordinator() {
    Node added = replaceCoordinator(2);
    Node worker = cluster.new Node("fourth");
    cluster.startAttempt("cluster", 6, true, worker);
    added.table = worker.table;
    List.of(first, second, third, cluster.coordinator).forEach(node -> node.silent = true);

    Result result = submitQuery(router, 5_000, FIRST_KEY);
    cluster.advanceMillis(5_000);

    assertThat(result.attempts).containsExactly(6L);
  }

  @Test
  void ignoresAnotherClusterAtTheAddressOfARemovedSeed() {
    replaceCoordinator(2).silent = true;
    cluster.startAttempt("other", 9, true, cluster.new Node("stranger"));
    List.of(first, second, third).forEach(node -> node.silent = true);

    Result result = submitQuery(router, 5_000, FIRST_KEY);
    cluster.advanceMillis(6_000);

    assertThat(result.attempts).isNull();
  }

  @Test
  void keepsTheNewestCoordinators() {
    Node added = replaceCoordinator(3);
    replaceCoordinator(2).silent = true;
    Node worker = cluster.new Node("fourth");
    cluster.startAttempt("restored", 9, true, worker);
    added.table = worker.table;
    List.of(first, second, third, cluster.coordinator).forEach(node -> node.silent = true);

    Result result = submitQuery(router, 5_000, FIRST_KEY);
    cluster.advanceMillis(5_000);

    assertThat(result.attempts).containsExactly(9L);
  }

  /** Lets the workers name a new coordinator instead of the seed, and the client learn that. */
  private Node replaceCoordinator(long version) {
    Node added = cluster.new Node("added-" + version);
    var coordinators =
        new CoordinatorAddresses(
            "cluster", version, List.of(added.address), List.of(cluster.coordinator.address));
    List.of(first, second, third).forEach(node -> node.coordinators = coordinators);
    cluster.advanceMillis(5_100);
    return added;
  }

  private QueryRouter createRouter(Node... seeds) {
    return new QueryRouter(
        Arrays.stream(seeds).map(seed -> seed.address).toList(),
        new RouterEnvironment(cluster, cluster, new Random(1)));
  }

  private Result submitQuery(QueryRouter target, long timeoutMillis, String... keys) {
    var result = new Result();
    target.submitQuery(
        new byte[0],
        Arrays.stream(keys).map(key -> key.getBytes(UTF_8)).toList(),
        TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
        result);
    return result;
  }

  private final class Result implements QueryListener {
    List<Long> attempts;
    String failure;

    @Override
    public void onAnswers(List<Envelope> answers) {
      checkFirstOutcome();
      attempts = answers.stream().map(Envelope::getAttempt).toList();
      deliveredAttempts.addAll(attempts);
    }

    @Override
    public void onTimeout(String cause) {
      onRejection(cause);
    }

    @Override
    public void onRejection(String cause) {
      checkFirstOutcome();
      failure = cause;
    }

    private void checkFirstOutcome() {
      assertThat(attempts).isNull();
      assertThat(failure).isNull();
    }
  }
}
