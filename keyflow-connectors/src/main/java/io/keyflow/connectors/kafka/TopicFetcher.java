package io.keyflow.connectors.kafka;

import static io.keyflow.connectors.kafka.PartitionResponseHandler.describeBroker;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.connectors.kafka.PartitionState.Validation;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.internals.FetchConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the assigned partitions of one topic, with one request of the assignment in flight per
 * broker. The next request is sent before a response is decoded, so the broker and the reader work
 * concurrently.
 *
 * <p>Invariants: no method waits for a particular broker. No record of a recreated topic is
 * fetched, because requests address the topic by an ID that the partition accepts.
 *
 * <p>Thread ownership: confined to the reader's thread, except for {@link #wakeUp}.
 */
final class TopicFetcher implements AutoCloseable {
  private static final short LAST_VERSION_WITHOUT_TOPIC_ID = 12;
  private static final short FIRST_VERSION_WITH_LAST_FETCHED_EPOCH = 12;
  private static final int MAX_QUEUED_RESPONSES_PER_BROKER = 2;

  /** While all partitions are idle, a fetch waits this long, but returns at the first record. */
  private static final int IDLE_WAIT_MILLIS = 500;

  /** The end of a backoff and an overdue response cause no I/O event. */
  private static final long CHECK_INTERVAL_MILLIS = 20;

  private static final int MIN_TIMED_FETCH_COUNT = 32;
  private static final int MIN_STEADY_FETCH_COUNT = 32;
  private static final long END_OFFSET_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MAX_POLL_MILLIS = 100;
  private static final long LAG_TIMEOUT_MILLIS = 3000;
  private static final long OVERSIZED_RESPONSE_BACKOFF_MILLIS = 5000;

  /** The time after a fetch's maximum wait from which its broker counts as silent. */
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(100);

  /** The same while batches are queued, when the reader itself may be the slow side. */
  private static final long BUSY_OVERDUE_NANOS = SECONDS.toNanos(1);

  private static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A new leader is found within this fraction of the time that Kafka took to elect it. */
  private static final int DELAY_PER_PROBE_INTERVAL = 32;

  /** Keeps the in-sync replicas current, and reveals an unclean election. */
  private static final long HEALTHY_PROBE_INTERVAL_NANOS = SECONDS.toNanos(5);

  /**
   * {@code broker} names one of the {@link ConnectionPairs}. {@code dueNanos} is the end of its
   * maximum wait.
   */
  private record Request(
      Node broker,
      Map<Integer, PartitionState> partitions,
      boolean isIdle,
      long sendNanos,
      long dueNanos) {}

  /** The fetch of a reader's only partition from its leader, valid until the metadata changes. */
  private record RepeatableFetch(
      Node broker,
      Map<Integer, PartitionState> partitions,
      int metadataVersion,
      FetchTemplate template) {}

  private final FetchConfig config;
  private final int idleWaitMillis;
  private final FetchSchedule schedule;
  private final BrokerConnections connections;
  private final Metadata metadata;
  private final LeaderConfirmer leaderConfirmer;
  private final FetchQueue queue;
  private final PartitionResponseHandler responseHandler;
  private final String bootstrapFailure;
  private final Map<String, Request> requestsByBroker = new HashMap<>();
  private final Map<Integer, Long> endOffsetRequestNanosByBroker = new HashMap<>();

  /**
   * In request order. A broker fills its response in that order and exceeds the size limits only
   * for the first batch, so a partition that has received records moves to the end.
   */
  private final SequencedSet<PartitionState> partitions = new LinkedHashSet<>();

  private @Nullable RepeatableFetch repeatable;
  private @Nullable KafkaException deferredFailure;

  /** The fetches since the last that was idle, validated a position or reached its minimum size. */
  private long timedFetchCount;

  /** Like {@link #timedFetchCount}, but a fetch of any size counts. */
  private long steadyFetchCount;

  private long lastPollNanos = System.nanoTime();
  private long lastCheckNanos = lastPollNanos;

