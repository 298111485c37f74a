package io.keyflow.operators;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.JsonWriter;
import org.jspecify.annotations.Nullable;

/**
 * The payload of the record that user code is processing.
 *
 * <p>Thread ownership: the keyed task, which reuses one instance.
 */
final class CurrentEvent {
  private final ByteReader input = new ByteReader();
  private @Nullable Codec<?> codec;

  private int payloadOffset;
  private int payloadLength;

  <I> I decodeEvent(Codec<I> inputCodec, byte[] batch, int offset, int length) {

    codec = inputCodec;

    payloadOffset = offset;
    payloadLength = length;
    return inputCodec.decode(input.wrap(batch, offset, length));
  }

  void clear() {
    codec = null;
  }

  /** Returns the event, as it arrived, in UTF-8 JSON. */
  byte[] renderJson() {
    if (codec == null) {
      throw new IllegalStateException("rejectEvent cannot be called from a timer");
    }
    return renderPayload(codec);
  }

  private <I> byte[] renderPayload(Codec<I> inputCodec) {
    var output = new ByteWriter();
    I original = inputCodec.decode(input.wrap(input.getArray(), payloadOffset, payloadLength));
    inputCodec.writeJson(original, new JsonWriter(output));
    return output.toByteArray();
  }
}
