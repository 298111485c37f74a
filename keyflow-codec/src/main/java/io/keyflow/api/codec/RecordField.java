package io.keyflow.api.codec;

import io.keyflow.codec.JsonNames;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One component of a record, and the codec of its values. */
record RecordField(RecordComponent component, Codec<Object> codec) {
  /** Returns the name in JSON and in the schema. */
  String getName() {
    return JsonNames.getName(component);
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
