package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.rejected.Replay;
import io.keyflow.protocol.rejected.ReplayPosition;
import io.keyflow.protocol.rejected.ReplayRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The encoding of replays, and the meaning of a position in them. */
public final class Replays {
  /** The sink of the output blocks of a replay's object. */
  public static final String BLOCK_NAME = "$replay";

  private Replays() {}

  /** Returns the replays that {@code position} has not passed, oldest first. */
  public static List<Replay> listPending(List<Replay> replays, ReplayPosition position) {
    return replays.stream()
        .filter(replay -> replay.getSequence() >= position.getSequence())
        .toList();
  }

  /** Returns whether a restore has made the job read the input of {@code checkpointId} again. */
  public static boolean isSuperseded(ReplayPosition position, long checkpointId) {
    return position.getSupersededList().stream()
        .anyMatch(
            range ->
                range.getAfterCheckpointId() < checkpointId
                    && checkpointId < range.getBeforeCheckpointId());
  }

  public static CheckpointObjectReader openReplay(CheckpointStore store, Replay replay) {
    return new CheckpointObjectReader(
        store,
        CheckpointObject.newBuilder()
            .setName(replay.getObjectName())
            .setCheckpointId(replay.getSequence())
            .setSizeBytes(replay.getSizeBytes())
            .setIndexOffset(replay.getIndexOffset())
            .build());
  }

  public static void appendRecord(ByteWriter block, ReplayRecord record) {
    byte[] encoded = record.toByteArray();
    OutputRecords.appendRecord(block, null, 0, encoded, encoded.length);
  }

  public static List<ReplayRecord> decodeBlock(byte[] block, int length) throws IOException {
    List<ReplayRecord> records = new ArrayList<>();
    OutputRecords.readRecords(
        block, length, (_, value) -> records.add(ReplayRecord.parseFrom(requireNonNull(value))));
    return records;
  }

  /** Returns the rejected record for a failed replay of {@code record}. */
  public static RejectedRecordJson formatFailedRecord(ReplayRecord record, String cause) {
    return formatRecord(record.toBuilder().setFromReplay(true).build(), cause);
  }

  /** Returns {@code record} as a rejected record again. */
  public static RejectedRecordJson formatRecord(ReplayRecord record, String cause) {
    var json =
        new RejectedRecordJson()
            .addHistory(record.getFromReplay(), false)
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

  public static void visitAttributes(ReplayRecord record, RecordAttributes.Visitor visitor) {
    if (record.hasKey()) {
      visitor.onKey(record.getKey().toByteArray(), 0, record.getKey().size());
    }
    for (ReplayRecord.Header header : record.getHeadersList()) {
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
