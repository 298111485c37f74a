package io.keyflow.api.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores a record's components in declaration order, without tags, and renders an object. In JSON
 * input, fields may come in any order, and unknown fields are ignored. A missing required field, a
 * duplicate field or an exception from the record's constructor is a {@link DecodeException}.
 *
 * <p>{@code RecordCodecGenerator} generates a subclass for each record type. This class has the
 * parts that need no generated code.
 */
abstract class RecordCodec<T> implements Codec<T> {
  private final String typeName;
  private final List<RecordField> fields;
  private final Schema schema;
  private final NameTable names;
  private final boolean hasImmutableValues;
  private final Codec<?>[] codecs;
  private final @Nullable Object[] absentValues;
  private final JsonLiteral[] namesAfterComma;
  private final MethodHandle arrayConstructor;

  /** Each element is the bit set of 32 fields. */
  private final int[] requiredFields;

  RecordCodec(Class<T> type, List<RecordField> fields, MethodHandle constructor) {
    typeName = type.getSimpleName();
    this.fields = List.copyOf(fields);
    schema =
        new Schema(
            Schema.Kind.RECORD,
            fields.stream().map(RecordField::getName).toList(),
            fields.stream().map(RecordField::getSchema).toList());
    names = new NameTable(schema.names());
    hasImmutableValues = fields.stream().allMatch(field -> field.codec().hasImmutableValues());
    codecs = fields.stream().map(RecordField::codec).toArray(Codec<?>[]::new);
    absentValues = new Object[fields.size()];
    arrayConstructor =
        constructor
            .asType(MethodType.genericMethodType(fields.size()))
            .asSpreader(Object[].class, fields.size());
    namesAfterComma =
        schema.names().stream()
            .map(name -> JsonLiteral.ofName(",", name))
            .toArray(JsonLiteral[]::new);
    requiredFields = new int[fields.size() / Integer.SIZE + 1];
    for (int index = 0; index < fields.size(); index++) {
      absentValues[index] = fields.get(index).getAbsentValue();
      requiredFields[index / Integer.SIZE] |= fields.get(index).isRequired() ? 1 << index : 0;
    }
  }

  final List<RecordField> getFields() {
    return fields;
  }

  /** Collects the values in an array. The subclass overrides this unless the record is wide. */
  @Override
  public T readJson(JsonReader input) {
    @Nullable Object[] values = absentValues.clone();
    int[] readFields = new int[requiredFields.length];
    input.beginObject();
    for (int index = advanceToField(input); index >= 0; ) {
      try {
        readFields[index / Integer.SIZE] = markFieldAsRead(readFields[index / Integer.SIZE], index);
        values[index] = codecs[index].readJson(input);
      } catch (DecodeException e) {
        throw createFieldError(e, index);
      }
      index++;
      if (index == values.length || !input.tryReadLiteral(namesAfterComma[index])) {
        index = advanceToField(input);
      }
    }
    for (int bitSetIndex = 0; bitSetIndex < readFields.length; bitSetIndex++) {
      checkRequiredFields(readFields[bitSetIndex], bitSetIndex);
    }
    return createRecord(values);
  }

  @SuppressWarnings("unchecked")
  private T createRecord(@Nullable Object[] values) {
    try {
      return (T) arrayConstructor.invokeExact(values);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw createConstructorError(e);
    }
  }

  @Override
  public final Schema getSchema() {
    return schema;
  }

  @Override
  public final boolean hasImmutableValues() {
    return hasImmutableValues;
  }

  static Object requireComponent(@Nullable Object value, String componentName) {
    if (value == null) {
      throw new NullPointerException(
          componentName + " is null. Annotate it with @Nullable or give it a value.");
    }
    return value;
  }

  /** Moves to the value of the next known field and returns its index, or -1 after the object. */
  final int advanceToField(JsonReader input) {
    while (input.advanceToMember()) {
      int index = input.readNameIndex(names);
      if (index != NameTable.NOT_FOUND) {
        return index;
      }
      input.skipValue();
    }
    return -1;
  }

  /** Returns {@code readFields} with the bit of field {@code index}, modulo 32, set. */
  static int markFieldAsRead(int readFields, int index) {
    if ((readFields & (1 << index)) != 0) {
      throw new DecodeException("The field appears more than once");
    }
    return readFields | (1 << index);
  }

  final void checkRequiredFields(int readFields, int bitSetIndex) {
    int missingFields = requiredFields[bitSetIndex] & ~readFields;
    if (missingFields != 0) {
      throw createMissingFieldError(
          bitSetIndex * Integer.SIZE + Integer.numberOfTrailingZeros(missingFields));
    }
  }

  private DecodeException createMissingFieldError(int index) {
    return new DecodeException("Required field '" + schema.names().get(index) + "' is missing");
  }

  final DecodeException createFieldError(DecodeException cause, int index) {
    return cause.withLocation("Field '" + schema.names().get(index) + "'");
  }

  final DecodeException createConstructorError(Throwable cause) {
    return new DecodeException(
        "Invalid %s: %s"
            .formatted(typeName, Objects.requireNonNullElse(cause.getMessage(), cause.toString())),
        cause);
  }
}
