package io.keyflow.api.codec;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores a record's components in declaration order, without tags, and renders an object. In JSON
 * input, fields may come in any order, and unknown fields are ignored. A missing required field, a
 * duplicate field or an exception from the record's constructor is a {@link DecodeException}.
 *
 * <p>{@link RecordCodecGenerator} generates a subclass for each record type. This class has the
 * parts that need no generated code.
 */
abstract class RecordCodec<T> implements Codec<T> {
  private final String typeName;
  private final Schema schema;
  private final NameTable names;
  private final boolean hasImmutableValues;

  RecordCodec(Class<T> type, List<RecordField> fields) {
    typeName = type.getSimpleName();
    schema =
        new Schema(
            Schema.Kind.RECORD,
            fields.stream().map(RecordField::getName).toList(),
            fields.stream().map(field -> field.codec().getSchema()).toList());
    names = new NameTable(schema.names());
    hasImmutableValues = fields.stream().allMatch(field -> field.codec().hasImmutableValues());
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

  /** Checks the bit set of the 32 fields that start at {@code firstIndex}. */
  final void checkRequiredFields(int readFields, int requiredFields, int firstIndex) {
    int missingFields = requiredFields & ~readFields;
    if (missingFields != 0) {
      throw createMissingFieldError(firstIndex + Integer.numberOfTrailingZeros(missingFields));
    }
  }

  private DecodeException createMissingFieldError(int index) {
    return new DecodeException("Required field '" + schema.names().get(index) + "' is missing");
  }

  final DecodeException createFieldError(DecodeException cause, int index) {
    return cause.withLocation("Field '" + schema.names().get(index) + "'");
  }

  final DecodeException createConstructorError(RuntimeException cause) {
    return new DecodeException(
        "Invalid %s: %s"
            .formatted(typeName, Objects.requireNonNullElse(cause.getMessage(), cause.toString())),
        cause);
  }
}
