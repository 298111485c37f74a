package io.keyflow.operators.held;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.StageOperator;
import io.keyflow.operators.async.AsyncCalls;
import io.keyflow.operators.async.CallScheduler;
import io.keyflow.operators.call.FunctionContext;
import io.keyflow.operators.record.KeyedFunctionException;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.ResubmittedOffsets;
import io.keyflow.state.store.ColdKeyException;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.state.store.KeyedStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a key's failed event or timer and all that follow it, and applies them later in order.
 *
 * <p>Each event is applied with the watermark and the source time of its arrival, after the key's
 * timers that were due by then. So lateness, windows and TTL are decided as without the failure.
 *
 * <p>In a {@code mapAsync} stage, an event is applied once {@link PendingEvents} has its result.
 *
 * <p>Invariant: the store has all that must survive. The fields here and in {@link HeldKeyStorage}
 * are indexes of it, rebuilt after a rollback or a change of key groups.
 *
 * <p>Thread ownership: the keyed task.
 */
public final class HeldKeys<O> implements HeldEvents {
  /** How often a key whose item waits for the cold part of a list is served. */
  private static final long LOAD_POLL_INTERVAL_NANOS = 2_000_000;

  private static final int MAX_ABANDONED_ITEM_COUNT = 16;

  /** A held item whose call is in progress. */
  private record Call(GroupedKey key, HeldKey header, HeldItem item) {}

  private final StageNode<O> stage;
  private final StageOperator<O> operator;
  private final KeyedStore store;
  private final String jobFingerprint;
  private final HeldEventConverter<O> converter;
  private final HeldKeyStorage storage;
  private final RetrySchedule schedule = new RetrySchedule();
  private final NavigableMap<String, GroupedKey> keysByFailedItemId = new TreeMap<>();
  private final PendingEvents<O> pending;
  private final CallScheduler<O> asyncCalls;
  private final HeldItemRunner<O> runner;
  private final HeldKeyLimits limits;

  /** The key groups that have left since the indexes were built. */
  private final BitSet removedKeyGroups = new BitSet();

  private final FailureBurst burst = new FailureBurst();
  private final List<String> abandonedItemIds = new ArrayList<>();
  private List<String> returnedItemIds = List.of();
  private boolean areIndexesValid;
  private long nowNanos;
  private @Nullable Call call;

  public HeldKeys(
      StageNode<O> stage, StageOperator<O> operator, KeyedStore store, String jobFingerprint) {
    this.stage = stage;
    this.operator = operator;
    this.store = store;
    this.jobFingerprint = jobFingerprint;

    converter = new HeldEventConverter<>(stage, operator, jobFingerprint);
    storage = new HeldKeyStorage(store, converter.getInputSchemas(), stage.timerFunction());
    pending = new PendingEvents<>(stage, operator, storage, converter, schedule::markReady);
    asyncCalls = pending.getCalls();
    runner = new HeldItemRunner<>(stage, operator, store, storage, converter, pending);
    limits = new HeldKeyLimits(pending.isStageAsync());
  }

  public void invalidateIndexes() {
    areIndexesValid = false;
  }

  /** Discards the calls of a key group that leaves the store. */
  public void removeKeyGroup(int keyGroup) {
    removedKeyGroups.set(keyGroup);
    invalidateIndexes();
  }

  /** Discards all calls, because the store is rolled back or closed. */
  public void discardCalls() {
    pending.discardCalls();
    invalidateIndexes();
  }

  public boolean isStageAsync() {
    return pending.isStageAsync();
  }

  @Override
  public AsyncCalls getAsyncCalls() {
    rebuildIndexesIfInvalid();
    return asyncCalls;
  }

  /** Stores the record at {@code batch[start]} until its asynchronous call has finished. */
  public void addPendingEvent(GroupedKey key, boolean isKeyHeld, byte[] batch, int start) {
    if (asyncCalls.discardsEvents()) {
      return;
    }
    rebuildIndexesIfInvalid();
    HeldItem.Event event = copyEvent(batch, start);
    HeldKey header = isKeyHeld ? storage.readHeader(key) : createHeader(key, event);
    if (!isKeyHeld) {
      storage.countKey(header);
      storage.getInputTimes().retainPresentTime();
    }
    pending.addEvent(key, header, event, computeReadUpToMillis(event));
  }

