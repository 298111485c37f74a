package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.codec.Schema.Kind;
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
  private ConverterCompiler() {}

  static ValueConverter compile(String path, Schema stored, Schema current) {
    // An optional value keeps its outer flag, so that absent does not become an explicit null.
    if (current.kind() == Kind.OPTIONAL && stored.kind() != Kind.OPTIONAL) {
      ValueConverter content = compile(path, stored, current.children().getFirst());
      return (input, output) -> {
        output.writeBoolean(true);
        content.convert(input, output);
      };
    }
    checkConverterName(path, stored, current);
    if (stored.kind() == Kind.FLOAT && current.kind() == Kind.DOUBLE) {
      // By its decimal text, so that a view shows the same number.
      return (input, output) ->
          output.writeDouble(Double.parseDouble(Codecs.of(Float.class).decode(input).toString()));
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
        Kind kind = stored.kind();
        yield (input, output) -> BinaryForms.copyScalar(kind, input, output);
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

  private static ValueConverter compileEnum(String path, Schema stored, Schema current) {
    for (String constant : stored.names()) {
      if (!current.names().contains(constant)) {
        throw new IncompatibleSchemaException(
            path,
            "enum constant %s was removed, but stored values may use it. Keep the constant."
                .formatted(constant));
      }
    }
    int[] currentOrdinals = stored.names().stream().mapToInt(current.names()::indexOf).toArray();
    return (input, output) -> output.writeVarInt(currentOrdinals[input.readVarInt()]);
  }

  private static ValueConverter compileUnion(String path, Schema stored, Schema current) {
    List<ValueConverter> variants = new ArrayList<>();
    for (int index = 0; index < stored.children().size(); index++) {
      String name = stored.names().get(index);
      int currentIndex = current.names().subList(0, current.children().size()).indexOf(name);
      if (currentIndex < 0) {
        throw new IncompatibleSchemaException(
            path,
            "record %s was removed from the sealed interface, but stored values may use it. Keep the record."
                .formatted(name));
      }
      ValueConverter content =
          compile(
              path + "." + name,
              stored.children().get(index),
              current.children().get(currentIndex));
      variants.add(
          (input, output) -> {
            output.writeVarInt(currentIndex);
            content.convert(input, output);
          });
    }
    return (input, output) -> variants.get(input.readVarInt()).convert(input, output);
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
   * Each container is an entry count, 0 or 1 for an optional, and for each entry one value per
   * child schema.
   */
  private static ValueConverter compileContainer(String path, Schema stored, Schema current) {
    List<ValueConverter> children =
        IntStream.range(0, stored.children().size())
            .mapToObj(
                index -> compile(path, stored.children().get(index), current.children().get(index)))
            .toList();
    return (input, output) -> {
      int entryCount = input.readVarInt();
      output.writeVarInt(entryCount);
      for (int index = 0; index < entryCount; index++) {
        children.forEach(child -> child.convert(input, output));
      }
    };
  }

  private static ValueConverter compileRecord(String path, Schema stored, Schema current) {
    List<ValueConverter> storedFields = new ArrayList<>();
    for (int index = 0; index < stored.names().size(); index++) {
      String fieldPath = path + "." + stored.names().get(index);
      Schema storedField = stored.children().get(index);
      int currentIndex = current.names().indexOf(stored.names().get(index));

      storedFields.add(
          compile(
              fieldPath,
              storedField,
              currentIndex < 0 ? storedField : current.children().get(currentIndex)));
    }
    // Added fields follow the stored ones, as converters that read nothing.
    List<ValueConverter> fields = new ArrayList<>(storedFields);
    int[] fieldOrder = current.names().stream().mapToInt(stored.names()::indexOf).toArray();
    for (int index = 0; index < fieldOrder.length; index++) {
      if (fieldOrder[index] < 0) {
        var defaultValue = new ByteWriter();
        writeDefaultValue(
            path + "." + current.names().get(index), current.children().get(index), defaultValue);
        byte[] defaultBytes = defaultValue.toByteArray();
        fieldOrder[index] = fields.size();
        fields.add((input, output) -> output.writeBytes(defaultBytes));
      }
    }
    int[] retainedOrder =
        IntStream.of(fieldOrder).filter(index -> index < storedFields.size()).toArray();
    if (IntStream.range(1, retainedOrder.length)
        .allMatch(index -> retainedOrder[index - 1] < retainedOrder[index])) {
      return compileSinglePass(fields, storedFields.size(), fieldOrder);
    }
    return (input, output) -> convertRecord(fields, fieldOrder, input, output);
  }

  /** Converts a record whose retained fields keep their order. */
  private static ValueConverter compileSinglePass(
      List<ValueConverter> fields, int storedCount, int[] fieldOrder) {
    List<ValueConverter> steps = new ArrayList<>();
    int nextStoredIndex = 0;
    for (int index : fieldOrder) {
      if (index < storedCount) {
        fields.subList(nextStoredIndex, index).forEach(field -> steps.add(discardOutput(field)));
        nextStoredIndex = index + 1;
      }
      steps.add(fields.get(index));
    }
    fields.subList(nextStoredIndex, storedCount).forEach(field -> steps.add(discardOutput(field)));
    ValueConverter[] stepArray = steps.toArray(ValueConverter[]::new);
    return (input, output) -> {
      for (ValueConverter step : stepArray) {
        step.convert(input, output);
      }
    };
  }

  private static ValueConverter discardOutput(ValueConverter converter) {
    return (input, output) -> {
      int start = output.getPosition();
      converter.convert(input, output);
      output.setPosition(start);
    };
  }

  /**
   * Converts all fields at the end of {@code output}, appends the retained ones in their new order,
   * and moves those down.
   */
  private static void convertRecord(
      List<ValueConverter> fields, int[] fieldOrder, ByteReader input, ByteWriter output) {
    int[] offsets = new int[fields.size() + 1];
    offsets[0] = output.getPosition();
    for (int index = 0; index < fields.size(); index++) {
      fields.get(index).convert(input, output);
      offsets[index + 1] = output.getPosition();
    }
    int resultOffset = output.getPosition();
    for (int index : fieldOrder) {
      output.writeBytes(output.getArray(), offsets[index], offsets[index + 1] - offsets[index]);
    }
    int resultLength = output.getPosition() - resultOffset;
    output.setPosition(offsets[0]);
    output.writeBytes(output.getArray(), resultOffset, resultLength);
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
