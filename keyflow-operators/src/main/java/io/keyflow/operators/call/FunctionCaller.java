package io.keyflow.operators.call;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.index.IndexWriter;
import io.keyflow.operators.record.InputMatcher;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.state.StateLimitException;
import io.keyflow.state.store.ColdKeyException;
import io.keyflow.state.store.KeyTransaction;
import io.keyflow.state.store.KeyedStore;
import org.jspecify.annotations.Nullable;

/**
 * Calls a stage's function in the open transaction, and keeps all of the call's state changes,
 * timers and output, or none. After a failure, {@link KeyTransaction#getColdAddress} tells whether
 * the call only needs a load and a repetition. It owns every object that the job's code can modify,
 * so a new instance is unaffected by a call that was abandoned or that overflowed the stack.
 *
 * <p>Thread ownership: the thread of its {@link CallGuard}.
 */
public final class FunctionCaller<O> {

  private final StageNode<O> stage;
  private final OperatorOutput<O> output;
  private final CallGuard guard;
  private final TimerLoopDetector timerLoops;
  private final KeyTransaction transaction;
  private final CurrentEvent event = new CurrentEvent();
  private final RecordMetadata metadata = new RecordMetadata();
  private final FunctionContext<O> context;
  private final @Nullable IndexWriter indexWriter;
  private long minTimerOutputMillis = Long.MIN_VALUE;

  public FunctionCaller(
      StageNode<O> stage,
      StateSlots slots,
      InputMatcher inputs,
      KeyedStore store,
      OperatorOutput<O> output,
      CallGuard guard,
      TimerLoopDetector timerLoops) {
    this.timerLoops = timerLoops;
    this.stage = stage;
    this.output = output;
    this.guard = guard;
    transaction = store.replaceTransaction(guard::checkActive);
    context =
        new FunctionContext<>(stage, slots, inputs, transaction, output, guard, event, metadata);
    indexWriter = stage.indexes().isEmpty() ? null : new IndexWriter(stage, slots, transaction);
    if (indexWriter != null) {
      transaction.setExpiryListener(this::emitIndexRemovals);
    }
  }

  /** Returns whether {@code failure} may have left a caller's buffers inconsistent or large. */
  public static boolean needsReplacementAfter(@Nullable Throwable failure) {
    return failure instanceof Error
        || failure instanceof StateLimitException
        || failure instanceof CallTimeoutException;
  }

  public OperatorOutput<O> getOutput() {
    return output;
  }

  public CallGuard getGuard() {
    return guard;
  }

  public KeyTransaction getTransaction() {
    return transaction;
  }

  public FunctionContext<O> getContext() {
    return context;
  }

  /** Returns the metadata of the next or the latest call. */
  public RecordMetadata getMetadata() {
    return metadata;
  }

  /** Applies an event, for which the caller has set the metadata. Returns its failure, if any. */
  public @Nullable Throwable processEvent(int inputIndex, byte[] array, int offset, int length) {

    Throwable failure = null;
    try {
      guard.beginCall();
      callFunction(stage.inputs().get(inputIndex), array, offset, length);
      updateIndexesAfterWrites();
    } catch (Throwable e) {
      failure = e;
    }
    event.clear();
    return finishCall(checkMissingState(guard.endCall(failure)));
  }

  /**
   * Emits the result of an event's asynchronous call, for which the caller has set the metadata.
   */
  public @Nullable Throwable emitResult(O result) {
    Throwable failure = null;
    try {
      guard.beginCall();
      context.emit(result);
    } catch (Throwable e) {
      failure = e;
    }
    return finishOutput(guard.endCall(failure));
  }

  /** Fires a timer that the transaction deletes. Returns its failure, if any. */
  public @Nullable Throwable fireTimer(TimeDomain domain, long timestamp, long sourceTimestamp) {
    return domain == TimeDomain.EVENT_TIME && context.getWatermark() == EventTime.FINAL_WATERMARK
        ? fireTimerAfterInput(timestamp, sourceTimestamp)
        : callTimerFunction(domain, timestamp, sourceTimestamp);
  }

  /**
   * A backlog can end long before the watermark has followed it. So only the timers after its last
   * event time see the final watermark, at which a periodic timer stops.
   */
  private @Nullable Throwable fireTimerAfterInput(long timestamp, long sourceTimestamp) {
    boolean isAfterEnd = timestamp > context.getInputEnd();
    TimerChainLimit limit = timerLoops.getChainLimit();
    TimerChainLimit.Link link =
        isAfterEnd && !stage.timerFunction().hasFiniteTimerChains()
            ? limit.beginCall(transaction.getKey(), timestamp)
            : null;
    context.setWatermark(isAfterEnd ? EventTime.FINAL_WATERMARK : context.getInputEnd());
    context.setChainLink(link);
    Throwable failure = callTimerFunction(TimeDomain.EVENT_TIME, timestamp, sourceTimestamp);
    context.setChainLink(null);
    context.setWatermark(EventTime.FINAL_WATERMARK);
    if (failure == null && link != null) {
      limit.finishCall(link);
    }
    return failure;
  }

