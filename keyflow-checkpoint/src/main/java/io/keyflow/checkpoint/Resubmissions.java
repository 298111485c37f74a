package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The encoding of resubmissions, and the meaning of a position in them. */
public final class Resubmissions {
  /** The sink of the output blocks of a resubmission's object. */
  public static final String BLOCK_NAME = "$replay";

  private Resubmissions() {}

  /** Returns the resubmissions that {@code position} has not passed, oldest first. */
  public static List<Resubmission> listPending(
      List<Resubmission> resubmissions, ResubmissionPosition position) {
    return resubmissions.stream()
        .filter(resubmission -> resubmission.getSequence() >= position.getSequence())
        .toList();
  }

  /** Returns whether a restore has made the job read the input of {@code checkpointId} again. */
  public static boolean isSuperseded(ResubmissionPosition position, long checkpointId) {
    return position.getSupersededList().stream()
        .anyMatch(
            range ->
                range.getAfterCheckpointId() < checkpointId
                    && checkpointId < range.getBeforeCheckpointId());
  }

  public static CheckpointObjectReader openResubmission(
      CheckpointStore store, Resubmission resubmission) {
    return new CheckpointObjectReader(
        store,
        CheckpointObject.newBuilder()
            .setName(resubmission.getObjectName())
            .setCheckpointId(resubmission.getSequence())
            .setSizeBytes(resubmission.getSizeBytes())
            .setIndexOffset(resubmission.getIndexOffset())
            .build());
  }

  public static void appendRecord(ByteWriter block, ResubmittedRecord record) {
    byte[] encoded = record.toByteArray();
    OutputRecords.appendRecord(block, null, 0, encoded, encoded.length);
  }

  public static List<ResubmittedRecord> decodeBlock(byte[] block, int length) throws IOException {
    List<ResubmittedRecord> records = new ArrayList<>();
    OutputRecords.readRecords(
        block,
        length,
        (_, value) -> records.add(ResubmittedRecord.parseFrom(requireNonNull(value))));
    return records;
  }

  /**
   * Output follows its destination to a renamed or rebound sink (R3).
   *
   * @param sinkUris the job's present bindings
   */
  public static String findPresentSink(ResubmittedRecord record, Map<String, String> sinkUris) {
    if (record.getSinkUri().equals(sinkUris.get(record.getSink()))) {
      return record.getSink();
    }
    return sinkUris.entrySet().stream()
        .filter(uri -> record.getSinkUri().equals(uri.getValue()))
        .map(Map.Entry::getKey)
        .min(Comparator.naturalOrder())
        .orElse(record.getSink());
  }

  /** Returns the rejected record for a failed resubmission of {@code record}. */
  public static RejectedRecordJson formatFailedRecord(ResubmittedRecord record, String cause) {
    return formatRecord(record.toBuilder().setFromResubmission(true).build(), cause);
  }

  /** Returns {@code record} as a rejected record again. */
  public static RejectedRecordJson formatRecord(ResubmittedRecord record, String cause) {
    var json =
        new RejectedRecordJson()
            .addHistory(record.getFromResubmission(), false)
            .addSplitIdentity(record.getSplitIdentity());
    if (!record.getSource().isEmpty()) {
      json.addOrigin(record.getSource(), record.getPartition(), record.getOffset());
    }
    json.addCause(cause);
    if (!record.getStage().isEmpty()) {
      json.addText("stage", record.getStage());
    }
    if (!record.getSink().isEmpty()) {
      json.addText("sink", record.getSink());
    }
    if (!record.getSinkUri().isEmpty()) {
      json.addText("sink_uri", record.getSinkUri());
    }
    if (record.hasPayload()) {
      json.addBinary("payload", record.getPayload().toByteArray())
          .addBinary("schema", record.getSchema().toByteArray())
          .addText("input_names", record.getInputNames());
    }
    json.addFlag("rendered_without_codec", record.getRenderedWithoutCodec());
    json.addFlag("late", record.getLate());
    if (record.hasInputIndex()) {
      json.addNumber("input", record.getInputIndex());
    }
    if (record.hasTimestampMillis()) {
      json.addNumber("timestamp", record.getTimestampMillis());
    }
    return json.addAttributes(visitor -> visitAttributes(record, visitor))
        .addBytes("value", record.hasValue() ? record.getValue().toByteArray() : null);
  }

  public static void visitAttributes(ResubmittedRecord record, RecordAttributes.Visitor visitor) {
    if (record.hasKey()) {
      visitor.onKey(record.getKey().toByteArray(), 0, record.getKey().size());
    }
    for (ResubmittedRecord.Header header : record.getHeadersList()) {
      visitor.onHeader(
          header.getName().toByteArray(),
          0,
          header.getName().size(),
          header.hasValue() ? header.getValue().toByteArray() : null,
          0,
          header.getValue().size());
    }
  }
}