  TopicFetcher(String topicName, ConsumerConfig consumerConfig) {
    config = new FetchConfig(consumerConfig);
    int timeoutMillis = consumerConfig.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    idleWaitMillis = Math.max(config.maxWaitMs, Math.min(IDLE_WAIT_MILLIS, timeoutMillis / 2));
    schedule = new FetchSchedule(config.maxWaitMs);
    connections = new BrokerConnections(topicName, consumerConfig);
    metadata = connections.getMetadata();
    leaderConfirmer = new LeaderConfirmer(connections);
    queue = new FetchQueue(config.checkCrcs, connections::releaseBuffer);
    responseHandler =
        new PartitionResponseHandler(
            connections, consumerConfig.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG));
    bootstrapFailure =
        "no broker at %s replies. Check that Kafka is running, and kafka.bootstrap.servers and kafka.security.protocol"
            .formatted(
                String.join(",", consumerConfig.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)));
  }

  static short getMaxFetchVersion(Uuid topicId) {
    return topicId.equals(Uuid.ZERO_UUID)
        ? LAST_VERSION_WITHOUT_TOPIC_ID
        : ApiKeys.FETCH.latestVersion();
  }

  /** Replaces the assignment. Responses for the previous one are discarded when they arrive. */
  void assignPartitions(List<PartitionState> newPartitions) {
    repeatable = null;
    partitions.clear();
    partitions.addAll(newPartitions);
    queue.clear();
    connections.getPairs().postponeConnects();
  }

  /** Lets the confirmation of the leaders overlap with the first fetches of an assignment. */
  void startLeaderConfirmation() {
    leaderConfirmer.probeFollowers(partitions);
  }

  /**
   * Waits until the metadata has the present leaders, and returns the epoch of each of {@code
   * requested}, or -1.
   */
  int[] fetchLeaderEpochs(List<PartitionState> requested) {
    long startNanos = System.nanoTime();
    List<PartitionState> remaining = new ArrayList<>(requested);
    while (true) {
      remaining.removeIf(
          partition ->
              connections.getTopicId() != null
                  && leaderConfirmer.findMetadataNanos(partition).orElse(startNanos - 1)
                          - startNanos
                      >= 0);
      if (remaining.isEmpty()) {
        return requested.stream()
            .mapToInt(
                partition -> metadata.currentLeader(partition.getPartition()).epoch.orElse(-1))
            .toArray();
      }
      if (System.nanoTime() - startNanos > getMaxLagAgeNanos()) {
        throw new TimeoutException(
            "no in-sync replica confirms the leader of partition "
                + remaining.getFirst().getPartition());
      }
      try {
        leaderConfirmer.probeFollowers(remaining);
        pollResponses(CHECK_INTERVAL_MILLIS);
      } catch (KafkaException e) {
        discardFetches();
        throw e;
      }
    }
  }

  /** Sends the first fetches, which then overlap with whatever precedes the first poll. */
  void startFetches() {
    try {
      sendRequests();
      pollResponses(0);
    } catch (KafkaException e) {
      discardFetches();
      deferredFailure = e;
    }
  }

  /** Performs the I/O of a reader that is not being polled. That time is not a broker's delay. */
  void refreshEndOffsets() {
    lastCheckNanos = System.nanoTime();
    startFetches();
  }

  /** Keeps the metadata current and the spare connections open, without fetching. */
  void maintainConnections() {
    try {
      pollResponses(0);
    } catch (KafkaException _) {
      discardFetches(); // A lasting failure recurs in the polls of the next assignment.
    }
  }

  /** Sends fetches and receives responses. Waits up to {@code timeoutMillis} if none is queued. */
  void fetchBatches(long timeoutMillis) {
    KafkaException failure = deferredFailure;
    if (failure != null) {
      deferredFailure = null;
      throw failure;
    }
    try {
      if (queue.isEmpty()) {
        boolean areAllFetching = sendRequests();
        pollResponses(
            Math.min(timeoutMillis, areAllFetching ? MAX_POLL_MILLIS : CHECK_INTERVAL_MILLIS));
      }
      if (!queue.isEmpty()) {
        sendRequests();
        if (connections.isPollDue()) {
          pollResponses(0);
        }
      }
    } catch (KafkaException e) {
      discardFetches(); // Responses of the same poll may be lost.
      throw e;
    }
  }

  /**
   * Returns the age at which a lag of 0 becomes unknown. A response with records confirms the time
   * of its request, so the age reaches twice {@code fetch.max.wait.ms} even with a healthy broker.
   */
  long getMaxLagAgeNanos() {
    return MILLISECONDS.toNanos(LAG_TIMEOUT_MILLIS + 2L * config.maxWaitMs);
  }

  /** Returns whether all partitions wait for fetches that will probably last until their end. */
  boolean isDeliveringOnSchedule() {
    for (PartitionState partition : partitions) {
      if (!partition.isFetching() || partition.getHealth().isDelayed()) {
        return false;
      }
    }
    return timedFetchCount >= MIN_TIMED_FETCH_COUNT && queue.isEmpty();
  }

  FetchSchedule getSchedule() {
    return schedule;
  }

  boolean hasBatches() {
    return !queue.isEmpty();
  }

  /** Delivers up to {@code max.poll.records} queued records and returns their count. */
  int deliverRecords(RecordHandler handler) {
    return queue.deliverRecords(handler, config.maxPollRecords);
  }

  void limitDeliverySize(long maxBytes) {
    queue.limitDeliverySize(maxBytes);
  }

  void wakeUp() {
    connections.wakeUp();
  }

  @Override
  public void close() {
    queue.clear();
    connections.close();
  }

  /** Returns whether every partition now has a request in flight, and is validated. */
  private boolean sendRequests() {
    if (repeatable != null && tryRepeatFetch(repeatable)) {
      return true;
    }
    repeatable = null;
    Uuid topicId = connections.getTopicId();
    if (topicId == null) {
      metadata.requestUpdate(false);
      String cause =
          metadata.lastSuccessfulUpdate() == 0 || metadata.fetch().isBootstrapConfigured()
              ? bootstrapFailure
              : "the topic does not exist";
      partitions.forEach(partition -> partition.getHealth().recordDelay(cause));
      return false;
    }
    boolean areAllIdle = true;
    boolean areAllFetching = true;
    Map<Node, Map<Integer, PartitionState>> partitionsByBroker = new HashMap<>();
    for (PartitionState partition : partitions) {
      areAllIdle &= partition.isIdle();
      areAllFetching &= partition.getValidation() == Validation.COMPLETE;
      if (partition.isFetching()) {
        continue;
      }
      Node broker = partition.selectBroker(metadata, topicId);
      if (broker == null) {
        areAllFetching = false;
      } else {
        partitionsByBroker
            .computeIfAbsent(broker, _ -> new LinkedHashMap<>())
            .put(partition.getPartition().partition(), partition);
      }
    }
    for (var entry : partitionsByBroker.entrySet()) {
      Node connection = selectConnection(entry.getKey(), entry.getValue());
      areAllFetching &= trySendRequest(connection, entry.getValue(), topicId, areAllIdle);
    }
    return areAllFetching;
  }

  /**
   * Changes to the spare connection if the other one is not ready, or waits for a fetch of an
   * earlier assignment. That could hide a broker's restart from partitions that are validated.
   */
  private Node selectConnection(Node broker, Map<Integer, PartitionState> candidates) {
    ConnectionPairs pairs = connections.getPairs();
    Node connection = pairs.getFetchConnection(broker);
    Request pending = requestsByBroker.get(connection.idString());
    boolean isUsable =
        pending == null
            ? pairs.isReady(connection)
            : partitions.containsAll(pending.partitions().values());
    if (isUsable
        || candidates.values().stream()
            .anyMatch(partition -> partition.getValidation() == Validation.COMPLETE)) {
      return connection;
    }
    Node spare = pairs.getSpareConnection(broker);
    if (pairs.isReady(spare) && !requestsByBroker.containsKey(spare.idString())) {
      pairs.swapConnections(broker);
      return spare;
    }
    if (pending != null && pending.isIdle()) {
      cancelRequest(pending); // A new connection is faster than the rest of an idle wait.
    }
    return connection;
  }

  private boolean trySendRequest(
      Node broker, Map<Integer, PartitionState> candidates, Uuid topicId, boolean areAllIdle) {
    Request pending = requestsByBroker.get(broker.idString());
    if (pending != null) {
      if (isOverdue(pending)) {
        recordSilence(broker, candidates);
      }
      return false;
    }
    if (connections.hasConnectionFailed(broker)) {
      for (PartitionState partition : candidates.values()) {
        // A follower that has failed can remain in the metadata, so the leader must choose again.
        partition.getReplicas().returnToLeader();
        partition.restartValidation();
      }
    }
    if (queue.countResponses(broker.idString()) >= MAX_QUEUED_RESPONSES_PER_BROKER) {
      requestEndOffsetsIfDue(broker, candidates);
      return false;
    }
    if (!connections.prepareConnection(broker)) {
      recordSilence(broker, candidates);
      return false;
    }
    for (PartitionState partition : candidates.values()) {
      if (partition.isFetchedAlone()) {
        sendRequest(
            broker, Map.of(partition.getPartition().partition(), partition), topicId, false);
        return false;
      }
    }
    sendRequest(broker, candidates, topicId, areAllIdle);
    return true;
  }

  private void requestEndOffsetsIfDue(Node broker, Map<Integer, PartitionState> candidates) {
    long nowNanos = System.nanoTime();
    Long lastNanos = endOffsetRequestNanosByBroker.get(broker.id());
    if ((lastNanos == null || nowNanos - lastNanos >= END_OFFSET_INTERVAL_NANOS)
        && candidates.values().iterator().next().getLagAgeNanos() >= END_OFFSET_INTERVAL_NANOS
        && connections.prepareConnection(broker)) {
      endOffsetRequestNanosByBroker.put(broker.id(), nowNanos);
      requestsByBroker.put(
          broker.idString(), new Request(broker, candidates, false, nowNanos, nowNanos));
      candidates.values().forEach(PartitionState::startRequest);
      connections.sendRequest(
          broker,
          connections.encodeRequest(broker, EndOffsetRequests.createRequest(candidates.values())));
    }
  }

  private void sendRequest(
      Node broker, Map<Integer, PartitionState> requested, Uuid topicId, boolean areAllIdle) {
    Map<TopicPartition, FetchRequest.PartitionData> fetches = new LinkedHashMap<>();
    boolean canValidateEpoch =
        connections.getMaxFetchVersion(broker) >= FIRST_VERSION_WITH_LAST_FETCHED_EPOCH;
    boolean isValidating = false;
    for (PartitionState partition : requested.values()) {
      isValidating |= partition.getValidation() != Validation.COMPLETE;
      fetches.put(
          partition.getPartition(), partition.startFetch(config.fetchSize, canValidateEpoch));
    }
    // A recovery waits for the first response, which confirms the position and the lag.
    boolean isIdle = areAllIdle && !isValidating;
    int waitMillis = startRequest(broker, requested, isValidating, isIdle);
    connections.sendRequest(
        broker, encodeFetch(broker, topicId, waitMillis, isIdle ? 1 : config.minBytes, fetches));
    if (steadyFetchCount >= MIN_STEADY_FETCH_COUNT
        && partitions.size() == 1
        && !partitions.getFirst().getReplicas().isReadingFromFollower()) {
      TopicPartition partition = partitions.getFirst().getPartition();
      FetchRequest.PartitionData sent = requireNonNull(fetches.get(partition));
      var template =
          new FetchTemplate(
              (wait, offset) -> {
                var data =
                    new FetchRequest.PartitionData(
                        topicId,
                        offset,
                        sent.logStartOffset,
                        sent.maxBytes,
                        sent.currentLeaderEpoch);
                return encodeFetch(broker, topicId, wait, config.minBytes, Map.of(partition, data));
              });
      repeatable = new RepeatableFetch(broker, requested, metadata.updateVersion(), template);
    }
  }

  /** Returns whether the partition now has a request in flight. */
  private boolean tryRepeatFetch(RepeatableFetch fetch) {
    PartitionState partition = partitions.getFirst();
    if (partition.getValidation() != Validation.COMPLETE
        || metadata.updateVersion() != fetch.metadataVersion()) {
      return false;
    }
    if (partition.isFetching()) {
      return true;
    }
    if (partition.isIdle()
        || partition.getReplicas().isReadingFromFollower()
        || queue.countResponses(fetch.broker().idString()) >= MAX_QUEUED_RESPONSES_PER_BROKER
        || connections.hasConnectionFailed(fetch.broker())
        || !connections.prepareConnection(fetch.broker())) {
      return false;
    }
    long offset = partition.startFetch(config.fetchSize, false).fetchOffset;
    int waitMillis = startRequest(fetch.broker(), fetch.partitions(), false, false);
    connections.sendRequest(fetch.broker(), fetch.template().fillRequest(waitMillis, offset));
    return true;
  }

  /** Registers a request, and returns its maximum wait in milliseconds. */
  private int startRequest(
      Node broker, Map<Integer, PartitionState> requested, boolean isValidating, boolean isIdle) {
    long nowNanos = System.nanoTime();
    int waitMillis =
        isValidating ? 0 : isIdle ? idleWaitMillis : schedule.computeWaitMillis(nowNanos);
    timedFetchCount = isValidating || isIdle ? 0 : timedFetchCount + 1;
    steadyFetchCount = isValidating || isIdle ? 0 : steadyFetchCount + 1;
    requestsByBroker.put(
        broker.idString(),
        new Request(
            broker, requested, isIdle, nowNanos, nowNanos + MILLISECONDS.toNanos(waitMillis)));
    return waitMillis;
  }

  private EncodedRequest encodeFetch(
      Node broker,
      Uuid topicId,
      int waitMillis,
      int minBytes,
      Map<TopicPartition, FetchRequest.PartitionData> fetches) {
    return connections.encodeRequest(
        broker,
        FetchRequest.Builder.forConsumer(getMaxFetchVersion(topicId), waitMillis, minBytes, fetches)
            .isolationLevel(config.isolationLevel)
            .setMaxBytes(config.maxBytes)
            .rackId(config.clientRackId));
  }

  private void pollResponses(long timeoutMillis) {
    connections.pollResponses(timeoutMillis, this::handleResponse);
    leaderConfirmer.confirmLeaders(partitions);
    lastPollNanos = System.nanoTime();
    long elapsedNanos = lastPollNanos - lastCheckNanos;
    if (elapsedNanos >= MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS)) {
      lastCheckNanos = lastPollNanos;
      checkDelays(Math.min(elapsedNanos, MILLISECONDS.toNanos(2 * MAX_POLL_MILLIS)));
    }
  }

  /** Looks for the new leaders of delayed partitions, and leaves a silent broker that has one. */
  private void checkDelays(long elapsedNanos) {
    for (Request request : List.copyOf(requestsByBroker.values())) {
      if (isOverdue(request)) {
        recordSilence(request.broker(), request.partitions());
        if (request.partitions().values().stream()
            .anyMatch(partition -> partition.getReplicas().hasLeaderChanged(metadata))) {
          cancelRequest(request);
        }
      }
    }
    long probeIntervalNanos = HEALTHY_PROBE_INTERVAL_NANOS;
    for (PartitionState partition : partitions) {
      PartitionHealth health = partition.getHealth();
      if (health.isDelayed()) {
        if (health.getDelayNanos() > 0) {
          probeIntervalNanos =
              Math.min(
                  probeIntervalNanos,
                  Math.clamp(
                      health.getDelayNanos() / DELAY_PER_PROBE_INTERVAL,
                      MIN_PROBE_INTERVAL_NANOS,
                      MAX_PROBE_INTERVAL_NANOS));
        }
        health.addWaitTime(elapsedNanos);
      }
    }
    connections.probeMetadata(probeIntervalNanos);
    connections.connectNextSpare();
  }

  private boolean isOverdue(Request request) {
    return lastPollNanos - request.dueNanos()
        > (queue.isEmpty() ? OVERDUE_NANOS : BUSY_OVERDUE_NANOS);
  }

  private void recordSilence(Node broker, Map<Integer, PartitionState> delayed) {
    if (connections.isThrottled(broker)) {
      String quota =
          describeBroker(broker)
              + " throttles this client, which exceeds its quota. Raise consumer_byte_rate or request_percentage for its user or kafka.client.id";
      delayed.values().forEach(partition -> partition.getHealth().recordThrottling(quota));
      return;
    }
    String cause =
        describeBroker(broker)
            + (connections.isReceiving(broker) ? " sends its response slowly" : " does not reply");
    delayed.values().forEach(partition -> partition.getHealth().recordDelay(cause));
  }

  private void handleResponse(
      String connectionId, @Nullable AbstractResponse response, ByteBuffer buffer) {
    Request request = requireNonNull(requestsByBroker.remove(connectionId));
    Map<Integer, PartitionState> current = request.partitions();
    for (PartitionState partition : request.partitions().values()) {
      if (!partition.endFetch() || !partitions.contains(partition)) {
        current = current.size() == request.partitions().size() ? new HashMap<>(current) : current;
        current.remove(partition.getPartition().partition());
      }
    }
    Queue<FetchQueue.Batch> batches = new ArrayDeque<>();
    if (response instanceof ListOffsetsResponse offsets) {
      EndOffsetRequests.applyResponse(offsets, current, request.sendNanos());
    } else if (!(response instanceof FetchResponse body)) {
      handleMissingResponse(request, current);
    } else if (body.error() != Errors.NONE) {
      for (PartitionState partition : current.values()) {
        responseHandler.handleError(partition, body.error(), request.broker());
      }
    } else {
      long readNanos = estimateReadNanos(request, body);
      boolean followsRecords = false;
      for (FetchResponseData.FetchableTopicResponse topic : body.data().responses()) {
        for (FetchResponseData.PartitionData data : topic.partitions()) {
          PartitionState partition = current.get(data.partitionIndex());
          boolean hasRecords = FetchResponse.recordsSize(data) > 0;
          if (partition != null) {
            responseHandler.handleResponse(
                partition, data, request.broker(), readNanos, followsRecords, batches);
            if (hasRecords) {
              partitions.addLast(partition);
            }
          }
          followsRecords |= hasRecords;
        }
      }
    }
    if (buffer.limit() >= config.minBytes) {
      timedFetchCount = 0;
    }
    queue.addResponse(connectionId, buffer, batches);
  }

  /** After a disconnection the client refreshes the metadata. */
  private void handleMissingResponse(Request request, Map<Integer, PartitionState> current) {
    current.values().forEach(responseHandler::retryFetch);
    recordSilence(request.broker(), current);
    String refusal = connections.getSizeRefusal();
    for (PartitionState partition : current.values()) {
      if (refusal != null && partition.isFetchedAlone()) {
        partition.getReplicas().delayFetch(OVERSIZED_RESPONSE_BACKOFF_MILLIS);
        partition
            .getHealth()
            .recordFailure(
                "for offset %d, %s. Raise kafka.fetch.max.bytes to that size"
                    .formatted(partition.getPosition(), refusal),
                null);
      } else if (refusal != null) {
        partition.requireOwnRequest();
      }
    }
  }

  /**
   * Returns the earliest time at which the broker can have read its log. A fetch that finds nothing
   * reads the log again at the end of its wait, if it was still pending at the previous poll.
   */
  private long estimateReadNanos(Request request, FetchResponse response) {
    for (FetchResponseData.FetchableTopicResponse topic : response.data().responses()) {
      for (FetchResponseData.PartitionData data : topic.partitions()) {
        if (FetchResponse.recordsSize(data) > 0
            || data.errorCode() != Errors.NONE.code()
            || FetchResponse.isPreferredReplica(data)) {
          return request.sendNanos();
        }
      }
    }
    return request.sendNanos()
        + Math.clamp(
            lastPollNanos - request.sendNanos(), 0, request.dueNanos() - request.sendNanos());
  }

  private void discardFetches() {
    List.copyOf(requestsByBroker.values()).forEach(this::cancelRequest);
    queue.clear();
    connections.releaseLostBuffers();
    partitions.forEach(PartitionState::rewindToPosition);
  }

  private void cancelRequest(Request request) {
    connections.closeConnection(request.broker().idString());
    requestsByBroker.remove(request.broker().idString());
    for (PartitionState partition : request.partitions().values()) {
      partition.endFetch();
      partition.restartValidation();
    }
  }
}
