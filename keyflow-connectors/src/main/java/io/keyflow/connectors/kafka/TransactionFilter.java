package io.keyflow.connectors.kafka;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Selects the batches that {@code read_committed} shows, among those of one partition in one fetch
 * response. The broker returns aborted batches too, and lists the first offset of each aborted
 * transaction. Such a transaction extends to its producer's next abort marker.
 */
final class TransactionFilter {
  private final Queue<AbortedTransaction> remainingAborts =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducerIds = new HashSet<>();

  TransactionFilter(@Nullable List<AbortedTransaction> abortedTransactions) {
    if (abortedTransactions != null) {
      remainingAborts.addAll(abortedTransactions);
    }
  }

  /** Returns whether {@code batch} holds committed data. Must receive every batch, in order. */
  boolean acceptBatch(RecordBatch batch) {
    while (!remainingAborts.isEmpty()
        && remainingAborts.element().firstOffset() <= batch.lastOffset()) {
      abortedProducerIds.add(remainingAborts.remove().producerId());
    }
    if (!batch.isControlBatch()) {
      return !(batch.isTransactional() && abortedProducerIds.contains(batch.producerId()));
    }
    if (isAbortMarker(batch)) {
      abortedProducerIds.remove(batch.producerId());
    }
    return false;
  }

  static boolean isAbortMarker(RecordBatch controlBatch) {
    Iterator<Record> markers = controlBatch.iterator(); // Compaction can leave it empty.
    return markers.hasNext()
        && ControlRecordType.parse(markers.next().key()) == ControlRecordType.ABORT;
  }
}
