package io.keyflow.api.codec;

import io.keyflow.codec.JsonNames;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One component of a record, and the codec of its values. */
record RecordField(RecordComponent component, Codec<Object> codec) {
  /** Returns the name in JSON and in the schema. */
  String getName() {
    return JsonNames.getName(component);
  }

  /** Returns the schema of the codec, with the field's former names. */
  Schema getSchema() {
    Schema schema = codec.getSchema();
    RenamedFrom renamed = component.getAnnotation(RenamedFrom.class);
    return renamed == null
        ? schema
        : new Schema(
            schema.kind(),
            schema.names(),
            schema.children(),
            schema.converterName(),
            List.of(renamed.value()),
            schema.isSet());
  }

  /** Throws unless each present or former name identifies one of a record's {@code fields}. */
  static void checkFormerNames(String typeName, List<RecordField> fields) {
    Set<String> names = new HashSet<>(fields.stream().map(RecordField::getName).toList());
    for (RecordField field : fields) {
      for (String formerName : field.getSchema().formerNames()) {
        if (!names.add(formerName)) {
          throw new IllegalArgumentException(
              "@RenamedFrom(\"%s\") in %s repeats a name of that record's fields. To reuse a name, deploy the rename first, and then remove the annotation."
                  .formatted(formerName, typeName));
        }
      }
    }
  }

  /** Returns whether generated code reads and writes the value without boxing or its codec. */
  boolean isPrimitive() {
    return component.getType().isPrimitive()
        && List.<Object>of(Codecs.BOOLEAN, Codecs.INT, Codecs.LONG, Codecs.DOUBLE).contains(codec);
  }

  /** Returns the type of the value in generated code. */
  Class<?> getValueType() {
    return isPrimitive() ? component.getType() : Object.class;
  }

  boolean isRequired() {
    return !(codec instanceof OptionalCodec) && !hasOmittableWireType();
  }

  boolean hasOmittableWireType() {
    return codec instanceof ConvertingCodec<?, ?> converting && converting.isOmittable();
  }

  /** Returns the value of an optional field that is absent from JSON input. */
  @Nullable Object getAbsentValue() {
    return codec instanceof OptionalCodec optional ? optional.emptyValue() : null;
  }

  boolean isNullable() {
    return codec instanceof OptionalCodec optional && optional.isEmpty(null);
  }
}
