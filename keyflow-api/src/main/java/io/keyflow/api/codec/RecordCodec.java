package io.keyflow.api.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.List;

/**
 * Stores a record's components in declaration order, without tags, and renders an object.
 *
 * <p>Each operation is one method handle composed from those of the components. The JIT compiler
 * specializes a frequently invoked handle, so it runs like code written for the record.
 */
record RecordCodec<T>(
    MethodHandle encoder,
    MethodHandle decoder,
    MethodHandle jsonWriter,
    RecordJsonDecoder jsonDecoder,
    Schema schema,
    boolean hasImmutableValues)
    implements Codec<T> {
  static <T> RecordCodec<T> create(Class<T> type, List<RecordField> fields) {
    try {
      Constructor<T> canonicalConstructor =
          type.getDeclaredConstructor(
              fields.stream().map(RecordField::getType).toArray(Class<?>[]::new));
      canonicalConstructor.setAccessible(true);
      MethodHandle constructor = MethodHandles.lookup().unreflectConstructor(canonicalConstructor);
      constructor = constructor.asType(constructor.type().changeReturnType(Object.class));

      MethodHandle encoder =
          MethodHandles.empty(methodType(void.class, Object.class, ByteWriter.class));
      MethodHandle jsonWriter =
          MethodHandles.empty(methodType(void.class, Object.class, JsonWriter.class));
      MethodHandle decoder =
          MethodHandles.dropArguments(constructor, fields.size(), ByteReader.class);
      // foldArguments runs its combiner before its target, so the last field is added first.
      for (RecordField field : fields.reversed()) {
        encoder = MethodHandles.foldArguments(encoder, field.createEncoder());
        jsonWriter = MethodHandles.foldArguments(jsonWriter, field.createJsonWriter());
        decoder =
            MethodHandles.foldArguments(
                decoder, decoder.type().parameterCount() - 2, field.createDecoder());
      }
      var schema =
          new Schema(
              Schema.Kind.RECORD,
              fields.stream().map(RecordField::getName).toList(),
              fields.stream().map(field -> field.getCodec().getSchema()).toList());
      return new RecordCodec<>(
          encoder,
          decoder,
          jsonWriter,
          new RecordJsonDecoder(type, fields, constructor),
          schema,
          fields.stream().allMatch(field -> field.getCodec().hasImmutableValues()));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot access the components of " + type.getName(), e);
    }
  }

  @Override
  public void encode(T value, ByteWriter output) {
    try {
      encoder.invokeExact(value, output);
    } catch (Throwable e) {
      throw toUnchecked(e);
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public T decode(ByteReader input) {
    try {
      return (T) decoder.invokeExact(input);
    } catch (Throwable e) {
      throw toUnchecked(e);
    }
  }

  @Override
  public void writeJson(T value, JsonWriter output) {
    output.beginObject();
    try {
      jsonWriter.invokeExact(value, output);
    } catch (Throwable e) {
      throw toUnchecked(e);
    }
    output.endObject();
  }

  @Override
  @SuppressWarnings("unchecked")
  public T readJson(JsonReader input) {
    return (T) jsonDecoder.readRecord(input);
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  static RuntimeException toUnchecked(Throwable failure) {
    return switch (failure) {
      case Error error -> throw error;
      case RuntimeException exception -> exception;
      default -> new IllegalStateException(failure);
    };
  }
}
