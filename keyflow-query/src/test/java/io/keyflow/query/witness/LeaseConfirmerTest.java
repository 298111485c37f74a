package io.keyflow.query.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.query.backend.LeaseTerm;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.query.witness.InputConfirmation.Decision;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.process.ExecutorScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The first letter of a host stands for its kernel. The worker is on the host {@code a1}. */
class LeaseConfirmerTest {
  private record Request(String host, long sequence, WitnessTransport.ReplyListener listener) {}

  private final EmbeddedChannel timers = new EmbeddedChannel();
  private final List<Request> requests = new ArrayList<>();
  private long nowNanos;
  private LeaseTerm term = LeaseTerm.NONE;
  private List<Endpoint> voters;
  private boolean areVotersCurrent = true;
  private LeaseConfirmer confirmer;

  @Test
  void sendsOneRequestPerBatchToAWorkerOnAnotherKernel() {
    startWorker(List.of("x1", "y1", "z1"), "a1", "a2", "a3", "a4", "a5", "b1", "c1");
    var _ = receiveQuery();
    confirmer.flushRequest();
    assertThat(requests).extracting(Request::host).containsExactlyInAnyOrder("b1", "c1");
    answerRequests();

    List<InputConfirmation> connections = List.of(receiveQuery(), receiveQuery(), receiveQuery());
    confirmer.flushRequest();

    assertThat(requests).hasSize(1);
    answerRequests();
    assertThat(connections).allMatch(connection -> connection.checkQuery(1) == Decision.READ);
  }

  @Test
  void asksOtherWitnessesWhenThePreferredOneIsLate() {
    startWorker(List.of("x1"), "a1", "b1", "c1");
    var _ = receiveQuery();
    answerRequests();
    InputConfirmation connection = receiveQuery();
    confirmer.flushRequest();
    String lostHost = requests.removeFirst().host;

    advanceMillis(10);
    requests.removeIf(request -> request.host.equals(lostHost));
    answerRequests();

    assertThat(connection.checkQuery(1)).isEqualTo(Decision.READ);
    var _ = receiveQuery();
    confirmer.flushRequest();
    assertThat(requests).extracting(Request::host).hasSize(1).doesNotContain(lostHost);
  }

  @Test
  void replyDoesNotConfirmAQueryThatArrivedAfterItsRequest() {
    startWorker(List.of("x1"), "a1");
    InputConfirmation connection = receiveQuery();
    confirmer.flushRequest();
    connection.addInput(1);
    confirmer.flushRequest();

    answerRequest(requests.removeFirst());

    assertThat(connection.checkQuery(2)).isEqualTo(Decision.READ);
    assertThat(connection.checkQuery(1)).isEqualTo(Decision.WAIT);
    answerRequest(requests.removeFirst());
    assertThat(connection.checkQuery(1)).isEqualTo(Decision.READ);
  }

  @Test
  void onlyAHeartbeatSentAfterTheQueryConfirmsIt() {
    startWorker(List.of("x1"), "a1");
    InputConfirmation connection = receiveQuery();
    confirmer.flushRequest();
    advanceMillis(10);
    assertThat(connection.checkQuery(1)).isEqualTo(Decision.WAIT);

    renewLease();
    advanceMillis(10);

    assertThat(connection.checkQuery(1)).isEqualTo(Decision.READ);
  }

  @Test
  void refusesAnUnconfirmedQueryEvenIfALateGrantArrives() {
    startWorker(List.of("x1"), "a1");
    InputConfirmation connection = receiveQuery();
    confirmer.flushRequest();

    advanceMillis(350);
    term = new LeaseTerm(term.requestNanos(), 2 * term.deadlineNanos());

    assertThat(connection.checkQuery(1)).isEqualTo(Decision.REFUSE);
  }

