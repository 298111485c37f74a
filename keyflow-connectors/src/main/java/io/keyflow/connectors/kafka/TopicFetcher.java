package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.api.connector.RecordHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.consumer.internals.FetchConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the assigned partitions of one topic, with one request in flight per broker. The next
 * request is sent before a response is decoded, so the broker and the reader work concurrently.
 *
 * <p>Invariant: no record of a recreated topic is fetched. Requests are sent only while the
 * metadata has the expected topic ID, and they address the topic by that ID.
 *
 * <p>Thread ownership: confined to the reader's thread, except for {@link #wakeUp}.
 */
final class TopicFetcher implements AutoCloseable {
  private static final short LAST_VERSION_WITHOUT_TOPIC_ID = 12;
  private static final short FIRST_VERSION_WITH_LAST_FETCHED_EPOCH = 12;
  private static final int MAX_QUEUED_RESPONSES_PER_BROKER = 2;

  /** While all partitions are idle, a fetch waits this long, but returns at the first record. */
  private static final int IDLE_WAIT_MILLIS = 500;

  /** The end of a backoff causes no I/O event. */
  private static final long BACKOFF_CHECK_INTERVAL_MILLIS = 20;

  private static final long LAG_TIMEOUT_MILLIS = 3000;

  private record Request(Map<Integer, PartitionState> partitions, boolean isIdle, long sendNanos) {}

  private final String topicName;
  private final FetchConfig config;
  private final long retryBackoffMillis;
  private final int idleWaitMillis;
  private final BrokerConnections connections;
  private final Metadata metadata;
  private final FetchQueue queue;
  private final Map<String, Request> requestsByBroker = new HashMap<>();

  /**
   * In request order. A broker fills its response in that order and exceeds the size limits only
   * for the first batch, so a partition that has received records moves to the end.
   */
  private final SequencedSet<PartitionState> partitions = new LinkedHashSet<>();

  private @Nullable KafkaException partitionFailure;

