package io.keyflow.worker.task.source;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.checkpoint.AttributeBuffer;
import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.SourceRecordProcessor;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.task.RejectedRecord;
import io.keyflow.worker.task.TaskOutput;
import org.jspecify.annotations.Nullable;

/**
 * Calls a source's decoder and stateless functions, and keeps all of a record's output or none.
 *
 * <p>Thread ownership: the thread of its {@link CallGuard}.
 */
final class SourceCaller<T> {
  private final SourceRecordProcessor<T> processor;
  private final TaskOutput<T> output;
  private final CallGuard guard;
  private final Clock clock;
  private final RecordMetadata metadata = new RecordMetadata();
  private @Nullable String rejectionCause;

  SourceCaller(SourceTask.Definition<T> definition, TaskOutput<T> output, CallGuard guard) {
    this.processor =
        new SourceRecordProcessor<>(
            definition.node(),
            definition.config().maxRecordSize().toIntBytes(),
            (event, eventMetadata) -> {
              guard.checkActive();
              output.emitProvisionally(event, eventMetadata);
            });
    this.output = output;
    this.guard = guard;
    this.clock = definition.clock();
  }

  TaskOutput<T> getOutput() {
    return output;
  }

  /** Returns whether the latest record that did not fail was emitted, not rejected or skipped. */
  boolean wasEmitted() {
    return processor.wasEmitted();
  }

  /** Returns the event time of the latest emitted record. */
  long getEventTimestamp() {
    return metadata.getTimestamp();
  }

  /** Emits or rejects a record and returns null, or returns the failure of the job's code. */
  @Nullable Throwable processRecord(
      SplitState split,
      long recordOffset,
      long timestamp,
      long wallMillis,
      long jobMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length,
      RecordAttributes attributes) {
    metadata.set(Math.min(timestamp, wallMillis), jobMillis, split.getNumber(), recordOffset);
    Throwable failure = callJob(array, arrayOffset, length, timestamp, attributes);
    if (failure != null) {
      output.discardProvisionalOutput();
      return failure;
    }
    output.commitProvisionalOutput();
    if (rejectionCause != null) {
      var rejection = new RejectedRecord(split.getId(), recordOffset, rejectionCause);
      rejection
          .addSourceMetadata(timestamp, attributes)
          .getJson()
          .addBytes("value", array, arrayOffset, length);
      output.rejectRecord(rejection);
    }
    return null;
  }

  @Nullable Throwable processRecord(SplitState split, HeldRecord record, long jobMillis) {
    return processRecord(
        split,
        record.getOffset(),
        record.getTimestampMillis(),
        clock.getClusterMillis(),
        jobMillis,
        RecordCopies.getValue(record),
        0,
        record.getValue().size(),
        AttributeBuffer.getAttributes(record));
  }

  /** Returns whether a record would produce output at present. It keeps none. */
  boolean probeRecord(SplitState split, HeldRecord record) {
    metadata.set(record.getTimestampMillis(), 0, split.getNumber(), record.getOffset());
    Throwable failure =
        callJob(
            RecordCopies.getValue(record),
            0,
            record.getValue().size(),
            record.getTimestampMillis(),
            AttributeBuffer.getAttributes(record));
    boolean hasOutput = failure == null && output.hasProvisionalRecords();
    output.discardProvisionalOutput();
    return hasOutput;
  }

  /** Moves a record that has failed to the rejected records. */
  void rejectRecord(SplitState split, HeldRecord record) {
    output.rejectRecord(
        new RejectedRecord(RejectedRecordJson.formatHeldRecord(split.getId(), record)));
  }

  private @Nullable Throwable callJob(
      byte @Nullable [] array,
      int offset,
      int length,
      long timestamp,
      RecordAttributes attributes) {
    output.beginProvisionalOutput();
    Throwable failure = null;
    try {
      guard.beginCall();
      rejectionCause =
          processor.processRecord(array, offset, length, timestamp, attributes, metadata);
    } catch (Throwable e) {
      failure = e;
    }
    return guard.endCall(failure);
  }
}
