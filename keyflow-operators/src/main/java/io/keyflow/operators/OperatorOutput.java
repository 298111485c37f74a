package io.keyflow.operators;

/** Receives what a stage's functions produce, on the keyed task's thread. */
public interface OperatorOutput<O> {
  /** Sends a value to every edge of the stage. It must accept the value even when full. */
  void emit(O value, RecordMetadata metadata);

  /** Keeps an event, as UTF-8 JSON, among the job's rejected records. */
  void rejectEvent(String key, byte[] eventJson, String cause, RecordMetadata metadata);

  /** Returns true if the operator must stop before its next record or timer. */
  boolean isFull();
}
