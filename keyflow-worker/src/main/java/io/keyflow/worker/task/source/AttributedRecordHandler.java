package io.keyflow.worker.task.source;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordHandler;
import org.jspecify.annotations.Nullable;

/** A handler that implements only the methods with attributes, to which the others delegate. */
public interface AttributedRecordHandler extends RecordHandler {
  @Override
  void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length,
      RecordAttributes attributes);

  @Override
  void onInvalidRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte[] prefix,
      String cause,
      RecordAttributes attributes);

  @Override
  default void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length) {
    onRecord(
        splitIndex,
        recordOffset,
        timestampMillis,
        array,
        arrayOffset,
        length,
        RecordAttributes.NONE);
  }

  @Override
  default void onInvalidRecord(int splitIndex, long recordOffset, byte[] prefix, String cause) {
    onInvalidRecord(splitIndex, recordOffset, -1, prefix, cause, RecordAttributes.NONE);
  }
}
