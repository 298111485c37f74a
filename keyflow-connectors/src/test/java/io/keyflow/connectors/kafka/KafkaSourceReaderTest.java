package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads one partition from a {@link FakeBroker} as its leader and another as its follower. */
@Timeout(60)
class KafkaSourceReaderTest implements RecordHandler {
  private static final String TOPIC_NAME = "scans";
  private static final int LEADER_ID = 0;
  private static final int FOLLOWER_ID = 1;
  private static final List<Integer> BROKER_IDS = List.of(LEADER_ID, FOLLOWER_ID);

  private final List<FakeBroker> brokers = new ArrayList<>();
  private final List<Long> offsets = new ArrayList<>();
  private final AtomicReference<Errors> nextError = new AtomicReference<>(Errors.NONE);
  private final AtomicInteger emptyResponseCount = new AtomicInteger();
  private final Map<Long, Integer> epochsByOffset = new ConcurrentHashMap<>();
  private volatile short maxFetchVersion = ApiKeys.FETCH.latestVersion();
  private volatile int leaderEpoch;
  private volatile long endOffset;
  private volatile boolean isFollowerAvailable;
  private volatile int requestedMinBytes;
  private SourceReader reader;

  @AfterEach
  void closeReader() throws IOException {
    reader.close();
    for (FakeBroker broker : brokers) {
      broker.close();
    }
  }

  @ParameterizedTest
  @ValueSource(shorts = {4, 11, 12})
  void continuesAfterALeaderChangeWithAnOlderFetchVersion(short version) throws IOException {
    maxFetchVersion = version;
    openReader(50);
    appendAndReadRecord();

    leaderEpoch = 1;

    appendAndReadRecord();
    appendAndReadRecord();
  }

  @Test
  void repeatsItsFetchOnlyUntilTheLeaderChangesOrNamesAFollower() throws IOException {
    openReader(50);
    for (int phase = 0; phase < 3; phase++) {
      leaderEpoch = Math.min(phase, 1);
      isFollowerAvailable = phase == 2;
      long expectedCount = offsets.size() + 100L;
      endOffset = expectedCount + 100;

      pollUntil(() -> offsets.size() >= expectedCount);

      assertThat(offsets).isEqualTo(LongStream.range(0, offsets.size()).boxed().toList());
      if (phase < 2) {
        pollUntil(reader::isDeliveringOnSchedule);
      }
    }
    pollUntil(() -> reader.getPosition(0) == endOffset && !reader.isDeliveringOnSchedule());
  }

  @Test
  void readsEachRecordOnceIfTheLeaderChangesWhileEveryFetchReachesItsMinimumSize()
      throws IOException {
    openReader(Map.of("fetch.min.bytes", "1"));
    endOffset = 300;
    pollUntil(() -> offsets.size() >= 100);

    leaderEpoch = 1;
    pollUntil(() -> offsets.size() >= 300);

    assertThat(offsets).isEqualTo(LongStream.range(0, 300).boxed().toList());
  }

  @Test
  void returnsToTheLeaderIfTheFollowerFailsButRemainsInTheMetadata() throws IOException {
    isFollowerAvailable = true;
    openReader(50);
    appendAndReadRecord();

    isFollowerAvailable = false;

    appendAndReadRecord();
    appendAndReadRecord();
  }

