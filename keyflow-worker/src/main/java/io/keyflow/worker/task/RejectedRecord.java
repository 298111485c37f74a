package io.keyflow.worker.task;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.operators.record.HeldSplitNumbers;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RejectedEvent;
import io.keyflow.operators.record.ResubmittedOffsets;
import io.keyflow.protocol.manifest.SplitId;
import org.jspecify.annotations.Nullable;

/** A rejected record with its origin and cause, to which the caller adds the content. */
public final class RejectedRecord {
  private final RejectedRecordJson json;

  public RejectedRecord(RejectedRecordJson json) {
    this.json = json;
  }

  public RejectedRecord(SplitCatalog splits, int splitNumber, long offset, String cause) {
    this(
        splits.findSplit(splitNumber).orElse(null),
        offset,
        HeldSplitNumbers.hasMark(splitNumber),
        cause);
  }

  /** {@code split} is null for a record that derives from a timer. */
  public RejectedRecord(@Nullable SplitId split, long offset, String cause) {
    this(split, offset, false, cause);
  }

  private RejectedRecord(@Nullable SplitId split, long offset, boolean wasHeld, String cause) {
    this(new RejectedRecordJson().addHistory(ResubmittedOffsets.hasMark(offset), wasHeld));
    if (split != null) {
      json.addOrigin(split.getSource(), split.getSplit(), ResubmittedOffsets.removeMark(offset));
    }
    json.addCause(cause);
  }

  public RejectedRecordJson getJson() {
    return json;
  }

  public RejectedRecord addText(String name, String text) {
    json.addText(name, text);
    return this;
  }

  public RejectedRecord addContent(byte[] content) {
    json.addBytes("value", content);
    return this;
  }

  /**
   * Adds what a source delivered with the value. {@code timestampMillis} is negative if unknown.
   */
  public RejectedRecord addSourceMetadata(long timestampMillis, RecordAttributes attributes) {
    if (timestampMillis >= 0) {
      json.addNumber("timestamp", timestampMillis);
    }
    json.addAttributes(attributes);
    return this;
  }

  /** Adds an event of a keyed stage, with all that a resubmission into that stage needs. */
  public RejectedRecord addEvent(String key, RejectedEvent event, RecordMetadata metadata) {
    json.addBinary("payload", event.payload())
        .addBinary("schema", event.schema())
        .addText("input_names", String.join(" ", event.inputNames()))
        .addText("key", key)
        .addNumber("input", metadata.getInputIndex())
        .addNumber("timestamp", metadata.getTimestamp());
    return addContent(event.json());
  }

  ByteWriter finishJson() {
    return json.finishJson();
  }
}
