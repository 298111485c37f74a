package io.keyflow.operators.call;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.operators.record.RejectedEvent;
import io.keyflow.state.store.KeyTransaction;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of the record that user code is processing.
 *
 * <p>Thread ownership: the keyed task, which reuses one instance.
 */
final class CurrentEvent {
  private final ByteReader input = new ByteReader();
  private @Nullable Codec<?> codec;
  private @Nullable Object decodedEvent;
  private int payloadOffset;
  private int payloadLength;
  private boolean isRejected;

  <I> I decodeEvent(Codec<I> inputCodec, byte[] batch, int offset, int length) {
    codec = inputCodec;
    payloadOffset = offset;
    payloadLength = length;
    I event = inputCodec.decode(input.wrap(batch, offset, length));
    decodedEvent = event;
    return event;
  }

  /**
   * Adds {@code value} to a state, as a copy of the payload if it is the unchanged event itself.
   */
  @SuppressWarnings("ReferenceEquality")
  <T> void storeValue(KeyTransaction transaction, int slot, Codec<T> stateCodec, T value) {
    if (value == decodedEvent && stateCodec == codec && stateCodec.hasImmutableValues()) {
      transaction.addEncodedElement(slot, input.getArray(), payloadOffset, payloadLength);
    } else {
      transaction.addElement(slot, stateCodec, value);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  <T> void storeEncodedEvent(
      KeyTransaction transaction, int slot, Codec<T> stateCodec, EncodedEvent<T> event) {
    if (event == decodedEvent && event.getCodec() == stateCodec) {
      transaction.addEncodedElement(slot, input.getArray(), payloadOffset, payloadLength);
    } else {
      transaction.addElement(slot, stateCodec, event.decode());
    }
  }

  /** Ends the call of the function. */
  void clear() {
    isRejected = false;
    codec = null;
    if (decodedEvent instanceof EncodedEvent<?> event) {
      event.invalidate();
    }
    decodedEvent = null;
  }

  /** Returns false in the call of a timer. */
  boolean isPresent() {
    return codec != null;
  }

  boolean isRejected() {
    return isRejected;
  }

  /** Returns the event as it arrived. */
  RejectedEvent rejectEvent(byte[] schema, List<String> inputNames) {
    if (codec == null) {
      throw new IllegalStateException("rejectEvent cannot be called from a timer");
    }
    byte[] json = renderPayload(codec);
    isRejected = true;
    return new RejectedEvent(
        json,
        Arrays.copyOfRange(input.getArray(), payloadOffset, payloadOffset + payloadLength),
        schema,
        inputNames);
  }

  private <I> byte[] renderPayload(Codec<I> inputCodec) {
    var output = new ByteWriter();
    I original = inputCodec.decode(input.wrap(input.getArray(), payloadOffset, payloadLength));
    inputCodec.writeJson(original, new JsonWriter(output));
    return output.toByteArray();
  }
}
