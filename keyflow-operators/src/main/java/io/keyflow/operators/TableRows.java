package io.keyflow.operators;

import io.keyflow.api.ReferenceTable;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.format.WholeRecordDecoder;
import io.keyflow.api.graph.TableNode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a reference table. Workers and the test harness both use it.
 *
 * <p>Thread ownership: one thread applies records, and any thread reads.
 *
 * <p>Invariant: a key has its latest record: by offset within a split, and by timestamp between
 * splits. So every copy has the same rows, also after a key has moved to an added partition.
 */
public final class TableRows<V> implements ReferenceTable<V> {
  /** The map's node, the row, and the headers of the key and the value. */
  private static final int ROW_OVERHEAD_BYTES = 160;

  /** A tombstone has neither a value nor an error. */
  private record Row<V>(
      @Nullable V value,
      @Nullable String error,
      String splitId,
      long offset,
      long timestamp,
      int sizeBytes) {}

  /** Omits the headers, so that an invalid one cannot hide a row's update. */
  private record KeyFilter(RecordAttributes.Visitor visitor) implements RecordAttributes.Visitor {
    @Override
    public void onKey(byte[] array, int offset, int length) {
      visitor.onKey(array, offset, length);
    }

    @Override
    public void onHeader(
        byte[] nameArray,
        int nameOffset,
        int nameLength,
        byte @Nullable [] valueArray,
        int valueOffset,
        int valueLength) {}
  }

  private final String name;
  private final RecordDecoder<V> valueDecoder;
  private final WholeRecordDecoder<TopicRecord<String, byte[]>> keyDecoder;
  private final Map<String, Row<V>> rows = new ConcurrentHashMap<>();
  private final AtomicLong sizeBytes = new AtomicLong();
  private final AtomicLong invalidRecordCount = new AtomicLong();

  public TableRows(TableNode<V> table) {
    name = table.getName();
    valueDecoder = table.getValueFormat().createDecoder();
    keyDecoder =
        (WholeRecordDecoder<TopicRecord<String, byte[]>>)
            Formats.sourceRecords(table.getKeyFormat(), Formats.bytes()).createDecoder();
  }

  @Override
  public @Nullable V get(String key) {
    Row<V> row = rows.get(key);
    if (row != null && row.error() != null) {
      throw new IllegalStateException(row.error());
    }
    return row == null ? null : row.value();
  }

  /** Returns an estimate of the heap that the rows use. */
  public long getSizeBytes() {
    return sizeBytes.get();
  }

  public long getInvalidRecordCount() {
    return invalidRecordCount.get();
  }

  /**
   * Applies one record. An exception of a decoder other than a {@link DecodeException} propagates.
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
    String key = null;
    V decoded = null;
    String cause = readFailure;
    try {
      key =
          keyDecoder
              .decodeRecord(
                  null,
                  0,
                  0,
                  timestamp,
                  visitor -> attributes.visitAttributes(new KeyFilter(visitor)))
              .key();
      if (key == null) {
        cause = "The record has no key";
      } else if (value != null && cause == null) {
        decoded = valueDecoder.decode(value, 0, value.length);
      }
    } catch (DecodeException e) {
      cause = String.valueOf(e.getMessage());
    }
    String error = null;
    if (cause != null) {
      invalidRecordCount.incrementAndGet();
      error =
          "Table '%s' has an invalid record in partition '%s' at offset %d: %s"
              .formatted(name, splitId, offset, cause);
    }
    if (key != null) {
      int contentBytes = error != null ? error.length() : value == null ? 0 : value.length;
      putRow(
          key,
          new Row<V>(
              decoded,
              error,
              splitId,
              offset,
              timestamp,
              ROW_OVERHEAD_BYTES + key.length() + 2 * contentBytes));
    }
    return error;
  }

  private void putRow(String key, Row<V> row) {
    Row<V> previous = rows.get(key);
    if (previous == null || isLater(row, previous)) {
      rows.put(key, row);
      sizeBytes.addAndGet(row.sizeBytes() - (previous == null ? 0L : previous.sizeBytes()));
    }
  }

  private static boolean isLater(Row<?> row, Row<?> other) {
    int splitOrder = row.splitId().compareTo(other.splitId());
    if (splitOrder == 0) {
      return row.offset() > other.offset();
    }
    return row.timestamp() == other.timestamp()
        ? splitOrder > 0
        : row.timestamp() > other.timestamp();
  }
}
