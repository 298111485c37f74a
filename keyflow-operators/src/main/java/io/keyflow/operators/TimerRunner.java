package io.keyflow.operators;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.FunctionCaller;
import io.keyflow.operators.call.FunctionContext;
import io.keyflow.operators.held.HeldItem;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.state.store.KeyedStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which timers of a stage are due, and runs each in a transaction. The timers of a held key
 * join its held items.
 *
 * <p>Thread ownership: the keyed task.
 */
final class TimerRunner {
  static final int MAX_TIMERS_PER_CALL = 1024;

  /** A periodic timer whose call takes longer than its period is always due. */
  private static final int MAX_PROCESSING_TIMERS_PER_RECORD = 64;

  private final StageOperator<?> operator;
  private final KeyedStore store;
  private final long maxStepTimestamp;

  // The times up to which timers are due.
  private long watermark = Long.MIN_VALUE;
  private long dueMillis;

  // The latest call, for the thread that takes over if it is abandoned.
  private boolean isInTimer;
  private boolean isEventTimeTimer;
  private long currentTimerTimestamp;

  TimerRunner(StageOperator<?> operator, KeyedStore store, long maxStepTimestamp) {
    this.maxStepTimestamp = maxStepTimestamp;
    this.operator = operator;
    this.store = store;
  }

  long getWatermark() {
    return watermark;
  }

  void setWatermark(long newWatermark) {
    watermark = newWatermark;
  }

  long getDueMillis() {
    return dueMillis;
  }

  void setDueMillis(long newDueMillis) {
    dueMillis = newDueMillis;
  }

  boolean hasDueTimers() {
    return findDueDomain() != null;
  }

  /** Returns and forgets the timer whose call has not returned, if any. */
  HeldItem.@Nullable Timer takeAbandonedTimer() {
    if (!isInTimer) {
      return null;
    }
    isInTimer = false;
    return new HeldItem.Timer(
        isEventTimeTimer ? TimeDomain.EVENT_TIME : TimeDomain.PROCESSING_TIME,
        currentTimerTimestamp);
  }

  /** See {@link KeyedOperator#fireTimers(int)}. */
  boolean fireTimers(int maxCount) {
    for (int firedCount = 0; ; firedCount++) {
      TimeDomain domain = findDueDomain();
      if (domain == null) {
        return true;
      }
      if (firedCount == maxCount
          || operator.getCaller().getOutput().isFull()
          || !tryFireFirstTimer(domain)) {
        return false;
      }
    }
  }

  /** See {@link KeyedOperator#listColdTimerKeys}. */
  List<ColdAddress> listColdTimerKeys(int maxCount) {
    ColdKeys coldKeys = store.getColdKeys();
    var addresses =
        new ArrayList<>(
            coldKeys.listColdTimerKeys(
                FunctionContext.getDomainId(TimeDomain.EVENT_TIME), getDueEventMillis(), maxCount));
    addresses.addAll(
        coldKeys.listColdTimerKeys(
            FunctionContext.getDomainId(TimeDomain.PROCESSING_TIME), dueMillis, maxCount));
    return addresses;
  }

  /** Fires the due timers of a record's key. Returns false if the record must wait for more. */
  boolean fireTimersBeforeRecord(byte[] batch, int start) {
    var key =
        new GroupedKey(
            RecordLayout.getKeyGroup(batch, start),
            new String(
                batch,
                start + RecordLayout.HEADER_BYTES,
                RecordLayout.getKeyLength(batch, start),
                UTF_8));
    for (int firedCount = 0; firedCount < MAX_TIMERS_PER_CALL; firedCount++) {
      long maxMillis = firedCount < MAX_PROCESSING_TIMERS_PER_RECORD ? dueMillis : Long.MIN_VALUE;
      if (!fireDueTimer(key, maxMillis)) {
        return true; // If the key is cold, its record stops too.
      }
    }
    return false;
  }

  /** Moves the due timers of a held key to its held items. */
  void holdDueTimers(GroupedKey key) {
    boolean hasHeldTimer;
    do {
      hasHeldTimer = fireDueTimer(key, dueMillis);
    } while (hasHeldTimer);
  }

  /** No processing-time timer is due if {@code processingMillis} is {@code Long.MIN_VALUE}. */
  private boolean fireDueTimer(GroupedKey key, long processingMillis) {
    return fireDueTimer(key, TimeDomain.EVENT_TIME, getDueEventMillis())
        || (processingMillis != Long.MIN_VALUE
            && fireDueTimer(key, TimeDomain.PROCESSING_TIME, processingMillis));
  }

  /**
   * Fires or holds the key's earliest timer of {@code domain}. Returns false if none is due, or the
   * key is cold.
   */
  private boolean fireDueTimer(GroupedKey key, TimeDomain domain, long maxTimestamp) {
    long timestamp =
        store.beginTimerTransaction(key, FunctionContext.getDomainId(domain), maxTimestamp);
    return timestamp != KeyedStore.NO_TIMER && tryFireCurrentTimer(domain, timestamp);
  }

  private @Nullable TimeDomain findDueDomain() {
    if (isDue(getFirstTimerTimestamp(TimeDomain.EVENT_TIME), getDueEventMillis())) {
      return TimeDomain.EVENT_TIME;
    }
    return dueMillis != Long.MIN_VALUE
            && isDue(getFirstTimerTimestamp(TimeDomain.PROCESSING_TIME), dueMillis)
        ? TimeDomain.PROCESSING_TIME
        : null;
  }

  private long getDueEventMillis() {
    return Math.max(watermark, maxStepTimestamp);
  }

  private static boolean isDue(long timerTimestamp, long now) {
    return timerTimestamp <= now && timerTimestamp != KeyedStore.NO_TIMER;
  }

  long getFirstTimerTimestamp(TimeDomain domain) {
    return store.getFirstTimerTimestamp(FunctionContext.getDomainId(domain));
  }

  private boolean tryFireFirstTimer(TimeDomain domain) {
    long timestamp = getFirstTimerTimestamp(domain);
    store.beginTimerTransaction(FunctionContext.getDomainId(domain));
    return tryFireCurrentTimer(domain, timestamp);
  }

  /** Fires or holds the timer that the open transaction deletes, unless its key is cold. */
  private boolean tryFireCurrentTimer(TimeDomain domain, long timestamp) {
    FunctionCaller<?> caller = operator.getCaller();
    if (caller.getTransaction().isKeyHeld()) {
      operator.appendToCurrentKey(new HeldItem.Timer(domain, timestamp));
      return true;
    }
    if (operator.requestMissingState()) {
      return false;
    }
    isEventTimeTimer = domain == TimeDomain.EVENT_TIME;
    currentTimerTimestamp = timestamp;
    isInTimer = true;
    Throwable failure =
        caller.fireTimer(
            domain, timestamp, Math.max(operator.getJobTimeMillis(), store.getSourceTime()));
    isInTimer = false;
    if (caller
        .getContext()
        .finishTimerCall(failure != null && !FunctionCaller.needsReplacementAfter(failure))) {
      return true; // The timer remains, and fires next.
    }
    if (failure != null) {
      if (operator.requestMissingState()) {
        return false;
      }
      operator.holdCurrentKey(new HeldItem.Timer(domain, timestamp), failure);
    }
    return true;
  }
}
