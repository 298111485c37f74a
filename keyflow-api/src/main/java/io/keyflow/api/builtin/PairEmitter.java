package io.keyflow.api.builtin;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.OutputTag;
import io.keyflow.api.function.JoinContext;
import io.keyflow.api.function.ProcessJoinFunction;
import io.keyflow.api.graph.StageContext;
import org.jspecify.annotations.Nullable;

/**
 * Calls the job's function for each occurrence of a pair, as its context.
 *
 * <p>Thread ownership: confined to one call of the stage.
 */
final class PairEmitter<L, R, O> implements JoinContext<O>, JoinCondition.PairVisitor {
  private final JoinCondition condition;
  private final ProcessJoinFunction<L, R, O> function;
  private final StageContext<O> context;
  private final long horizon;
  private @Nullable L left;
  private @Nullable R right;
  private long leftTimestamp;
  private long rightTimestamp;
  private long outputTimestamp;
  private long windowSizeMillis;

  PairEmitter(
      JoinCondition condition,
      ProcessJoinFunction<L, R, O> function,
      StageContext<O> context,
      long horizon) {
    this.condition = condition;
    this.function = function;
    this.context = context;
    this.horizon = horizon;
  }

  void setLeft(L event, long timestamp) {
    left = event;
    leftTimestamp = timestamp;
  }

  void setRight(R event, long timestamp) {
    right = event;
    rightTimestamp = timestamp;
  }

  void emitPair() {
    condition.visitOccurrences(
        Math.min(leftTimestamp, rightTimestamp),
        Math.max(leftTimestamp, rightTimestamp),
        horizon,
        this);
  }

  @Override
  public void visitPair(long newOutputTimestamp, long newWindowSizeMillis) {
    outputTimestamp = newOutputTimestamp;
    windowSizeMillis = newWindowSizeMillis;
    function.processPair(requireNonNull(left), requireNonNull(right), this);
  }

  @Override
  public String getKey() {
    return context.getKey();
  }

  @Override
  public long getLeftTimestamp() {
    return leftTimestamp;
  }

  @Override
  public long getRightTimestamp() {
    return rightTimestamp;
  }

  @Override
  public long getTimestamp() {
    return outputTimestamp;
  }

  @Override
  public long getWindowStart() {
    return getWindowEnd() - windowSizeMillis;
  }

  @Override
  public long getWindowEnd() {
    if (windowSizeMillis == 0) {
      throw new IllegalStateException("A pair of an interval join has no window");
    }
    return outputTimestamp + 1;
  }

  @Override
  public void emit(O output) {
    context.emitWithTimestamp(requireNonNull(output, "output must not be null"), outputTimestamp);
  }

  @Override
  public <X> void output(OutputTag<X> tag, X value) {
    context.outputWithTimestamp(tag, value, outputTimestamp);
  }
}