  TopicFetcher(String topicName, ConsumerConfig consumerConfig) {
    this.topicName = topicName;
    config = new FetchConfig(consumerConfig);
    retryBackoffMillis = consumerConfig.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG);
    int timeoutMillis = consumerConfig.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    idleWaitMillis = Math.max(config.maxWaitMs, Math.min(IDLE_WAIT_MILLIS, timeoutMillis / 2));
    connections = new BrokerConnections(topicName, consumerConfig);
    metadata = connections.getMetadata();
    queue = new FetchQueue(config.checkCrcs, connections::releaseBuffer);
  }

  /** Replaces the assignment. Responses for the previous one are discarded when they arrive. */
  void assignPartitions(List<PartitionState> newPartitions) {
    partitions.clear();
    partitions.addAll(newPartitions);
    partitionFailure = null;
    queue.clear();
    for (var request : Map.copyOf(requestsByBroker).entrySet()) {
      // A broker answers in order, and a new connection is faster than the rest of an idle wait.
      if (request.getValue().isIdle()) {
        cancelRequest(request.getKey());
      }
    }
  }

  /** Returns the topic's ID in the latest metadata, or null if that does not have the topic. */
  @Nullable Uuid getTopicId() {
    return metadata.fetch().partitionCountForTopic(topicName) == null
        ? null
        : metadata.topicIds().getOrDefault(topicName, Uuid.ZERO_UUID);
  }

  /** Requests metadata, and waits up to {@code timeoutMillis} for any response. */
  void refreshMetadata(long timeoutMillis) {
    metadata.requestUpdate(false);
    pollResponses(timeoutMillis);
  }

  /**
   * Sends fetches and receives responses. Waits up to {@code timeoutMillis} if no batch is queued.
   * The failure of a partition is thrown once the batches before it are delivered.
   */
  void fetchBatches(Uuid topicId, long timeoutMillis) {
    if (queue.isEmpty() && partitionFailure == null) {
      boolean areAllFetching = sendRequests(topicId);
      pollResponses(
          areAllFetching ? timeoutMillis : Math.min(timeoutMillis, BACKOFF_CHECK_INTERVAL_MILLIS));
    }
    KafkaException failure = partitionFailure;
    if (failure == null && !queue.isEmpty()) {
      sendRequests(topicId);
      if (connections.isPollDue()) {
        pollResponses(0);
      }
    } else if (failure != null && queue.isEmpty()) {
      partitionFailure = null;
      throw failure;
    }
  }

  /**
   * Returns the age at which a lag of 0 becomes unknown. A response confirms the time of its
   * request, so the age reaches twice {@code fetch.max.wait.ms} even with a healthy broker.
   */
  long getMaxLagAgeNanos() {
    return MILLISECONDS.toNanos(LAG_TIMEOUT_MILLIS + 2L * config.maxWaitMs);
  }

  boolean hasBatches() {
    return !queue.isEmpty();
  }

  /** Delivers up to {@code max.poll.records} queued records and returns their count. */
  int deliverRecords(RecordHandler handler) throws IOException {
    try {
      return queue.deliverRecords(handler, config.maxPollRecords);
    } catch (IOException e) {
      discardFetches();
      throw e;
    }
  }

  void wakeUp() {
    connections.wakeUp();
  }

  @Override
  public void close() {
    queue.clear();
    connections.close();
  }

  /** Returns whether every partition now has a request in flight. */
  private boolean sendRequests(Uuid topicId) {
    boolean areAllIdle = true;
    boolean areAllFetching = true;
    Map<Node, Map<Integer, PartitionState>> partitionsByBroker = new HashMap<>();
    for (PartitionState partition : partitions) {
      areAllIdle &= partition.isIdle();
      if (partition.isFetching()) {
        continue;
      }
      Node broker = partition.selectBroker(metadata);
      if (broker == null) {
        areAllFetching = false;
      } else {
        partitionsByBroker
            .computeIfAbsent(broker, _ -> new LinkedHashMap<>())
            .put(partition.getPartition().partition(), partition);
      }
    }
    for (var entry : partitionsByBroker.entrySet()) {
      Node broker = entry.getKey();
      if (connections.hasConnectionFailed(broker)) {
        // A follower that has failed can remain in the metadata, so the leader must choose again.
        entry.getValue().values().forEach(PartitionState::returnToLeader);
      }
      if (!requestsByBroker.containsKey(broker.idString())
          && queue.countResponses(broker.idString()) < MAX_QUEUED_RESPONSES_PER_BROKER
          && connections.prepareConnection(broker)) {
        sendRequest(broker, topicId, new Request(entry.getValue(), areAllIdle, System.nanoTime()));
      } else {
        areAllFetching = false;
      }
    }
    return areAllFetching;
  }

  private void sendRequest(Node broker, Uuid topicId, Request request) {
    Map<TopicPartition, FetchRequest.PartitionData> fetches = new LinkedHashMap<>();
    boolean canValidateEpoch =
        connections.getMaxFetchVersion(broker) >= FIRST_VERSION_WITH_LAST_FETCHED_EPOCH;
    for (PartitionState partition : request.partitions().values()) {
      fetches.put(
          partition.getPartition(),
          partition.startFetch(topicId, config.fetchSize, canValidateEpoch));
    }
    requestsByBroker.put(broker.idString(), request);
    connections.sendRequest(
        broker,
        FetchRequest.Builder.forConsumer(
                topicId.equals(Uuid.ZERO_UUID)
                    ? LAST_VERSION_WITHOUT_TOPIC_ID
                    : ApiKeys.FETCH.latestVersion(),
                request.isIdle() ? idleWaitMillis : config.maxWaitMs,
                request.isIdle() ? 1 : config.minBytes,
                fetches)
            .isolationLevel(config.isolationLevel)
            .setMaxBytes(config.maxBytes)
            .rackId(config.clientRackId));
  }

  private void pollResponses(long timeoutMillis) {
    try {
      connections.pollResponses(timeoutMillis, this::handleResponse);
    } catch (KafkaException e) {
      discardFetches(); // Responses of the same poll may be lost.
      throw e;
    }
  }

  private void handleResponse(ClientResponse response, ByteBuffer buffer) {
    Request request = requireNonNull(requestsByBroker.remove(response.destination()));
    request.partitions().values().forEach(PartitionState::endFetch);
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    Queue<FetchQueue.Batch> batches = new ArrayDeque<>();
    // After a disconnection there is no body, and the client refreshes the metadata.
    if (response.responseBody() instanceof FetchResponse body) {
      body.error().maybeThrow();
      for (FetchResponseData.FetchableTopicResponse topic : body.data().responses()) {
        for (FetchResponseData.PartitionData data : topic.partitions()) {
          PartitionState partition = request.partitions().get(data.partitionIndex());
          if (partition != null && partitions.contains(partition)) {
            handlePartition(partition, data, request.sendNanos(), batches);
          }
        }
      }
    }
    queue.addResponse(response.destination(), buffer, batches);
  }

  private void handlePartition(
      PartitionState partition,
      FetchResponseData.PartitionData data,
      long requestNanos,
      Queue<FetchQueue.Batch> batches) {
    if (FetchResponse.isDivergingEpoch(data)) {
      reportMissingOffset(partition);
      return;
    }
    if (data.errorCode() != Errors.NONE.code()) {
      handleError(partition, Errors.forCode(data.errorCode()));
      return;
    }
    partition.recordSuccess(data, requestNanos);
    if (FetchResponse.recordsSize(data) == 0) {
      return;
    }
    partitions.addLast(partition);
    int previousBatchCount = batches.size();
    var filter = new TransactionFilter(data.abortedTransactions());
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      batches.add(new FetchQueue.Batch(partition, batch, filter));
      partition.recordBatch(batch);
    }
    if (batches.size() == previousBatchCount) {
      partitionFailure =
          new KafkaException(
              "the response for partition %s has no complete batch"
                  .formatted(partition.getPartition()));
    }
  }

  private void handleError(PartitionState partition, Errors error) {
    if (error == Errors.OFFSET_OUT_OF_RANGE && !partition.isReadingFromFollower()) {
      reportMissingOffset(partition);
    } else if (error == Errors.OFFSET_OUT_OF_RANGE
        || (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE)) {
      metadata.requestUpdate(false);
      partition.delayFetch(retryBackoffMillis);
    } else {
      partition.returnToLeader();
      partitionFailure =
          new KafkaException(
              "the broker returned %s for partition %s: %s"
                  .formatted(error, partition.getPartition(), error.message()));
    }
  }

  private void reportMissingOffset(PartitionState partition) {
    partition.returnToLeader();
    partitionFailure =
        new OffsetOutOfRangeException(Map.of(partition.getPartition(), partition.getFetchOffset()));
  }

  private void discardFetches() {
    List.copyOf(requestsByBroker.keySet()).forEach(this::cancelRequest);
    queue.clear();
    partitions.forEach(PartitionState::rewindToPosition);
  }

  private void cancelRequest(String brokerId) {
    connections.closeConnection(brokerId);
    requireNonNull(requestsByBroker.remove(brokerId))
        .partitions()
        .values()
        .forEach(PartitionState::endFetch);
  }
}