  @Test
  void confirmsARefusedQueryAgainAfterItHasWaitedForARecovery() {
    startWorker(List.of("x1"), "a1");
    InputConfirmation connection = receiveQuery();
    confirmer.flushRequest();
    term = LeaseTerm.NONE;
    advanceMillis(10);

    connection.forgetRefusal();
    renewLease();

    assertThat(connection.checkQuery(1)).isEqualTo(Decision.WAIT);
    confirmer.flushRequest();
    renewLease();
    advanceMillis(10);
    assertThat(connection.checkQuery(1)).isEqualTo(Decision.READ);
  }

  @Test
  void processOnTheSameKernelIsNoWitnessUnlessAMajorityOfCoordinatorsIsThereToo() {
    startWorker(List.of("a1", "x1", "y1"), "a1");
    assertThat(confirmer.isWitness('a', true)).isFalse();
    assertThat(confirmer.isWitness('b', false)).isTrue();

    startWorker(List.of("a1", "a2", "y1"), "a1");
    assertThat(confirmer.isWitness('a', true)).isTrue();
    assertThat(confirmer.isWitness('a', false)).isFalse();

    startWorker(List.of("a1", "a1", "y1"), "a1");
    assertThat(confirmer.needsWitness()).isFalse();
  }

  /** L8. */
  @Test
  void trustsTheLocalClockOnlyWhileAMajorityOfTheCurrentVotersSharesIt() {
    startWorker(List.of("a1"), "a1");
    assertThat(confirmer.needsWitness()).isFalse();

    areVotersCurrent = false;
    assertThat(confirmer.needsWitness()).isTrue();

    areVotersCurrent = true;
    voters = List.of(new Endpoint("x1", 8000));
    assertThat(confirmer.needsWitness()).isTrue();
    answerRequests();
    renewLease();
    InputConfirmation connection = receiveQuery();
    answerRequests();
    assertThat(connection.checkQuery(1)).isNotIn(Decision.WAIT, Decision.REFUSE);
  }

  private void startWorker(List<String> coordinatorHosts, String... workerHosts) {
    voters = coordinatorHosts.stream().map(host -> new Endpoint(host, 8000)).toList();
    timers.freezeTime();
    var clock =
        new Clock() {
          @Override
          public long getElapsedNanos() {
            return nowNanos;
          }

          @Override
          public long getWallMillis() {
            throw new AssertionError("No safety decision may use the wall clock");
          }
        };
    List<Endpoint> workers = Stream.of(workerHosts).map(host -> new Endpoint(host, 7000)).toList();
    confirmer =
        new LeaseConfirmer(
            new WitnessedLease(clock, () -> term, () -> voters, () -> areVotersCurrent, () -> {}),
            workers.getFirst(),
            'a',
            (node, listener) ->
                sequence -> requests.add(new Request(node.host(), sequence, listener)),
            new ExecutorScheduler(timers.eventLoop()),
            new SimpleMeterRegistry());
    answerRequests();
    confirmer.applyTable(
        new LocationTable(
            "cluster",
            1,
            IntStream.range(0, workers.size())
                .mapToObj(
                    index ->
                        new WorkerLocation(
                            "worker-" + index,
                            workers.get(index),
                            workers.get(index),
                            List.of(new KeyGroupRange(index, index + 1)),
                            true))
                .toList()));
    answerRequests();
    renewLease();
  }

  private InputConfirmation receiveQuery() {
    var connection = new InputConfirmation(confirmer, () -> {}, () -> {});
    connection.addInput(1);
    assertThat(connection.checkQuery(1)).isEqualTo(Decision.WAIT);
    return connection;
  }

  private void answerRequests() {
    confirmer.flushRequest();
    while (!requests.isEmpty()) {
      answerRequest(requests.removeFirst());
    }
  }

  private void answerRequest(Request request) {
    request.listener.onReply(request.sequence, request.host.charAt(0), nowNanos);
  }

  private void renewLease() {
    advanceMillis(1);
    term = new LeaseTerm(nowNanos, nowNanos + TimeUnit.MILLISECONDS.toNanos(350));
  }

  private void advanceMillis(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    timers.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    timers.runPendingTasks();
  }
}
