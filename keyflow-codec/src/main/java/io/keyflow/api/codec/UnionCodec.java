package io.keyflow.api.codec;

import io.keyflow.codec.SealedType;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stores a sealed interface as the index of its record and that record. It renders the record's
 * object with the discriminator as its first field.
 */
record UnionCodec(SealedType type, List<Codec<Object>> codecs) implements Codec<Object> {
  @Override
  public void encode(Object value, ByteWriter output) {
    int index = type.variants().indexOf(value.getClass());
    output.writeVarInt(index);
    codecs.get(index).encode(value, output);
  }

  @Override
  public Object decode(ByteReader input) {
    int index = input.readVarInt();
    if (index < 0 || index >= codecs.size()) {
      throw new DecodeException("Expected an index of %s, found %d".formatted(type.names(), index));
    }
    return codecs.get(index).decode(input);
  }

  @Override
  public void writeJson(Object value, JsonWriter output) {
    int index = type.variants().indexOf(value.getClass());
    output.writeObjectWithField(
        type.discriminator(),
        type.names().get(index),
        () -> codecs.get(index).writeJson(value, output));
  }

  @Override
  public Object readJson(JsonReader input) {
    String name = input.peekStringField(type.discriminator());
    boolean isKnown = type.names().contains(name);
    int index = isKnown ? type.names().indexOf(name) : type.fallbackIndex();
    if (index < 0) {
      throw new DecodeException(
          "Field '%s': Expected one of %s, found %s"
              .formatted(type.discriminator(), type.names(), DecodeException.quoteText(name)));
    }
    int startOffset = input.getPosition();
    int skippedCount = input.getSkippedValueCount();
    Object value = codecs.get(index).readJson(input);
    // The record skips each discriminator as an unknown field.
    if (input.getSkippedValueCount() - skippedCount > 1) {
      input.rewindTo(startOffset);
      checkUniqueDiscriminator(input);
    }
    if (!isKnown) {
      input.markFallback();
    }
    return value;
  }

  private void checkUniqueDiscriminator(JsonReader input) {
    int count = 0;
    input.beginObject();
    while (input.advanceToMember()) {
      if (input.readName().equals(type.discriminator()) && ++count > 1) {
        throw new DecodeException(
            "Field '%s': The field appears more than once".formatted(type.discriminator()));
      }
      input.skipValue();
    }
  }

  @Override
  public boolean hasImmutableValues() {
    return codecs.stream().allMatch(Codec::hasImmutableValues);
  }

  @Override
  public Schema getSchema() {
    return new Schema(
        Schema.Kind.UNION,
        Stream.concat(type.names().stream(), Stream.of(type.discriminator())).toList(),
        codecs.stream().map(Codec::getSchema).toList());
  }
}
