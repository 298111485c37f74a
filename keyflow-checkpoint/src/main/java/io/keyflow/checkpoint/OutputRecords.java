package io.keyflow.checkpoint;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.SinkBatch;
import java.io.IOException;

/**
 * The content of an output block: for each record, its key and its value, each after a varint
 * length.
 */
public final class OutputRecords {
  /** The sink under which rejected records are stored. */
  public static final String REJECTED_SINK = "$rejected";

  private OutputRecords() {}

  /** Appends a record whose key and value start at index 0 of their arrays. */
  public static void appendRecord(
      ByteWriter block, byte[] key, int keyLength, byte[] value, int valueLength) {
    block.writeVarInt(keyLength);
    block.writeBytes(key, 0, keyLength);
    block.writeVarInt(valueLength);
    block.writeBytes(value, 0, valueLength);
  }

  /**
   * Passes the records in the first {@code length} bytes of {@code block} to {@code consumer}, and
   * returns their count.
   */
  public static long readRecords(byte[] block, int length, SinkBatch.RecordConsumer consumer)
      throws IOException {
    ByteReader reader = new ByteReader(block).wrap(block, 0, length);
    long recordCount = 0;
    for (; reader.hasRemaining(); recordCount++) {
      byte[] key = reader.readBytes(reader.readVarInt());
      consumer.accept(key, reader.readBytes(reader.readVarInt()));
    }
    return recordCount;
  }
}
