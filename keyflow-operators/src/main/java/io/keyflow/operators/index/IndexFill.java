package io.keyflow.operators.index;

import io.keyflow.api.graph.IndexNode;
import io.keyflow.operators.StageOperator;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.operators.call.FunctionCaller;
import io.keyflow.operators.held.HeldKey;
import io.keyflow.operators.record.KeyedFunctionException;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.state.store.KeyScanner;
import io.keyflow.state.store.KeyedStore;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies one index's function to every key of some key groups, between the stage's events. A key
 * whose stored entries are right emits nothing, so a fill can be repeated. A key that an event
 * writes meanwhile gets its entries from that event.
 *
 * <p>A failing function stops the fill at its key, since the index would lack that key.
 *
 * <p>Thread ownership: the keyed task.
 */
final class IndexFill {
  private static final long RETRY_DELAY_MILLIS = 5_000;

  private final String stageName;
  private final IndexNode<?, ?> index;
  private final StageOperator<?> operator;
  private final KeyScanner scanner;
  private final KeyCursor cursor;
  private final BitSet unfilledKeyGroups;
  private boolean isInCall;
  private @Nullable String failureMessage;
  private long retryMillis = Long.MIN_VALUE;

  IndexFill(
      String stageName,
      IndexNode<?, ?> index,
      StageOperator<?> operator,
      KeyedStore store,
      BitSet keyGroups) {
    this.stageName = stageName;
    this.index = index;
    this.operator = operator;
    scanner = store.createKeyScanner();
    cursor = new KeyCursor(operator, store);
    unfilledKeyGroups = keyGroups;
  }

  BitSet getUnfilledKeyGroups() {
    return unfilledKeyGroups;
  }

  /** Returns why the fill has stopped, or null. */
  @Nullable String getFailureMessage() {
    return failureMessage;
  }

  /** Visits one key or lists one key group. Returns false if there is nothing to do now. */
  boolean runStep(long nowMillis) {
    if (unfilledKeyGroups.isEmpty() || nowMillis < retryMillis) {
      return false;
    }
    if (!cursor.hasKey()) {
      cursor.selectKeyGroup(unfilledKeyGroups.nextSetBit(cursor.getKeyGroup() + 1));
      var _ = scanner.listKeys(cursor.getKeyGroup(), cursor::addKey);
    } else if (!tryFillKey()) {
      return false;
    }
    unfilledKeyGroups.set(cursor.getKeyGroup(), cursor.hasKey());
    return true;
  }

  /** Returns false if the abandoned call was not one of this fill. */
  boolean failCallInProgress(String key, Throwable failure) {
    if (!isInCall) {
      return false;
    }
    isInCall = false;
    recordFailure(key, failure);
    return true;
  }

  private boolean tryFillKey() {
    FunctionCaller<?> caller = operator.getCaller();
    if (!cursor.tryBeginTransaction()) {
      return false;
    }
    isInCall = true;
    @Nullable Throwable failure = caller.updateIndex(index.ordinal());
    isInCall = false;
    if (failure == null) {
      failureMessage = null;
      cursor.removeKey();
      return true;
    }
    if (operator.requestMissingState()) {
      return false;
    }
    String key = caller.getTransaction().getKey();
    operator.resetCaller(failure);
    recordFailure(key, failure);
    return false;
  }

  /** A call that has timed out is repeated only in the next epoch, since it may cost a thread. */
  private void recordFailure(String key, Throwable failure) {
    retryMillis =
        failure instanceof CallTimeoutException
            ? Long.MAX_VALUE
            : operator.getProcessingTime() + RETRY_DELAY_MILLIS;
    failureMessage =
        "Index '%s' cannot be filled and refuses reads, since its function fails for key '%.200s' of stage '%s': %s"
            .formatted(index.name(), key, stageName, HeldKey.describeFailure(failure));
    var cause = new IllegalStateException(failureMessage, failure);
    operator
        .getCaller()
        .getOutput()
        .reportFailure(new KeyedFunctionException(stageName, key, new RecordMetadata(), cause));
  }
}
