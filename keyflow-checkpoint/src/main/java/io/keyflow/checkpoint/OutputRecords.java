package io.keyflow.checkpoint;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of an output block: for each record, its key and its value, each after a varint
 * length. The length 0 means a null key or an empty value, and -1 an empty key or a null value. A
 * record with a timestamp or headers starts with -2 and those.
 */
public final class OutputRecords {
  /** The sink under which rejected records are stored. */
  public static final String REJECTED_SINK = "$rejected";

  private static final int NULL_KEY = 0;
  private static final int EMPTY_KEY = -1;
  private static final int NULL_VALUE = -1;

  private static final int METADATA_MARKER = -2;

  private OutputRecords() {}

  /** Appends the timestamp and the headers, if any, of the record that is appended next. */
  public static void appendMetadata(ByteWriter block, long timestamp, List<RecordHeader> headers) {
    if (timestamp < 0 && headers.isEmpty()) {
      return;
    }
    block.writeVarInt(METADATA_MARKER);
    block.writeSignedVarLong(Math.max(timestamp, TopicRecord.NO_TIMESTAMP));
    block.writeVarInt(headers.size());
    for (RecordHeader header : headers) {
      byte[] value = header.value();
      block.writeString(header.name());
      appendValue(block, value, value == null ? 0 : value.length);
    }
  }

  /** Appends a record whose key and value, unless null, start at index 0 of their arrays. */
  public static void appendRecord(
      ByteWriter block,
      byte @Nullable [] key,
      int keyLength,
      byte @Nullable [] value,
      int valueLength) {
    if (key == null) {
      block.writeVarInt(NULL_KEY);
    } else {
      block.writeVarInt(keyLength == 0 ? EMPTY_KEY : keyLength);
      block.writeBytes(key, 0, keyLength);
    }
    appendValue(block, value, valueLength);
  }

  private static void appendValue(ByteWriter block, byte @Nullable [] value, int valueLength) {
    if (value == null) {
      block.writeVarInt(NULL_VALUE);
    } else {
      block.writeVarInt(valueLength);
      block.writeBytes(value, 0, valueLength);
    }
  }

  /**
   * Passes the records in the first {@code length} bytes of {@code block} to {@code consumer}, and
   * returns their count.
   */
  public static long readRecords(
      byte[] block, int length, SinkBatch.NullableRecordConsumer consumer) throws IOException {
    ByteReader reader = new ByteReader(block).wrap(block, 0, length);
    long recordCount = 0;
    for (; reader.hasRemaining(); recordCount++) {
      int keyLength = reader.readVarInt();
      long timestamp = TopicRecord.NO_TIMESTAMP;
      List<RecordHeader> headers = List.of();
      if (keyLength == METADATA_MARKER) {
        timestamp = reader.readSignedVarLong();
        headers = new ArrayList<>();
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
          headers.add(new RecordHeader(reader.readString(), readValue(reader)));
        }
        keyLength = reader.readVarInt();
      }
      byte[] key =
          keyLength == NULL_KEY ? null : reader.readBytes(keyLength == EMPTY_KEY ? 0 : keyLength);
      consumer.acceptRecord(
          new TopicRecord<byte[], byte[]>(key, readValue(reader), timestamp, headers));
    }
    return recordCount;
  }

  private static byte @Nullable [] readValue(ByteReader reader) {
    int length = reader.readVarInt();
    return length == NULL_VALUE ? null : reader.readBytes(length);
  }
}
