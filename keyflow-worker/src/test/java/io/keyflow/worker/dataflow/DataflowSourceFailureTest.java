package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.FailurePolicy;
import io.keyflow.api.Job;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.time.EventTime;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.HeldEventsRequest.Action;
import io.keyflow.protocol.control.HeldEventsResponse;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.task.OutputBlock;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each event's time is its ID. The job writes it to a sink before most of the failing steps. */
class DataflowSourceFailureTest {
  private static final String KEY = TestCluster.KEYS.getFirst();

  enum Step {
    DECODER,
    TIMESTAMP_EXTRACTOR,
    FUNCTION,
    KEY_SELECTOR
  }

  private Step failingStep = Step.DECODER;
  private LongPredicate isFailing = _ -> false;
  private Supplier<RuntimeException> failure = () -> new IllegalStateException("injected");
  private FailurePolicy policy = FailurePolicy.HOLD;
  private long failureCount;
  private TestCluster cluster;

  @AfterEach
  void checkAttemptAndClose() {
    assertThat(cluster.workers).allMatch(worker -> worker.failure == null);
    cluster.close();
  }

  /** The larger counts are decoded in parallel, and exceed the queue behind a failed record. */
  @ParameterizedTest
  @ValueSource(ints = {100, 20_000})
  void keepsTheOrderWhileADependencyIsDown(int eventCount) {
    startJob(1, Map.of());
    isFailing = id -> id >= eventCount / 2;
    appendEvents(0, 0, eventCount);
    cluster.source.appendRecord(0, "not json");

    cluster.advanceMillis(30_000);
    cluster.takeCheckpoint();
    assertThat(listOutputIds()).isEqualTo(listIds(0, eventCount / 2));
    assertThat(getWaitMessages())
        .singleElement()
        .asString()
        .contains("offset " + eventCount / 2, "injected");
    assertThat(failureCount).as("calls with a backoff").isLessThan(1000);

    isFailing = _ -> false;
    cluster.advanceMillis(10_000);
    cluster.takeCheckpoint();
    assertThat(listOutputIds()).isEqualTo(listIds(0, eventCount));
    assertThat(cluster.readCount(0, KEY)).isEqualTo(eventCount);
    assertThat(listRejectedRecords()).singleElement().asString().contains("not json");
    assertThat(getWaitMessages()).isEmpty();
  }

  @Test
  void readsOtherPartitionsAndRecoversWhileOneIsBlocked() {
    startJob(6, Map.of());
    isFailing = id -> id < 100;
    appendEvents(0, 0, 100);
    for (int partition = 1; partition < 6; partition++) {
      appendEvents(partition, 100L * partition, 100L * (partition + 1));
    }
    cluster.advanceMillis(20_000);
    cluster.takeCheckpoint();
    assertThat(cluster.readCount(0, KEY)).isEqualTo(500);

    cluster.startAttempt(cluster.workers.reversed());
    cluster.waitUntil(() -> cluster.members.getFirst().caughtUpAttempt == cluster.attempt);
    isFailing = _ -> false;
    cluster.advanceMillis(5000);
    cluster.takeCheckpoint();

    assertThat(listOutputIds()).filteredOn(id -> id < 100).isEqualTo(listIds(0, 100));
    assertThat(cluster.readCount(0, KEY)).isEqualTo(600);
    assertThat(listRejectedRecords()).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "178", message = "lag behind the held record")
  void includesAHeldRecordInTheLagIfARecoveryWaitsForAllInput() {
    startJob(1, Map.of("source.serve-while-behind", "false"));
    isFailing = id -> id == 3;
    appendEvents(0, 0, 6);

    cluster.advanceMillis(20_000);

    assertThat(countHeldRecords()).isOne();
    assertThat(cluster.workers.getLast().dataflow.getLagMillis())
        .as("lag behind the held record")
        .isGreaterThan(19_000);
  }