  private @Nullable Throwable callTimerFunction(
      TimeDomain domain, long timestamp, long sourceTimestamp) {
    context.resetMinRegisteredTimestamps();
    metadata.set(
        domain == TimeDomain.EVENT_TIME ? timestamp : computeProcessingTimerTimestamp(),
        sourceTimestamp,
        RecordLayout.NO_SPLIT,
        TimerChain.isStep(stage.timerFunction(), domain, timestamp) ? RecordLayout.STEP_OFFSET : 0);

    Throwable failure = null;
    try {
      guard.beginCall();
      stage.timerFunction().onTimer(domain, timestamp, context);
      updateIndexesAfterWrites();
    } catch (Throwable e) {
      failure = e;
    }
    failure = checkMissingState(guard.endCall(failure));
    return finishCall(failure == null ? timerLoops.checkCall(context, domain, timestamp) : failure);
  }

  /**
   * Brings one index's entry of the transaction's key up to date, without an event. Returns the
   * failure, if any.
   */
  public @Nullable Throwable updateIndex(int ordinal) {
    metadata.set(0, 0, RecordLayout.NO_SPLIT, 0);
    Throwable failure = null;
    try {
      guard.beginCall();
      requireNonNull(indexWriter).updateEntry(ordinal, context, this::emitIndexUpdate);
    } catch (Throwable e) {
      failure = e;
    }
    failure = checkMissingState(guard.endCall(failure));
    if (failure == null) {
      try {
        transaction.commitHiddenWrites();
      } catch (StateLimitException e) {
        failure = e;
      }
    }
    return finishOutput(failure);
  }

  public void setMinTimerOutputMillis(long timestamp) {
    minTimerOutputMillis = timestamp;
  }

  /** Without a watermark that later stages wait for, the present is the best event time. */
  private long computeProcessingTimerTimestamp() {
    long watermark =
        context.getWatermark() == EventTime.FINAL_WATERMARK
            ? context.getInputEnd()
            : context.getWatermark();
    long afterWatermark = Math.min(watermark, Long.MAX_VALUE - 1) + 1;
    return Math.max(
        minTimerOutputMillis,
        watermark == Long.MIN_VALUE ? context.getProcessingTime() : afterWatermark);
  }

  private <I> void callFunction(StageInput<I, O> input, byte[] array, int offset, int length) {
    input.function().processEvent(event.decodeEvent(input.codec(), array, offset, length), context);
  }

  private void updateIndexesAfterWrites() {
    if (indexWriter != null && transaction.hasStateWrites()) {
      indexWriter.updateEntries(context, this::emitIndexUpdate);
    }
  }

  private void emitIndexUpdate(int ordinal, IndexNode.Update update) {
    context.emitIndexUpdate(stage.getIndexEdgePosition(ordinal), update);
  }

  /** An expiry precedes the call of its transaction, and stays even if that call fails. */
  private void emitIndexRemovals() {
    var noOrigin = new RecordMetadata();
    output.beginOutput();
    requireNonNull(indexWriter)
        .emitRemovals(
            (ordinal, update) ->
                output.emitIndexUpdate(stage.getIndexEdgePosition(ordinal), update, noOrigin));
    output.commitOutput();
  }

  /** A call that has lacked the cold part of a list has no effect, whatever it has caught (K14). */
  private @Nullable Throwable checkMissingState(@Nullable Throwable thrown) {
    return !needsReplacementAfter(thrown) && transaction.awaitMissingState()
        ? new ColdKeyException(transaction.getKey())
        : thrown;
  }

  private @Nullable Throwable finishCall(@Nullable Throwable thrown) {
    Throwable failure = thrown;
    if (failure == null) {
      try {
        transaction.commit(metadata.getSourceTimestamp());
      } catch (StateLimitException e) {
        failure = e;
      }
    }
    return finishOutput(failure);
  }

  private @Nullable Throwable finishOutput(@Nullable Throwable failure) {
    if (context.takeOutputFlag()) {
      if (failure == null) {
        output.commitOutput();
      } else {
        output.discardOutput();
      }
    }
    return failure;
  }
}
