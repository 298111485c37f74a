package io.keyflow.worker.task;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.operators.RecordLayout;
import io.keyflow.operators.RecordMetadata;
import io.keyflow.protocol.transport.Transport;
import io.keyflow.routing.KeyGroups;
import io.keyflow.worker.shuffle.ChannelWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the events of one keyed edge into the open batch of its stage's channel.
 *
 * @param metadata supplies the metadata of the record from which the event derives
 */
record KeyedEdgeWriter<T>(
    KeyedEdge<?, T> edge, ChannelWriter channel, Supplier<RecordMetadata> metadata)
    implements Consumer<T> {
  private static final int MAX_PAYLOAD_BYTES = Transport.MAX_FRAME_SIZE_BYTES / 2;

  @Override
  public void accept(T event) {
    ByteWriter batch = channel.getBuffer();
    int start = batch.reserve(RecordLayout.HEADER_BYTES);
    int keyStart = batch.getPosition();
    writeKey(edge.keySelector().getKey(event), batch);
    int keyLength = batch.getPosition() - keyStart;
    checkSize("key", keyLength, RecordLayout.MAX_KEY_BYTES);
    edge.payloadEncoder().accept(event, batch);
    int payloadLength = batch.getPosition() - keyStart - keyLength;
    checkSize("event", payloadLength, MAX_PAYLOAD_BYTES);
    int keyGroup = KeyGroups.getKeyGroup(batch.getArray(), keyStart, keyLength);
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
