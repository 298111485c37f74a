package io.keyflow.operators.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.ReferenceTable;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.format.WholeRecordDecoder;
import io.keyflow.api.graph.TableNode;
import io.keyflow.operators.call.HeapExhaustion;
import java.nio.ByteBuffer;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a reference table. Workers and the test harness both use it.
 *
 * <p>Thread ownership: one thread applies records, and any thread reads.
 *
 * <p>Invariant: of a key's last records in each split, the one with the greatest timestamp is its
 * row. That does not depend on the order in which the splits are read, so every copy has the same
 * rows, also after a key has moved to an added partition.
 */
public final class TableRows<V> implements ReferenceTable<V> {
  /** The map's node, the row, and the headers of the key and the value. */
  private static final int ROW_OVERHEAD_BYTES = 160;

  /** The objects of a header that a deferred value keeps. Like its value, they count twice. */
  private static final int HEADER_OVERHEAD_BYTES = 48;

  /** Limits what a row counts for objects that it may share with other rows. */
  private static final int MAX_BYTES_PER_ENCODED_BYTE = 128;

  /** A retry of {@link #decodeDeferredRows} ends after this many failures. */
  private static final int MAX_RETRY_FAILURE_COUNT = 16;

  private static final Comparator<Row<?>> ORDER_BETWEEN_SPLITS =
      Comparator.<Row<?>>comparingLong(Row::timestamp).thenComparing(Row::splitId);

  /** Identifies the key or the value of a record. */
  public record DecoderInput(String splitId, long offset, long timestamp, boolean isKey) {}

  /** Runs each call of the job's decoders, at a point where the rows are consistent. */
  public interface DecoderCaller {
    default <T> T callDecoder(DecoderInput input, Supplier<T> decoder) {
      return decoder.get();
    }
  }

  /** A value whose decoder has failed, but may succeed later. */
  private record DeferredValue(ByteBuffer bytes, List<RecordHeader> headers, Throwable failure) {}

  private record Row<V>(
      @Nullable V value,
      @Nullable String error,
      @Nullable DeferredValue deferred,
      String splitId,
      long offset,
      long timestamp,
      long sizeBytes) {
    boolean isTombstone() {
      return value == null && error == null;
    }
  }

  /** Copies a record's key and headers. An invalid header name must not hide a row's update. */
  private static final class AttributeCopy implements RecordAttributes.Visitor {
    private final List<RecordHeader> headers = new ArrayList<>();
    private byte @Nullable [] key;

    static AttributeCopy of(RecordAttributes attributes) {
      var copy = new AttributeCopy();
      attributes.visitAttributes(copy);
      return copy;
    }

    @Override
    public void onKey(byte[] array, int offset, int length) {
      key = Arrays.copyOfRange(array, offset, offset + length);
    }

    @Override
    public void onHeader(
        byte[] nameArray,
        int nameOffset,
        int nameLength,
        byte @Nullable [] valueArray,
        int valueOffset,
        int valueLength) {
      headers.add(
          new RecordHeader(
              new String(nameArray, nameOffset, nameLength, UTF_8),
              valueArray == null
                  ? null
                  : Arrays.copyOfRange(valueArray, valueOffset, valueOffset + valueLength)));
    }
  }

  private final String name;
  private final TableNode<V> table;
  private final DecoderCaller caller;
  private final Map<String, Row<V>> rows = new ConcurrentHashMap<>();
  private final AtomicLong sizeBytes = new AtomicLong();
  private final AtomicLong invalidRecordCount = new AtomicLong();

  /** For each key with records in several splits, its last record in each. */
  private final Map<String, List<Row<V>>> candidatesByKey = new HashMap<>();

  private final SequencedSet<String> deferredKeys = new LinkedHashSet<>();

  /** Rows share these, because a stack trace is larger than a row. */
  private final Map<Class<?>, Throwable> failuresByClass = new HashMap<>();

  private RecordDecoder<V> valueDecoder;
  private WholeRecordDecoder<TopicRecord<String, byte[]>> keyDecoder;
  private long tombstoneBytes;
  private boolean defersFailures;

  public TableRows(TableNode<V> table) {
    this(table, new DecoderCaller() {});
  }

  public TableRows(TableNode<V> table, DecoderCaller caller) {
    this.table = table;
    this.caller = caller;
    name = table.getName();
    valueDecoder = table.getValueFormat().createDecoder();
    keyDecoder = createKeyDecoder(table);
  }

  /** Call it after taking over from a thread that is still within a decoder. */
  public void replaceDecoders() {
    valueDecoder = table.getValueFormat().createDecoder();
    keyDecoder = createKeyDecoder(table);
  }

  private static WholeRecordDecoder<TopicRecord<String, byte[]>> createKeyDecoder(
      TableNode<?> table) {
    return (WholeRecordDecoder<TopicRecord<String, byte[]>>)
        Formats.sourceRecords(table.getKeyFormat(), Formats.bytes()).createDecoder();
  }

