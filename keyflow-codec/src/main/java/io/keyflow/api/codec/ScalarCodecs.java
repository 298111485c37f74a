package io.keyflow.api.codec;

import java.util.Base64;

/** Codecs of boxed primitives and strings. Integers are zigzag varints. */
final class ScalarCodecs {
  private ScalarCodecs() {}

  record BooleanCodec() implements ImmutableValueCodec<Boolean> {
    @Override
    public void encode(Boolean value, ByteWriter output) {
      output.writeBoolean(value);
    }

    @Override
    public Boolean decode(ByteReader input) {
      return input.readBoolean();
    }

    @Override
    public void writeJson(Boolean value, JsonWriter output) {
      output.writeBoolean(value);
    }

    @Override
    public Boolean readJson(JsonReader input) {
      return input.readBoolean();
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.BOOLEAN);
    }
  }

  record IntCodec() implements ImmutableValueCodec<Integer> {
    @Override
    public void encode(Integer value, ByteWriter output) {
      output.writeSignedVarLong(value);
    }

    @Override
    public Integer decode(ByteReader input) {
      return (int) input.readSignedVarLong();
    }

    @Override
    public void writeJson(Integer value, JsonWriter output) {
      output.writeInt(value);
    }

    @Override
    public Integer readJson(JsonReader input) {
      return input.readInt();
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.INT);
    }
  }

  record LongCodec() implements ImmutableValueCodec<Long> {
    @Override
    public void encode(Long value, ByteWriter output) {
      output.writeSignedVarLong(value);
    }

    @Override
    public Long decode(ByteReader input) {
      return input.readSignedVarLong();
    }

    @Override
    public void writeJson(Long value, JsonWriter output) {
      output.writeLong(value);
    }

    @Override
    public Long readJson(JsonReader input) {
      return input.readLong();
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.LONG);
    }
  }

  record DoubleCodec() implements ImmutableValueCodec<Double> {
    @Override
    public void encode(Double value, ByteWriter output) {
      output.writeDouble(value);
    }

    @Override
    public Double decode(ByteReader input) {
      return input.readDouble();
    }

    @Override
    public void writeJson(Double value, JsonWriter output) {
      output.writeDouble(value);
    }

    @Override
    public Double readJson(JsonReader input) {
      return input.readDouble();
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.DOUBLE);
    }
  }

  record StringCodec() implements ImmutableValueCodec<String> {
    @Override
    public void encode(String value, ByteWriter output) {
      output.writeString(value);
    }

    @Override
    public String decode(ByteReader input) {
      return input.readString();
    }

    @Override
    public void writeJson(String value, JsonWriter output) {
      output.writeString(value);
    }

    @Override
    public String readJson(JsonReader input) {
      return input.readString();
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.STRING);
    }
  }

  record FloatCodec() implements ImmutableValueCodec<Float> {
    @Override
    public void encode(Float value, ByteWriter output) {
      output.writeInt(Float.floatToIntBits(value));
    }

    @Override
    public Float decode(ByteReader input) {
      return Float.intBitsToFloat(input.readInt());
    }

    @Override
    public void writeJson(Float value, JsonWriter output) {
      if (Float.isFinite(value)) {
        output.getOutput().writeUtf8(value.toString());
      } else {
        output.writeDouble(value);
      }
    }

    @Override
    public Float readJson(JsonReader input) {
      return input.readNumber().toFloatChecked();
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.FLOAT);
    }
  }

  /** Renders Base64, and reads its URL-safe alphabet too. */
  record BytesCodec() implements Codec<byte[]> {
    @Override
    public void encode(byte[] value, ByteWriter output) {
      output.writeVarInt(value.length);
      output.writeBytes(value);
    }

    @Override
    public byte[] decode(ByteReader input) {
      return input.readBytes(input.readVarInt());
    }

    @Override
    public void writeJson(byte[] value, JsonWriter output) {
      output.writeString(Base64.getEncoder().encodeToString(value));
    }

    @Override
    public byte[] readJson(JsonReader input) {
      String text = input.readString();
      try {
        return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
      } catch (IllegalArgumentException e) {
        throw new DecodeException("Expected Base64, found " + DecodeException.quoteText(text), e);
      }
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.BYTES);
    }
  }
}
