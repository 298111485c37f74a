package io.keyflow.coordinator.output;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;

/**
 * Keeps rejected records in the checkpoint store, as one JSON Lines object per checkpoint.
 * Retention never deletes them. Publishing is idempotent because a checkpoint determines both the
 * name and the content.
 */
final class RejectedRecordSink implements Sink {
  private static final int FLUSH_THRESHOLD_BYTES = 64 * 1024;

  private final CheckpointStore store;

  RejectedRecordSink(CheckpointStore store) {
    this.store = store;
  }

  static String getPrefix(String clusterId) {
    return "rejected/" + clusterId + "/";
  }

  @Override
  public SinkPublisher createPublisher(String clusterId, String sinkName) {
    return (checkpointId, batch) -> {
      String name = getPrefix(clusterId) + String.format(Locale.ROOT, "%012d.jsonl", checkpointId);
      if (!isStored(name)) {
        writeRecords(name, batch);
      }
    };
  }

  private boolean isStored(String name) throws IOException {
    try {
      return store.getObjectSize(name) > 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private void writeRecords(String name, SinkBatch batch) throws IOException {
    try (ObjectUpload upload = store.createObject(name)) {
      var lines = new ByteWriter();
      batch.forEachRecord(
          (_, jsonObject) -> {
            lines.writeBytes(jsonObject);
            lines.writeByte('\n');
            if (lines.getPosition() >= FLUSH_THRESHOLD_BYTES) {
              flushLines(lines, upload);
            }
          });
      flushLines(lines, upload);
      upload.commit();
    }
  }

  private static void flushLines(ByteWriter lines, ObjectUpload upload) throws IOException {
    upload.write(lines.getArray(), 0, lines.getPosition());
    lines.reset();
  }
}
