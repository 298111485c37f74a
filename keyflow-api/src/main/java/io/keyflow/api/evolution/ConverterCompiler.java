package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.codec.Schema.Kind;
import io.keyflow.api.evolution.ConversionPlan.Alternatives;
import io.keyflow.api.evolution.ConversionPlan.Constant;
import io.keyflow.api.evolution.ConversionPlan.Container;
import io.keyflow.api.evolution.ConversionPlan.Copy;
import io.keyflow.api.evolution.ConversionPlan.Fields;
import io.keyflow.api.evolution.ConversionPlan.FloatToDouble;
import io.keyflow.api.evolution.ConversionPlan.Member;
import io.keyflow.api.evolution.ConversionPlan.Missing;
import io.keyflow.api.evolution.ConversionPlan.ToOptional;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Builds converters from pairs of schemas. Record fields and enum constants are matched by name. An
 * added field gets its type's empty or zero value, an {@code int} may become a {@code long}, and a
 * required value may become optional.
 */
final class ConverterCompiler {
  static final ConverterCompiler FOR_STATE = new ConverterCompiler(true);

  /** An event's source had a value for a required field, so an empty one would be wrong. */
  static final ConverterCompiler FOR_EVENTS = new ConverterCompiler(false);

  private final boolean fillsRequiredFields;

  private ConverterCompiler(boolean fillsRequiredFields) {
    this.fillsRequiredFields = fillsRequiredFields;
  }

  ConversionPlan compile(String path, Schema stored, Schema current) {
    ConversionPlan plan = compileChange(path, stored, current);
    return BinaryForms.keepsBytes(stored, current) ? new Copy(stored) : plan;
  }

  private ConversionPlan compileChange(String path, Schema stored, Schema current) {
    // An optional value keeps its outer flag, so that absent does not become an explicit null.
    if (current.kind() == Kind.OPTIONAL && stored.kind() != Kind.OPTIONAL) {
      return new ToOptional(compile(path, stored, current.children().getFirst()));
    }
    checkConverterName(path, stored, current);
    if (stored.kind() == Kind.FLOAT && current.kind() == Kind.DOUBLE) {
      return new FloatToDouble();
    }
    if (stored.kind() != current.kind()
        && !(stored.kind() == Kind.INT && current.kind() == Kind.LONG)) {
      throw createTypeChangeError(path, stored, current);
    }
    return switch (stored.kind()) {
      case BOOLEAN, INT, LONG, DOUBLE, STRING, NUMBER, FLOAT, BYTES, JSON -> {
        boolean isWidenedInteger = stored.kind() == Kind.INT && current.names().isEmpty();
        if (!stored.names().equals(current.names()) && !isWidenedInteger) {
          throw createTypeChangeError(path, stored, current);
        }
        yield new Copy(stored);
      }
      case ENUM -> compileEnum(path, stored, current);
      case UNION -> compileUnion(path, stored, current);
      case RECORD -> compileRecord(path, stored, current);
      case OPTIONAL, LIST, MAP -> compileContainer(path, stored, current);
      case OPAQUE ->
          throw new IncompatibleSchemaException(
              path,
              "a value that contains a custom codec's %s cannot be converted. Keep its type."
                  .formatted(stored));
    };
  }

  /** Checks the converters at every level of two equal schemas. */
  static void checkConverterNames(String path, Schema stored, Schema current) {
    checkConverterName(path, stored, current);
    for (int index = 0; index < stored.children().size(); index++) {
      checkConverterNames(
          stored.names().isEmpty() ? path : path + "." + stored.names().get(index),
          stored.children().get(index),
          current.children().get(index));
    }
  }

  private static void checkConverterName(String path, Schema stored, Schema current) {
    if (!stored.converterName().isEmpty()
        && !current.converterName().isEmpty()
        && !stored.converterName().equals(current.converterName())) {
      throw new IncompatibleSchemaException(
          path,
          "converter %s became %s, which may interpret the stored values differently. Keep the converter and its class name."
              .formatted(stored.converterName(), current.converterName()));
    }
  }

  private static ConversionPlan compileEnum(String path, Schema stored, Schema current) {
    for (String constant : stored.names()) {
      if (!current.names().contains(constant)) {
        throw new IncompatibleSchemaException(
            path,
            "enum constant %s was removed, but stored values may use it. Keep the constant."
                .formatted(constant));
      }
    }
    var noContent = new Copy(Schema.of(Kind.RECORD));
    return new Alternatives(
        stored.names().stream()
            .map(name -> new Member(current.names().indexOf(name), noContent))
            .toList());
  }

  private ConversionPlan compileUnion(String path, Schema stored, Schema current) {
    List<Member> variants = new ArrayList<>();
    for (int index = 0; index < stored.children().size(); index++) {
      String name = stored.names().get(index);
      int currentIndex = current.names().subList(0, current.children().size()).indexOf(name);
      if (currentIndex < 0) {
        throw new IncompatibleSchemaException(
            path,
            "record %s was removed from the sealed interface, but stored values may use it. Keep the record."
                .formatted(name));
      }
      ConversionPlan content =
          compile(
              path + "." + name,
              stored.children().get(index),
              current.children().get(currentIndex));
      variants.add(new Member(currentIndex, content));
    }
    return new Alternatives(variants);
  }

