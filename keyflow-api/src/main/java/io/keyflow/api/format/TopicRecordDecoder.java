package io.keyflow.api.format;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a record's key and value with their own decoders. Confined to one thread. */
final class TopicRecordDecoder<K, V>
    implements WholeRecordDecoder<TopicRecord<K, V>>, RecordAttributes.Visitor {
  private final RecordDecoder<K> keyDecoder;
  private final RecordDecoder<V> valueDecoder;
  private final RecordDecoder<String> nameDecoder = Formats.text().createDecoder();
  private final List<RecordHeader> headers = new ArrayList<>();
  private byte @Nullable [] keyBytes;

  TopicRecordDecoder(RecordDecoder<K> keyDecoder, RecordDecoder<V> valueDecoder) {
    this.keyDecoder = keyDecoder;
    this.valueDecoder = valueDecoder;
  }

  @Override
  public TopicRecord<K, V> decodeRecord(
      byte @Nullable [] array,
      int offset,
      int length,
      long timestampMillis,
      RecordAttributes attributes) {
    keyBytes = null;
    headers.clear();
    attributes.visitAttributes(this);
    return new TopicRecord<K, V>(
        keyBytes == null ? null : decodeKey(keyBytes, attributes),
        array == null
            ? null
            : valueDecoder.decodeWithHeaders(array, offset, length, attributes, false),
        Math.max(timestampMillis, TopicRecord.NO_TIMESTAMP),
        headers);
  }

  @Override
  public TopicRecord<K, V> decodeWithHeaders(
      byte[] array, int offset, int length, RecordAttributes attributes, boolean isKey) {
    return decodeRecord(array, offset, length, TopicRecord.NO_TIMESTAMP, attributes);
  }

  @Override
  public void onKey(byte[] array, int offset, int length) {
    // Its decoder can need the headers, which follow it.
    keyBytes = Arrays.copyOfRange(array, offset, offset + length);
  }

  private K decodeKey(byte[] key, RecordAttributes attributes) {
    try {
      return keyDecoder.decodeWithHeaders(key, 0, key.length, attributes, true);
    } catch (DecodeException e) {
      throw new DecodeException("The record's key: " + e.getMessage(), e);
    }
  }

  @Override
  public void onHeader(
      byte[] nameArray,
      int nameOffset,
      int nameLength,
      byte @Nullable [] valueArray,
      int valueOffset,
      int valueLength) {
    headers.add(
        new RecordHeader(
            nameDecoder.decode(nameArray, nameOffset, nameLength),
            valueArray == null
                ? null
                : Arrays.copyOfRange(valueArray, valueOffset, valueOffset + valueLength)));
  }
}
