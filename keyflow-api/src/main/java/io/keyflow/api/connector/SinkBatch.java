package io.keyflow.api.connector;

import java.io.IOException;

/**
 * One sink's records of one checkpoint, streamed from the checkpoint store in a repeatable order.
 */
@FunctionalInterface
public interface SinkBatch {
  /** Receives records and may retain their arrays. */
  @FunctionalInterface
  interface RecordConsumer {
    /** Receives one record. An empty {@code key} means that the record has none. */
    void accept(byte[] key, byte[] value) throws IOException;
  }

  void forEachRecord(RecordConsumer consumer) throws IOException;
}