  @Override
  public @Nullable V get(String key) {
    Row<V> row = rows.get(key);
    if (row != null && row.error() != null) {
      throw createLookupFailure(row);
    }
    return row == null ? null : row.value();
  }

  /** Returns an estimate of the heap that the rows use, without {@link #getTombstoneBytes}. */
  public long getSizeBytes() {
    return sizeBytes.get();
  }

  /** Returns an estimate of the heap that {@link #removeTombstones} frees. */
  public long getTombstoneBytes() {
    return tombstoneBytes;
  }

  /**
   * Sets whether a value whose decoder fails is kept for {@link #decodeDeferredRows}. Until then, a
   * lookup of its key throws.
   */
  public void setDefersFailures(boolean isEnabled) {
    defersFailures = isEnabled;
  }

  public long getInvalidRecordCount() {
    return invalidRecordCount.get();
  }

  /**
   * Applies one record. An exception of a decoder other than a {@link DecodeException} propagates,
   * unless it is {@linkplain #setDefersFailures deferred}.
   *
   * @param value null for a tombstone
   * @param readFailure why the source cannot deliver the whole value, or null
   * @return why the record is invalid, or null
   */
  public @Nullable String applyRecord(
      String splitId,
      long offset,
      long timestamp,
      byte @Nullable [] value,
      RecordAttributes attributes,
      @Nullable String readFailure) {
    return applyRecord(splitId, offset, timestamp, value, attributes, readFailure, () -> {});
  }

  /** Calls {@code beforeChange} once the record is decoded, before any lookup can see it. */
  public @Nullable String applyRecord(
      String splitId,
      long offset,
      long timestamp,
      byte @Nullable [] value,
      RecordAttributes attributes,
      @Nullable String readFailure,
      Runnable beforeChange) {
    AttributeCopy copy;
    String key;
    try {
      copy = AttributeCopy.of(attributes);
      key = decodeKey(splitId, offset, timestamp, copy);
    } catch (DecodeException e) {
      return countInvalidRecord(splitId, offset, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "The key in partition '%s' at offset %d cannot be decoded yet, so any row may be outdated: %s. If the key is invalid, make its format throw a DecodeException"
              .formatted(splitId, offset, e),
          e);
    }
    Row<V> row = decodeRow(key, splitId, offset, timestamp, value, copy.headers, readFailure);

    beforeChange.run();
    putRow(key, row);
    return row.error();
  }

  /**
   * Applies a tombstone that {@link #removeTombstones} may have removed, if its key has a record.
   */
  public void reapplyTombstone(
      String splitId, long offset, long timestamp, RecordAttributes attributes) {
    try {
      String key = decodeKey(splitId, offset, timestamp, AttributeCopy.of(attributes));
      if (rows.containsKey(key)) {
        putRow(key, decodeRow(key, splitId, offset, timestamp, null, List.of(), null));
      }
    } catch (DecodeException _) {
      // applyRecord has counted it.
    }
  }

  /**
   * Removes the tombstones of keys that have no record in another split. An older record of such a
   * key that is applied afterwards becomes its row, until {@link #reapplyTombstone}.
   */
  public void removeTombstones() {
    rows.forEach(
        (key, row) -> {
          if (row.isTombstone() && !candidatesByKey.containsKey(key)) {
            replaceCandidates(key, List.of());
          }
        });
  }

  /** Removes the records that retention has deleted, which a new copy would lack. */
  public void removeRecordsBefore(Map<String, Long> startOffsetsBySplit) {
    Predicate<Row<V>> isRetained =
        row -> row.offset() >= startOffsetsBySplit.getOrDefault(row.splitId(), 0L);
    for (String key : rows.keySet()) {
      List<Row<V>> candidates = getCandidates(key);
      if (!candidates.stream().allMatch(isRetained)) {
        replaceCandidates(key, candidates.stream().filter(isRetained).toList());
      }
    }
  }

  /** Decodes deferred values again, and returns the exception of a lookup of one that remains. */
  public Optional<RuntimeException> decodeDeferredRows() {
    failuresByClass.clear();
    int failureCount = 0;
    for (int remainingCount = deferredKeys.size();
        remainingCount > 0 && failureCount < MAX_RETRY_FAILURE_COUNT;
        remainingCount--) {
      String key = deferredKeys.getFirst();
      Row<V> row = requireNonNull(rows.get(key));
      DeferredValue deferred = requireNonNull(row.deferred());
      putRow(
          key,
          decodeRow(
              key,
              row.splitId(),
              row.offset(),
              row.timestamp(),
              deferred.bytes().array(),
              deferred.headers(),
              null));
      failureCount += deferredKeys.contains(key) ? 1 : 0;
    }
    return deferredKeys.stream().findFirst().map(rows::get).map(TableRows::createLookupFailure);
  }

  private static RuntimeException createLookupFailure(Row<?> row) {
    return row.deferred() == null
        ? new IllegalStateException(row.error())
        : new UndecodedRowException(row.error(), row.deferred().failure());
  }

