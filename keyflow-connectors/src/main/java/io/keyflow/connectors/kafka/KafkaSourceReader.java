package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Reads splits with a {@link TopicFetcher}. Only a request for end offsets, which source tasks do
 * not make, waits for a broker. It does not use {@code KafkaConsumer}, which allocates several
 * objects per record. See journal/kafka-source.md.
 *
 * <p>Thread ownership: see {@link SourceReader}.
 */
final class KafkaSourceReader implements SourceReader {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final String topicName;
  private final Map<String, Object> clientProperties;
  private final ConsumerConfig config;
  private final TopicFetcher fetcher;
  private final LossDiagnosis diagnosis;
  private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();
  private List<PartitionState> partitions = List.of();
  private @Nullable TopicClient topic;

  KafkaSourceReader(String topicName, Map<String, Object> clientProperties, ConsumerConfig config) {
    this.topicName = topicName;
    this.clientProperties = clientProperties;
    this.config = config;
    fetcher = new TopicFetcher(topicName, config);
    diagnosis = new LossDiagnosis(topicName, () -> new KafkaPositionVerifier(topicName, config));
  }

  @Override
  public void assignSplits(List<SplitPosition> splits) throws IOException {
    resumeSplits(splits.stream().map(ResumePosition::of).toList());
  }

  @Override
  public void resumeSplits(List<ResumePosition> splits) throws IOException {
    List<PartitionState> newPartitions = new ArrayList<>();
    for (ResumePosition split : splits) {
      newPartitions.add(
          new PartitionState(
              TopicClient.parseSplitId(topicName, split.position().splitId()),
              newPartitions.size(),
              split));
    }
    replacePartitions(newPartitions);
    if (!partitions.isEmpty()) {
      fetcher.startFetches();
      fetcher.startLeaderConfirmation();
    }
  }

  @Override
  public int poll(Duration timeout, RecordHandler handler) throws IOException {
    long remainingNanos = isWakeUpRequested.get() ? 0 : timeout.toNanos();
    long deadlineNanos = System.nanoTime() + remainingNanos;
    boolean wasValidating = isValidating();
    do {
      fetchBatches(Math.ceilDiv(remainingNanos, NANOS_PER_MILLI));
      diagnosis.updatePartitions(partitions);
      remainingNanos = deadlineNanos - System.nanoTime();
    } while (!isWakeUpRequested.getAndSet(false)
        && !fetcher.hasBatches()
        && remainingNanos > 0
        && !(wasValidating && !isValidating()) // A recovery waits for the confirmed lags.
        && !Thread.currentThread().isInterrupted());
    int recordCount = fetcher.deliverRecords(handler);
    for (int index = 0; recordCount == 0 && index < partitions.size(); index++) {
      IOException failure = getSplitFailure(index);
      if (failure != null) {
        throw failure;
      }
    }
    return recordCount;
  }

  @Override
  public long getPosition(int splitIndex) {
    return partitions.get(splitIndex).getPosition();
  }

  @Override
  public ResumePosition getResumePosition(int splitIndex) {
    return partitions.get(splitIndex).getResumePosition();
  }

  @Override
  public @Nullable IOException getSplitFailure(int splitIndex) {
    return partitions.get(splitIndex).getFailure();
  }

  @Override
  public long[] fetchEndOffsets() throws IOException {
    return fetchLatestOffsets(IsolationLevel.READ_COMMITTED);
  }

  @Override
  public long[] fetchWrittenEndOffsets() throws IOException {
    // In this order, a transaction that commits between the requests needs no scan.
    long[] ends = fetchLatestOffsets(IsolationLevel.READ_UNCOMMITTED);
    if (IntStream.range(0, ends.length).allMatch(index -> getPosition(index) >= ends[index])) {
      return ends;
    }
    long[] stableEnds = fetchEndOffsets();
    int[] unstableIndexes =
        IntStream.range(0, ends.length).filter(index -> stableEnds[index] < ends[index]).toArray();
    if (unstableIndexes.length == 0) {
      return ends;
    }
    try (var inspector = new PartitionInspector(topicName, config)) {
      int[] epochs = fetcher.fetchLeaderEpochs(partitions);
      for (int index : unstableIndexes) {
        var leader = inspector.findLeader(partitions.get(index).getPartition(), epochs[index]);
        ends[index] = inspector.findCommittedEnd(leader, stableEnds[index], ends[index]);
      }
      return ends;
    } catch (KafkaException e) {
      throw requireNonNull(topic).convertFailure("inspect the open transactions of", e);
    }
  }

