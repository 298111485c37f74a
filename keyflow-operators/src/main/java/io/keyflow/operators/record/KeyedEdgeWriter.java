package io.keyflow.operators.record;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.graph.KeyedEdge;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the events of one keyed edge as records of {@link RecordLayout}. It throws {@link
 * UnroutableEventException} for an invalid key or size, and the caller then truncates the batch.
 *
 * @param openBatch supplies the batch to append to
 * @param metadata supplies the metadata of the record from which the event derives
 */
public record KeyedEdgeWriter<T>(
    KeyedEdge<?, T> edge,
    Supplier<ByteWriter> openBatch,
    Supplier<RecordMetadata> metadata,
    KeyGroupFunction keyGroups)
    implements Consumer<T> {
  /** Half of the transport's largest frame. */
  private static final int MAX_PAYLOAD_BYTES = 16 << 20;

  /** Maps a UTF-8 key to its key group. */
  @FunctionalInterface
  public interface KeyGroupFunction {
    int getKeyGroup(byte[] array, int offset, int length);
  }

  @Override
  public void accept(T event) {
    ByteWriter batch = openBatch.get();
    int start = batch.reserve(RecordLayout.HEADER_BYTES);
    int keyStart = batch.getPosition();
    writeKey(edge.keySelector().getKey(event), batch);
    int keyLength = batch.getPosition() - keyStart;
    checkSize("key", keyLength, RecordLayout.MAX_KEY_BYTES);
    edge.payloadEncoder().accept(event, batch);
    int payloadLength = batch.getPosition() - keyStart - keyLength;
    checkSize("event", payloadLength, MAX_PAYLOAD_BYTES);
    int keyGroup = keyGroups.getKeyGroup(batch.getArray(), keyStart, keyLength);
    RecordLayout.writeHeader(
        batch.getArray(),
        start,
        keyGroup,
        edge.inputIndex(),
        keyLength,
        payloadLength,
        metadata.get());
  }

  private static void writeKey(@Nullable String key, ByteWriter batch) {
    if (key == null) {
      throw new UnroutableEventException("The key is null");
    }
    try {
      batch.writeUtf8(key);
    } catch (IllegalArgumentException e) {
      throw new UnroutableEventException("The key is not valid Unicode: " + e.getMessage());
    }
  }

  private static void checkSize(String name, int sizeBytes, int limitBytes) {
    if (sizeBytes > limitBytes) {
      throw new UnroutableEventException(
          "The encoded %s has %d bytes; the limit is %d".formatted(name, sizeBytes, limitBytes));
    }
  }
}
