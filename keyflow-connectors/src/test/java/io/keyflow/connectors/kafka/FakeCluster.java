package io.keyflow.connectors.kafka;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.utils.Utils;

/** Two {@link FakeBroker}s with the topic {@code scans}. Broker n first leads partition n. */
final class FakeCluster implements AutoCloseable {
  private static final String TOPIC_NAME = "scans";
  private static final List<Integer> BROKER_IDS = List.of(0, 1);

  private final List<FakeBroker> brokers = new ArrayList<>();
  private final List<FakePartition> partitions =
      BROKER_IDS.stream().map(FakePartition::new).toList();
  private final Set<Integer> silentBrokerIds = ConcurrentHashMap.newKeySet();
  private final Queue<AbstractRequest> requests = new ConcurrentLinkedQueue<>();
  private final AtomicInteger heldFetchCount = new AtomicInteger();
  private volatile boolean holdsWaitingFetches;
  private volatile List<Integer> inSyncBrokerIds = List.of();
  private volatile int throttledBrokerId = -1;
  private volatile FakePartition deposedView;
  private volatile Uuid topicId = Uuid.randomUuid();
  private volatile short maxFetchVersion = ApiKeys.FETCH.latestVersion();

  FakeCluster() throws IOException {
    for (int brokerId : BROKER_IDS) {
      brokers.add(new FakeBroker(request -> handleRequest(brokerId, request)));
    }
  }

  /** No request of this source times out within a test, so waiting for one fails the test. */
  KafkaSource createSource() {
    String servers = BROKER_IDS.stream().map(this::getAddress).collect(Collectors.joining(","));
    return new KafkaSource(
        TOPIC_NAME, Map.of("bootstrap.servers", servers, "request.timeout.ms", "3600000"));
  }

  String getAddress(int brokerId) {
    return brokers.get(brokerId).getHost() + ":" + brokers.get(brokerId).getPort();
  }

  FakePartition getPartition(int partition) {
    return partitions.get(partition);
  }

  Queue<AbstractRequest> getRequests() {
    return requests;
  }

  /** Returns how many connections the broker has accepted. */
  int getConnectionCount(int brokerId) {
    return brokers.get(brokerId).getConnectionCount();
  }

  /** Leaves every later fetch that may wait unanswered, as a long wait without records does. */
  void holdWaitingFetches() {
    holdsWaitingFetches = true;
  }

  void synchronizeReplicas() {
    inSyncBrokerIds = BROKER_IDS;
  }

  FakeBroker getBroker(int brokerId) {
    return brokers.get(brokerId);
  }

  void throttleFetches(int brokerId) {
    throttledBrokerId = brokerId;
  }

  int getHeldFetchCount() {
    return heldFetchCount.get();
  }

  Uuid getTopicId() {
    return topicId;
  }

  void setTopicId(Uuid newTopicId) {
    topicId = newTopicId;
  }

  void setMaxFetchVersion(int version) {
    maxFetchVersion = (short) version;
  }

  /** A silent broker accepts connections and requests, as a paused process does. */
  Set<Integer> getSilentBrokerIds() {
    return silentBrokerIds;
  }

  /** Cuts broker 0 off from the controller: it keeps serving {@code view} as its partition 0. */
  void deposeFirstBroker(FakePartition view) {
    deposedView = view;
  }

  @Override
  public void close() throws IOException {
    silentBrokerIds.clear();
    holdsWaitingFetches = false;
    for (FakeBroker broker : brokers) {
      broker.close();
    }
  }

  private ApiMessage handleRequest(int brokerId, AbstractRequest request) {
    requests.add(request);
    boolean isHeld =
        holdsWaitingFetches && request instanceof FetchRequest fetch && fetch.maxWait() > 0;
    heldFetchCount.addAndGet(isHeld ? 1 : 0);
    while (silentBrokerIds.contains(brokerId) || (isHeld && holdsWaitingFetches)) {
      Utils.sleep(10);
    }
    List<FakePartition> view =
        brokerId == 0 && deposedView != null ? List.of(deposedView, partitions.get(1)) : partitions;
    return switch (request) {
      case FetchRequest _ when brokerId == throttledBrokerId ->
          new FetchResponseData().setThrottleTimeMs(60_000);
      case FetchRequest fetch -> readLogs(view, brokerId, fetch);
      case MetadataRequest _ -> createMetadata(view);
      case ListOffsetsRequest list -> listOffset(view, list);
      case OffsetsForLeaderEpochRequest epochs -> findEpochEnd(view, epochs);
      default -> createApiVersions();
    };
  }

