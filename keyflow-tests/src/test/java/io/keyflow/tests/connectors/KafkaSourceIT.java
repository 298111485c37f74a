package io.keyflow.tests.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.cli.local.KafkaBroker;
import io.keyflow.connectors.kafka.KafkaSource;
import io.keyflow.coordinator.source.ComparedSplits;
import io.keyflow.coordinator.source.StartPositions;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class KafkaSourceIT implements RecordHandler, SourceContract {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static KafkaBroker broker;

  private final List<String> values = new ArrayList<>();
  private String topicName;
  private TopicEditor topic;
  private Source source;
  private SplitEnumerator enumerator;
  private SourceReader reader;
  private SplitPosition firstSplit;

  @BeforeAll
  static void startBroker(@TempDir Path directory) {
    broker = new KafkaBroker(directory);
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
  }

  @BeforeEach
  void openSource(TestInfo test) throws IOException {
    topicName = test.getTestMethod().orElseThrow().getName();
    broker.createTopic(topicName, 2);
    topic = new TopicEditor(broker.getBootstrapServers(), topicName);
    source =
        new KafkaSource(
            topicName,
            Map.of(
                "bootstrap.servers", broker.getBootstrapServers(), "request.timeout.ms", "60000"));
    enumerator = source.createEnumerator();
    reader = source.createReader();
    List<SplitPosition> splits = awaitSplits(2);
    firstSplit = splits.getFirst();
    reader.assignSplits(splits);
  }

  @AfterEach
  void closeSource() throws IOException {
    reader.close();
    enumerator.close();
    topic.close();
  }

  @Override
  public Source getSource() {
    return source;
  }

  @Override
  public void appendToFirstSplit(List<String> appendedValues) throws Exception {
    topic.appendValues(0, appendedValues);
  }

  @Test
  void writtenEndIncludesAnOpenTransactionOnlyIfACommittedRecordFollowsIt() throws Exception {
    Map<String, Object> plainSettings = Map.of("bootstrap.servers", broker.getBootstrapServers());
    Map<String, Object> transactionSettings = new HashMap<>(plainSettings);
    transactionSettings.put("transactional.id", "open-" + topicName);
    var record = new ProducerRecord<>(topicName, 0, "key", "value");
    reader.assignSplits(List.of(firstSplit));
    try (var open =
            new KafkaProducer<>(
                transactionSettings, new StringSerializer(), new StringSerializer());
        var plain =
            new KafkaProducer<>(plainSettings, new StringSerializer(), new StringSerializer())) {
      open.initTransactions();
      open.beginTransaction();
      open.send(record).get();
      assertThat(reader.fetchWrittenEndOffsets()).containsExactly(0);

      plain.send(record).get();
      open.send(record).get();
      assertThat(reader.fetchWrittenEndOffsets()).containsExactly(2);
      open.abortTransaction();
    }
  }

  @Test
  @ExpectedFailure(bug = "234", message = "Use a later time")
  void startsAtAFutureTimeAlthoughAPartitionHasBeenEmptied() throws Exception {
    topic.appendValues(0, List.of("expired"));
    topic.deleteRecordsBefore(0, 1);
    var start = StartingOffsets.timestamp(Instant.now().plusSeconds(3600));
    SourceNode<?> node =
        JobBuilder.buildGraph(
                job ->
                    job.readJson("events", String.class)
                        .withStartingOffsets(start)
                        .keyBy(String.class, key -> key)
                        .process("keys", (_, _) -> {}))
            .sources()
            .getFirst();
    var splits =
        ComparedSplits.listSplits(Map.of("events", source), "events", List.of(), enumerator);

    var positions = StartPositions.resolvePositions(node, start, source, enumerator, splits);

    assertThat(positions.failure()).isEmpty();
  }

  @Test
  void writtenEndIncludesOnlyAMarkerThatCommitsAHiddenRecord() throws Exception {
    var record = new ProducerRecord<>(topicName, 0, "key", "value");
    reader.assignSplits(List.of(firstSplit));
    try (var first = createTransactionalProducer("first");
        var second = createTransactionalProducer("second")) {
      first.beginTransaction();
      first.send(record).get();
      second.beginTransaction();
      second.send(record).get();
      first.commitTransaction();
      // A producer's next record follows its marker, which is written asynchronously.
      first.beginTransaction();
      first.send(record).get();
      first.abortTransaction();
      first.beginTransaction();
      first.send(record).get();
      assertThat(reader.fetchWrittenEndOffsets()).containsExactly(1);

      first.commitTransaction();
      first.beginTransaction();
      first.send(record).get();
      assertThat(reader.fetchWrittenEndOffsets()).containsExactly(7);
      first.abortTransaction();
      second.abortTransaction();
    }
  }

  private KafkaProducer<String, String> createTransactionalProducer(String idPrefix) {
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                broker.getBootstrapServers(),
                "transactional.id",
                idPrefix + topicName),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  @Test
  void resumesFromAPositionWithoutRepeatingOrSkippingARecord() throws Exception {
    List<String> written = Arrays.asList("a", "b", null, "d");
    topic.appendValues(0, written);

    for (int offset : List.of(0, 3, 1, 0)) {
      values.clear();
      reader.assignSplits(List.of(firstSplit.withOffset(offset)));
      assertThat(reader.getPosition(0)).isEqualTo(offset);
      readToEnd();
      assertThat(values).isEqualTo(written.subList(offset, 4));
      assertThat(reader.getPosition(0)).isEqualTo(4);
    }
  }

  @Test
  void namesDeletedOffsetsInsteadOfSkippingThem() throws Exception {
    topic.appendValues(0, List.of("a", "b", "c", "d"));
    topic.deleteRecordsBefore(0, 3);
    reader.assignSplits(List.of(firstSplit.withOffset(1)));

    assertUnavailable(topicName + "-0 from offset 1: offsets 1 to 2 were deleted");
    assertUnavailable("offsets 1 to 2 were deleted");
  }

  @Test
  void runningReaderDeliversNothingFromARecreatedLongerTopic() throws Exception {
    topic.appendValues(0, List.of("old"));
    readToEnd();
    values.clear();

    topic.recreateTopic(2);
    topic.appendValues(0, List.of("x", "y", "z"));

    assertUnavailable("expected " + firstSplit.identity());
  }

  @Test
  void detectsATopicThatWasRecreatedWithoutTheAssignedPartition() throws Exception {
    SplitPosition secondSplit = awaitSplits(2).getLast();
    topic.recreateTopic(1);
    assertThat(awaitSplits(1).getFirst().identity()).isNotEqualTo(secondSplit.identity());

    reader.assignSplits(List.of(secondSplit));

    assertThatThrownBy(reader::fetchEndOffsets)
        .isInstanceOf(SplitUnavailableException.class)
        .hasMessageContaining("topic ID");
  }

  @Test
  void discoversANewPartitionAtItsFirstRecord() throws Exception {
    topic.increasePartitionCount(3);
    topic.appendValues(2, List.of("first"));

    reader.assignSplits(List.of(awaitSplits(3).getLast()));
    readToEnd();

    assertThat(values).containsExactly("first");
  }

  @Test
  void omitsAbortedAndOpenTransactionsAndPassesTrailingMarkers() throws Exception {
    try (var producer = topic.createProducer(Map.of("transactional.id", topicName))) {
      producer.initTransactions();
      for (String outcome : List.of("committed", "aborted", "open")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topicName, 0, null, outcome)).get();
        if (outcome.equals("committed")) {
          producer.commitTransaction();
        } else if (outcome.equals("aborted")) {
          producer.abortTransaction();
        }
      }

      readToEnd();

      assertThat(values).containsExactly("committed");
      assertThat(reader.getPosition(0)).as("two records and two markers").isEqualTo(4);
      assertThat(reader.estimateLagRecords(0)).as("the open transaction").isEqualTo(1);
    }
  }

  @Test
  void countsRecordsBehindAnOpenTransactionAsLag() throws Exception {
    try (var producer = topic.createProducer(Map.of("transactional.id", topicName))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topicName, 0, null, "open")).get();
      topic.appendValues(0, List.of("blocked"));

      pollUntil(() -> reader.estimateLagRecords(0) >= 0);
      assertThat(reader.estimateLagRecords(0)).isNotZero();

      producer.commitTransaction();
      pollUntil(() -> reader.estimateLagRecords(0) == 0);
      assertThat(values).containsExactly("open", "blocked");
    }
  }

  @Test
  void lagIsUnknownDuringAnOutageAndReadingContinuesAfterIt() throws Exception {
    topic.appendValues(0, List.of("before"));
    readToEnd();
    pollUntil(() -> reader.estimateLagRecords(0) == 0);

    broker.close();
    try {
      pollDespiteFailuresUntil(
          () -> reader.estimateLagRecords(0) == -1 && reader.getSplitFailure(0) != null);
      assertThat(reader.getSplitFailure(0))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContainingAll(topicName + "-0", broker.getBootstrapServers());
    } finally {
      broker.startBroker();
    }
    pollDespiteFailuresUntil(
        () -> reader.getSplitFailure(0) == null && reader.getSplitFailure(1) == null);
    topic.appendValues(0, List.of("after"));
    readToEnd();

    assertThat(values).containsExactly("before", "after");
  }

  @Test
  void detectsAPartitionThatWasTruncatedAndHasGrownAgain() throws Exception {
    topic.appendValues(0, List.of("a", "b"));
    readToEnd();
    values.clear();

    broker.close();
    try {
      Files.write(
          broker.getPartitionDirectory(topicName, 0).resolve("%020d.log".formatted(0)),
          new byte[0]);
    } finally {
      broker.startBroker();
    }
    topic.appendValues(0, List.of("x", "y", "z"));

    assertUnavailable("from offset 2: the partition was truncated");
    assertUnavailable("from offset 2: the partition was truncated");
  }

  @Test
  void seeksWhileAFetchForIdlePartitionsIsInFlight() throws Exception {
    topic.appendValues(0, List.of("a"));
    readToEnd();
    assertThat(reader.poll(Duration.ofMillis(300), this)).isZero();

    reader.assignSplits(List.of(firstSplit));
    readToEnd();

    assertThat(values).containsExactly("a", "a");
  }

  @Test
  @Timeout(60)
  void wakeUpEndsTheCurrentOrTheNextPoll() throws Exception {
    reader.wakeUp();
    assertThat(reader.poll(Duration.ofHours(1), this)).isZero();

    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(reader::wakeUp);
    assertThat(reader.poll(Duration.ofHours(1), this)).isZero();
  }

  @Test
  void rejectsInterceptorsInsteadOfIgnoringThem() {
    var properties =
        Map.of("bootstrap.servers", broker.getBootstrapServers(), "interceptor.classes", "Decrypt");

    assertThatThrownBy(() -> new KafkaSource(topicName, properties))
        .hasMessageContaining("kafka.interceptor.classes");
  }

  @Test
  void commitsPositionsForLagTools() throws Exception {
    enumerator.commitPositions("cluster", List.of(firstSplit.withOffset(7)));

    assertThat(topic.fetchCommittedOffset("keyflow-cluster", 0)).isEqualTo(7);
  }

  @Test
  void namesABrokerThatDoesNotReply() throws IOException {
    try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + silentServer.getLocalPort();
      var source =
          new KafkaSource(
              "scans", Map.of("bootstrap.servers", address, "request.timeout.ms", "200"));

      try (SplitEnumerator unreachable = source.createEnumerator()) {
        assertThatThrownBy(unreachable::discoverSplits)
            .hasMessageContainingAll("'scans' at " + address, "kafka.bootstrap.servers");
      }
    }
  }

  @Test
  void rejectsAPropertyThatWouldSkipInput() {
    var properties =
        Map.of("bootstrap.servers", broker.getBootstrapServers(), "auto.offset.reset", "latest");

    assertThatThrownBy(() -> new KafkaSource(topicName, properties))
        .hasMessageContaining("kafka.auto.offset.reset is 'latest'");
  }

  @Override
  public void onRecord(
      int splitIndex,
      long offset,
      long timestampMillis,
      byte[] array,
      int arrayOffset,
      int length) {
    values.add(array == null ? null : new String(array, arrayOffset, length, UTF_8));
  }

  @Override
  public void onInvalidRecord(int splitIndex, long offset, byte[] prefix, String cause) {
    throw new AssertionError(cause);
  }

  private List<SplitPosition> awaitSplits(int splitCount) {
    return await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .until(enumerator::discoverSplits, splits -> splits.size() == splitCount);
  }

  private void readToEnd() throws IOException {
    long endOffset = reader.fetchEndOffsets()[0];
    pollUntil(() -> reader.getPosition(0) >= endOffset);
  }

  private void assertUnavailable(String expectedMessage) {
    pollDespiteFailuresUntil(
        () -> !values.isEmpty() || reader.getSplitFailure(0) instanceof SplitUnavailableException);
    assertThatThrownBy(() -> pollUntil(() -> !values.isEmpty()))
        .isInstanceOf(SplitUnavailableException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(values).isEmpty();
  }

  private void pollDespiteFailuresUntil(BooleanSupplier condition) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              var _ = catchIOException(() -> reader.poll(Duration.ofMillis(100), this));
              return condition.getAsBoolean();
            });
  }

  private void pollUntil(BooleanSupplier condition) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              reader.poll(Duration.ofMillis(100), this);
              return condition.getAsBoolean();
            });
  }
}
