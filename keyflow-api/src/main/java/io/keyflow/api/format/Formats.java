package io.keyflow.api.format;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.NestedOptionals;
import io.keyflow.api.function.KeySelector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats for sources and sinks: JSON, text, bytes and whole records. */
public final class Formats {
  /** A zero byte and a schema ID. No JSON text starts with a zero byte. */
  private static final int REGISTRY_PREFIX_BYTES = 5;

  private Formats() {}

  /**
   * Returns the format of records that each hold one UTF-8 JSON value, with or without the prefix
   * of a schema registry.
   */
  public static <T> SourceFormat<T> json(Codec<T> codec) {
    return () -> {
      var reader = new JsonReader();
      return (array, offset, length) -> {
        int prefixLength =
            length > REGISTRY_PREFIX_BYTES && array[offset] == 0 ? REGISTRY_PREFIX_BYTES : 0;
        return reader.readDocument(codec, array, offset + prefixLength, length - prefixLength);
      };
    };
  }

  /** Returns the format of UTF-8 text without quotes, the usual form of a key. */
  public static SourceFormat<String> text() {
    return () ->
        (array, offset, length) ->
            new ByteReader(array).wrap(array, offset, length).readUtf8(length);
  }

  /** Returns the format that copies the bytes. */
  public static SourceFormat<byte[]> bytes() {
    return () -> (array, offset, length) -> Arrays.copyOfRange(array, offset, offset + length);
  }

  /** Returns the format of whole source records, tombstones included. */
  public static <K, V> SourceFormat<TopicRecord<K, V>> sourceRecords(
      SourceFormat<K> keyFormat, SourceFormat<V> valueFormat) {
    return () -> new TopicRecordDecoder<>(keyFormat.createDecoder(), valueFormat.createDecoder());
  }

  /** Returns the format of whole output records, tombstones included. */
  public static <K, V> SinkFormat<TopicRecord<K, V>> sinkRecords(
      ValueEncoder<K> keyEncoder, ValueEncoder<V> valueEncoder) {
    return new TopicRecordFormat<>(keyEncoder, valueEncoder);
  }

  public static <T> ValueEncoder<T> jsonEncoder(Codec<T> codec) {
    NestedOptionals.checkJsonType(codec, "JSON output");
    return (value, output) -> codec.writeJson(value, new JsonWriter(output));
  }

  /** Returns the encoder of UTF-8 text. Text with an unpaired surrogate is rejected. */
  public static ValueEncoder<String> textEncoder() {
    return (text, output) -> writeText(text, "text", output);
  }

  public static ValueEncoder<byte[]> bytesEncoder() {
    return (bytes, output) -> output.writeBytes(bytes);
  }

  /**
   * Returns the format of records with a UTF-8 or null key and a JSON value. An event whose key has
   * an unpaired surrogate is rejected.
   */
  public static <T> SinkFormat<T> keyedJson(Codec<T> codec, KeySelector<T> keySelector) {
    NestedOptionals.checkJsonType(codec, "JSON output");
    return (event, keyOutput, valueOutput) -> {
      String key = keySelector.getKey(event);
      if (key != null) {
        writeText(key, "key", keyOutput);
      }
      codec.writeJson(event, new JsonWriter(valueOutput));
    };
  }

  private static void writeText(String text, String description, ByteWriter output) {
    try {
      output.writeUtf8(text);
    } catch (IllegalArgumentException e) {
      throw new DecodeException(
          "The output %s is not valid Unicode: %s".formatted(description, e.getMessage()), e);
    }
  }

  private record TopicRecordFormat<K, V>(ValueEncoder<K> keyEncoder, ValueEncoder<V> valueEncoder)
      implements SinkFormat<TopicRecord<K, V>> {
    @Override
    public void encode(TopicRecord<K, V> record, ByteWriter keyOutput, ByteWriter valueOutput) {
      encodeUnlessNull(keyEncoder, record.key(), keyOutput);
      encodeUnlessNull(valueEncoder, record.value(), valueOutput);
    }

    @Override
    public List<RecordHeader> getHeaders(TopicRecord<K, V> record) {
      return record.headers();
    }

    @Override
    public long getTimestamp(TopicRecord<K, V> record) {
      return record.timestamp();
    }

    private static <T> void encodeUnlessNull(
        ValueEncoder<T> encoder, @Nullable T value, ByteWriter output) {
      if (value != null) {
        output.writeUtf8(""); // A value that encodes to no bytes is not a tombstone.
        encoder.encode(value, output);
      }
    }
  }
}
