package io.keyflow.query.backend;

import io.keyflow.routing.InputPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What a read specifies besides its view and key.
 *
 * @param parameters the view's parameters, including a page's {@link #CURSOR}, in the order of
 *     their names
 * @param positions the records that the answer must reflect (Q5)
 * @param isSaved whether a saved checkpoint must contain the answer (Q6)
 * @param timeout bounds the wait for those two conditions
 * @param startMillis the cluster time of the read's first execution, or 0 before its first wait
 */
public record ReadOptions(
    Map<String, String> parameters,
    List<InputPosition> positions,
    boolean isSaved,
    Duration timeout,
    long startMillis) {
  public static final String CURSOR = "cursor";
  public static final ReadOptions NONE =
      new ReadOptions(Map.of(), List.of(), false, Duration.ofSeconds(5));

  private static final int OBJECT_BYTES_PER_VALUE = 128;

  /** Creates the options of a read that has not been executed. */
  public ReadOptions(
      Map<String, String> parameters,
      List<InputPosition> positions,
      boolean isSaved,
      Duration timeout) {
    this(parameters, positions, isSaved, timeout, 0);
  }

  public ReadOptions withStartMillis(long newStartMillis) {
    return new ReadOptions(parameters, positions, isSaved, timeout, newStartMillis);
  }

  /** Returns whether the read waits for a position or a saved checkpoint. */
  public boolean hasConditions() {
    return isSaved || !positions.isEmpty();
  }

  /** Returns the heap that these options retain beyond {@link #NONE}. */
  public long estimateHeapBytes() {
    long charCount = 0;
    for (var parameter : parameters.entrySet()) {
      charCount += parameter.getKey().length() + parameter.getValue().length();
    }
    for (InputPosition position : positions) {
      charCount += position.source().length() + position.partition().length();
    }
    return Character.BYTES * charCount
        + (long) OBJECT_BYTES_PER_VALUE * (parameters.size() + positions.size());
  }
}