  private long[] fetchLatestOffsets(IsolationLevel isolationLevel) throws IOException {
    if (partitions.isEmpty()) {
      return new long[0];
    }
    if (topic == null) {
      topic = new TopicClient(topicName, clientProperties);
    }
    try {
      return listConfirmedOffsets(topic, isolationLevel);
    } catch (IOException e) {
      // The next client has no backoff, and may get its metadata from another broker.
      try (TopicClient _ = topic) {
        topic = null;
        throw e;
      }
    }
  }

  private long[] listConfirmedOffsets(TopicClient client, IsolationLevel isolationLevel)
      throws IOException {
    var topicId = client.describeTopic().topicId();
    for (PartitionState partition : partitions) {
      SplitPosition position = partition.getResumePosition().position();
      if (TopicIdentity.isOtherTopic(position.identity(), topicId)) {
        throw new SplitUnavailableException(
            "Cannot read Kafka partition %s: the topic ID is %s, expected %s"
                .formatted(position.splitId(), topicId, position.identity()));
      }
    }
    List<ListOffsetsResultInfo> ends =
        client.listOffsets(
            partitions.stream().map(PartitionState::getPartition).toList(),
            OffsetSpec.latest(),
            isolationLevel);
    try {
      checkLeaderEpochs(ends);
    } catch (KafkaException e) {
      throw client.convertFailure("confirm the end offsets of", e);
    }
    return ends.stream().mapToLong(ListOffsetsResultInfo::offset).toArray();
  }

  private void checkLeaderEpochs(List<ListOffsetsResultInfo> ends) {
    int[] presentEpochs = fetcher.fetchLeaderEpochs(partitions);
    for (int index = 0; index < presentEpochs.length; index++) {
      if (ends.get(index).leaderEpoch().orElse(Integer.MAX_VALUE) < presentEpochs[index]) {
        throw new KafkaException(
            "a deposed leader has answered for partition " + partitions.get(index).getPartition());
      }
    }
  }

  @Override
  public long estimateLagRecords(int splitIndex) {
    return partitions.get(splitIndex).estimateLagRecords(fetcher.getMaxLagAgeNanos());
  }

  @Override
  public long getLagAgeNanos(int splitIndex) {
    return partitions.get(splitIndex).getLagAgeNanos();
  }

  @Override
  public long getKnownEndOffset(int splitIndex) {
    PartitionState partition = partitions.get(splitIndex);
    return partition.wasLeaderConfirmed() ? partition.getHighWatermark() : -1;
  }

  @Override
  public long getLastCompactedOffset(int splitIndex) {
    return partitions.get(splitIndex).getLastCompactedOffset();
  }

  @Override
  public void limitPollSize(long maxBytes) {
    fetcher.limitDeliverySize(maxBytes);
  }

  @Override
  public void alignDeliveries(long delayNanos, long periodNanos) {
    fetcher.getSchedule().alignDeliveries(System.nanoTime() + delayNanos, periodNanos);
  }

  @Override
  public boolean isDeliveringOnSchedule() {
    return fetcher.isDeliveringOnSchedule();
  }

  @Override
  public void refreshLag() {
    fetcher.refreshEndOffsets();
  }

  @Override
  public boolean maintainConnections() {
    if (!partitions.isEmpty()) {
      replacePartitions(List.of());
    }
    fetcher.maintainConnections();
    return true;
  }

  @Override
  public void wakeUp() {
    isWakeUpRequested.set(true);
    fetcher.wakeUp();
  }

  @Override
  public void close() {
    try (TopicClient _ = topic;
        diagnosis) {
      fetcher.close();
    }
  }

  private void replacePartitions(List<PartitionState> newPartitions) {
    partitions = newPartitions;
    diagnosis.cancelChecks();
    fetcher.assignPartitions(partitions);
  }

  private boolean isValidating() {
    for (PartitionState partition : partitions) {
      if (partition.getValidation() != PartitionState.Validation.COMPLETE
          || !partition.wasLeaderConfirmed()) {
        return true;
      }
    }
    return false;
  }

  private void fetchBatches(long timeoutMillis) throws IOException {
    try {
      fetcher.fetchBatches(timeoutMillis);
    } catch (KafkaException e) {
      throw KafkaFailures.convertFailure(
          "read",
          topicName,
          String.valueOf(clientProperties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)),
          e);
    }
  }
}