  /** Q3. */
  @Test
  void includesAHeldRecordInTheLagAlsoAfterARecovery() {
    startJob(1, Map.of());
    isFailing = id -> id == 3;
    cluster.advanceMillis(30_000);
    appendEvents(0, 0, 6);
    cluster.advanceMillis(20_000);
    assertThat(countHeldRecords()).isOne();
    assertThat(cluster.workers.getLast().dataflow.getLagMillis()).isBetween(19_500L, 22_000L);

    cluster.startAttempt(cluster.workers.reversed());
    cluster.advanceMillis(2000);
    assertThat(cluster.workers.getLast().dataflow.getLagMillis()).isBetween(21_500L, 24_000L);

    isFailing = _ -> false;
    cluster.waitUntil(() -> cluster.readCount(0, KEY) == 6);
    cluster.advanceMillis(1000);
    assertThat(cluster.workers).allMatch(worker -> worker.dataflow.getLagMillis() < 1000);
  }

  @ParameterizedTest
  @EnumSource
  void holdsOneBadRecordDurablyAndAppliesItOnceAfterAFix(Step step) {
    failingStep = step;
    startJob(1, Map.of());
    isFailing = id -> id == 3;
    appendEvents(0, 0, 6);

    cluster.advanceMillis(9000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(3);
    cluster.advanceMillis(4000);
    cluster.takeCheckpoint();
    assertThat(listOutputIds()).containsExactly(0L, 1L, 2L, 4L, 5L);
    assertThat(countHeldRecords()).isEqualTo(1);

    isFailing = _ -> false;
    for (int round = 0; round < 2; round++) {
      cluster.startAttempt(cluster.workers.reversed());
      cluster.advanceMillis(1000);
      assertThat(cluster.readCount(0, KEY)).isEqualTo(6);
    }
    cluster.takeCheckpoint();
    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();

    assertThat(listOutputIds()).containsExactly(0L, 1L, 2L, 4L, 5L, 3L);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(6);
    assertThat(countHeldRecords()).isZero();
    assertThat(listRejectedRecords()).isEmpty();
  }

  @Test
  void waitsOnlyOnceForManyRecordsOfOneBugAndAppliesThemInOrder() {
    startJob(1, Map.of());
    isFailing = id -> id % 100 < 3;
    appendEvents(0, 0, 20_000);

    cluster.advanceMillis(20_000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(19_400);
    assertThat(countHeldRecords()).isEqualTo(600);

    isFailing = _ -> false;
    cluster.advanceMillis(61_000);
    cluster.takeCheckpoint();
    assertThat(listOutputIds().subList(19_400, 20_000)).isSorted().allMatch(id -> id % 100 < 3);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(20_000);
  }

  @Test
  void waitsLongerForAConnectionErrorThatACacheHidesFromOtherRecords() {
    startJob(1, Map.of());
    failure = () -> new UncheckedIOException(new ConnectException("registry is down"));
    isFailing = id -> id == 3;
    appendEvents(0, 0, 6);
    cluster.advanceMillis(120_000);

    isFailing = _ -> false;
    cluster.advanceMillis(3000);
    cluster.takeCheckpoint();

    assertThat(listOutputIds()).isEqualTo(listIds(0, 6));
  }

  @Test
  void pausesThePartitionAtTheLimitOfHeldRecords() {
    startJob(1, Map.of("source.max-held-size", "1KiB"));
    isFailing = id -> id % 2 == 1;
    appendEvents(0, 0, 100);

    cluster.advanceMillis(20_000);
    cluster.takeCheckpoint();
    assertThat(countHeldRecords()).isBetween(1L, 10L);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(countHeldRecords() + 1);
    assertThat(getWaitMessages()).anyMatch(message -> message.contains("source.max-held-size"));

    isFailing = _ -> false;
    cluster.advanceMillis(61_000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void rejectsByThePolicyOfTheJob(int maxRetryCount) {
    failingStep = Step.KEY_SELECTOR;
    policy = FailurePolicy.rejectAfterRetries(maxRetryCount);
    startJob(1, Map.of());
    isFailing = id -> id == 1;
    appendEvents(0, 0, 3);

    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();

    assertThat(failureCount).isEqualTo(1 + maxRetryCount);
    assertThat(listOutputIds()).containsExactly(0L, 2L);
    assertThat(listRejectedRecords())
        .singleElement()
        .asString()
        .contains("\"offset\":1", "injected", KEY);
  }

  @Test
  void countsTheRecordsBehindARejectedOneUntilTheyAreResolved() {
    startJobWithExactSettings(1, Map.of());
    HeldEventsRequest.Builder count =
        HeldEventsRequest.newBuilder().setAction(Action.ACTION_COUNT_UNRESOLVED).setLimit(10);
    isFailing = _ -> true;
    failure =
        () -> {
          cluster.events.skipTime(Duration.ofMillis(10));
          return new IllegalStateException("injected");
        };
    appendEvents(0, 0, 100);
    cluster.advanceMillis(1000);
    String id = submitRequest(HeldEventsRequest.newBuilder().setLimit(1)).getFirst().getId();

    var _ =
        submitRequest(
            HeldEventsRequest.newBuilder()
                .setAction(Action.ACTION_REJECT)
                .setRejectsLaterFailures(true)
                .addIds(id));

    assertThat(submitRequest(count)).hasSize(1);
    cluster.advanceMillis(2000);
    assertThat(submitRequest(count)).isEmpty();
    cluster.takeCheckpoint();
    assertThat(listRejectedRecords()).hasSize(100);
  }

  @Test
  void letsAnOperatorRejectAHeldAndABlockingRecord() {
    startJob(1, Map.of());
    isFailing = id -> id % 2 == 1;
    appendEvents(0, 0, 4);
    cluster.advanceMillis(15_000);

    List<HeldEvent> failed =
        submitRequest(HeldEventsRequest.newBuilder().setAction(Action.ACTION_LIST).setLimit(10));
    assertThat(failed).extracting(HeldEvent::getOffset).containsExactly(1L, 3L);
    HeldEventsRequest.Builder rejection =
        HeldEventsRequest.newBuilder()
            .setAction(Action.ACTION_REJECT)
            .addAllIds(failed.stream().map(HeldEvent::getId).toList());
    var _ = submitRequest(rejection);
    var _ = submitRequest(rejection);
    isFailing = _ -> false;
    appendEvents(0, 4, 5);
    cluster.advanceMillis(61_000);

    assertThat(countHeldRecords()).isZero();
    assertThat(listOutputIds()).containsExactly(0L, 2L, 4L);
    assertThat(listRejectedRecords()).hasSize(2).allMatch(json -> json.contains("injected"));
  }

  @Test
  void listsBothRecordsThatFailAtOneOffsetBeforeAndAfterATruncation() {
    startJob(1, Map.of("source.replay-buffer-size", "0B"));
    isFailing = id -> id == 1;
    appendEvents(0, 0, 3);
    cluster.advanceMillis(15_000);
    cluster.takeCheckpoint();
    cluster.saved.setNextOffset(1);
    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(15_000);

    assertThat(
            submitRequest(
                HeldEventsRequest.newBuilder().setAction(Action.ACTION_LIST).setLimit(10)))
        .hasSize(2)
        .allMatch(event -> event.getOffset() == 1)
        .extracting(HeldEvent::getId)
        .doesNotHaveDuplicates();
  }

  @Test
  void holdsABadRecordAlthoughEveryAttemptIsShorterThanTheHoldDelay() {
    startJob(1, Map.of());
    isFailing = id -> id == 3;
    appendEvents(0, 0, 6);

    for (int round = 0; round < 4; round++) {
      cluster.startAttempt(round % 2 == 0 ? cluster.members.reversed() : cluster.members);
      cluster.advanceMillis(4000);
      cluster.takeCheckpoint();
    }

    assertThat(listOutputIds()).containsExactly(0L, 1L, 2L, 4L, 5L);
    isFailing = _ -> false;
    cluster.advanceMillis(5000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(6);
  }

  private List<HeldEvent> submitRequest(HeldEventsRequest.Builder request) {
    List<HeldEventsResponse> responses = new ArrayList<>();
    cluster
        .members
        .getFirst()
        .dataflow
        .handleHeldEventsRequest(request.setAttempt(cluster.attempt).build(), responses::add);
    cluster.waitUntil(() -> !responses.isEmpty());
    return responses.getFirst().getEventsList();
  }

  @Test
  void blocksThePartitionOfAFailingRecordByDefault() {
    startJobWithExactSettings(1, Map.of());
    isFailing = id -> id == 3;
    appendEvents(0, 0, 6);
    cluster.advanceMillis(30_000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(3);
    assertThat(cluster.members).allMatch(worker -> worker.dataflow.getLagMillis() >= 29_500);

    isFailing = _ -> false;
    cluster.advanceMillis(5000);
    cluster.takeCheckpoint();
    assertThat(listOutputIds()).isEqualTo(listIds(0, 6));
  }

  /** Starts a job that may hold records. */
  private void startJob(int partitionCount, Map<String, String> settings) {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.putIfAbsent("source.max-held-size", "2MiB");
    startJobWithExactSettings(partitionCount, allSettings);
  }

  private void startJobWithExactSettings(int partitionCount, Map<String, String> settings) {
    Job job =
        builder -> {
          EventStream<Event> events =
              builder
                  .readSource(TestCluster.SOURCE_NAME, this::createDecoder)
                  .withFailurePolicy(policy)
                  .withEventTime(
                      EventTime.of(
                          event -> runStep(Step.TIMESTAMP_EXTRACTOR, event).time(), Duration.ZERO));
          events.writeJson("output", Event.class, Event::key);
          countEvents(
              "first",
              events.map(event -> runStep(Step.FUNCTION, event)),
              event -> runStep(Step.KEY_SELECTOR, event).key());
        };
    cluster = new TestCluster(partitionCount, 1).startJob(job, 2, settings);
  }

  private RecordDecoder<Event> createDecoder() {
    RecordDecoder<Event> json = Formats.json(Codecs.of(Event.class)).createDecoder();
    return (array, offset, length) -> runStep(Step.DECODER, json.decode(array, offset, length));
  }

  private Event runStep(Step step, Event event) {
    if (step == failingStep && isFailing.test(event.time())) {
      failureCount++;
      throw failure.get();
    }
    return event;
  }

  private void appendEvents(int partition, long startId, long endId) {
    listIds(startId, endId)
        .forEach(id -> cluster.source.appendRecord(partition, new Event(KEY, "", id).toJson()));
  }

  private static List<Long> listIds(long startId, long endId) {
    return LongStream.range(startId, endId).boxed().toList();
  }

  private List<Long> listOutputIds() {
    return cluster.saved.getOutput(0).stream()
        .map(json -> Long.valueOf(json.substring(json.lastIndexOf(':') + 1, json.length() - 1)))
        .toList();
  }

  private List<String> listRejectedRecords() {
    return cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS);
  }

  private long countHeldRecords() {
    cluster.takeCheckpoint();
    var split = SplitId.newBuilder().setSource(TestCluster.SOURCE_NAME).setSplit("0").build();
    return cluster.saved.getInput(List.of(split)).getSplits(0).getHeldRecordsCount();
  }

  private List<String> getWaitMessages() {
    return cluster.members.stream()
        .flatMap(worker -> worker.dataflow.getWaitConditions(false).stream())
        .map(WaitCondition::getMessage)
        .toList();
  }
}
