package io.keyflow.operators.record;

import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.time.TimeDomain;
import org.jspecify.annotations.Nullable;

/**
 * Receives what a stage's functions produce, on the keyed task's thread. Values and rejections are
 * provisional until {@link #commitOutput}.
 */
public interface OperatorOutput<O> {
  /** Returns the JSON that stands for a timer where an event is expected. */
  static String describeTimer(TimeDomain domain, long timestamp) {
    return "{\"timer\":{\"domain\":\"%s\",\"timestamp\":%d}}".formatted(domain, timestamp);
  }

  /** Precedes the first provisional value or rejection. */
  void beginOutput();

  /** Sends a value to every edge of the stage. It must accept the value even when full. */
  void emit(O value, RecordMetadata metadata);

  /**
   * Sends an update over the edge to an index's generated stage, also when full.
   *
   * @param edgePosition see {@link io.keyflow.api.graph.StageNode#getIndexEdgePosition}
   * @throws UnroutableEventException if the update cannot be sent. Discard the output then
   */
  default void emitIndexUpdate(int edgePosition, IndexNode.Update update, RecordMetadata metadata) {
    throw new UnsupportedOperationException("This output has no edge to an index");
  }

  /** Keeps an event among the job's rejected records. */
  void rejectEvent(String key, RejectedEvent event, String cause, RecordMetadata metadata);

  /** Keeps a timer that will not fire among the job's rejected records. */
  void rejectTimer(String key, TimeDomain domain, long timestamp, String cause);

  /** Keeps the provisional output. */
  void commitOutput();

  /** Removes the provisional output. */
  void discardOutput();

  /** Returns true if the operator must stop before its next record or timer. */
  boolean isFull();

  /** Announces the first failure of an event or a timer, after its changes have been undone. */
  void reportFailure(KeyedFunctionException failure);

  /** Returns null if the split is unknown. */
  default @Nullable RecordOrigin findOrigin(int split) {
    return null;
  }

  /** Returns {@link RecordLayout#NO_SPLIT} if the split is unknown. */
  default int findSplit(RecordOrigin origin) {
    return RecordLayout.NO_SPLIT;
  }

  /** Returns the name of the source that reads the split of {@code origin} now, if it is known. */
  default String findPresentSource(RecordOrigin origin) {
    return origin.source();
  }

  /** Returns whether an upgrade has removed the source of {@code origin}, and not renamed it. */
  default boolean isOriginRemoved(RecordOrigin origin) {
    return false;
  }

  /**
   * Returns an output that continues after the committed output of this one, and that an abandoned
   * call on this one cannot affect.
   */
  default OperatorOutput<O> createSuccessor() {
    throw new UnsupportedOperationException("Calls on this output are never abandoned");
  }
}
