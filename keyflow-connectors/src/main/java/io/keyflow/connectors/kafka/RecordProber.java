package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.format.TopicRecord;
import io.keyflow.connectors.kafka.RefusalFinder.ProbeResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.ApplicationRecoverableException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.TransactionAbortedException;
import org.apache.kafka.common.errors.UnsupportedCompressionTypeException;
import org.jspecify.annotations.Nullable;

/**
 * Sends records in transactions that it aborts, and tells from the producer's exceptions which of
 * them the broker has refused. A group must fit in one of the producer's batches.
 *
 * <p>Thread ownership: that of the publisher.
 */
final class RecordProber implements RefusalFinder.Prober {
  /** Accepted probes share a transaction, which must end well before its timeout. */
  private static final int MAX_PROBES_PER_TRANSACTION = 32;

  /** These describe the connection, the producer or the whole topic. */
  private static final List<Class<? extends ApiException>> UNRELATED_ERRORS =
      List.of(
          RetriableException.class,
          ApplicationRecoverableException.class,
          InvalidConfigurationException.class,
          InvalidTxnStateException.class,
          OutOfOrderSequenceException.class,
          TransactionAbortableException.class,
          TransactionAbortedException.class,
          UnsupportedCompressionTypeException.class);

  /** {@code partition} is negative if the producer has not chosen one. */
  private record Outcome(int partition, @Nullable Exception failure) {}

  private final Producer<byte[], byte[]> producer;
  private final RecordSender sender;
  private @Nullable TopicRecord<byte[], byte[]> acceptedRecord;
  private int probeCount;

  RecordProber(Producer<byte[], byte[]> producer, RecordSender sender) {
    this.producer = producer;
    this.sender = sender;
  }

  /** Returns whether a record's content can be the cause of {@code failure}. */
  static boolean mayBeRefusal(@Nullable Throwable failure) {
    return isRecordError(failure)
        || (failure instanceof ApiException
            && UNRELATED_ERRORS.stream().noneMatch(type -> type.isInstance(failure)));
  }

  /** Keeps {@code record} as the control for errors that may affect every record. */
  void setAcceptedRecord(TopicRecord<byte[], byte[]> record) {
    acceptedRecord = record;
  }

  @Override
  public ProbeResult probeRecords(List<TopicRecord<byte[], byte[]>> group) {
    List<Outcome> outcomes = sendGroup(group, null);
    Exception failure = outcomes.getFirst().failure();
    if (group.size() == 1 && failure != null && !isRecordError(failure)) {
      outcomes = repeatAfterControl(group, outcomes.getFirst().partition());
    }
    var countsByFailure = new IdentityHashMap<@Nullable Exception, Integer>();
    Map<Integer, Integer> lastIndexesByPartition = new HashMap<>();
    for (int index = 0; index < outcomes.size(); index++) {
      countsByFailure.merge(outcomes.get(index).failure(), 1, Integer::sum);
      lastIndexesByPartition.put(outcomes.get(index).partition(), index);
    }
    Set<Integer> lastIndexes = Set.copyOf(lastIndexesByPartition.values());
    var result = new ProbeResult(new HashSet<>(), new HashMap<>());
    for (int index = 0; index < outcomes.size(); index++) {
      failure = outcomes.get(index).failure();
      // The producer creates an exception for each record that the broker names. The records of a
      // batch that fails as a whole share one, as do all unsent ones, which end their partitions.
      if (failure == null) {
        result.acceptedIndexes().add(index);
        acceptedRecord = group.get(index);
      } else if (group.size() == 1
          || (isRecordError(failure)
              && countsByFailure.getOrDefault(failure, 0) == 1
              && !lastIndexes.contains(index))) {
        result.causesByIndex().put(index, describeRefusal(failure));
      }
    }
    return result;
  }

  /** Aborts the transaction of the accepted probes, if one is open. */
  void abortTransaction() {
    if (probeCount > 0) {
      probeCount = 0;
      producer.abortTransaction();
    }
  }

  /**
   * An error such as {@code UNKNOWN_SERVER_ERROR} is a record's only if it recurs, and the
   * partition still accepts a record that the topic has accepted before.
   */
  private List<Outcome> repeatAfterControl(List<TopicRecord<byte[], byte[]>> group, int partition) {
    if (acceptedRecord != null) {
      Exception failure =
          sendGroup(
                  List.of(acceptedRecord.withTimestamp(TopicRecord.NO_TIMESTAMP)),
                  partition < 0 ? null : partition)
              .getFirst()
              .failure();
      if (failure != null && !isRecordError(failure)) {
        throw new KafkaException(failure);
      }
    }
    return sendGroup(group, partition < 0 ? null : partition);
  }

  /**
   * Returns the outcomes of the records up to the one at which the producer stopped taking them.
   *
   * @throws KafkaException if a record has failed, and none for its content
   */
  private List<Outcome> sendGroup(
      List<TopicRecord<byte[], byte[]>> group, @Nullable Integer partition) {
    if (probeCount++ == 0) {
      producer.beginTransaction();
    }
    List<CompletableFuture<Outcome>> futures = new ArrayList<>();
    KafkaException sendFailure = null;
    for (int index = 0; index < group.size() && sendFailure == null; index++) {
      var future = new CompletableFuture<Outcome>();
      try {
        sender.sendRecord(
            group.get(index),
            partition,
            (metadata, failure) ->
                future.complete(
                    new Outcome(metadata == null ? -1 : metadata.partition(), failure)));
        futures.add(future);
      } catch (KafkaException e) {
        sendFailure = e;
      }
      if (sendFailure != null && futures.isEmpty() && future.isDone()) {
        futures.add(future); // The producer itself has refused the record, as for its size.
      }
    }
    producer.flush();
    List<Outcome> outcomes = futures.stream().map(CompletableFuture::join).toList();
    Throwable failure = sendFailure == null ? null : sendFailure.getCause();
    boolean isRefused = mayBeRefusal(failure);
    failure = sendFailure;
    for (Outcome outcome : outcomes.reversed()) {
      isRefused |= mayBeRefusal(outcome.failure());
      failure = outcome.failure() == null ? failure : outcome.failure();
    }
    if (failure != null && (!isRefused || outcomes.isEmpty())) {
      throw new KafkaException(failure);
    }
    if (failure != null || probeCount == MAX_PROBES_PER_TRANSACTION) {
      abortTransaction();
    }
    return outcomes;
  }

  private static boolean isRecordError(@Nullable Throwable failure) {
    return isSizeError(failure)
        || failure instanceof InvalidRecordException
        || failure instanceof InvalidTimestampException;
  }

  private static boolean isSizeError(@Nullable Throwable failure) {
    return failure instanceof RecordTooLargeException
        || failure instanceof RecordBatchTooLargeException;
  }

  private static String describeRefusal(Exception refusal) {
    String cause = requireNonNullElse(refusal.getMessage(), refusal.toString());
    return isSizeError(refusal)
        ? cause + " The limit is the topic's max.message.bytes, after compression."
        : cause;
  }
}
