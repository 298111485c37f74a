package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * Blocking requests to a partition's leader, for what Kafka's admin client cannot ask. Each throws
 * a {@code KafkaException} if the leader has changed meanwhile.
 *
 * <p>Thread ownership: one thread at a time, which is never a source task's.
 */
final class PartitionInspector implements AutoCloseable {
  private static final int SCAN_FETCH_BYTES = 1 << 20;
  private static final int MAX_SCAN_FETCH_COUNT = 16;
  private static final long POLL_MILLIS = 20;
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long ALL_BROKERS_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** A partition's leader. {@code epoch} is -1 if the broker reports none. */
  record Leader(TopicPartition partition, Uuid topicId, Node broker, int epoch) {}

  private final BrokerConnections connections;
  private final long timeoutNanos;

  PartitionInspector(String topicName, ConsumerConfig config) {
    connections = new BrokerConnections(topicName, config);
    timeoutNanos = MILLISECONDS.toNanos(config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG));
  }

  Uuid fetchTopicId() {
    Metadata metadata = connections.getMetadata();
    waitUntil(
        () -> {
          connections.probeMetadata(PROBE_INTERVAL_NANOS);
          return metadata.lastSuccessfulUpdate() > 0;
        });
    Uuid topicId = connections.getTopicId();
    if (topicId == null) {
      throw new UnknownTopicOrPartitionException();
    }
    return topicId;
  }

  /** Returns whether the topic has {@code partition}. Requires {@link #fetchTopicId}. */
  boolean hasPartition(TopicPartition partition) {
    return connections.getMetadata().fetch().partition(partition) != null;
  }

  /**
   * Returns the leader. If its epoch is below {@code minEpoch}, which was already read, all brokers
   * are asked first: the metadata may be that of a deposed leader, whose log looks truncated.
   */
  Leader findLeader(TopicPartition partition, int minEpoch) {
    Uuid topicId = fetchTopicId();
    Metadata metadata = connections.getMetadata();
    BooleanSupplier isCurrent =
        () -> metadata.currentLeader(partition).epoch.orElse(minEpoch) >= minEpoch;
    if (!isCurrent.getAsBoolean()) {
      metadata.fetch().nodes().forEach(_ -> connections.probeMetadata(0));
      long deadlineNanos =
          System.nanoTime() + Math.min(ALL_BROKERS_TIMEOUT_NANOS, timeoutNanos / 2);
      waitUntil(() -> isCurrent.getAsBoolean() || System.nanoTime() - deadlineNanos > 0);
    }
    Metadata.LeaderAndEpoch leader = metadata.currentLeader(partition);
    return new Leader(
        partition,
        topicId,
        leader.leader.orElseThrow(
            () -> new LeaderNotAvailableException("partition " + partition + " has no leader")),
        leader.epoch.orElse(RecordBatch.NO_PARTITION_LEADER_EPOCH));
  }

  long fetchStartOffset(Leader leader) {
    return listOffset(leader, ListOffsetsRequest.EARLIEST_TIMESTAMP);
  }

  /** Returns whether only tiered storage has {@code offset}, which must not be deleted. */
  boolean isOffsetRemote(Leader leader, long offset) {
    try {
      return offset < listOffset(leader, ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP);
    } catch (UnsupportedVersionException _) {
      return false; // The broker predates tiered storage.
    }
  }

  /** A new leader refuses this request until its high watermark has reached the previous one. */
  long fetchHighWatermark(Leader leader) {
    return listOffset(leader, ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  /**
   * Returns the first offset whose timestamp is at least {@code timeMillis}, or -1. It can be that
   * of a transaction's marker or of an aborted record.
   */
  long fetchIndexedOffset(Leader leader, long timeMillis) {
    return listOffset(leader, timeMillis);
  }

  /**
   * Returns the end of the greatest epoch up to {@code epoch} in the leader's log. Returns empty if
   * {@code epoch} is after all of them, or if the broker is older than Kafka 2.3.
   */
  Optional<EpochEndOffset> fetchEpochEnd(Leader leader, int epoch) {
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(
        new OffsetForLeaderTopic()
            .setTopic(leader.partition().topic())
            .setPartitions(
                List.of(
                    new OffsetForLeaderPartition()
                        .setPartition(leader.partition().partition())
                        .setCurrentLeaderEpoch(leader.epoch())
                        .setLeaderEpoch(epoch))));
    try {
      EpochEndOffset end =
          sendRequest(
              leader,
              OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
              response ->
                  ((OffsetsForLeaderEpochResponse) response)
                      .data()
                      .topics()
                      .iterator()
                      .next()
                      .partitions()
                      .getFirst());
      Errors.forCode(end.errorCode()).maybeThrow();
      return Optional.of(end).filter(_ -> end.endOffset() >= 0);
    } catch (UnsupportedVersionException _) {
      return Optional.empty();
    }
  }

  /** Applies {@code inspection} to the first batch at or after {@code offset}, if there is one. */
  <T> T inspectBatch(Leader leader, long offset, Function<List<FetchedBatch>, T> inspection) {
    return inspectBatches(leader, offset, /* maxBytes= */ 1, inspection);
  }

  /**
   * Returns an offset from {@code stableOffset} to {@code highWatermark} from which all records
   * belong to open or aborted transactions.
   */
  long findCommittedEnd(Leader leader, long stableOffset, long highWatermark) {
    long[] committedEnd = {stableOffset};
    Set<Long> openProducerIds = new HashSet<>();
    long offset = stableOffset;
    for (int count = 0; count < MAX_SCAN_FETCH_COUNT && offset < highWatermark; count++) {
      long fetchOffset = offset;
      offset =
          inspectBatches(
              leader,
              fetchOffset,
              SCAN_FETCH_BYTES,
              batches -> {
                long nextOffset = fetchOffset;
                for (int index = 0; index < batches.size() && nextOffset < highWatermark; index++) {
                  RecordBatch header = batches.get(index).header();
                  nextOffset = header.nextOffset();
                  if (!header.isTransactional()) {
                    committedEnd[0] = nextOffset;
                  } else if (!header.isControlBatch()) {
                    openProducerIds.add(header.producerId());
                  } else if (openProducerIds.remove(header.producerId())
                      && !TransactionFilter.isAbortMarker(header)) {
                    committedEnd[0] = nextOffset;
                  }
                }
                return nextOffset;
              });
    }
    return offset < highWatermark ? highWatermark : committedEnd[0];
  }

  /** The batches include uncommitted ones. */
  <T> T inspectBatches(
      Leader leader, long offset, int maxBytes, Function<List<FetchedBatch>, T> inspection) {
    return inspectFetch(
        leader,
        offset,
        maxBytes,
        IsolationLevel.READ_UNCOMMITTED,
        data -> inspection.apply(FetchedBatch.listBatches(data)));
  }

  /** The response's records are valid only during {@code inspection}. */
  <T> T inspectFetch(
      Leader leader,
      long offset,
      int maxBytes,
      IsolationLevel isolation,
      Function<FetchResponseData.PartitionData, T> inspection) {
    var fetch =
        new FetchRequest.PartitionData(
            leader.topicId(),
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            maxBytes,
            Optional.of(leader.epoch()).filter(epoch -> epoch >= 0));
    return sendRequest(
        leader,
        FetchRequest.Builder.forConsumer(
                TopicFetcher.getMaxFetchVersion(leader.topicId()),
                /* maxWait= */ 0,
                /* minBytes= */ 0,
                Map.of(leader.partition(), fetch))
            .isolationLevel(isolation),
        response -> {
          var body = (FetchResponse) response;
          body.error().maybeThrow();
          if (body.data().responses().isEmpty()) {
            throw new ThrottlingQuotaExceededException(
                body.throttleTimeMs(), "the client's fetch quota is exceeded");
          }
          FetchResponseData.PartitionData data =
              body.data().responses().getFirst().partitions().getFirst();
          Errors.forCode(data.errorCode()).maybeThrow();
          return inspection.apply(data);
        });
  }

  @Override
  public void close() {
    connections.close();
  }

  private long listOffset(Leader leader, long timestamp) {
    var target =
        new ListOffsetsPartition()
            .setPartitionIndex(leader.partition().partition())
            .setCurrentLeaderEpoch(leader.epoch())
            .setTimestamp(timestamp);
    var result =
        sendRequest(
            leader,
            ListOffsetsRequest.Builder.forConsumer(
                    /* requireTimestamp= */ timestamp >= 0,
                    IsolationLevel.READ_UNCOMMITTED,
                    /* requireMaxTimestamp= */ false,
                    /* requireEarliestLocalTimestamp= */ timestamp
                        == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP,
                    /* requireTieredStorageTimestamp= */ false,
                    /* requireEarliestPendingUploadTimestamp= */ false)
                .setTargetTimes(
                    ListOffsetsRequest.toListOffsetsTopics(Map.of(leader.partition(), target))),
            response ->
                ((ListOffsetsResponse) response).topics().getFirst().partitions().getFirst());
    Errors.forCode(result.errorCode()).maybeThrow();
    return result.offset();
  }

  private <T> T sendRequest(
      Leader leader, AbstractRequest.Builder<?> request, Function<AbstractResponse, T> parser) {
    waitUntil(() -> connections.prepareConnection(leader.broker()));
    connections.sendRequest(leader.broker(), connections.encodeRequest(leader.broker(), request));
    List<T> results = new ArrayList<>();
    while (results.isEmpty()) { // The request ends after its timeout.
      checkInterrupt();
      connections.pollResponses(
          POLL_MILLIS,
          (brokerId, response, buffer) ->
              results.add(parseResponse(brokerId, response, buffer, parser)));
    }
    return results.getFirst();
  }

  private <T> T parseResponse(
      String brokerId,
      @Nullable AbstractResponse response,
      ByteBuffer buffer,
      Function<AbstractResponse, T> parser) {
    try {
      if (response == null) {
        throw new DisconnectException("broker " + brokerId + " did not reply");
      }
      return parser.apply(response);
    } finally {
      connections.releaseBuffer(buffer);
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    while (!condition.getAsBoolean()) {
      checkInterrupt();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException();
      }
      connections.pollResponses(POLL_MILLIS, (_, _, buffer) -> connections.releaseBuffer(buffer));
    }
  }

  private static void checkInterrupt() {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptException("Interrupted while waiting for a broker");
    }
  }
}
