package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.codec.Schema.Kind;
import java.util.List;
import java.util.stream.IntStream;

/** Functions on the bytes that a schema describes. */
final class BinaryForms {
  private BinaryForms() {}

  /** Returns whether a permitted change leaves the bytes of every value as they are. */
  static boolean keepsBytes(Schema stored, Schema current) {
    Schema renamed = RenamedFields.applyRenames(stored, current);
    return hasSameStructure(renamed, current) && hasSameNames(renamed, current);
  }

  /** Returns whether {@code current} can read every value of {@code stored}, ignoring names. */
  static boolean hasSameStructure(Schema stored, Schema current) {
    int childCount = stored.children().size();
    return (stored.kind() == current.kind()
            || (stored.kind() == Kind.INT && current.kind() == Kind.LONG))
        && (stored.kind() == Kind.UNION
            ? childCount <= current.children().size()
            : childCount == current.children().size())
        && IntStream.range(0, childCount)
            .allMatch(
                index ->
                    hasSameStructure(stored.children().get(index), current.children().get(index)));
  }

  /** Appends the next value of {@code input} to {@code output}. It must have no opaque part. */
  static void copyValue(Schema schema, ByteReader input, ByteWriter output) {
    int start = input.getPosition();
    skipValue(schema, input);
    output.writeBytes(input.getArray(), start, input.getPosition() - start);
  }

  static void skipValue(Schema schema, ByteReader input) {
    switch (schema.kind()) {
      case BOOLEAN -> input.skipBytes(1);
      case INT, LONG, ENUM -> input.readSignedVarLong();
      case DOUBLE -> input.skipBytes(Double.BYTES);
      case FLOAT -> input.skipBytes(Float.BYTES);
      case STRING -> input.skipString();
      case RECORD -> skipValues(schema.children(), 1, input);
      case OPTIONAL, LIST, MAP -> skipValues(schema.children(), input.readVarInt(), input);
      case UNION -> skipValue(schema.children().get(input.readVarInt()), input);
      case NUMBER, BYTES, JSON, OPAQUE -> StoredValues.getScalarCodec(schema.kind()).decode(input);
    }
  }

  /** Appends the value that consists of zero bytes: false, 0, empty, or the first alternative. */
  static void writeZeroValue(Schema schema, ByteWriter output) {
    switch (schema.kind()) {
      case RECORD -> schema.children().forEach(field -> writeZeroValue(field, output));
      case UNION -> {
        output.writeByte(0);
        writeZeroValue(schema.children().getFirst(), output);
      }
      case DOUBLE -> output.writeDouble(0);
      case FLOAT, JSON -> output.writeInt(0);
      default -> output.writeByte(0);
    }
  }

  /** Returns the names of the fields, constants or records, without a union's discriminator. */
  static List<String> getMemberNames(Schema schema) {
    return switch (schema.kind()) {
      case RECORD, ENUM -> schema.names();
      case UNION -> schema.names().subList(0, schema.children().size());
      default -> List.of();
    };
  }

  private static void skipValues(List<Schema> schemas, int repeatCount, ByteReader input) {
    for (int count = 0; count < repeatCount; count++) {
      for (int index = 0; index < schemas.size(); index++) {
        skipValue(schemas.get(index), input);
      }
    }
  }

  private static boolean hasSameNames(Schema stored, Schema current) {
    List<String> storedNames = getMemberNames(stored);
    List<String> currentNames = getMemberNames(current);
    return storedNames.size() <= currentNames.size()
        && storedNames.equals(currentNames.subList(0, storedNames.size()))
        && IntStream.range(0, stored.children().size())
            .allMatch(
                index -> hasSameNames(stored.children().get(index), current.children().get(index)));
  }
}
