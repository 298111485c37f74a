package io.keyflow.operators;

import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.state.StateLimitException;
import io.keyflow.state.store.KeyTransaction;
import io.keyflow.state.store.KeyedStore;
import org.jspecify.annotations.Nullable;

/**
 * Calls a stage's function in the open transaction, and keeps all of the call's state changes,
 * timers and output, or none. It owns every object that the job's code can modify, so a new
 * instance is unaffected by a call that was abandoned or that overflowed the stack.
 *
 * <p>Thread ownership: the thread of its {@link CallGuard}.
 */
final class FunctionCaller<O> {
  /**
   * The result of a call that was undone because its key must be one of the {@link DeferredKeys}.
   */
  static final class DeferredCallException extends Exception {
    private static final long serialVersionUID = 1;

    DeferredCallException() {
      super(null, null, false, false);
    }
  }

  private final StageNode<O> stage;
  private final OperatorOutput<O> output;
  private final CallGuard guard;
  private final TimerLoopDetector timerLoops;
  private final KeyTransaction transaction;
  private final CurrentEvent event = new CurrentEvent();
  private final RecordMetadata metadata = new RecordMetadata();
  private final FunctionContext<O> context;
  private boolean isOutputIdle;
  private long encodedOutputRange;
  private long changeTimestamp;

  FunctionCaller(
      StageNode<O> stage,
      KeyedStore store,
      OperatorOutput<O> output,
      CallGuard guard,
      TimerLoopDetector timerLoops,
      ProcessingTimeUsage timeUsage) {
    this.timerLoops = timerLoops;
    this.stage = stage;
    this.output = output;
    this.guard = guard;
    transaction = store.replaceTransaction(guard::checkActive);
    context = new FunctionContext<>(stage, transaction, output, guard, event, metadata, timeUsage);
  }

  /** Returns whether {@code failure} may have left a caller's buffers inconsistent or large. */
  static boolean needsReplacementAfter(@Nullable Throwable failure) {
    return failure instanceof Error
        || failure instanceof StateLimitException
        || failure instanceof CallTimeoutException;
  }

  OperatorOutput<O> getOutput() {
    return output;
  }

  CallGuard getGuard() {
    return guard;
  }

  KeyTransaction getTransaction() {
    return transaction;
  }

  FunctionContext<O> getContext() {
    return context;
  }

  /** Returns the metadata of the next or the latest call. */
  RecordMetadata getMetadata() {
    return metadata;
  }

  /** Applies an event, for which the caller has set the metadata. Returns its failure, if any. */
  @Nullable Throwable processEvent(int inputIndex, byte[] array, int offset, int length) {
    selectTimestamps();
    Throwable failure = null;
    guard.beginCall();
    try {
      callFunction(stage.inputs().get(inputIndex), array, offset, length);
    } catch (Throwable e) {
      failure = e;
    }
    event.clear();
    return finishCall(guard.endCall(failure));
  }

  /** Fires a timer that the transaction deletes. Returns its failure, if any. */
  @Nullable Throwable fireTimer(TimeDomain domain, long timestamp, long sourceTimestamp) {
    context.resetMinRegisteredTimestamps();
    metadata.set(
        domain == TimeDomain.EVENT_TIME ? timestamp : computeProcessingTimerTimestamp(),
        sourceTimestamp,
        RecordLayout.NO_SPLIT,
        0);
    selectTimestamps();
    Throwable failure = null;
    guard.beginCall();
    try {
      stage.timerFunction().onTimer(domain, timestamp, context);
    } catch (Throwable e) {
      failure = e;
    }
    failure = guard.endCall(failure);
    return finishCall(failure == null ? timerLoops.checkCall(context, domain, timestamp) : failure);
  }

  void setOutputIdle(boolean isOutputIdle) {
    this.isOutputIdle = isOutputIdle;
  }

  /**
   * Sets the {@link ReplayTimeline#encodeRange} of the output of calls that are not replayed, or 0.
   */
  void setEncodedOutputRange(long encodedOutputRange) {
    this.encodedOutputRange = encodedOutputRange;
  }

  /** Selects the source timestamps of the call's changes and of its output. */
  private void selectTimestamps() {
    changeTimestamp = metadata.getSourceTimestamp();
    ReplayedCall call = context.getReplayedCall();
    if (call != null) {
      changeTimestamp = Math.min(changeTimestamp, call.getMaxJobMillis());
      metadata.setSourceTimestamp(call.encodeOutputRange());
    } else if (encodedOutputRange != 0) {
      metadata.setSourceTimestamp(encodedOutputRange);
    }
  }

  /** Without a watermark that later stages wait for, the present is the best event time. */
  private long computeProcessingTimerTimestamp() {
    long afterWatermark = Math.min(context.getWatermark(), Long.MAX_VALUE - 1) + 1;
    return isOutputIdle || context.getWatermark() == Long.MIN_VALUE
        ? Math.max(afterWatermark, context.getWallMillis())
        : afterWatermark;
  }

  private <I> void callFunction(StageInput<I, O> input, byte[] array, int offset, int length) {
    input.function().processEvent(event.decodeEvent(input.codec(), array, offset, length), context);
  }

  private @Nullable Throwable finishCall(@Nullable Throwable thrown) {
    Throwable failure = thrown;
    ReplayedCall call = context.getReplayedCall();
    if (call != null && (failure == null ? call.needsDeferral() : call.prepareRetry(failure))) {
      failure = new DeferredCallException();
    }
    if (failure == null) {
      try {
        transaction.commit(changeTimestamp);
      } catch (StateLimitException e) {
        failure = e;
      }
    }
    boolean hasOutput = context.takeOutputFlag();
    if (call != null) {
      context.setReplayedCall(null);
      if (failure == null) {
        call.recordCommit(hasOutput);
      }
    }
    if (hasOutput) {
      if (failure == null) {
        output.commitOutput();
      } else {
        output.discardOutput();
      }
    }
    return failure;
  }
}
