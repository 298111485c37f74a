package io.keyflow.operators.record;

import static java.util.Objects.requireNonNull;

import io.keyflow.operators.held.HeldKey;

/** User code failed for one record or timer. None of that call's changes were applied. */
public final class KeyedFunctionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String stageName;
  private final String key;
  private final int split;
  private final long sourceOffset;

  public KeyedFunctionException(
      String stageName, String key, RecordMetadata metadata, Throwable cause) {
    // One is created for every failing key, but few are logged, and only the cause's stack matters.
    super(null, cause, false, false);
    this.stageName = stageName;
    this.key = key;
    this.split = metadata.getSplit();
    this.sourceOffset = metadata.getSourceOffset();
  }

  @Override
  public String getMessage() {
    return "Stage '%s' failed for key '%s': %s"
        .formatted(stageName, key, HeldKey.describeFailure(requireNonNull(getCause())));
  }

  public String getKey() {
    return key;
  }

  /** Returns the split of the source record, or {@link RecordLayout#NO_SPLIT} for a timer. */
  public int getSplit() {
    return split;
  }

  public long getSourceOffset() {
    return sourceOffset;
  }
}