  @Test
  void lagRemainsConfirmedBetweenTheResponsesOfALongFetchWait() throws IOException {
    openReader(3500);

    pollUntil(() -> reader.estimateLagRecords(0) == 0 || emptyResponseCount.get() >= 2);

    assertThat(reader.estimateLagRecords(0)).isZero();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "NOT_LEADER_OR_FOLLOWER",
        "REPLICA_NOT_AVAILABLE",
        "KAFKA_STORAGE_ERROR",
        "FENCED_LEADER_EPOCH",
        "OFFSET_NOT_AVAILABLE",
        "UNKNOWN_TOPIC_OR_PARTITION",
        "UNKNOWN_TOPIC_ID",
        "INCONSISTENT_TOPIC_ID",
        "UNKNOWN_LEADER_EPOCH"
      })
  void retriesWithoutAFailure(Errors error) throws IOException {
    nextError.set(error);
    openReader(50);

    appendAndReadRecord();
  }

  @ParameterizedTest
  @EnumSource(names = {"TOPIC_AUTHORIZATION_FAILED", "CORRUPT_MESSAGE", "UNKNOWN_SERVER_ERROR"})
  void reportsATransientFailureAndThenContinues(Errors error) throws IOException {
    openReader(50);
    appendAndReadRecord();

    nextError.set(error);

    assertThatThrownBy(() -> pollUntil(() -> false))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining(error + " for partition scans-0");
    new CollectingHandler().pollUntil(reader, 1, () -> reader.getSplitFailure(0) == null);
    appendAndReadRecord();
  }

  @Override
  public void onRecord(
      int splitIndex, long offset, long timestamp, byte[] array, int arrayOffset, int length) {
    offsets.add(offset);
  }

  @Override
  public void onInvalidRecord(int splitIndex, long offset, byte[] prefix, String cause) {
    throw new AssertionError(cause);
  }

  @ParameterizedTest
  @CsvSource({
    "max.partition.fetch.bytes, 20000, 20000",
    "max.partition.fetch.bytes, 65536, 32768",
    "fetch.min.bytes, 2000000, 2000000"
  })
  void limitsOnlyTheDefaultMinimumFetchSizeToThePartitionFetchSize(
      String name, String value, int expectedMinBytes) throws IOException {
    openReader(Map.of(name, value));

    appendAndReadRecord();

    assertThat(requestedMinBytes).isEqualTo(expectedMinBytes);
  }

  private void openReader(int fetchWaitMillis) throws IOException {
    openReader(Map.of("fetch.max.wait.ms", Integer.toString(fetchWaitMillis)));
  }

  private void openReader(Map<String, String> settings) throws IOException {
    for (int brokerId : BROKER_IDS) {
      brokers.add(new FakeBroker(request -> handleRequest(brokerId, request)));
    }
    FakeBroker leader = brokers.get(LEADER_ID);
    Map<String, String> properties = new HashMap<>(settings);
    properties.put("bootstrap.servers", leader.getHost() + ":" + leader.getPort());
    properties.put("request.timeout.ms", "60000");
    reader = new KafkaSource(TOPIC_NAME, properties).createReader();
    reader.assignSplits(
        List.of(new SplitPosition(TOPIC_NAME + "-0", Uuid.ZERO_UUID.toString(), 0)));
  }

  private void appendAndReadRecord() throws IOException {
    endOffset = offsets.size() + 1L;
    pollUntil(() -> reader.getPosition(0) >= endOffset);
    assertThat(offsets).isEqualTo(LongStream.range(0, endOffset).boxed().toList());
  }

  private void pollUntil(BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.currentThread().isInterrupted()).as("test timeout").isFalse();
      reader.poll(Duration.ofMillis(100), this);
    }
  }

  private ApiMessage handleRequest(int brokerId, AbstractRequest request) {
    if (brokerId == FOLLOWER_ID && !isFollowerAvailable) {
      return null;
    }
    return switch (request) {
      case FetchRequest fetch ->
          new FetchResponseData()
              .setResponses(
                  List.of(
                      new FetchResponseData.FetchableTopicResponse()
                          .setTopic(TOPIC_NAME)
                          .setPartitions(List.of(readPartition(brokerId, fetch)))));
      case MetadataRequest _ -> createMetadata();
      default -> createApiVersions();
    };
  }

  private FetchResponseData.PartitionData readPartition(int brokerId, FetchRequest request) {
    var fetch = request.data().topics().getFirst().partitions().getFirst();
    requestedMinBytes = request.minBytes();
    long highWatermark = endOffset;
    Errors error =
        fetch.currentLeaderEpoch() >= 0 && fetch.currentLeaderEpoch() < leaderEpoch
            ? Errors.FENCED_LEADER_EPOCH
            : nextError.getAndSet(Errors.NONE);
    var response = new FetchResponseData.PartitionData().setHighWatermark(highWatermark);
    if (error != Errors.NONE) {
      return response.setErrorCode(error.code());
    }
    if (brokerId == LEADER_ID && isFollowerAvailable) {
      return response.setPreferredReadReplica(FOLLOWER_ID);
    }
    if (fetch.fetchOffset() == highWatermark) {
      Utils.sleep(request.maxWait());
      emptyResponseCount.incrementAndGet();
      return response;
    }
    long offset = fetch.fetchOffset();
    int batchEpoch = epochsByOffset.computeIfAbsent(offset, _ -> leaderEpoch);
    return response.setRecords(
        MemoryRecords.withRecords(
            offset, Compression.NONE, batchEpoch, new SimpleRecord(new byte[1])));
  }

  private MetadataResponseData createMetadata() {
    var metadata = new MetadataResponseData();
    for (int brokerId : BROKER_IDS) {
      var broker =
          new MetadataResponseData.MetadataResponseBroker()
              .setNodeId(brokerId)
              .setHost(brokers.get(brokerId).getHost())
              .setPort(brokers.get(brokerId).getPort());
      metadata.brokers().add(broker);
    }
    var partition =
        new MetadataResponseData.MetadataResponsePartition()
            .setLeaderId(LEADER_ID)
            .setLeaderEpoch(leaderEpoch)
            .setReplicaNodes(BROKER_IDS);
    var topic = new MetadataResponseData.MetadataResponseTopic().setName(TOPIC_NAME);
    metadata.topics().add(topic.setPartitions(List.of(partition)));
    return metadata;
  }

  private ApiVersionsResponseData createApiVersions() {
    var response = new ApiVersionsResponseData();
    for (ApiKeys key : List.of(ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.FETCH)) {
      response.apiKeys().add(ApiVersionsResponse.toApiVersion(key));
    }
    response.apiKeys().find(ApiKeys.FETCH.id).setMaxVersion(maxFetchVersion);
    return response;
  }
}
