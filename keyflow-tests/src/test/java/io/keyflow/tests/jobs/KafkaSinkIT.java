package io.keyflow.tests.jobs;

import static io.keyflow.tests.connectors.SinkContract.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.cli.local.KafkaBroker;
import io.keyflow.connectors.kafka.KafkaSink;
import io.keyflow.operators.record.SinkEdgeWriter;
import io.keyflow.tests.connectors.SinkContract;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the sink's contract against a real broker. */
@Tag("long")
class KafkaSinkIT implements SinkContract {
  private static KafkaBroker broker;
  private static String bootstrapServers;
  private static Admin admin;

  private final String topic = "output-" + UUID.randomUUID();

  @BeforeAll
  static void startBroker(@TempDir Path directory) {
    broker = new KafkaBroker(directory);
    bootstrapServers = broker.getBootstrapServers();
    admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers));
  }

  @AfterAll
  static void stopBroker() {
    admin.close();
    broker.close();
  }

  @Test
  void skipsCheckpointsThatAnEarlierPublisherCommitted() throws IOException {
    try (SinkPublisher first = createPublisher("a", Map.of())) {
      first.publish(1, createBatch("1a", "1b"));
      first.publish(1, createBatch("1a", "1b"));
      first.publish(3, createBatch("3"));
    }
    try (SinkPublisher second = createPublisher("a", Map.of());
        SinkPublisher otherCluster = createPublisher("b", Map.of())) {
      otherCluster.publish(2, createBatch("other"));
      second.publish(1, createBatch("1a", "1b"));
      second.publish(3, createBatch("3"));
      second.publish(4, createBatch("4"));
    }

    assertCommittedValues("1a", "1b", "3", "other", "4");
  }

  /** The topic's limit is below the batch size, so the producer must also split the batches. */
  @Test
  void publishesManyRecordsToThePartitionsOfTheirKeysInOrder() throws Exception {
    int partitionCount = 5;
    int recordCount = 30_000;
    admin
        .createTopics(
            List.of(
                new NewTopic(topic, partitionCount, (short) 1)
                    .configs(Map.of("max.message.bytes", "20000"))))
        .all()
        .get();
    long startMillis = System.currentTimeMillis();
    try (SinkPublisher publisher = createPublisher("a", Map.of())) {
      for (int half = 0; half < 2; half++) {
        int firstIndex = half * recordCount / 2;
        publisher.publish(
            half + 1,
            SinkBatch.of(
                consumer -> {
                  for (int index = firstIndex; index < firstIndex + recordCount / 2; index++) {
                    consumer.acceptRecord(createIndexedRecord(index, startMillis));
                  }
                }));
      }
    }

    List<ConsumerRecord<String, String>> records = readRecords(partitionCount, recordCount);
    assertThat(records.stream().map(record -> Integer.valueOf(record.value())).sorted())
        .containsExactlyElementsOf(IntStream.range(0, recordCount).boxed().toList());
    assertThat(
            records.stream()
                .filter(record -> record.key() == null)
                .map(ConsumerRecord::partition)
                .distinct())
        .hasSizeGreaterThan(1);
    Map<String, Integer> lastIndexesByKey = new HashMap<>();
    for (ConsumerRecord<String, String> record : records) {
      int index = Integer.parseInt(record.value());
      TopicRecord<byte[], byte[]> expected = createIndexedRecord(index, startMillis);
      if (expected.key() == null) {
        assertThat(record.key()).isNull();
      } else {
        assertThat(record.key()).isEqualTo(new String(expected.key(), UTF_8));
        assertThat(record.partition())
            .isEqualTo(Utils.toPositive(Utils.murmur2(expected.key())) % partitionCount);
        assertThat(index).isGreaterThan(lastIndexesByKey.getOrDefault(record.key(), -1));
        lastIndexesByKey.put(record.key(), index);
      }
      assertThat(record.headers())
          .map(header -> new RecordHeader(header.key(), header.value()))
          .isEqualTo(expected.headers());
      if (expected.timestamp() == TopicRecord.NO_TIMESTAMP) {
        assertThat(record.timestamp()).isBetween(startMillis, System.currentTimeMillis());
      } else {
        assertThat(record.timestamp()).isEqualTo(expected.timestamp());
      }
    }
  }

  @Test
  void appliesAConfiguredPartitionerToEveryRecord() throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, 4, (short) 1))).all().get();
    try (SinkPublisher publisher =
        createPublisher("a", Map.of("partitioner.class", RoundRobinPartitioner.class.getName()))) {
      publisher.publish(
          1,
          SinkBatch.of(
              consumer -> {
                for (int index = 0; index < 100; index++) {
                  consumer.accept(new byte[] {'k'}, new byte[] {'v'});
                }
              }));
    }

    assertThat(readRecords(4, 100).stream().map(ConsumerRecord::partition).distinct()).hasSize(4);
  }

  @Test
  void repeatsNoCheckpointUntilAnOperatorRestoresTheDeletedProgress() throws Exception {
    try (SinkPublisher first = createPublisher("a", Map.of())) {
      first.publish(1, createBatch("1"));
    }
    deleteProgressTopic();

    for (int retry = 0; retry < 2; retry++) {
      try (SinkPublisher second = createPublisher("a", Map.of())) {
        assertThatThrownBy(() -> second.preparePublication(1, true))
            .hasMessageContaining("the key keyflow-a-" + topic);
      }
    }
    try (var operator =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrapServers),
            new StringSerializer(),
            new StringSerializer())) {
      operator
          .send(new ProducerRecord<>(topic + ".keyflow-progress", "keyflow-a-" + topic, "1"))
          .get();
    }
    try (SinkPublisher third = createPublisher("a", Map.of())) {
      third.preparePublication(1, true);
      third.publish(1, createBatch("1"));
      third.publish(2, createBatch("2"));
    }

    assertCommittedValues("1", "2");
  }

  @Test
  void recordsItsProgressBeforeEachPublicationThatLacksIt() throws Exception {
    try (SinkPublisher first = createPublisher("a", Map.of())) {
      first.publish(1, createBatch("1"));
      deleteProgressTopic();
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> first.preparePublication(2, false))
                      .hasMessageContaining("was deleted"));
    }
    try (SinkPublisher interrupted = createPublisher("a", Map.of())) {
      interrupted.preparePublication(2, false);
    }
    try (SinkPublisher successor = createPublisher("a", Map.of())) {
      successor.preparePublication(2, true);
      successor.publish(2, createBatch("2"));
    }

    assertCommittedValues("1", "2");
  }

  @Test
  void publishesWhileConsumerGroupsAreUnavailable(@TempDir Path directory) throws Exception {
    try (var groupless =
            new KafkaBroker(directory, _ -> Map.of("offsets.topic.replication.factor", "3"));
        SinkPublisher publisher =
            new KafkaSink(topic, Map.of("bootstrap.servers", groupless.getBootstrapServers()))
                .createPublisher("a", topic)) {
      publisher.publish(1, createBatch("1"));

      assertThat(publisher.getLastPublishedId()).isOne();
    }
  }

  @Test
  void publishesWithoutReadPermissionsOnItsTopicOrAGroup(@TempDir Path directory) throws Exception {
    Map<String, String> authorizer =
        Map.of(
            "authorizer.class.name",
            "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "allow.everyone.if.no.acl.found",
            "true");
    try (var securedBroker = new KafkaBroker(directory, _ -> authorizer);
        var client =
            Admin.create(Map.of("bootstrap.servers", securedBroker.getBootstrapServers()))) {
      securedBroker.createTopic("no-read", 1);
      // A resource with an entry permits nothing else.
      var onlyWrite =
          new AccessControlEntry(
              "User:ANONYMOUS", "*", AclOperation.WRITE, AclPermissionType.ALLOW);
      client
          .createAcls(
              List.of(
                  new AclBinding(
                      new ResourcePattern(ResourceType.TOPIC, "no-read", PatternType.LITERAL),
                      onlyWrite),
                  new AclBinding(
                      new ResourcePattern(
                          ResourceType.GROUP, "keyflow-a-no-group", PatternType.LITERAL),
                      onlyWrite)))
          .all()
          .get();
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .until(() -> client.describeAcls(AclBindingFilter.ANY).values().get().size() == 2);

      for (String name : List.of("no-read", "no-group")) {
        var sink =
            new KafkaSink(name, Map.of("bootstrap.servers", securedBroker.getBootstrapServers()));
        try (SinkPublisher publisher = sink.createPublisher("a", name)) {
          publisher.publish(1, createBatch("1"));
        }
      }

      client.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .until(() -> client.describeAcls(AclBindingFilter.ANY).values().get().isEmpty());
      for (String name : List.of("no-read", "no-group")) {
        try (var output = new CommittedOutput(securedBroker.getBootstrapServers(), name)) {
          await()
              .atMost(CommittedOutput.WAIT_TIMEOUT)
              .pollInSameThread()
              .until(output::readValues, List.of("1")::equals);
        }
      }
    }
  }

  @Test
  void publishesARecordOfTheLargestSizeThatAWorkerAccepts() throws IOException {
    String value = "x".repeat(SinkEdgeWriter.MAX_RECORD_BYTES);
    try (SinkPublisher publisher = createPublisher("a", Map.of())) {
      publisher.publish(1, createBatch(value));
    }

    assertCommittedValues(value);
  }

  @Test
  void fencesDeposedPublisherInTheMiddleOfItsTransaction() throws IOException {
    try (SinkPublisher deposed = createPublisher("a", Map.of());
        SinkPublisher successor = createPublisher("a", Map.of())) {
      SinkBatch interruptedBatch =
          consumer -> {
            createBatch("1").forEachRecord(consumer);
            waitForTransactionState(TransactionState.ONGOING);
            successor.publish(1, createBatch("1"));
          };

      assertThatThrownBy(() -> deposed.publish(1, interruptedBatch))
          .isInstanceOf(IOException.class);
    }

    assertCommittedValues("1");
  }

  @Test
  void fencesDeposedPublisherBetweenItsTransactions() throws IOException {
    try (SinkPublisher deposed = createPublisher("a", Map.of());
        SinkPublisher successor = createPublisher("a", Map.of())) {
      deposed.publish(1, createBatch("1"));
      successor.publish(2, createBatch("2"));

      assertThatThrownBy(() -> deposed.publish(2, createBatch("2")))
          .isInstanceOf(IOException.class);
    }

    assertCommittedValues("1", "2");
  }

  @Test
  void publishesAgainAfterBrokerAbortsTimedOutTransaction() throws IOException {
    try (SinkPublisher stalled = createPublisher("a", Map.of("transaction.timeout.ms", "1000"))) {
      SinkBatch stalledBatch =
          consumer -> {
            createBatch("1").forEachRecord(consumer);
            waitForTransactionState(TransactionState.COMPLETE_ABORT);
          };
      assertThatThrownBy(() -> stalled.publish(1, stalledBatch)).isInstanceOf(IOException.class);
    }
    try (SinkPublisher publisher = createPublisher("a", Map.of())) {
      publisher.publish(1, createBatch("1"));
    }

    assertCommittedValues("1");
  }

  @Test
  void findsProgressThatIsBehindAnotherProducersOpenTransaction() throws Exception {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "transactional.id",
            topic,
            "transaction.timeout.ms",
            "5000");
    try (SinkPublisher first = createPublisher("a", Map.of());
        SinkPublisher second = createPublisher("a", Map.of());
        var otherProducer =
            new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      first.publish(1, createBatch("1"));
      otherProducer.initTransactions();
      otherProducer.beginTransaction();
      otherProducer.send(new ProducerRecord<>(topic + ".keyflow-progress", "other", "9")).get();
      first.publish(2, createBatch("2"));

      second.publish(2, createBatch("2"));
    }

    assertCommittedValues("1", "2");
  }

  @Test
  void commitsNothingIfBrokerRefusesOneRecord() throws Exception {
    createTopic(topic, Map.of("max.message.bytes", "1000"));
    try (SinkPublisher publisher =
        createPublisher("a", Map.of("compression.type", "none", "batch.size", "100"))) {
      assertThatThrownBy(() -> publisher.publish(1, createBatch("small", "x".repeat(2_000))))
          .hasMessageContaining("larger than the max message size");
    }
    try (SinkPublisher publisher = createPublisher("a", Map.of())) {
      publisher.publish(1, createBatch("retried"));
    }

    assertCommittedValues("retried");
  }

  @Test
  void namesTheRecordWhoseTimestampTheTopicRefuses() throws Exception {
    createTopic(topic, Map.of("message.timestamp.after.max.ms", "3600000"));
    TopicRecord<byte[], byte[]> record = TopicRecord.of(null, new byte[] {'v'});
    long startMicros = System.currentTimeMillis() * 1000;
    SinkBatch batch =
        SinkBatch.of(
            consumer -> {
              consumer.acceptRecord(record);
              consumer.acceptRecord(record.withTimestamp(startMicros));
              consumer.acceptRecord(record);
            });
    try (SinkPublisher publisher = createPublisher("a", Map.of())) {
      assertThat(findRefusedIndexes(publisher, batch)).containsExactly(1L);
      SinkBatch inMicroseconds =
          SinkBatch.of(
              consumer -> {
                for (int index = 0; index < 1000; index++) {
                  consumer.acceptRecord(record.withTimestamp(startMicros + index));
                }
              });
      assertThat(findRefusedIndexes(publisher, inMicroseconds)).hasSize(1000);
    }
  }

  @Test
  void namesEveryRecordOfABackfillThatIsTooOldForTheTopic() throws Exception {
    long nowMillis = System.currentTimeMillis();
    long dayMillis = Duration.ofDays(1).toMillis();
    admin
        .createTopics(
            List.of(
                new NewTopic(topic, 3, (short) 1)
                    .configs(Map.of("message.timestamp.before.max.ms", Long.toString(dayMillis)))))
        .all()
        .get();
    SinkBatch batch =
        SinkBatch.of(
            consumer -> {
              for (int index = 0; index < 6000; index++) {
                byte[] key = Integer.toString(index).getBytes(UTF_8);
                consumer.acceptRecord(
                    TopicRecord.of(key, key)
                        .withTimestamp(nowMillis + index - (index % 3 == 0 ? 2 * dayMillis : 0)));
              }
            });
    try (SinkPublisher publisher = createPublisher("a", Map.of())) {
      assertThat(findRefusedIndexes(publisher, batch))
          .hasSize(2000)
          .allMatch(index -> index % 3 == 0);
    }
  }

  @Test
  void findsProgressThatIsFarBeforeTheEndOfItsTopic() throws Exception {
    try (SinkPublisher first = createPublisher("a", Map.of())) {
      first.publish(1, createBatch("1"));
      first.publish(2, createBatch("2"));
    }
    try (var otherCluster =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrapServers),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = 0; index < 10_000; index++) {
        var _ = otherCluster.send(new ProducerRecord<>(topic + ".keyflow-progress", "other", "9"));
      }
    }
    try (SinkPublisher second = createPublisher("a", Map.of())) {
      second.fenceEarlierPublishers();

      assertThat(second.getLastPublishedId()).isEqualTo(2);
    }
  }

  @Test
  void namesOversizedRecordsAndRetriesWithoutFurtherCopies() throws Exception {
    createTopic(topic, Map.of("max.message.bytes", "50000"));
    String[] values =
        IntStream.range(0, 3000)
            .mapToObj(
                index -> index % 1000 == 900 ? "x".repeat(60_000 + index) : index + "y".repeat(100))
            .toArray(String[]::new);
    try (SinkPublisher publisher = createPublisher("a", Map.of("compression.type", "none"))) {
      assertThat(findRefusedIndexes(publisher, createBatch(values)))
          .containsExactly(900L, 1900L, 2900L);
      long endOffset = fetchEndOffset();
      for (int retry = 0; retry < 3; retry++) {
        assertThat(findRefusedIndexes(publisher, createBatch(values))).hasSize(3);
      }
      assertThat(fetchEndOffset() - endOffset).as("only abort markers").isLessThanOrEqualTo(10);

      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, topic),
                  List.of(
                      new AlterConfigOp(
                          new ConfigEntry("max.message.bytes", "1000000"),
                          AlterConfigOp.OpType.SET))))
          .all()
          .get();
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .pollInSameThread()
          .ignoreException(RecordsRefusedException.class)
          .untilAsserted(() -> publisher.publish(1, createBatch(values)));
    }
    assertCommittedValues(values);
  }

  @Test
  void refusesOnlyNullKeysOnACompactedTopicAndKeepsEmptyKeysAndNullValues() throws Exception {
    createTopic(topic, Map.of("cleanup.policy", "compact"));
    byte[] empty = new byte[0];
    SinkBatch accepted =
        SinkBatch.of(
            consumer -> {
              consumer.accept(empty, null);
              consumer.accept(new byte[] {'k'}, empty);
            });
    SinkBatch mixed =
        SinkBatch.of(
            consumer -> {
              accepted.forEachNullableRecord(consumer);
              createBatch(
                      IntStream.range(0, 5000).mapToObj(Integer::toString).toArray(String[]::new))
                  .forEachNullableRecord(consumer);
            });
    try (SinkPublisher publisher = createPublisher("a", Map.of());
        var consumer =
            new KafkaConsumer<>(
                Map.of(
                    "bootstrap.servers",
                    bootstrapServers,
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
      assertThat(findRefusedIndexes(publisher, mixed)).hasSize(5000).doesNotContain(0L, 1L);
      publisher.publish(1, accepted);

      consumer.assign(List.of(new TopicPartition(topic, 0)));
      List<String> records = new ArrayList<>();
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer
                    .poll(Duration.ofMillis(100))
                    .forEach(record -> records.add(record.key() + "=" + record.value()));
                return records.size() >= 2;
              });
      assertThat(records).containsExactly("=null", "k=");
    }
  }

  @Test
  void refusesProgressTopicThatDeletesRecords() throws Exception {
    createTopic(topic + ".keyflow-progress", Map.of("cleanup.policy", "compact,delete"));
    try (SinkPublisher publisher = createPublisher("a", Map.of())) {
      assertThatThrownBy(() -> publisher.publish(1, createBatch("1")))
          .hasMessageContaining("Set cleanup.policy=compact");
    }
  }

  @Test
  void stopsAtTheFirstSendThatTimesOutOnADeletedTopic() throws Exception {
    try (SinkPublisher publisher = createPublisher("a", Map.of("max.block.ms", "10000"))) {
      publisher.publish(1, createBatch());
      admin.deleteTopics(List.of(topic)).all().get();
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .until(() -> !admin.listTopics().names().get().contains(topic));
      var sendCount = new AtomicInteger();
      SinkBatch batch =
          consumer -> {
            while (sendCount.incrementAndGet() < 3) {
              createBatch("value").forEachRecord(consumer);
            }
          };

      assertThatThrownBy(() -> publisher.publish(2, batch)).isInstanceOf(IOException.class);
      assertThat(sendCount).hasValue(1);
    }
  }

  @Test
  void replicatesItsTopicsAlthoughTheBrokerDefaultIsOneReplica(
      @TempDir Path firstDirectory, @TempDir Path secondDirectory) throws Exception {
    try (var firstBroker = new KafkaBroker(firstDirectory);
        var _ = firstBroker.startSecondBroker(secondDirectory);
        var client = Admin.create(Map.of("bootstrap.servers", firstBroker.getBootstrapServers()))) {
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .until(() -> client.describeCluster().nodes().get().size() == 2);
      var sink =
          new KafkaSink(topic, Map.of("bootstrap.servers", firstBroker.getBootstrapServers()));
      try (SinkPublisher publisher = sink.createPublisher("a", topic)) {
        publisher.publish(1, createBatch("1"));
      }

      assertThat(
              client
                  .describeTopics(List.of(topic, topic + ".keyflow-progress"))
                  .allTopicNames()
                  .get()
                  .values())
          .extracting(description -> description.partitions().getFirst().replicas().size())
          .containsExactly(2, 2);
    }
  }

  @Override
  public SinkPublisher createPublisher() throws IOException {
    return createPublisher("a", Map.of("compression.type", "none"));
  }

  @Override
  public String prepareRefusal() throws Exception {
    createTopic(topic, Map.of("max.message.bytes", "150000"));
    return "x".repeat(200_000);
  }

  private SinkPublisher createPublisher(String clusterId, Map<String, String> settings)
      throws IOException {
    var properties = new HashMap<>(settings);
    properties.put("bootstrap.servers", bootstrapServers);
    return new KafkaSink(topic, properties).createPublisher(clusterId, topic);
  }

  private static TopicRecord<byte[], byte[]> createIndexedRecord(int index, long startMillis) {
    byte[] value = Integer.toString(index).getBytes(UTF_8);
    return new TopicRecord<byte[], byte[]>(
        index % 3 == 0 ? null : ("key-" + index % 50).getBytes(UTF_8),
        value,
        index % 7 == 0 ? startMillis - 1 - index : TopicRecord.NO_TIMESTAMP,
        index % 11 == 0 ? List.of(new RecordHeader("index", value)) : List.of());
  }

  private List<ConsumerRecord<String, String>> readRecords(int partitionCount, int recordCount) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                "100000"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, partitionCount)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList());
      await()
          .atMost(CommittedOutput.WAIT_TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return records.size() >= recordCount;
              });
    }
    return records;
  }

  private static Set<Long> findRefusedIndexes(SinkPublisher publisher, SinkBatch batch) {
    return assertThrows(RecordsRefusedException.class, () -> publisher.publish(1, batch))
        .getCausesByIndex()
        .keySet();
  }

  private void deleteProgressTopic() throws Exception {
    String progressTopic = topic + ".keyflow-progress";
    admin.deleteTopics(List.of(progressTopic)).all().get();
    await()
        .atMost(CommittedOutput.WAIT_TIMEOUT)
        .until(() -> !admin.listTopics().names().get().contains(progressTopic));
  }

  private long fetchEndOffset() throws Exception {
    var partition = new TopicPartition(topic, 0);
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private static void createTopic(String name, Map<String, String> settings) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(settings))).all().get();
  }

  private void waitForTransactionState(TransactionState expectedState) {
    String transactionalId = "keyflow-a-" + topic;
    await()
        .atMost(CommittedOutput.WAIT_TIMEOUT)
        .until(
            () ->
                admin
                        .describeTransactions(List.of(transactionalId))
                        .description(transactionalId)
                        .get()
                        .state()
                    == expectedState);
  }

  /**
   * Appends an end marker, because the broker makes a committed transaction visible asynchronously.
   */
  @Override
  public void assertCommittedValues(String... expected) throws IOException {
    try (SinkPublisher publisher = createPublisher("end", Map.of());
        var output = new CommittedOutput(bootstrapServers, topic)) {
      publisher.publish(1, createBatch("end"));
      List<String> values =
          await()
              .atMost(CommittedOutput.WAIT_TIMEOUT)
              .pollInSameThread()
              .until(output::readValues, list -> list.contains("end"));
      assertThat(values.subList(0, values.size() - 1)).containsExactly(expected);
    }
  }
}
