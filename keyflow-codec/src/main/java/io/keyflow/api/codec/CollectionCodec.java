package io.keyflow.api.codec;

import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Stores the element count and the elements, and renders an array. */
record CollectionCodec<T, C extends Collection<T>>(
    Codec<T> elementCodec, Supplier<C> factory, boolean comparesEncodings) implements Codec<C> {
  CollectionCodec(Codec<T> elementCodec, Supplier<C> factory) {
    this(
        elementCodec,
        factory,
        factory.get() instanceof Set && DuplicateDetector.containsBytes(elementCodec.getSchema()));
  }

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
      addElement(elements, elementCodec.decode(input));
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
    DuplicateDetector<T> duplicates =
        elements instanceof Set
            ? new DuplicateDetector<>(elements, elementCodec, comparesEncodings)
            : null;
    input.beginArray();
    for (int index = 0; input.advanceToElement(); index++) {
      try {
        int startOffset = input.getPosition();
        T element = elementCodec.readJson(input);
        if (duplicates != null && duplicates.isDuplicate(element, input, startOffset)) {
          throw createDuplicateError(element);
        }
        elements.add(element);
      } catch (DecodeException e) {
        throw e.withLocation("Element " + index);
      }
    }
    return elements;
  }

  @Override
  public Schema getSchema() {
    return new Schema(
        Schema.Kind.LIST,
        List.of(),
        List.of(elementCodec.getSchema()),
        "",
        List.of(),
        factory.get() instanceof Set);
  }

  /** Stored bytes can have duplicates too, after a list has become a set in a job's upgrade. */
  private void addElement(C elements, T element) {
    if (!elements.add(element)) {
      throw createDuplicateError(element);
    }
  }

  private DecodeException createDuplicateError(T element) {
    String text =
        element instanceof byte[] bytes
            ? Base64.getEncoder().encodeToString(bytes)
            : String.valueOf(element);
    return new DecodeException(
        "The set contains %s more than once".formatted(DecodeException.quoteText(text)));
  }
}
