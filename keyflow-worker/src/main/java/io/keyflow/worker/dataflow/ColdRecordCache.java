package io.keyflow.worker.dataflow;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Gatherers.windowFixed;

import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.cold.StoredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads the records of cold keys for queries, and keeps the latest ones for the repetition of their
 * reads. They stay compressed, so the limits count all their heap. The bytes at an address never
 * change, so no entry becomes stale (K13). Thread-safe.
 */
public final class ColdRecordCache {
  static final long MAX_CACHED_BYTES = 16 << 20;
  static final long MAX_LOADING_BYTES = 16 << 20;

  /** The objects of one entry. This also bounds the number of loads. */
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  /** The records that one read loads at a time. */
  private static final int WINDOW_SIZE = 32;

  private final Function<ColdAddress, CompletableFuture<StoredRecord>> recordReader;
  private final Map<ColdAddress, CompletableFuture<StoredRecord>> loads = new HashMap<>();
  private final SequencedMap<ColdAddress, StoredRecord> records = new LinkedHashMap<>();
  private long loadingBytes;
  private long cachedBytes;

  /** The size of the records of the reads that are loading several. */
  private long collectedBytes;

  ColdRecordCache(Function<ColdAddress, CompletableFuture<StoredRecord>> recordReader) {
    this.recordReader = recordReader;
  }

  /**
   * Like {@link #loadRecord}, for all records of one read. They are the latest in the cache when
   * the result completes, also if they exceed its limit together.
   */
  public CompletableFuture<List<StoredRecord>> loadRecords(MissingRecords missing) {
    List<ColdAddress> addresses = missing.addresses();
    if (addresses.size() == 1) {
      return loadRecord(addresses.getFirst()).thenApply(List::of);
    }
    synchronized (this) {
      if (addresses.stream().allMatch(records::containsKey)) {
        return CompletableFuture.completedFuture(
            addresses.stream().map(address -> requireNonNull(records.get(address))).toList());
      }
      if (collectedBytes >= MAX_LOADING_BYTES) {
        return createRejection();
      }
      collectedBytes += missing.sizeBytes();
    }
    var loaded = new ArrayList<StoredRecord>();
    CompletableFuture<?> previousLoads = CompletableFuture.completedFuture(loaded);
    for (List<ColdAddress> window : addresses.stream().gather(windowFixed(WINDOW_SIZE)).toList()) {
      previousLoads = previousLoads.thenCompose(_ -> loadWindow(window, loaded));
    }
    return previousLoads
        .whenComplete((_, _) -> finishCollection(missing, loaded))
        .thenApply(_ -> loaded);
  }

  private CompletableFuture<?> loadWindow(List<ColdAddress> addresses, List<StoredRecord> output) {
    List<CompletableFuture<StoredRecord>> window =
        addresses.stream().map(this::loadRecord).toList();
    return CompletableFuture.allOf(window.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> window.forEach(load -> output.add(load.resultNow())));
  }

  private synchronized void finishCollection(MissingRecords missing, List<StoredRecord> loaded) {
    collectedBytes -= missing.sizeBytes();
    evictRecords();
    loaded.forEach(this::addRecord);
  }

  /**
   * Returns the record. The result fails if it is unreadable, or too many loads are in progress.
   */
  CompletableFuture<StoredRecord> loadRecord(ColdAddress address) {
    var load = new CompletableFuture<StoredRecord>();
    synchronized (this) {
      StoredRecord record = records.get(address);
      if (record != null) {
        records.putLast(address, record);
        return CompletableFuture.completedFuture(record);
      }
      CompletableFuture<StoredRecord> started = loads.get(address);
      if (started != null) {
        return started;
      }
      if (loadingBytes >= MAX_LOADING_BYTES) {
        return createRejection();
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

  private synchronized void finishLoad(ColdAddress address, @Nullable StoredRecord record) {
    loads.remove(address);
    loadingBytes -= address.length() + ENTRY_OVERHEAD_BYTES;
    if (record == null) {
      return;
    }
    // The new record is not counted yet, so a large one displaces no record before its first use.
    evictRecords();
    addRecord(record);
  }

  private void evictRecords() {
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= measureRecord(records.sequencedValues().removeFirst());
    }
  }

  private void addRecord(StoredRecord record) {
    if (records.putLast(record.getAddress(), record) == null) {
      cachedBytes += measureRecord(record);
    }
  }

  private static <T> CompletableFuture<T> createRejection() {
    return CompletableFuture.failedFuture(
        new RejectedExecutionException("Too many reads of cold keys are in progress"));
  }

  private static long measureRecord(StoredRecord record) {
    return (long) record.getAddress().length() + ENTRY_OVERHEAD_BYTES;
  }
}
