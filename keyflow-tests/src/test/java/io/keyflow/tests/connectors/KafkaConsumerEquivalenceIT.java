package io.keyflow.tests.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.cli.local.KafkaBroker;
import io.keyflow.connectors.kafka.KafkaSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The source must deliver exactly what {@code KafkaConsumer} returns for the same random log. */
@Timeout(600)
@Tag("long")
class KafkaConsumerEquivalenceIT implements RecordHandler {
  private static final int PARTITION_COUNT = 3;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private record Delivery(int partition, long offset, long timestamp, String value) {}

  private final List<Delivery> deliveries = new ArrayList<>();
  private KafkaBroker broker;
  private Random random;
  private String topicName;
  private TopicEditor topic;

  @BeforeEach
  void startBroker(@TempDir Path directory, TestInfo test) {
    broker =
        new KafkaBroker(
            directory,
            _ ->
                Map.of(
                    "replica.selector.class",
                    "org.apache.kafka.common.replica.RackAwareReplicaSelector"));
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("Repeat with -Dseed=" + seed);
    random = new Random(seed);
    topicName = test.getTestMethod().orElseThrow().getName();
    broker.createTopic(topicName, PARTITION_COUNT);
    topic = new TopicEditor(broker.getBootstrapServers(), topicName);
  }

  @AfterEach
  void stopBroker() {
    topic.close();
    broker.close();
  }

  @Test
  void matchesFromAnyOffsetAndWithAnyFetchLimits() throws Exception {
    appendRandomRecords(200);
    List<Delivery> expected = readWithConsumer();

    for (String maxBytes : List.of("1", "3000", "70000", "1048576")) {
      KafkaSource source =
          createSource(
              Map.of(
                  "fetch.min.bytes",
                  "1",
                  "fetch.max.bytes",
                  maxBytes,
                  "max.partition.fetch.bytes",
                  maxBytes,
                  "max.poll.records",
                  Integer.toString(random.nextInt(1, 100))));
      List<SplitPosition> splits = discoverSplits(source);
      try (SourceReader reader = source.createReader()) {
        for (int maxOffset : List.of(0, 100, 500)) {
          reader.assignSplits(splits);
          reader.poll(POLL_TIMEOUT, this); // Leaves prefetched records for the seek to discard.
          deliveries.clear();
          long startOffset = random.nextInt(maxOffset + 1);
          reader.assignSplits(splits.stream().map(split -> split.withOffset(startOffset)).toList());

          readToEnd(reader);

          assertDelivered(expected.stream().filter(entry -> entry.offset >= startOffset).toList());
        }
      }
    }
  }

  @Test
  void matchesAcrossLeaderChangesAndTheLossOfAPreferredFollower(@TempDir Path directory)
      throws Exception {
    KafkaSource source = createSource(Map.of("client.rack", "second"));
    try (SourceReader reader = source.createReader()) {
      reader.assignSplits(discoverSplits(source));
      try (KafkaBroker _ = broker.startSecondBroker(directory)) {
        for (List<Integer> brokerIds : List.of(List.of(1), List.of(2), List.of(1), List.of(1, 2))) {
          topic.moveReplicas(0, brokerIds);
          topic.appendValues(0, List.of("moved to", brokerIds.toString()));
          topic.appendValues(1, List.of("not moved"));
          readToEnd(reader);
        }
      }
      topic.moveReplicas(0, List.of(1));
      topic.appendValues(0, List.of("without the follower"));
      readToEnd(reader);
    }

    assertDelivered(readWithConsumer());
  }

  @Override
  public void onRecord(
      int splitIndex, long offset, long timestamp, byte[] array, int arrayOffset, int length) {
    String value = array == null ? null : new String(array, arrayOffset, length, UTF_8);
    deliveries.add(new Delivery(splitIndex, offset, timestamp, value));
  }

  @Override
  public void onInvalidRecord(int splitIndex, long offset, byte[] prefix, String cause) {
    throw new AssertionError(cause);
  }