  /** Copies the record at {@code batch[start]}, with the stage's present times. */
  public HeldItem.Event copyEvent(byte[] batch, int start) {
    return converter.copyEvent(batch, start);
  }

  /** Queues an event, or a timer that has become due, behind the items of a held key. */
  public void appendItem(GroupedKey key, HeldItem item) {
    HeldKey header = storage.readHeader(key);
    storage.storeItem(key, header, item);
    storage.writeHeader(key, header);
  }

  @Override
  public boolean hasDeferredKeys() {
    rebuildIndexesIfInvalid();
    return !isStageAsync() && storage.getDeferredKeyCount() > 0;
  }

  private HeldKey createHeader(GroupedKey key, HeldItem item) {
    var header = new HeldKey();
    HeldItem.Clocks clocks = operator.getClocks(key.keyGroup());
    header.sourceTime = clocks.sourceTime();
    header.readUpToMillis = computeReadUpToMillis(item);
    long firstTimer =
        store.getFirstTimerTimestamp(FunctionContext.getDomainId(TimeDomain.EVENT_TIME));
    header.watermarkLimit =
        Math.min(clocks.watermark(), Math.max(firstTimer, Long.MIN_VALUE + 1) - 1);
    return header;
  }

  /** While the input's time is unknown, only the item itself tells how old it is. */
  private long computeReadUpToMillis(HeldItem item) {
    long presentMillis = storage.getInputTimes().getPresentMillis();
    return presentMillis != 0
        ? presentMillis
        : Math.clamp(item.timestamp(), 0, operator.getProcessingTime());
  }

  /** Holds a key that was not held, or rejects the item if the stage's policy says so. */
  public void holdKey(GroupedKey key, HeldItem item, Throwable failure) {
    rebuildIndexesIfInvalid();
    HeldKey header = createHeader(key, item);
    recordFailure(key, header, item, failure);
    if (stage.failurePolicy().rejectsAfter(header.failureCount)) {
      runner.writeRejection(key, header, item);
      return;
    }
    storage.storeItem(key, header, item);
    if (header.failureKind == HeldKey.FailureKind.EXCEPTION && burst.recordFailure(nowNanos)) {
      burst.addKey(
          new FailureBurst.FailedKey(key, header.id, nowNanos, storeRetryTime(key, header)));
    } else {
      scheduleRetry(key, header);
      keysByFailedItemId.put(header.id, key);
    }
    storage.countKey(header);
    storage.getInputTimes().retainPresentTime();
    limits.putKey(
        key,
        header,
        item instanceof HeldItem.Event event ? event : null,
        header.firstFailureMillis);
  }

