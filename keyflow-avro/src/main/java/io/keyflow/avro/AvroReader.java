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
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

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
  private static final Codec<Float> FLOAT = Codecs.of(Float.class);
  private static final Codec<byte[]> BYTES = Codecs.of(byte[].class);

  @FunctionalInterface
  private interface Step {
    void copyValue(Cursor cursor) throws IOException;
  }

  /** The input and the output of one decoder. */
  private static final class Cursor {
    final BinaryDecoder input = DecoderFactory.get().binaryDecoder(new byte[0], null);
    JsonWriter output = createOutput();
    int recordLength;
    int nestingDepth;
    long discardedBytes;

    static JsonWriter createOutput() {
      return new JsonWriter(new ByteWriter(256, MAX_JSON_BYTES));
    }

    byte[] readBytes(long length) throws IOException {
      if (length < 0 || length > recordLength) {
        throw new DecodeException(
            "An Avro value has the length %d in a record of %d bytes"
                .formatted(length, recordLength));
      }
      byte[] bytes = new byte[(int) length];
      input.readFixed(bytes);
      return bytes;
    }

    String readText(long length) throws IOException {
      byte[] bytes = readBytes(length);
      return new ByteReader(bytes).readUtf8(bytes.length);
    }
  }

  private record RecordBinding(String avroName, JavaType type) {}

  private final Map<RecordBinding, List<Step>> fieldsByRecord = new HashMap<>();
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
        DecoderFactory.get().binaryDecoder(array, offset, length, cursor.input);
        root.copyValue(cursor);
        checkEnd(cursor.input);
      } catch (IOException | RuntimeException e) {
        throw createDecodeError(e);
      }
      return jsonReader.readDocument(codec, json.getArray(), 0, json.getPosition());
    };
  }

  static void checkEnd(BinaryDecoder input) throws IOException {
    if (!input.isEnd()) {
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
      case BOOLEAN -> cursor -> cursor.output.writeBoolean(cursor.input.readBoolean());
      case INT, LONG -> compileInteger(schema, type);
      case FLOAT -> cursor -> FLOAT.writeJson(cursor.input.readFloat(), cursor.output);
      case DOUBLE -> cursor -> cursor.output.writeDouble(cursor.input.readDouble());
      case STRING, BYTES, FIXED -> compileBytes(schema, type);
      case ENUM -> {
        List<String> names =
            schema.getEnumSymbols().stream()
                .map(symbol -> type.findSymbolName(schema, symbol))
                .toList();
        yield cursor -> cursor.output.writeString(names.get(cursor.input.readEnum()));
      }
      case UNION -> {
        List<Step> branches =
            schema.getTypes().stream().map(branch -> compileValue(branch, type)).toList();
        yield cursor -> branches.get(cursor.input.readIndex()).copyValue(cursor);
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
        ? cursor -> cursor.output.writeString(time.formatTime(cursor.input.readLong()))
        : cursor -> cursor.output.writeLong(cursor.input.readLong());
  }

  /** As in Avro's own resolution, strings and bytes can stand for each other. */
  private static Step compileBytes(Schema schema, JavaType type) {
    boolean isFixed = schema.getType() == Schema.Type.FIXED;
    if (type.isUnread()) {
      return cursor -> {
        cursor.readBytes(isFixed ? schema.getFixedSize() : cursor.input.readLong());
        cursor.output.writeNull(); // Counts an empty value toward MAX_JSON_BYTES.
      };
    }
    DecimalType decimal = DecimalType.findType(schema, type);
    if (decimal != null) {
      return cursor -> {
        byte[] unscaled =
            cursor.readBytes(isFixed ? schema.getFixedSize() : cursor.input.readLong());
        cursor.output.getOutput().writeUtf8(decimal.readNumber(unscaled).toString());
      };
    }
    if (isFixed && schema.getLogicalType() instanceof LogicalTypes.Uuid) {
      return cursor -> {
        ByteBuffer bytes = ByteBuffer.wrap(cursor.readBytes(schema.getFixedSize()));
        cursor.output.writeString(new UUID(bytes.getLong(), bytes.getLong()).toString());
      };
    }
    boolean isText =
        schema.getType() == Schema.Type.STRING ? type.getKind() != Kind.BYTES : type.isText();
    return isText
        ? cursor ->
            cursor.output.writeString(
                cursor.readText(isFixed ? schema.getFixedSize() : cursor.input.readLong()))
        : cursor ->
            BYTES.writeJson(
                cursor.readBytes(isFixed ? schema.getFixedSize() : cursor.input.readLong()),
                cursor.output);
  }

  private static Step compileArray(Step element) {
    return cursor -> {
      cursor.output.beginArray();
      for (long count = cursor.input.readArrayStart();
          count > 0;
          count = count > 1 ? count - 1 : cursor.input.arrayNext()) {
        cursor.output.beginElement();
        element.copyValue(cursor);
      }
      cursor.output.endArray();
    };
  }

  private static Step compileMap(Step value, boolean isUnread) {
    return cursor -> {
      cursor.output.beginObject();
      for (long count = cursor.input.readMapStart();
          count > 0;
          count = count > 1 ? count - 1 : cursor.input.mapNext()) {
        if (isUnread) {
          cursor.readBytes(cursor.input.readLong());
        } else {
          cursor.output.writeName(cursor.readText(cursor.input.readLong()));
        }
        value.copyValue(cursor);
      }
      cursor.output.endObject();
    };
  }

  private Step compileRecord(Schema schema, JavaType type) {
    List<Step> fields = compileFields(schema, type);
    return cursor -> {
      if (++cursor.nestingDepth > MAX_NESTING_DEPTH) {
        throw new DecodeException(
            "The Avro records are nested more than " + MAX_NESTING_DEPTH + " levels deep");
      }
      cursor.output.beginObject();
      for (int index = 0; index < fields.size(); index++) {
        fields.get(index).copyValue(cursor);
      }
      cursor.output.endObject();
      cursor.nestingDepth--;
    };
  }

  private List<Step> compileFields(Schema schema, JavaType type) {
    List<Step> fields = new ArrayList<>();
    // A recursive schema finds the list while it is being filled.
    List<Step> existing =
        fieldsByRecord.putIfAbsent(new RecordBinding(schema.getFullName(), type), fields);
    if (existing != null) {
      return existing;
    }
    JavaType recordType = type;
    if (type.getKind() == Kind.UNION) {
      String name = type.findRecordNameOrFallback(schema);
      recordType = type.getMemberType(name);
      fields.add(createField(type.getDiscriminator(), cursor -> cursor.output.writeString(name)));
    }
    for (Schema.Field field : schema.getFields()) {
      String name = recordType.findFieldName(schema, field);
      boolean isUnknown =
          recordType.getKind() == Kind.RECORD && !recordType.schema().names().contains(name);
      JavaType fieldType = isUnknown ? JavaType.UNREAD : recordType.getMemberType(name);
      Step step = createField(name, compileValue(field.schema(), fieldType));
      fields.add(isUnknown ? discardOutput(step) : step);
    }
    return fields;
  }

  private static Step createField(String name, Step value) {
    return cursor -> {
      cursor.output.writeName(name);
      value.copyValue(cursor);
    };
  }

  /** Skips a field within the limits that apply to any other. */
  private static Step discardOutput(Step step) {
    return cursor -> {
      ByteWriter json = cursor.output.getOutput();
      int position = json.getPosition();
      step.copyValue(cursor);
      cursor.discardedBytes += json.getPosition() - position;
      if (cursor.discardedBytes > MAX_JSON_BYTES) {
        throw new DecodeException("The unknown fields exceed " + MAX_JSON_BYTES + " bytes as JSON");
      }
      json.setPosition(position);
    };
  }
}
