package io.keyflow.api.codec;

import io.keyflow.codec.CreatorParameters;

/**
 * Refuses a type with more empty values than an output format can tell apart. The binary form keeps
 * them all, so such a type remains valid for events and for state.
 */
public final class NestedOptionals {
  private final String outputName;

  /** Whether a record's component has two empty forms: an omitted field and null. */
  private final boolean canOmitFields;

  private NestedOptionals(String outputName, boolean canOmitFields) {
    this.outputName = outputName;
    this.canOmitFields = canOmitFields;
  }

  /**
   * Checks a type that is written as JSON.
   *
   * @param outputName starts the error message
   * @throws IllegalArgumentException if two of its values could have one form
   */
  public static void checkJsonType(Codec<?> codec, String outputName) {
    new NestedOptionals(outputName, true).checkCodec(codec, "its type");
  }

  /** Like {@link #checkJsonType}, for a format in which a record always has every field. */
  public static void checkFixedRecordType(Codec<?> codec, String outputName) {
    new NestedOptionals(outputName, false).checkCodec(codec, "its type");
  }

  @SuppressWarnings("IfChainToSwitch") // Java 17 has no pattern switch.
  private void checkCodec(Codec<?> codec, String location) {
    if (codec instanceof OptionalCodec optional) {
      if (addsEmptyValue(optional.contentCodec())) {
        throw new IllegalArgumentException(
            ("%s cannot tell the empty values of %s apart, because it has directly nested optional types."
                    + " Use only one of @Nullable, Optional and Omittable there, or wrap the inner type in a record")
                .formatted(outputName, location));
      }
      checkCodec(optional.contentCodec(), location);
    } else if (codec instanceof RecordCodec<?> record) {
      record.getFields().forEach(this::checkField);
    } else if (codec instanceof UnionCodec union) {
      union.codecs().forEach(variant -> checkCodec(variant, location));
    } else if (codec instanceof CollectionCodec<?, ?> collection) {
      checkCodec(collection.elementCodec(), location);
    } else if (codec instanceof MapCodec<?, ?> map) {
      checkCodec(map.valueCodec(), location);
    } else if (codec instanceof ConvertingCodec<?, ?> converting) {
      checkCodec(converting.scalarCodec(), location);
    }
  }

  private void checkField(RecordField field) {
    Codec<?> codec = field.codec();
    // Of an Optional<Optional<T>>, the outer empty value is omitted, and the inner one is null.
    if (canOmitFields
        && codec instanceof OptionalCodec outer
        && outer.isOptionalClass()
        && outer.contentCodec() instanceof OptionalCodec inner
        && inner.isOptionalClass()
        && !CreatorParameters.isHidden(field.component())) {
      codec = inner;
    }
    checkCodec(
        codec,
        field.component().getDeclaringRecord().getSimpleName() + "." + field.component().getName());
  }

  /**
   * A nullable content adds none, because its null is one of the container's own values. In JSON,
   * the empty wire value of a nullable component is null, and the component's own null is omitted.
   */
  private boolean addsEmptyValue(Codec<?> content) {
    return (content instanceof OptionalCodec optional && !optional.isEmpty(null))
        || (!canOmitFields
            && content instanceof ConvertingCodec<?, ?> converting
            && converting.scalarCodec() instanceof OptionalCodec);
  }
}
