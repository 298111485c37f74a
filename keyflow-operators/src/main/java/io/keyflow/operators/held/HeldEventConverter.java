package io.keyflow.operators.held;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.StageOperator;
import io.keyflow.operators.record.InputMatcher;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.state.store.GroupedKey;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * Converts between a stage's records and held events, which another job may have stored.
 *
 * <p>Thread ownership: the keyed task.
 */
final class HeldEventConverter<O> {
  private final StageNode<O> stage;
  private final StageOperator<O> operator;
  private final InputMatcher inputMatcher;
  private final List<byte[]> inputSchemas;

  HeldEventConverter(StageNode<O> stage, StageOperator<O> operator, String jobFingerprint) {
    this.stage = stage;
    this.operator = operator;
    inputMatcher = new InputMatcher(stage, jobFingerprint);
    inputSchemas = inputMatcher.encodeSchemas();
  }

  List<byte[]> getInputSchemas() {
    return inputSchemas;
  }

  /** Copies the record at {@code batch[start]}, with the stage's present times. */
  HeldItem.Event copyEvent(byte[] batch, int start) {
    var metadata = new RecordMetadata();
    operator.readMetadata(batch, start, metadata);
    int inputIndex = RecordLayout.getInputIndex(batch, start);
    return new HeldItem.Event(
        operator.getClocks(RecordLayout.getKeyGroup(batch, start)),
        inputIndex,
        inputMatcher.getInputNames(),
        metadata.getTimestamp(),
        metadata.getSourceTimestamp(),
        operator.getCaller().getOutput().findOrigin(metadata.getSplit()),
        metadata.getSourceOffset(),
        inputSchemas.get(inputIndex),
        Arrays.copyOfRange(
            batch,
            start + RecordLayout.HEADER_BYTES + RecordLayout.getKeyLength(batch, start),
            start + RecordLayout.getRecordSize(batch, start)),
        0);
  }

  /** Avoids the job's codec if that may be what fails or does not return. */
  byte[] renderEvent(HeldKey header, HeldItem.Event event) {
    if (header.failureKind != HeldKey.FailureKind.EXCEPTION) {
      return event.renderStoredJson();
    }
    try {
      int inputIndex = findInputIndex(event);
      return event.renderJson(stage.inputs().get(inputIndex).codec(), inputSchemas.get(inputIndex));
    } catch (Throwable _) {
      return event.renderStoredJson();
    }
  }

  int findInputIndex(HeldItem.Event event) {
    RecordOrigin origin = event.origin();
    OperatorOutput<O> output = operator.getCaller().getOutput();
    boolean isOriginRemoved = origin != null && output.isOriginRemoved(origin);
    String storedSource = origin == null ? "" : origin.source();
    String presentSource = origin == null ? null : output.findPresentSource(origin);
    if (!isOriginRemoved
        && (origin == null || storedSource.equals(presentSource))
        && event.inputNames().equals(inputMatcher.getInputNames())
        && Arrays.equals(event.schema(), inputSchemas.get(event.inputIndex()))) {
      return event.inputIndex();
    }
    return inputMatcher.findInputIndex(
        event.inputIndex(),
        event.inputNames(),
        storedSource,
        presentSource,
        // An input that has replaced that of a removed source can have the same type.
        isOriginRemoved ? null : JobSchema.decodeSchema(event.schema()));
  }

  void setMetadata(HeldItem.Event event, RecordMetadata metadata) {
    int split =
        event.origin() == null
            ? RecordLayout.NO_SPLIT
            : operator.getCaller().getOutput().findSplit(event.origin());
    long jobMillis = event.hasJobTime() ? event.sourceTimestamp() : operator.getJobTimeMillis();
    metadata.set(event.timestamp(), jobMillis, split, event.sourceOffset());
    metadata.setInputIndex(event.inputIndex());
  }

  String computeId(GroupedKey key, HeldItem item) {
    var identity = new ByteWriter();
    identity.writeString(stage.name());
    identity.writeString(key.text());
    item.writeIdentity(identity);
    UUID digest = UUID.nameUUIDFromBytes(identity.toByteArray());
    return "held-"
        + HexFormat.of()
            .toHexDigits(digest.getMostSignificantBits() ^ digest.getLeastSignificantBits());
  }
}