  private String decodeKey(String splitId, long offset, long timestamp, AttributeCopy attributes) {
    String key;
    try {
      key =
          callDecoder(
                  new DecoderInput(splitId, offset, timestamp, true),
                  () ->
                      keyDecoder.decodeRecord(
                          null,
                          0,
                          0,
                          timestamp,
                          RecordAttributes.of(attributes.key, attributes.headers)))
              .key();
    } catch (NumberFormatException | DateTimeParseException e) {
      throw new DecodeException(e.toString(), e); // These describe the input, so no retry succeeds.
    }
    if (key == null) {
      throw new DecodeException("The record has no key");
    }
    return key;
  }

  private Row<V> decodeRow(
      String key,
      String splitId,
      long offset,
      long timestamp,
      byte @Nullable [] value,
      List<RecordHeader> headers,
      @Nullable String readFailure) {
    V decoded = null;
    DeferredValue deferred = null;
    String error = readFailure == null ? null : countInvalidRecord(splitId, offset, readFailure);
    int contentBytes = 0;
    long decodedBytes = 0;
    if (value != null && error == null) {
      try {
        contentBytes = value.length;
        decoded =
            callDecoder(
                new DecoderInput(splitId, offset, timestamp, false),
                () ->
                    valueDecoder.decodeWithHeaders(
                        value, 0, value.length, RecordAttributes.of(null, headers), false));
        if (decoded != null) {
          decodedBytes =
              RowSizes.estimateBytes(decoded, (long) MAX_BYTES_PER_ENCODED_BYTE * value.length);
        }
      } catch (DecodeException e) {
        contentBytes = 0;
        error = countInvalidRecord(splitId, offset, String.valueOf(e.getMessage()));
      } catch (RuntimeException e) {
        if (!defersFailures && !deferredKeys.contains(key)) {
          throw e;
        }
        for (RecordHeader header : headers) {
          contentBytes +=
              HEADER_OVERHEAD_BYTES
                  + header.name().length()
                  + (header.value() == null ? 0 : header.value().length);
        }
        deferred =
            new DeferredValue(
                ByteBuffer.wrap(value),
                headers,
                failuresByClass.computeIfAbsent(e.getClass(), _ -> e));
        error =
            "Table '%s' cannot decode the record in partition '%s' at offset %d yet: %s"
                .formatted(name, splitId, offset, e);
      }
    }
    contentBytes += error == null ? 0 : error.length();
    return new Row<V>(
        decoded,
        error,
        deferred,
        splitId,
        offset,
        timestamp,
        ROW_OVERHEAD_BYTES + key.length() + Math.max(decodedBytes, 2L * contentBytes));
  }

  private <T> T callDecoder(DecoderInput input, Supplier<T> call) {
    return caller.callDecoder(input, () -> callDecoder(call));
  }

  /** A decoder runs the job's code, whose errors must not stop the process. */
  private static <T> T callDecoder(Supplier<T> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      throw e;
    } catch (OutOfMemoryError e) {
      HeapExhaustion.haltIfPermanent(e);
      throw new IllegalStateException(e);
    } catch (Error e) {
      throw new DecodeException(e.toString(), e);
    } catch (Exception e) {
      throw new IllegalStateException(e); // Other JVM languages do not declare checked exceptions.
    }
  }

  /** Returns the record's error message. */
  private String countInvalidRecord(String splitId, long offset, String cause) {
    invalidRecordCount.incrementAndGet();
    return "Table '%s' has an invalid record in partition '%s' at offset %d: %s"
        .formatted(name, splitId, offset, cause);
  }

  private void putRow(String key, Row<V> row) {
    List<Row<V>> candidates = new ArrayList<>(List.of(row));
    for (Row<V> other : getCandidates(key)) {
      if (!other.splitId().equals(row.splitId())) {
        candidates.add(other);
      } else if (other.offset() > row.offset()
          || (other.offset() == row.offset() && other.deferred() == null)) {
        return;
      }
    }
    replaceCandidates(key, candidates);
  }

  private List<Row<V>> getCandidates(String key) {
    Row<V> row = rows.get(key);
    return row == null ? List.of() : candidatesByKey.getOrDefault(key, List.of(row));
  }

  private void replaceCandidates(String key, List<Row<V>> candidates) {
    addSizes(getCandidates(key), -1);
    addSizes(candidates, 1);
    candidatesByKey.compute(key, (_, _) -> candidates.size() > 1 ? candidates : null);
    deferredKeys.remove(key);
    if (candidates.isEmpty()) {
      rows.remove(key);
      return;
    }
    Row<V> latest = Collections.max(candidates, ORDER_BETWEEN_SPLITS);
    rows.put(key, latest);
    if (latest.deferred() != null) {
      deferredKeys.add(key);
    }
  }

  private void addSizes(List<Row<V>> candidates, long sign) {
    for (Row<V> row : candidates) {
      if (row.isTombstone() && candidates.size() == 1) {
        tombstoneBytes += sign * row.sizeBytes();
      } else {
        sizeBytes.addAndGet(sign * row.sizeBytes());
      }
    }
  }
}
