package io.keyflow.api.codec;

import java.util.Collection;
import java.util.function.Supplier;

/** Stores the element count and the elements, and renders an array. */
record CollectionCodec<T, C extends Collection<T>>(Codec<T> elementCodec, Supplier<C> factory)
    implements Codec<C> {
  @Override
  public void encode(C value, ByteWriter output) {
    output.writeVarInt(value.size());
    for (T element : value) {
      elementCodec.encode(element, output);
    }
  }

  @Override
  public C decode(ByteReader input) {
    C elements = factory.get();
    for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
      elements.add(elementCodec.decode(input));
    }
    return elements;
  }

  @Override
  public void writeJson(C value, JsonWriter output) {
    output.beginArray();
    for (T element : value) {
      output.beginElement();
      elementCodec.writeJson(element, output);
    }
    output.endArray();
  }

  @Override
  public C readJson(JsonReader input) {
    C elements = factory.get();
    input.beginArray();
    for (int index = 0; input.advanceToElement(); index++) {
      try {
        elements.add(elementCodec.readJson(input));
      } catch (DecodeException e) {
        throw e.withLocation("Element " + index);
      }
    }
    return elements;
  }

  @Override
  public Schema getSchema() {
    return Schema.of(Schema.Kind.LIST, elementCodec.getSchema());
  }
}
