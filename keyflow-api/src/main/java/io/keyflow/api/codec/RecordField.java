package io.keyflow.api.codec;

import java.lang.reflect.RecordComponent;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One component of a record, and the codec of its values. */
record RecordField(RecordComponent component, Codec<Object> codec) {
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

  /** Returns the name in JSON and in the schema. */
  String getName() {
    JsonName jsonName = component.getAnnotation(JsonName.class);
    return jsonName != null
        ? jsonName.value()
        : WORD_BOUNDARY.matcher(component.getName()).replaceAll("_").toLowerCase(Locale.ROOT);
  }

  boolean isPrimitive() {
    return component.getType().isPrimitive();
  }

  boolean isRequired() {
    return !(codec instanceof OptionalCodec);
  }

  /** Returns the value of an optional field that is absent from JSON input. */
  @Nullable Object getAbsentValue() {
    return codec instanceof OptionalCodec optional ? optional.emptyValue() : null;
  }

  boolean isNullable() {
    return codec instanceof OptionalCodec optional && optional.isEmpty(null);
  }
}