  /** Indexes and schedules up to {@code maxCount} keys of a {@link FailureBurst}. */
  private void indexBurstKeys(int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      FailureBurst.FailedKey failed = burst.pollKey();
      if (failed == null) {
        return;
      }
      keysByFailedItemId.put(failed.id(), failed.key());
      schedule.scheduleRetry(failed.key(), failed.failureNanos(), failed.retryDelayNanos());
    }
  }

  /** Completes the call of a held item as failed. Returns false if none is in progress. */
  public boolean failCallInProgress(Throwable failure) {
    if (call == null) {
      return asyncCalls.failStartingCall(failure);
    }
    var _ = finishCall(call, failure);
    return true;
  }

  @Override
  public void advanceTime(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  @Override
  public Outcome applyNextItem() {
    if (getNextDueNanos() > nowNanos || getOutput().isFull()) {
      return Outcome.IDLE;
    }
    if (burst.getNextDueNanos() <= nowNanos) {
      indexBurstKeys(1);
      return Outcome.PROGRESS;
    }
    if (schedule.getNextDueNanos() > nowNanos) {
      asyncCalls.runStep(nowNanos);
      return Outcome.PROGRESS;
    }
    GroupedKey key = requireNonNull(schedule.pollDueKey(nowNanos));
    // A timer that the previous item registered in the past must join its key's held timers first.
    operator.holdDueTimers(key);
    HeldKey header = storage.readHeader(key);
    HeldItem.Event nextEvent = storage.readFirstEvent(key, header);
    HeldItem.Clocks clocks =
        nextEvent == null ? operator.getClocks(key.keyGroup()) : nextEvent.clocks();
    HeldItem item =
        header.failureCount > 0 ? header.failedTimer : storage.findDueTimer(key, nextEvent);
    item = item == null ? nextEvent : item;
    if (item == null) {
      releaseKey(key, header);
      return Outcome.PROGRESS;
    }
    if (header.isFailedItemRejected) {
      runner.writeRejection(key, header, item);
      return resolveItem(key, header, item);
    }
    if (isStageAsync() && item instanceof HeldItem.Event event) {
      if (header.failureCount == 0) {
        limits.removeKey(key); // The request of the call sets the key's limits.
      }
      if (!pending.pollFirstCall(key, header, event)) {
        return Outcome.PROGRESS;
      }
    }
    if (operator.tryLoadKey(key)) {
      Call started = new Call(key, header, item);
      call = started;
      Throwable failure = runner.callFunction(key, header, item, clocks);
      if (!(failure instanceof ColdKeyException) || !operator.requestMissingState()) {
        return finishCall(started, failure);
      }
      call = null;
      operator.resetCaller(null);
    }
    schedule.scheduleRetry(key, nowNanos, LOAD_POLL_INTERVAL_NANOS);
    return Outcome.PROGRESS;
  }

  @Override
  public void deferRetries(long untilNanos) {
    schedule.deferRetries(untilNanos);
  }

  @Override
  public long getNextDueNanos() {
    rebuildIndexesIfInvalid();
    return Math.min(
        asyncCalls.getNextDueNanos(),
        Math.min(burst.getNextDueNanos(), schedule.getNextDueNanos()));
  }

  @Override
  public long getDueLimitMillis(long minFailureMillis) {
    rebuildIndexesIfInvalid();
    return Math.min(asyncCalls.getDueLimitMillis(), limits.getDueLimitMillis(minFailureMillis));
  }

  @Override
  public long getSourceTimeLimit() {
    rebuildIndexesIfInvalid();
    return Math.min(asyncCalls.getSourceTimeLimit(), limits.getSourceTimeLimit());
  }

  @Override
  public long getWatermarkLimit() {
    rebuildIndexesIfInvalid();
    return storage.getWatermarkLimit();
  }

  @Override
  public void setReadUpTo(long wallMillis, long timeNanos) {
    storage.getInputTimes().setPresentTime(wallMillis, timeNanos);
    if (areIndexesValid) {
      pending.correctInputTimes();
    }
  }

  @Override
  public long getReadUpToLimitMillis() {
    rebuildIndexesIfInvalid();
    return storage.getInputTimes().getMinMillis();
  }

  @Override
  public long getLocalReadUpToLimitNanos() {
    rebuildIndexesIfInvalid();
    return storage.getInputTimes().getMinLocalNanos();
  }

  @Override
  public void retryExceptions() {
    rebuildIndexes(true);
  }

  @Override
  public void scheduleAbandonedItems() {
    rebuildIndexesIfInvalid();
    keysByFailedItemId.keySet().forEach(this::scheduleAbandonedItem);
    returnedItemIds = List.copyOf(abandonedItemIds);
  }

  @Override
  public void scheduleAbandonedItem(String id) {
    rebuildIndexesIfInvalid();
    GroupedKey key = keysByFailedItemId.get(id);
    if (key == null) {
      return;
    }
    HeldKey header = storage.readHeader(key);
    if (header.failureKind == HeldKey.FailureKind.ABANDONED_CALL
        && header.retryJobMillis != HeldKey.RETRY_NOW
        && !header.isFailedItemRejected) {
      header.failureKind = HeldKey.FailureKind.TIMEOUT;
      scheduleRetry(key, header);
    }
  }

  @Override
  public long getSizeBytes() {
    rebuildIndexesIfInvalid();
    return storage.getSizeBytes();
  }

  @Override
  public long getCountedBytes() {
    return getSizeBytes() + pending.countKeyBytes();
  }

  @Override
  public Summary getSummary() {
    long sizeBytes = getSizeBytes();
    int failedKeyCount = storage.getKeyCount() - storage.getDeferredKeyCount();
    Map.Entry<String, GroupedKey> first = keysByFailedItemId.firstEntry();
    String example =
        first == null
            ? ""
            : "key '%.200s' of stage '%s': %s"
                .formatted(
                    first.getValue().text(),
                    stage.name(),
                    storage.readHeader(first.getValue()).cause);
    return new Summary(
        failedKeyCount,
        sizeBytes,
        example,
        returnedItemIds,
        getCountedBytes(),
        pending.describeDelay());
  }

  @Override
  public List<HeldEventDescription> listFailedItems(String afterId, int limit) {
    rebuildIndexesIfInvalid();
    indexBurstKeys(Integer.MAX_VALUE);
    return keysByFailedItemId.tailMap(afterId, false).values().stream()
        .limit(limit)
        .map(runner::describeFailedItem)
        .toList();
  }

  @Override
  public void visitEventOrigins(
      ObjLongConsumer<RecordOrigin> heldVisitor, ObjLongConsumer<RecordOrigin> pendingVisitor) {
    rebuildIndexesIfInvalid();
    storage.visitEvents(
        (header, event) -> {
          ObjLongConsumer<RecordOrigin> visitor =
              isStageAsync() && header.failureCount == 0 ? pendingVisitor : heldVisitor;
          if (event.origin() != null || ResubmittedOffsets.hasMark(event.sourceOffset())) {
            visitor.accept(
                event.origin() == null ? new RecordOrigin("", "") : event.origin(),
                ResubmittedOffsets.removeMark(event.sourceOffset()));
          }
        });
  }

  @Override
  public void visitEvents(Consumer<HeldEventOrigin> visitor) {
    rebuildIndexesIfInvalid();
    storage.visitEvents(
        (header, event) ->
            visitor.accept(HeldEventOrigin.of(event, isStageAsync() && header.failureCount == 0)));
  }

  @Override
  public boolean hasHeldSteps() {
    rebuildIndexesIfInvalid();
    return storage.hasHeldSteps();
  }

  @Override
  public boolean retryItem(String id) {
    return markItemReady(id, header -> header.retryJobMillis = HeldKey.RETRY_NOW);
  }

  @Override
  public boolean rejectItem(String id, boolean rejectsLaterFailures) {
    // An index that lacked a change would answer wrongly (Q7).
    return stage.servedIndex() == null
        && markItemReady(
            id,
            header -> {
              if (rejectsLaterFailures && !header.isFailedItemRejected) {
                header.rejectionEndSequence = header.nextSequence;
              }
              header.isFailedItemRejected = true;
            });
  }

  @Override
  public long countUnresolvedItems() {
    rebuildIndexesIfInvalid();
    return Stream.concat(schedule.listReadyKeys(), asyncCalls.listKeys().stream())
        .distinct()
        .map(storage::readHeader)
        .mapToLong(header -> Math.max(0, header.rejectionEndSequence - header.firstSequence + 1))
        .sum();
  }

  /** Stores an operator's request. The item is listed until the request has had its effect. */
  private boolean markItemReady(String id, Consumer<HeldKey> request) {
    rebuildIndexesIfInvalid();
    indexBurstKeys(Integer.MAX_VALUE);
    GroupedKey key = keysByFailedItemId.get(id);
    if (key != null) {
      HeldKey header = storage.readHeader(key);
      request.accept(header);
      storage.writeHeader(key, header);
      schedule.markReady(key);
    }
    return key != null;
  }

  private Outcome finishCall(Call finished, @Nullable Throwable failure) {
    call = null;
    operator.resetCaller(failure);
    GroupedKey key = finished.key();
    HeldKey header = finished.header();
    HeldItem item = finished.item();
    if (failure == null) {
      return resolveItem(key, header, item);
    }
    storage.endDeferral(header);
    recordFailure(key, header, item, failure);
    long rejectionEnd = header.rejectionEndSequence + (item instanceof HeldItem.Timer ? 1 : 0);
    if (header.firstSequence < rejectionEnd
        || stage.failurePolicy().rejectsAfter(header.failureCount)) {
      runner.writeRejection(key, header, item);
      return resolveItem(key, header, item);
    }
    asyncCalls.discardCalls(key);
    scheduleRetry(key, header);
    if (header.failureCount == 1) {
      keysByFailedItemId.put(header.id, key);
      recordLimits(key, header);
    }
    return Outcome.FAILURE;
  }

  private void recordLimits(GroupedKey key, HeldKey header) {
    limits.putKey(
        key,
        header,
        storage.readFirstEvent(key, header),
        header.failureCount > 0 ? header.firstFailureMillis : Long.MAX_VALUE);
  }

  private void releaseKey(GroupedKey key, HeldKey header) {
    storage.removeKey(key, header);
    limits.removeKey(key);
  }

  /** Schedules the retry after a failure, and stores the header. */
  private void scheduleRetry(GroupedKey key, HeldKey header) {
    schedule.scheduleRetry(key, nowNanos, storeRetryTime(key, header));
  }

  /** Stores the header with the time of its next retry, and returns the delay until then. */
  private long storeRetryTime(GroupedKey key, HeldKey header) {
    long delayNanos = RetrySchedule.getDelayNanos(header);
    header.retryJobMillis =
        delayNanos == RetrySchedule.NEVER
            ? HeldKey.UNSCHEDULED
            : operator.getJobTimeMillis() + NANOSECONDS.toMillis(delayNanos);
    storage.writeHeader(key, header);
    return delayNanos;
  }

  /** Removes an item that has been applied or rejected. Its call or rejection deleted a timer. */
  private Outcome resolveItem(GroupedKey key, HeldKey header, HeldItem item) {
    if (item instanceof HeldItem.Event) {
      storage.deleteFirstEvent(key, header);
      asyncCalls.removeFirstEvent(key);
    }
    keysByFailedItemId.remove(header.id);
    header.clearFailedItem();
    if (isStageAsync()) {
      if (header.getEventCount() == 0 && storage.findDueTimer(key, null) == null) {
        releaseKey(key, header);
        return Outcome.PROGRESS;
      }
      storage.resumeDeferral(header);
    }
    storage.writeHeader(key, header);
    schedule.markReady(key);
    return Outcome.PROGRESS;
  }

  private void recordFailure(GroupedKey key, HeldKey header, HeldItem item, Throwable failure) {
    if (header.failureCount == 0) {
      header.id = converter.computeId(key, item);
      header.firstFailureMillis = operator.getProcessingTime();
      header.failedTimer = item instanceof HeldItem.Timer timer ? timer : null;
      var metadata = new RecordMetadata();
      if (item instanceof HeldItem.Event event) {
        converter.setMetadata(event, metadata);
      }
      getOutput()
          .reportFailure(new KeyedFunctionException(stage.name(), key.text(), metadata, failure));
    }
    header.failureCount = Math.min(header.failureCount, Integer.MAX_VALUE - 1) + 1;
    header.cause = HeldKey.describeFailure(failure);
    header.failureKind = HeldKey.FailureKind.of(failure);
    header.jobFingerprint = jobFingerprint;
    if (header.failureKind == HeldKey.FailureKind.ABANDONED_CALL) {
      abandonedItemIds.add(header.id);
      if (abandonedItemIds.size() > MAX_ABANDONED_ITEM_COUNT) {
        abandonedItemIds.removeFirst();
      }
    }
  }

  private OperatorOutput<O> getOutput() {
    return operator.getCaller().getOutput();
  }

  private void rebuildIndexesIfInvalid() {
    if (!areIndexesValid) {
      rebuildIndexes(false);
    }
  }

  /** Continues the stored retry schedules, except those of another job, which may work now. */
  private void rebuildIndexes(boolean areExceptionsDue) {
    areIndexesValid = true;
    asyncCalls.discardKeyGroups(removedKeyGroups);
    removedKeyGroups.clear();
    schedule.clear();
    burst.clearKeys();
    keysByFailedItemId.clear();
    limits.clear();
    storage.scanKeys(
        (key, header) -> {
          if (header.failureCount > 0) {
            keysByFailedItemId.put(header.id, key);
          }
          if (header.failureCount > 0 || !isStageAsync() || header.getEventCount() == 0) {
            recordLimits(key, header);
          }
          boolean isDue =
              (areExceptionsDue && header.failureKind == HeldKey.FailureKind.EXCEPTION)
                  || !header.jobFingerprint.equals(jobFingerprint);
          schedule.restoreKey(key, header, isDue, nowNanos, operator.getJobTimeMillis());
          pending.restoreKey(key, header);
        });
  }
}