  private FetchResponseData readLogs(List<FakePartition> view, int brokerId, FetchRequest request) {
    var requested = request.data().topics().getFirst();
    boolean isUnknownId = request.version() > 12 && !requested.topicId().equals(topicId);
    List<FetchResponseData.PartitionData> results =
        requested.partitions().stream()
            .map(
                fetch ->
                    isUnknownId
                        ? FetchResponse.partitionResponse(
                            fetch.partition(), Errors.UNKNOWN_TOPIC_ID)
                        : view.get(fetch.partition()).readLog(brokerId, fetch))
            .toList();
    if (results.stream().allMatch(result -> FetchResponse.recordsSize(result) == 0)) {
      Utils.sleep(Math.min(10, request.maxWait()));
    }
    return new FetchResponseData()
        .setResponses(
            List.of(
                new FetchResponseData.FetchableTopicResponse()
                    .setTopic(TOPIC_NAME)
                    .setTopicId(requested.topicId())
                    .setPartitions(results)));
  }

  private ListOffsetsResponseData listOffset(List<FakePartition> view, ListOffsetsRequest request) {
    var target = request.topics().getFirst().partitions().getFirst();
    FakePartition partition = view.get(target.partitionIndex());
    var result =
        new ListOffsetsResponseData.ListOffsetsPartitionResponse()
            .setPartitionIndex(target.partitionIndex())
            .setLeaderEpoch(partition.getLeaderEpoch())
            .setOffset(
                target.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP
                    ? partition.getStartOffset()
                    : target.timestamp() == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP
                        ? partition.getLocalStartOffset()
                        : target.timestamp() >= 0
                            ? partition.findOffsetAt(target.timestamp())
                            : partition.getEndOffset());
    return new ListOffsetsResponseData()
        .setTopics(
            List.of(
                new ListOffsetsResponseData.ListOffsetsTopicResponse()
                    .setName(TOPIC_NAME)
                    .setPartitions(List.of(result))));
  }

  private OffsetForLeaderEpochResponseData findEpochEnd(
      List<FakePartition> view, OffsetsForLeaderEpochRequest request) {
    var target = request.data().topics().iterator().next().partitions().getFirst();
    var response = new OffsetForLeaderEpochResponseData();
    response
        .topics()
        .add(
            new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult()
                .setPartitions(
                    List.of(view.get(target.partition()).findEpochEnd(target.leaderEpoch()))));
    return response;
  }

  private MetadataResponseData createMetadata(List<FakePartition> view) {
    var metadata = new MetadataResponseData();
    var topic = new MetadataResponseData.MetadataResponseTopic().setName(TOPIC_NAME);
    for (int id : BROKER_IDS) {
      metadata
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(id)
                  .setHost(brokers.get(id).getHost())
                  .setPort(brokers.get(id).getPort()));
      topic
          .partitions()
          .add(
              new MetadataResponseData.MetadataResponsePartition()
                  .setPartitionIndex(id)
                  .setLeaderId(view.get(id).getLeaderId())
                  .setLeaderEpoch(view.get(id).getLeaderEpoch())
                  .setIsrNodes(inSyncBrokerIds)
                  .setReplicaNodes(BROKER_IDS));
    }
    metadata.topics().add(topic.setTopicId(topicId));
    return metadata;
  }

  private ApiVersionsResponseData createApiVersions() {
    var response = new ApiVersionsResponseData();
    for (ApiKeys key :
        List.of(
            ApiKeys.API_VERSIONS,
            ApiKeys.METADATA,
            ApiKeys.FETCH,
            ApiKeys.LIST_OFFSETS,
            ApiKeys.OFFSET_FOR_LEADER_EPOCH)) {
      response.apiKeys().add(ApiVersionsResponse.toApiVersion(key));
    }
    response.apiKeys().find(ApiKeys.FETCH.id).setMaxVersion(maxFetchVersion);
    return response;
  }
}
