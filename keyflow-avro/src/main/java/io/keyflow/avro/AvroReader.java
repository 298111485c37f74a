package io.keyflow.avro;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema.Kind;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.SourceFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/**
 * Turns the Avro values of one writer's schema into the JSON that the job's codec reads. So each
 * rule of the job's types applies to Avro too. See journal/record-formats.md.
 *
 * <p>Thread ownership: immutable once constructed.
 */
final class AvroReader<T> implements SourceFormat<T> {
  private static final int MAX_NESTING_DEPTH = 100;

  /** Values without bytes, such as nulls, let a short record stand for any amount of JSON. */
  private static final int MAX_JSON_BYTES = 64 << 20;

  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final int VARIABLE_SIZE = -1;
  private static final Codec<Float> FLOAT = Codecs.of(Float.class);
  private static final Codec<byte[]> BYTES = Codecs.of(byte[].class);

  @FunctionalInterface
  private interface Step {
    void copyValue(Cursor cursor);
  }

  /**
   * The input and the output of one decoder. Avro's numbers have the form of {@link ByteReader}.
   */
  private static final class Cursor {
    final ByteReader input = new ByteReader();
    JsonWriter output = createOutput();
    int recordLength;
    int nestingDepth;
    long discardedBytes;

    static JsonWriter createOutput() {
      return new JsonWriter(new ByteWriter(256, MAX_JSON_BYTES));
    }

    long readLong() {
      return input.readSignedVarLong();
    }

    /** Reads the index of an enum's symbol or of a union's branch, and returns that element. */
    <E> E readChoice(List<E> choices) {
      return choices.get((int) Objects.checkIndex(readLong(), choices.size()));
    }

    /** Returns the element count of the next block of an array or a map, or 0 after the last. */
    long readBlockCount() {
      long count = readLong();
      if (count < 0) {
        readLong(); // The block's size in bytes.
      }
      return Math.absExact(count);
    }

    /** Returns the length of the next string, bytes or fixed value. */
    int readLength(int fixedSize) {
      long length = fixedSize == VARIABLE_SIZE ? readLong() : fixedSize;
      if (length < 0 || length > recordLength) {
        throw new DecodeException(
            "An Avro value has the length %d in a record of %d bytes"
                .formatted(length, recordLength));
      }
      return (int) length;
    }

    byte[] readBytes(int fixedSize) {
      return input.readBytes(readLength(fixedSize));
    }

    void copyText(int fixedSize) {
      int length = readLength(fixedSize);
      output.writeUtf8String(input.getArray(), input.skipBytes(length), length);
    }

    void discardOutputFrom(int position) {
      discardedBytes += output.getOutput().getPosition() - position;
      if (discardedBytes > MAX_JSON_BYTES) {
        throw new DecodeException("The unknown fields exceed " + MAX_JSON_BYTES + " bytes as JSON");
      }
      output.getOutput().setPosition(position);
    }
  }

  private record RecordBinding(String avroName, JavaType type) {}

