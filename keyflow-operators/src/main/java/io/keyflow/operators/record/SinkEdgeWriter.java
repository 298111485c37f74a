package io.keyflow.operators.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.CapacityExceededException;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.SinkFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the events of one sink edge. Workers and the test harness both use it.
 *
 * <p>Thread ownership: confined to one thread at a time.
 */
public final class SinkEdgeWriter<T> implements Consumer<T> {
  /** The limit of a record's key, value and headers together. */
  public static final int MAX_RECORD_BYTES = 16 << 20;

  private static final int INITIAL_BUFFER_BYTES = 256;
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;
  private static final int WRITE_MARGIN_BYTES = 32;
  private static final int PREFIX_BYTES = 1024;
  private static final int HEADER_FRAMING_BYTES = 8;

  /** Receives a key and a value that, unless null, start at index 0 of arrays that are reused. */
  @FunctionalInterface
  public interface Destination {
    void appendRecord(
        byte @Nullable [] key,
        int keyLength,
        byte @Nullable [] value,
        int valueLength,
        long timestamp,
        List<RecordHeader> headers);
  }

  private final SinkFormat<T> format;
  private final Destination destination;
  private ByteWriter key = createBuffer();
  private ByteWriter value = createBuffer();

  public SinkEdgeWriter(SinkFormat<T> format, Destination destination) {
    this.format = format;
    this.destination = destination;
  }

  /**
   * Passes the encoded event to the destination.
   *
   * @throws UnroutableEventException if it exceeds {@link #MAX_RECORD_BYTES}
   */
  @Override
  public void accept(T event) {
    try {
      List<RecordHeader> headers = format.getHeaders(event);
      encodeRecord(event, headers);
      destination.appendRecord(
          key.isWritten() ? key.getArray() : null,
          key.getPosition(),
          value.isWritten() ? value.getArray() : null,
          value.getPosition(),
          format.getTimestamp(event),
          headers);
    } finally {
      key = resetBuffer(key);
      value = resetBuffer(value);
    }
  }

  private void encodeRecord(T event, List<RecordHeader> headers) {
    try {
      format.encode(event, key, value);
    } catch (CapacityExceededException _) {
      throw createSizeException();
    }
    long sizeBytes = (long) key.getPosition() + value.getPosition();
    for (int index = 0; index < headers.size(); index++) {
      byte[] headerValue = headers.get(index).value();
      sizeBytes +=
          HEADER_FRAMING_BYTES
              + headers.get(index).name().getBytes(UTF_8).length
              + (headerValue == null ? 0 : headerValue.length);
    }
    if (sizeBytes > MAX_RECORD_BYTES) {
      throw createSizeException();
    }
  }

  private UnroutableEventException createSizeException() {
    return new UnroutableEventException(
        "The key and value of an output record exceed the limit of %d bytes. Its key starts with '%s'"
            .formatted(MAX_RECORD_BYTES, decodePrefix(key)),
        decodePrefix(value));
  }

  private static String decodePrefix(ByteWriter buffer) {
    return new String(buffer.getArray(), 0, Math.min(buffer.getPosition(), PREFIX_BYTES), UTF_8);
  }

  private static ByteWriter resetBuffer(ByteWriter buffer) {
    buffer.reset();
    return buffer.getArray().length > MAX_RETAINED_BUFFER_BYTES ? createBuffer() : buffer;
  }

  private static ByteWriter createBuffer() {
    return new ByteWriter(INITIAL_BUFFER_BYTES, MAX_RECORD_BYTES + WRITE_MARGIN_BYTES);
  }
}
