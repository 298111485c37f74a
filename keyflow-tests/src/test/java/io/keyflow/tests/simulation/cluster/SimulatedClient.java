package io.keyflow.tests.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.router.Envelope;
import io.keyflow.client.router.QueryListener;
import io.keyflow.client.router.QueryRouter;
import io.keyflow.client.router.RouterEnvironment;
import io.keyflow.client.router.Timers;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.runtime.Scheduler;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.Totals;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedClock;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends open-loop queries through the production router, and checks Q2 and P5 on what it returns.
 */
public final class SimulatedClient {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final SimulatedClock clock;
  private final Scheduler thread;
  private final QueryRouter router;
  private final Map<List<String>, Envelope> latestAnswers = new HashMap<>();
  private long highestAttempt;
  private long maxLatencyNanos;

  SimulatedClient(SimulatedCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.events = cluster.getEvents();
    this.clock = process.getClock();
    this.thread = process.createScheduler("client");
    Timers timers =
        (delayNanos, task) -> thread.schedule(Duration.ofNanos(delayNanos), task)::cancel;
    this.router =
        new QueryRouter(
            cluster.getSections().cluster().coordinators().stream()
                .map(NodeAddress::getRespEndpoint)
                .toList(),
            new RouterEnvironment(
                new SimulatedQueryTransport(cluster, process.getHost(), thread),
                timers,
                events.getRandom()));
    events.scheduleRepeatedly(
        () -> events.drawMillis(1, 100),
        () ->
            submitQuery(
                events.drawElement(cluster.getSpec().job().getStageNames()),
                events.drawElement(cluster.getProducer().getKeys())));
  }

  public long getCoordinatorLookupCount() {
    return router.getCoordinatorLookupCount();
  }

  /** Returns the longest time from a query to its answer or timeout, since the previous call. */
  public Duration takeMaxLatency() {
    Duration latency = Duration.ofNanos(maxLatencyNanos);
    maxLatencyNanos = 0;
    return latency;
  }

  /**
   * Queries each key whose latest answer differs from the oracle, and describes those differences.
   */
  public List<String> queryDifferingKeys() {
    List<String> differences = new ArrayList<>();
    InputProducer producer = cluster.getProducer();
    long[] endOffsets = producer.getEndOffsets();
    for (String stage : cluster.getSpec().job().getStageNames()) {
      for (String key : producer.getKeys()) {
        Envelope answer = latestAnswers.get(List.of(stage, key));
        Totals actual =
            answer == null
                ? null
                : Totals.parseJson(
                    answer.getBytes(), answer.getValueOffset(), answer.getValueLength());
        Totals expected = producer.computeTotals(stage, key, endOffsets);
        if (!expected.equals(actual)) {
          differences.add(
              "%s of stage %s is %s, expected %s".formatted(key, stage, actual, expected));
          submitQuery(stage, key);
        }
      }
    }
    return differences;
  }

  /** Describes a query that this client's machine sends to {@code serverHost} now. */
  SimulatedQuery createQuery(
      String connectionName, String serverHost, String view, String key, boolean isWitness) {
    SimulatedClock serverClock = cluster.getQueryServer(serverHost).getProcess().getClock();
    return new SimulatedQuery(
        // A query for an earlier process does not share a connection with later ones.
        List.of(connectionName, serverClock),
        view,
        key,
        cluster.getAnswerChecker().getActivatedAttemptNumber(),
        cluster.getEvents().getWallMillis(),
        isWitness ? OptionalLong.of(clock.readAsWitnessOf(serverClock)) : OptionalLong.empty());
  }

  private void submitQuery(String stage, String key) {
    submitQuery(stage, key, () -> {});
  }

  void submitQuery(String stage, String key, Runnable answerListener) {
    thread.execute(
        () ->
            router.submitQuery(
                stage.getBytes(UTF_8),
                List.of(key.getBytes(UTF_8)),
                QUERY_TIMEOUT.toNanos(),
                new Query(List.of(stage, key), answerListener)));
  }

  private final class Query implements QueryListener {
    private final List<String> stageAndKey;
    private final Runnable answerListener;
    private final long startNanos = events.getNowNanos();
    private final @Nullable Envelope precedingAnswer;

    Query(List<String> stageAndKey, Runnable answerListener) {
      this.answerListener = answerListener;
      this.stageAndKey = stageAndKey;
      this.precedingAnswer = latestAnswers.get(stageAndKey);
    }

    @Override
    public void onAnswers(List<Envelope> answers) {
      Envelope answer = answers.getFirst();
      events.checkInvariant(
          answer.getAttempt() >= highestAttempt,
          () ->
              "Q2: the client returned attempt %d after %d"
                  .formatted(answer.getAttempt(), highestAttempt));
      events.checkInvariant(
          precedingAnswer == null
              || answer.getAttempt() > precedingAnswer.getAttempt()
              || answer.getVersion() >= precedingAnswer.getVersion(),
          () -> "P5: the client's version of " + stageAndKey + " decreased");
      highestAttempt = answer.getAttempt();
      latestAnswers.put(stageAndKey, answer);
      answerListener.run();
      recordLatency();
    }

    @Override
    public void onTimeout(String cause) {
      recordLatency();
    }

    @Override
    public void onRejection(String cause) {
      throw new AssertionError("A valid query was rejected: " + cause);
    }

    private void recordLatency() {
      maxLatencyNanos = Math.max(maxLatencyNanos, events.getNowNanos() - startNanos);
    }
  }
}
