package io.keyflow.api.codec;

import org.jspecify.annotations.Nullable;

/**
 * An event in its binary form, which a function can store without decoding it, or decode in part.
 * See {@code KeyedStream.withoutDecoding}.
 *
 * <p>It refers to the stage's input buffer, so it is valid only during the call that received it.
 * Later use causes an {@link IllegalStateException}. Decoded values stay valid.
 */
public final class EncodedEvent<T> {
  private final Codec<T> codec;
  private final int offset;
  private final int length;
  private byte @Nullable [] array;

  private EncodedEvent(Codec<T> codec, byte[] array, int offset, int length) {
    this.codec = codec;
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  /** Decodes the whole event. Each call returns a new object. */
  public T decode() {
    return codec.decode(createReader());
  }

  /** Decodes only the event's first components. */
  @SuppressWarnings("ReferenceEquality") // Codecs.of returns one instance for each type.
  public <P> P decode(RecordPrefix<T, P> prefix) {
    if (prefix.recordCodec() != codec) {
      RecordPrefix.checkPrefix(codec.getSchema(), prefix.prefixCodec().getSchema());
    }
    return prefix.prefixCodec().decode(createReader());
  }

  public Codec<T> getCodec() {
    return codec;
  }

  /** For the engine, which calls this when the function has returned. */
  public void invalidate() {
    array = null;
  }

  /**
   * For the engine: returns the codec of a stage's input. It is unsuitable for state or for a part
   * of a value, because it reads all remaining bytes as one event, without copying them.
   */
  public static <T> Codec<EncodedEvent<T>> createInputCodec(Codec<T> codec) {
    return new InputCodec<>(codec);
  }

  private ByteReader createReader() {
    if (array == null) {
      throw new IllegalStateException(
          "An EncodedEvent is valid only during the call that received it. Keep the result of decode() instead.");
    }
    return new ByteReader(array).wrap(array, offset, length);
  }

  private record InputCodec<T>(Codec<T> codec) implements Codec<EncodedEvent<T>> {
    @Override
    public void encode(EncodedEvent<T> value, ByteWriter output) {
      codec.encode(value.decode(), output);
    }

    @Override
    public EncodedEvent<T> decode(ByteReader input) {
      int length = input.getRemaining();
      return new EncodedEvent<>(codec, input.getArray(), input.skipBytes(length), length);
    }

    @Override
    public void writeJson(EncodedEvent<T> value, JsonWriter output) {
      codec.writeJson(value.decode(), output);
    }

    @Override
    public EncodedEvent<T> readJson(JsonReader input) {
      var encoded = new ByteWriter();
      codec.encode(codec.readJson(input), encoded);
      return new EncodedEvent<>(codec, encoded.getArray(), 0, encoded.getPosition());
    }

    /** An event is invalidated after its call, whatever its type. */
    @Override
    public boolean hasImmutableValues() {
      return false;
    }

    @Override
    public Schema getSchema() {
      return codec.getSchema();
    }
  }
}
