package io.keyflow.worker.dataflow;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads the records of cold keys for queries, and keeps the latest ones for the repetition of their
 * reads. The bytes at an address never change, so no entry becomes stale (K13). Thread-safe.
 */
public final class ColdRecordCache {
  static final long MAX_CACHED_BYTES = 16 << 20;
  static final long MAX_LOADING_BYTES = 16 << 20;

  /** The objects of one entry. This also bounds the number of loads. */
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  private final Function<ColdAddress, CompletableFuture<ColdRecord>> recordReader;
  private final Map<ColdAddress, CompletableFuture<ColdRecord>> loads = new HashMap<>();
  private final SequencedMap<ColdAddress, ColdRecord> records = new LinkedHashMap<>();
  private long loadingBytes;
  private long cachedBytes;

  ColdRecordCache(Function<ColdAddress, CompletableFuture<ColdRecord>> recordReader) {
    this.recordReader = recordReader;
  }

  /**
   * Returns the record. The result fails if it is unreadable, or too many loads are in progress.
   */
  public CompletableFuture<ColdRecord> loadRecord(ColdAddress address) {
    var load = new CompletableFuture<ColdRecord>();
    synchronized (this) {
      ColdRecord record = records.get(address);
      if (record != null) {
        records.putLast(address, record);
        return CompletableFuture.completedFuture(record);
      }
      CompletableFuture<ColdRecord> started = loads.get(address);
      if (started != null) {
        return started;
      }
      if (loadingBytes >= MAX_LOADING_BYTES) {
        return CompletableFuture.failedFuture(
            new RejectedExecutionException("Too many reads of cold keys are in progress"));
      }
      loads.put(address, load);
      loadingBytes += address.length() + ENTRY_OVERHEAD_BYTES;
    }
    var _ =
        recordReader
            .apply(address)
            .whenComplete(
                (record, failure) -> {
                  finishLoad(address, record);
                  if (record != null) {
                    load.complete(record);
                  } else {
                    load.completeExceptionally(requireNonNull(failure));
                  }
                });
    return load;
  }

  private synchronized void finishLoad(ColdAddress address, @Nullable ColdRecord record) {
    loads.remove(address);
    loadingBytes -= address.length() + ENTRY_OVERHEAD_BYTES;
    if (record == null) {
      return;
    }
    // The new record is not counted yet, so a large one displaces no record before its first use.
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= measureRecord(records.sequencedValues().removeFirst());
    }
    records.put(address, record);
    cachedBytes += measureRecord(record);
  }

  private static long measureRecord(ColdRecord record) {
    return (long) record.getKey().length + record.getContents().length + ENTRY_OVERHEAD_BYTES;
  }
}