  /**
   * Returns whether a conversion exists that keeps different values different, as map keys need.
   */
  static boolean isLossless(Schema stored, Schema current) {
    if (stored.equals(current)) {
      return true;
    }
    if (!isConvertible(stored, current)) {
      return false;
    }
    if (current.kind() == Kind.OPTIONAL && stored.kind() != Kind.OPTIONAL) {
      return isLossless(stored, current.children().getFirst());
    }
    return IntStream.range(0, stored.children().size())
        .allMatch(
            index -> {
              int currentIndex =
                  stored.names().isEmpty()
                      ? index
                      : current.names().indexOf(stored.names().get(index));
              return currentIndex >= 0
                  && isLossless(stored.children().get(index), current.children().get(currentIndex));
            });
  }

  /**
   * Throws if a set loses a field of its elements, because its codec refuses equal ones. The change
   * must be convertible, and {@code stored} must have the names of {@code current}.
   */
  static void checkSetElements(String path, Schema stored, Schema current) {
    if (current.kind() == Kind.OPTIONAL && stored.kind() != Kind.OPTIONAL) {
      checkSetElements(path, stored, current.children().getFirst());
      return;
    }
    if (current.isSet() && RenamedFields.hasRemovedField(stored, current)) {
      throw new IncompatibleSchemaException(
          path,
          "the set's element type %s became %s, which can make elements equal and their value unreadable. Keep the field, or declare a List."
              .formatted(stored.children().getFirst(), current.children().getFirst()));
    }
    for (int index = 0; index < stored.children().size(); index++) {
      boolean isNamed = !stored.names().isEmpty();
      int currentIndex = isNamed ? current.names().indexOf(stored.names().get(index)) : index;
      if (currentIndex >= 0) {
        checkSetElements(
            isNamed ? path + "." + stored.names().get(index) : path,
            stored.children().get(index),
            current.children().get(currentIndex));
      }
    }
  }

  private ConversionPlan compileContainer(String path, Schema stored, Schema current) {
    return new Container(
        IntStream.range(0, stored.children().size())
            .mapToObj(
                index -> compile(path, stored.children().get(index), current.children().get(index)))
            .toList());
  }

  private ConversionPlan compileRecord(String path, Schema stored, Schema current) {
    // A removed field is compiled too, because it must be possible to skip it.
    List<ConversionPlan> storedFields = new ArrayList<>();
    for (int index = 0; index < stored.names().size(); index++) {
      Schema storedField = stored.children().get(index);
      int currentIndex = current.names().indexOf(stored.names().get(index));
      storedFields.add(
          compile(
              path + "." + stored.names().get(index),
              storedField,
              currentIndex < 0 ? storedField : current.children().get(currentIndex)));
    }
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < current.names().size(); index++) {
      int storedIndex = stored.names().indexOf(current.names().get(index));
      if (storedIndex >= 0) {
        members.add(new Member(storedIndex, storedFields.get(storedIndex)));
      } else if (!fillsRequiredFields && current.children().get(index).kind() != Kind.OPTIONAL) {
        members.add(new Member(Fields.ADDED, new Missing(path + "." + current.names().get(index))));
      } else {
        var value = new ByteWriter();
        writeDefaultValue(
            path + "." + current.names().get(index), current.children().get(index), value);
        members.add(new Member(Fields.ADDED, new Constant(value.toByteArray())));
      }
    }
    return new Fields(stored.children(), members);
  }

  static boolean isConvertible(Schema stored, Schema current) {
    try {
      var _ = ValueConverter.create("", stored, current);
      return true;
    } catch (IncompatibleSchemaException _) {
      return false;
    }
  }

  private static void writeDefaultValue(String path, Schema schema, ByteWriter output) {
    boolean isFormattedString = schema.kind() == Kind.STRING && !schema.names().isEmpty();
    if (Set.of(Kind.ENUM, Kind.UNION, Kind.JSON, Kind.OPAQUE).contains(schema.kind())
        || isFormattedString
        || !schema.converterName().isEmpty()) {
      throw new IncompatibleSchemaException(
          path,
          "the added field has type %s, which has no default value. Make it @Nullable."
              .formatted(
                  schema.converterName().isEmpty() ? schema : schema + " with @ConvertWith"));
    } else if (schema.kind() == Kind.RECORD) {
      for (int index = 0; index < schema.names().size(); index++) {
        writeDefaultValue(
            path + "." + schema.names().get(index), schema.children().get(index), output);
      }
    } else {
      BinaryForms.writeZeroValue(schema, output);
    }
  }

  private static IncompatibleSchemaException createTypeChangeError(
      String path, Schema stored, Schema current) {
    return new IncompatibleSchemaException(
        path,
        "type %s became %s. Keep the type, or add a field with a new name."
            .formatted(stored, current));
  }
}
