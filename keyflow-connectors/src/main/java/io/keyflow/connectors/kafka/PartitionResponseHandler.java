package io.keyflow.connectors.kafka;

import io.keyflow.connectors.kafka.PartitionState.Validation;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Applies one partition's part of a fetch response: it validates the position, and then accepts the
 * batches. Whatever fails affects that partition only.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class PartitionResponseHandler {
  private final BrokerConnections connections;
  private final long retryBackoffMillis;
  private final RecordSampler sampler = new RecordSampler();

  PartitionResponseHandler(BrokerConnections connections, long retryBackoffMillis) {
    this.connections = connections;
    this.retryBackoffMillis = retryBackoffMillis;
  }

  /**
   * Appends the accepted batches to {@code output}.
   *
   * @param readNanos the earliest time at which the broker can have read its log
   * @param followsRecords whether an earlier partition of the response has records. Only the first
   *     such partition may exceed the size limits.
   */
  void handleResponse(
      PartitionState partition,
      FetchResponseData.PartitionData data,
      Node broker,
      long readNanos,
      boolean followsRecords,
      Queue<FetchQueue.Batch> output) {
    if (data.errorCode() != Errors.NONE.code()) {
      handleError(partition, Errors.forCode(data.errorCode()), broker);
    } else if (FetchResponse.isDivergingEpoch(data)) {
      startDiagnosis(partition);
    } else if (FetchResponse.isPreferredReplica(data)) {
      if (partition.getValidation() == Validation.COMPLETE) { // A redirect reads no log.
        partition.recordHighWatermark(data.highWatermark(), readNanos);
      }
      partition.getReplicas().selectFollower(data.preferredReadReplica());
    } else {
      try {
        handleBatches(partition, data, readNanos, followsRecords, output);
      } catch (KafkaException e) {
        if (partition.getValidation() == Validation.RECORD) {
          partition.setValidation(Validation.EPOCH); // The corrupt batch may precede the position.
          return;
        }
        retryFetch(partition);
        partition.getHealth().recordFailure(describeBroker(broker) + ": " + e.getMessage(), e);
      }
    }
  }

  void handleError(PartitionState partition, Errors error, Node broker) {
    boolean isOutOfRange = error == Errors.OFFSET_OUT_OF_RANGE;
    if ((isOutOfRange || error == Errors.CORRUPT_MESSAGE)
        && partition.getValidation() == Validation.RECORD) {
      partition.setValidation(Validation.EPOCH);
      return;
    }
    if (KafkaFailures.mayBeRemoteReadError(error)
        && partition.getValidation() == Validation.RECORD) {
      // The diagnosis tells whether only the record before the position is unreadable.
      partition.getReplicas().returnToLeader();
      partition.startDiagnosis(describeError(partition, error, broker));
      return;
    }
    // A follower also returns this error for an epoch that it does not know.
    if (isOutOfRange
        && (!partition.getReplicas().isReadingFromFollower()
            || partition.getValidation() == Validation.EPOCH)) {
      startDiagnosis(partition);
      return;
    }
    retryFetch(partition);
    String cause = describeError(partition, error, broker);
    if (isOutOfRange
        || (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE)) {
      connections.getMetadata().requestUpdate(false);
      partition.getHealth().recordDelay(cause);
    } else {
      partition.getHealth().recordFailure(cause, null);
    }
    if (error == Errors.UNKNOWN_LEADER_EPOCH && partition.getHealth().hasFailed()) {
      connections.forgetLeaderEpochs();
    }
  }

  void retryFetch(PartitionState partition) {
    partition.restartValidation();
    partition.getReplicas().delayFetch(retryBackoffMillis);
  }

  static String describeBroker(Node broker) {
    return "broker " + broker.id() + " at " + broker.host() + ":" + broker.port();
  }

  private static String describeError(PartitionState partition, Errors error, Node broker) {
    return "%s returned %s for partition %s: %s"
        .formatted(describeBroker(broker), error, partition.getPartition(), error.message());
  }

  private void handleBatches(
      PartitionState partition,
      FetchResponseData.PartitionData data,
      long readNanos,
      boolean followsRecords,
      Queue<FetchQueue.Batch> output) {
    boolean hasBytes = FetchResponse.recordsSize(data) > 0;
    List<FetchedBatch> batches = hasBytes ? FetchedBatch.listBatches(data) : List.of();
    if (hasBytes && batches.isEmpty()) {
      throw new KafkaException("the response has no complete batch");
    }
    if (partition.getValidation() == Validation.RECORD
        && !validateLastRecord(partition, data, batches, followsRecords)) {
      return;
    }
    if (partition.hasOmittedEpoch()) {
      startDiagnosis(partition);
      return;
    }
    partition.recordSuccess(hasBytes);
    partition.recordHighWatermark(data.highWatermark(), readNanos);
    if (hasBytes) {
      var filter = new TransactionFilter(data.abortedTransactions());
      for (FetchedBatch batch : batches) {
        output.add(new FetchQueue.Batch(partition, batch, filter));
        partition.recordBatch(batch.header());
      }
    }
  }

  /** Returns whether {@code batches} continue the position, and otherwise selects the next step. */
  private boolean validateLastRecord(
      PartitionState partition,
      FetchResponseData.PartitionData data,
      List<FetchedBatch> batches,
      boolean followsRecords) {
    LogFingerprint fingerprint = partition.getFingerprint();
    long lastOffset = partition.getPosition() - 1;
    FetchedBatch lastBatch = RecordSampler.findBatch(batches, lastOffset).orElse(null);
    if (sampler.isRecordReplaced(fingerprint.lastRecord(), batches)) {
      startDiagnosis(partition);
    } else if (lastBatch == null) {
      if (data.highWatermark() <= lastOffset) {
        startDiagnosis(partition);
      } else if (!batches.isEmpty() || !followsRecords) {
        partition.setValidation(Validation.EPOCH);
      } // Otherwise earlier partitions may have filled the response, so the fetch is repeated.
    } else if (fingerprint.epochs().isEmpty()) {
      learnFingerprint(partition, lastBatch);
      return true;
    } else if (fingerprint.epochs().getLast().epoch()
        == lastBatch.header().partitionLeaderEpoch()) {
      return true;
    } else {
      startDiagnosis(partition);
    }
    return false;
  }

  /** Protects a position that has no fingerprint, even if no further record arrives. */
  private void learnFingerprint(PartitionState partition, FetchedBatch batch) {
    long lastOffset = partition.getPosition() - 1;
    if (batch.header() instanceof DefaultRecordBatch header && header.baseOffset() <= lastOffset) {
      partition.recordEpoch(header.partitionLeaderEpoch(), header.baseOffset());
    }
    sampler
        .findChecksum(List.of(batch), lastOffset)
        .ifPresent(checksum -> partition.recordLastRecord(lastOffset, checksum));
  }

  private static void startDiagnosis(PartitionState partition) {
    partition.getReplicas().returnToLeader();
    partition.startDiagnosis("the broker's log does not match the records that were read");
  }
}
