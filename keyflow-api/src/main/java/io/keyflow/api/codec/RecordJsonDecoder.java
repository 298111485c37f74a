package io.keyflow.api.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON object into a record. Fields may come in any order, and unknown fields are ignored.
 * A missing required field, a duplicate field or an exception from the record's constructor is a
 * {@link DecodeException}.
 */
final class RecordJsonDecoder {
  private enum ValueKind {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    STRING,
    OTHER
  }

  private static final Map<Class<?>, ValueKind> VALUE_KINDS =
      Map.of(
          boolean.class,
          ValueKind.BOOLEAN,
          int.class,
          ValueKind.INT,
          long.class,
          ValueKind.LONG,
          double.class,
          ValueKind.DOUBLE);

  /** Marks a field that was read and whose value is a primitive or null. */
  private static final Object NO_REFERENCE = new Object();

  private final String typeName;
  private final RecordField[] fields;
  private final ValueKind[] valueKinds;
  private final byte[][] encodedNames;
  private final Map<String, Integer> indexesByName = new HashMap<>();

  /** Has the type {@code (long[] primitives, Object[] references) -> Object}. */
  private final MethodHandle factory;

  RecordJsonDecoder(Class<?> type, List<RecordField> fields, MethodHandle constructor)
      throws ReflectiveOperationException {
    this.typeName = type.getSimpleName();
    this.fields = fields.toArray(new RecordField[0]);
    this.valueKinds =
        fields.stream().map(RecordJsonDecoder::getValueKind).toArray(ValueKind[]::new);
    this.encodedNames = fields.stream().map(RecordField::encodeName).toArray(byte[][]::new);
    this.factory = createFactory(constructor);
    for (RecordField field : fields) {
      if (indexesByName.put(field.getName(), indexesByName.size()) != null) {
        throw new IllegalArgumentException(
            "%s has two components with the JSON name '%s'".formatted(typeName, field.getName()));
      }
    }
  }

  Object readRecord(JsonReader input) {
    long[] primitives = new long[fields.length];
    @Nullable Object[] references = new Object[fields.length];
    int expectedIndex = 0;
    input.beginObject();
    while (input.advanceToMember()) {
      int index =
          expectedIndex < fields.length && input.tryReadEncodedName(encodedNames[expectedIndex])
              ? expectedIndex
              : readFieldIndex(input);
      if (index < 0) {
        input.skipValue();
        continue;
      }
      try {
        if (references[index] != null) {
          throw new DecodeException("The field appears more than once");
        }
        references[index] = readValue(input, index, primitives);
      } catch (DecodeException e) {
        throw e.withLocation("Field '" + fields[index].getName() + "'");
      }
      expectedIndex = index + 1;
    }
    return createRecord(primitives, references);
  }

  /** Reads a name and returns its field's index, or -1 if it is unknown. */
  private int readFieldIndex(JsonReader input) {
    return indexesByName.getOrDefault(input.readName(), -1);
  }

  private Object readValue(JsonReader input, int index, long[] primitives) {
    switch (valueKinds[index]) {
      case BOOLEAN -> primitives[index] = input.readBoolean() ? 1 : 0;
      case INT -> primitives[index] = input.readInt();
      case LONG -> primitives[index] = input.readLong();
      case DOUBLE -> primitives[index] = Double.doubleToRawLongBits(input.readDouble());
      case STRING -> {
        return input.readString();
      }
      case OTHER -> {
        return Objects.requireNonNullElse(fields[index].getCodec().readJson(input), NO_REFERENCE);
      }
    }
    return NO_REFERENCE;
  }

  @SuppressWarnings("ReferenceEquality") // NO_REFERENCE is a sentinel.
  private Object createRecord(long[] primitives, @Nullable Object[] references) {
    for (int index = 0; index < references.length; index++) {
      if (references[index] == null) {
        references[index] = getValueOfAbsentField(fields[index]);
      } else if (references[index] == NO_REFERENCE) {
        references[index] = null;
      }
    }
    try {
      return factory.invokeExact(primitives, references);
    } catch (RuntimeException e) {
      throw new DecodeException(
          "Invalid %s: %s"
              .formatted(typeName, Objects.requireNonNullElse(e.getMessage(), e.toString())),
          e);
    } catch (Throwable e) {
      throw RecordCodec.toUnchecked(e);
    }
  }

  private static @Nullable Object getValueOfAbsentField(RecordField field) {
    if (field.getCodec() instanceof OptionalCodec optional) {
      return optional.emptyValue();
    }
    throw new DecodeException("Required field '" + field.getName() + "' is missing");
  }

  private static ValueKind getValueKind(RecordField field) {
    Codec<?> codec = field.getCodec();
    return codec instanceof ScalarCodecs.StringCodec
        ? ValueKind.STRING
        : VALUE_KINDS.getOrDefault(field.getType(), ValueKind.OTHER);
  }

  private static MethodHandle createFactory(MethodHandle constructor)
      throws ReflectiveOperationException {
    MethodHandle toDouble =
        MethodHandles.lookup()
            .findStatic(Double.class, "longBitsToDouble", methodType(double.class, long.class));
    MethodHandle factory = constructor;
    int[] argumentIndexes = new int[constructor.type().parameterCount()];
    for (int index = 0; index < argumentIndexes.length; index++) {
      Class<?> type = constructor.type().parameterType(index);
      Class<?> arrayType = type.isPrimitive() ? long[].class : Object[].class;
      MethodHandle getter =
          MethodHandles.insertArguments(MethodHandles.arrayElementGetter(arrayType), 1, index);
      if (type == double.class) {
        getter = MethodHandles.filterReturnValue(getter, toDouble);
      }
      factory =
          MethodHandles.filterArguments(
              factory,
              index,
              MethodHandles.explicitCastArguments(getter, methodType(type, arrayType)));
      argumentIndexes[index] = type.isPrimitive() ? 0 : 1;
    }
    return MethodHandles.permuteArguments(
        factory, methodType(Object.class, long[].class, Object[].class), argumentIndexes);
  }
}