  /** A member of an object. {@code prefix} has the comma, if any, the quoted name and the colon. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Field(byte[] prefix, Step value, boolean isUnknown) {
    static Field createField(String name, Step value, boolean isUnknown, List<Field> previous) {
      var prefix = new ByteWriter();
      if (!previous.stream().allMatch(Field::isUnknown)) {
        prefix.writeByte(',');
      }
      new JsonWriter(prefix).writeString(name);
      prefix.writeByte(':');
      return new Field(prefix.toByteArray(), value, isUnknown);
    }

    /** An unknown field is skipped within the limits that apply to any other. */
    void copyMember(Cursor cursor) {
      ByteWriter json = cursor.output.getOutput();
      int position = json.getPosition();
      json.writeBytes(prefix);
      value.copyValue(cursor);
      if (isUnknown) {
        cursor.discardOutputFrom(position);
      }
    }
  }

  private final Map<RecordBinding, List<Field>> fieldsByRecord = new HashMap<>();
  private final Codec<T> codec;
  private final Step root;

  AvroReader(Schema writerSchema, Codec<T> codec, JavaType type) {
    this.codec = codec;
    this.root = compileValue(writerSchema, type);
  }

  @Override
  public RecordDecoder<T> createDecoder() {
    var cursor = new Cursor();
    var jsonReader = new JsonReader();
    return (array, offset, length) -> {
      if (cursor.output.getOutput().getArray().length > MAX_RETAINED_BYTES) {
        cursor.output = Cursor.createOutput();
      }
      ByteWriter json = cursor.output.getOutput();
      json.reset();
      cursor.recordLength = length;
      cursor.nestingDepth = 0;
      cursor.discardedBytes = 0;
      try {
        cursor.input.wrap(array, offset, length);
        root.copyValue(cursor);
        checkEnd(!cursor.input.hasRemaining());
      } catch (RuntimeException e) {
        throw createDecodeError(e);
      }
      return jsonReader.readDocument(codec, json.getArray(), 0, json.getPosition());
    };
  }

  static void checkEnd(boolean isAtEnd) {
    if (!isAtEnd) {
      throw new DecodeException("The record has more bytes than its Avro schema describes");
    }
  }

  static DecodeException createDecodeError(Exception cause) {
    return cause instanceof DecodeException error
        ? error
        : new DecodeException("The record does not match its Avro schema: " + cause, cause);
  }

  private Step compileValue(Schema schema, JavaType type) {
    return switch (schema.getType()) {
      case NULL -> cursor -> cursor.output.writeNull();
      case BOOLEAN -> cursor -> cursor.output.writeBoolean(cursor.input.readByte() == 1);
      case INT, LONG -> compileInteger(schema, type);
      case FLOAT -> cursor -> FLOAT.writeJson(FLOAT.decode(cursor.input), cursor.output);
      case DOUBLE -> cursor -> cursor.output.writeDouble(cursor.input.readDouble());
      case STRING, BYTES, FIXED -> compileBytes(schema, type);
      case ENUM -> {
        List<String> names =
            schema.getEnumSymbols().stream()
                .map(symbol -> type.findSymbolName(schema, symbol))
                .toList();
        yield cursor -> cursor.output.writeString(cursor.readChoice(names));
      }
      case UNION -> {
        List<Step> branches =
            schema.getTypes().stream().map(branch -> compileValue(branch, type)).toList();
        yield cursor -> cursor.readChoice(branches).copyValue(cursor);
      }
      case ARRAY -> compileArray(compileValue(schema.getElementType(), type.getElementType()));
      case MAP ->
          compileMap(compileValue(schema.getValueType(), type.getElementType()), type.isUnread());
      case RECORD -> compileRecord(schema, type);
    };
  }

  private static Step compileInteger(Schema schema, JavaType type) {
    TimeType time = TimeType.findType(schema);
    return time != null && type.getKind() == Kind.STRING
        ? cursor -> cursor.output.writeString(time.formatTime(cursor.readLong()))
        : cursor -> cursor.output.writeLong(cursor.readLong());
  }

  /** As in Avro's own resolution, strings and bytes can stand for each other. */
  private static Step compileBytes(Schema schema, JavaType type) {
    boolean isFixed = schema.getType() == Schema.Type.FIXED;
    int fixedSize = isFixed ? schema.getFixedSize() : VARIABLE_SIZE;
    if (type.isUnread()) {
      return cursor -> {
        cursor.input.skipBytes(cursor.readLength(fixedSize));
        cursor.output.writeNull(); // Counts an empty value toward MAX_JSON_BYTES.
      };
    }
    DecimalType decimal = DecimalType.findType(schema, type);
    if (decimal != null) {
      return cursor -> {
        byte[] unscaled = cursor.readBytes(fixedSize);
        cursor.output.getOutput().writeUtf8(decimal.readNumber(unscaled).toString());
      };
    }
    if (isFixed && schema.getLogicalType() instanceof LogicalTypes.Uuid) {
      return cursor -> {
        ByteBuffer bytes = ByteBuffer.wrap(cursor.readBytes(fixedSize));
        cursor.output.writeString(new UUID(bytes.getLong(), bytes.getLong()).toString());
      };
    }
    boolean isText =
        schema.getType() == Schema.Type.STRING ? type.getKind() != Kind.BYTES : type.isText();
    return isText
        ? cursor -> cursor.copyText(fixedSize)
        : cursor -> BYTES.writeJson(cursor.readBytes(fixedSize), cursor.output);
  }

  private static Step compileArray(Step element) {
    return cursor -> {
      cursor.output.beginArray();
      for (long count = cursor.readBlockCount();
          count > 0;
          count = count > 1 ? count - 1 : cursor.readBlockCount()) {
        cursor.output.beginElement();
        element.copyValue(cursor);
      }
      cursor.output.endArray();
    };
  }

  private static Step compileMap(Step value, boolean isUnread) {
    return cursor -> {
      cursor.output.beginObject();
      for (long count = cursor.readBlockCount();
          count > 0;
          count = count > 1 ? count - 1 : cursor.readBlockCount()) {
        if (isUnread) {
          cursor.input.skipBytes(cursor.readLength(VARIABLE_SIZE));
        } else {
          cursor.output.writeName(cursor.input.readUtf8(cursor.readLength(VARIABLE_SIZE)));
        }
        value.copyValue(cursor);
      }
      cursor.output.endObject();
    };
  }

  private Step compileRecord(Schema schema, JavaType type) {
    List<Field> fields = compileFields(schema, type);
    return cursor -> {
      if (++cursor.nestingDepth > MAX_NESTING_DEPTH) {
        throw new DecodeException(
            "The Avro records are nested more than " + MAX_NESTING_DEPTH + " levels deep");
      }
      cursor.output.beginObject();
      for (int index = 0; index < fields.size(); index++) {
        fields.get(index).copyMember(cursor);
      }
      cursor.output.endObject();
      cursor.nestingDepth--;
    };
  }

  private List<Field> compileFields(Schema schema, JavaType type) {
    List<Field> fields = new ArrayList<>();
    // A recursive schema finds the list while it is being filled.
    List<Field> existing =
        fieldsByRecord.putIfAbsent(new RecordBinding(schema.getFullName(), type), fields);
    if (existing != null) {
      return existing;
    }
    JavaType recordType = type;
    if (type.getKind() == Kind.UNION) {
      String name = type.findRecordNameOrFallback(schema);
      recordType = type.getMemberType(name);
      Step value = cursor -> cursor.output.writeString(name);
      fields.add(Field.createField(type.getDiscriminator(), value, false, fields));
    }
    for (Schema.Field field : schema.getFields()) {
      String name = recordType.findFieldName(schema, field);
      boolean isUnknown =
          recordType.getKind() == Kind.RECORD && !recordType.schema().names().contains(name);
      JavaType fieldType = isUnknown ? JavaType.UNREAD : recordType.getMemberType(name);
      Step value = compileValue(field.schema(), fieldType);
      fields.add(Field.createField(name, value, isUnknown, fields));
    }
    return fields;
  }
}