  /** Interleaves a producer without transactions and one transactional producer per codec. */
  private void appendRandomRecords(int batchCount) throws Exception {
    List<KafkaProducer<String, String>> producers = new ArrayList<>();
    try {
      producers.add(topic.createProducer(Map.of()));
      for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
        producers.add(
            topic.createProducer(
                Map.of(
                    "transactional.id", codec, "compression.type", codec, "batch.size", "400000")));
        producers.getLast().initTransactions();
        producers.getLast().beginTransaction();
      }
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        int producerIndex = random.nextInt(producers.size());
        KafkaProducer<String, String> producer = producers.get(producerIndex);
        var results =
            IntStream.range(0, random.nextInt(1, 60))
                .mapToObj(_ -> producer.send(createRandomRecord()))
                .toList();
        for (var result : results) {
          result.get();
        }
        if (producerIndex > 0 && random.nextInt(3) == 0) {
          endTransaction(producer);
          producer.beginTransaction();
        }
      }
      producers.stream().skip(1).forEach(this::endTransaction);
    } finally {
      producers.forEach(KafkaProducer::close);
    }
  }

  private void endTransaction(KafkaProducer<String, String> producer) {
    if (random.nextBoolean()) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
  }

  private ProducerRecord<String, String> createRandomRecord() {
    var record =
        new ProducerRecord<>(
            topicName,
            random.nextInt(PARTITION_COUNT),
            System.currentTimeMillis() - random.nextInt(1_000_000),
            createRandomText(20),
            createRandomText(random.nextInt(200) == 0 ? 100_000 : 100));
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      record.headers().add("header", random.nextBoolean() ? null : new byte[random.nextInt(200)]);
    }
    return record;
  }

  private String createRandomText(int maxByteCount) {
    byte[] bytes = new byte[random.nextInt(maxByteCount)];
    random.nextBytes(bytes);
    return random.nextInt(10) == 0 ? null : HexFormat.of().formatHex(bytes);
  }

  /** Appends a last record to each partition, and returns everything before it. */
  private List<Delivery> readWithConsumer() throws Exception {
    List<TopicPartition> partitions = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      partitions.add(new TopicPartition(topicName, partition));
      topic.appendValues(partition, List.of("last"));
    }
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers", broker.getBootstrapServers(), "isolation.level", "read_committed");
    List<Delivery> result = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      while (result.stream().filter(KafkaConsumerEquivalenceIT::isLast).count() < PARTITION_COUNT) {
        for (var record : consumer.poll(POLL_TIMEOUT)) {
          result.add(
              new Delivery(
                  record.partition(), record.offset(), record.timestamp(), record.value()));
        }
      }
    }
    result.removeIf(KafkaConsumerEquivalenceIT::isLast);
    return result;
  }

  private static boolean isLast(Delivery delivery) {
    return "last".equals(delivery.value);
  }

  private void assertDelivered(List<Delivery> expected) {
    assertThat(expected).isNotEmpty();
    deliveries.removeIf(KafkaConsumerEquivalenceIT::isLast);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(selectPartition(deliveries, partition))
          .isEqualTo(selectPartition(expected, partition));
    }
  }

  private static List<Delivery> selectPartition(List<Delivery> entries, int partition) {
    return entries.stream().filter(entry -> entry.partition == partition).toList();
  }

  private KafkaSource createSource(Map<String, String> extraProperties) {
    Map<String, String> properties = new HashMap<>(extraProperties);
    properties.put("bootstrap.servers", broker.getBootstrapServers());
    properties.put("request.timeout.ms", "60000");
    return new KafkaSource(topicName, properties);
  }

  private static List<SplitPosition> discoverSplits(KafkaSource source) throws IOException {
    try (SplitEnumerator enumerator = source.createEnumerator()) {
      return await()
          .atMost(Duration.ofMinutes(1))
          .ignoreException(IOException.class)
          .until(enumerator::discoverSplits, splits -> splits.size() == PARTITION_COUNT);
    }
  }

  private void readToEnd(SourceReader reader) throws IOException {
    long[] endOffsets = reader.fetchEndOffsets();
    for (int splitIndex = 0; splitIndex < endOffsets.length; splitIndex++) {
      while (reader.getPosition(splitIndex) < endOffsets[splitIndex]) {
        assertThat(Thread.currentThread().isInterrupted()).as("test timeout").isFalse();
        reader.poll(POLL_TIMEOUT, this);
      }
    }
  }
}
