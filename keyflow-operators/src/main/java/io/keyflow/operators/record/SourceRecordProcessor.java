package io.keyflow.operators.record;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.WholeRecordDecoder;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.time.EventTime;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and emits the records of one source, and decides which are rejected. Workers and the test
 * harness both use it.
 *
 * <p>Invariant: a rejection depends only on the record, so a replay rejects the same records.
 *
 * <p>Thread ownership: confined to one thread at a time.
 */
public final class SourceRecordProcessor<T> {
  /** The default of {@code source.max-record-size}. */
  public static final int DEFAULT_MAX_RECORD_BYTES = 1 << 20;

  private final SourceFormat<T> format;
  private final @Nullable EventTime<T> eventTime;
  private final int maxRecordBytes;
  private final BiConsumer<T, RecordMetadata> output;

  /** Created for the first record, because creating it can fail like decoding. */
  private @Nullable RecordDecoder<T> decoder;

  private @Nullable WholeRecordDecoder<T> wholeRecordDecoder;
  private boolean wasEmitted;

  /**
   * Creates a processor.
   *
   * @param output passes an event to the source's edges, and must emit nothing if it throws
   */
  public SourceRecordProcessor(
      SourceNode<T> source, int maxRecordBytes, BiConsumer<T, RecordMetadata> output) {
    this.format = source.format();
    this.eventTime = source.eventTime();
    this.maxRecordBytes = maxRecordBytes;
    this.output = output;
  }

  /**
   * Emits one record, and sets the timestamp of {@code metadata} to its event time if the source
   * has one. An exception of the job's code other than a {@link DecodeException} propagates.
   *
   * @param array null for a tombstone, which only a {@link WholeRecordDecoder} receives
   * @param recordTimestamp as the source gave it; negative if it has none
   * @return the cause if the record is rejected, and otherwise null
   */
  public @Nullable String processRecord(
      byte @Nullable [] array,
      int offset,
      int length,
      long recordTimestamp,
      RecordAttributes attributes,
      RecordMetadata metadata) {
    wasEmitted = false;
    if (length > maxRecordBytes) {
      return "The record has %d bytes; source.max-record-size is %d"
          .formatted(length, maxRecordBytes);
    }
    try {
      if (decoder == null) {
        decoder = format.createDecoder();
        wholeRecordDecoder = decoder instanceof WholeRecordDecoder<T> whole ? whole : null;
      }
      T event;
      if (wholeRecordDecoder != null) {
        event = wholeRecordDecoder.decodeRecord(array, offset, length, recordTimestamp, attributes);
      } else if (array != null) {
        event = decoder.decodeWithHeaders(array, offset, length, attributes, false);
      } else {
        return null;
      }
      if (eventTime != null) {
        metadata.set(
            eventTime.timestampExtractor().applyAsLong(event),
            metadata.getSourceTimestamp(),
            metadata.getSplit(),
            metadata.getSourceOffset());
      }
      output.accept(event, metadata);
      wasEmitted = true;
      return null;
    } catch (DecodeException | UnroutableEventException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** Returns whether the latest record became an event, and was neither rejected nor skipped. */
  public boolean wasEmitted() {
    return wasEmitted;
  }
}
