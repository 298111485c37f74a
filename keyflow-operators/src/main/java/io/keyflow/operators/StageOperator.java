package io.keyflow.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.operators.call.FunctionCaller;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.operators.call.TimerLoopDetector;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.held.HeldItem;
import io.keyflow.operators.held.HeldKeys;
import io.keyflow.operators.index.StageIndexes;
import io.keyflow.operators.record.InputMatcher;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.view.StageViewReader;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateStatistics;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.state.store.KeyTransaction;
import io.keyflow.state.store.KeyedStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs each record of a stage in a transaction of its store, after the due timers of its key. It
 * passes those that fail, await an asynchronous call or have a held key to {@link HeldKeys}.
 *
 * <p>Thread ownership: see {@link KeyedOperator}.
 */
public final class StageOperator<O> implements KeyedOperator {
  private static final int MAX_REQUESTED_CHUNK_COUNT = 32;

  private final StageNode<O> stage;
  private final StateSlots slots;
  private final OpenWindowBound openWindows;
  private final InputMatcher inputs;
  private final KeyedStore store;
  private final HeldKeys<O> heldKeys;
  private final StageIndexes indexes;
  private final RecordPrefetcher prefetcher;
  private final TimerRunner timers;
  private final TimerLoopDetector timerLoops = new TimerLoopDetector();

  private FunctionCaller<O> caller;
  private Consumer<ColdAddress> coldKeyListener = _ -> {};
  private long minTimerOutputMillis = Long.MIN_VALUE;
  private long inputEndMillis = EventTime.FINAL_WATERMARK;
  private long processingTime;
  private long jobTimeMillis = Long.MIN_VALUE;

  // What is being processed, for the thread that takes over from an abandoned call.
  private byte @Nullable [] currentBatch;
  private int currentRecordStart;

  StageOperator(
      StageNode<O> stage,
      StageSchema schema,
      StateSlots slots,
      KeyedStore store,
      OperatorOutput<O> output,
      CallGuard guard,
      String jobFingerprint) {
    this.stage = stage;
    this.slots = slots;
    openWindows = new OpenWindowBound(stage);
    this.store = store;
    timers = new TimerRunner(this, store, TimerChain.getMaxStepTimestamp(stage.timerFunction()));
    inputs = new InputMatcher(stage, jobFingerprint);
    caller = new FunctionCaller<>(stage, slots, inputs, store, output, guard, timerLoops);
    resetCaller(null);
    prefetcher = new RecordPrefetcher(stage, slots, store);
    heldKeys = new HeldKeys<>(stage, this, store, jobFingerprint);
    indexes = new StageIndexes(stage, schema, this, store, jobFingerprint);
  }

  @Override
  public int processBatch(byte[] batch, int start, int end) {
    if (start < end) {
      openWindows.recordEvent();
    }
    currentBatch = batch;
    int position = processRecords(batch, start, end);
    currentBatch = null;
    return position;
  }

  @Override
  public HeldEvents getHeldEvents() {
    return heldKeys;
  }

  @Override
  public StageIndexes getIndexes() {
    return indexes;
  }

  @Override
  public ColdKeys getColdKeys() {
    return store.getColdKeys();
  }

  @Override
  public void setColdKeyListener(Consumer<ColdAddress> listener) {
    coldKeyListener = listener;
  }

  @Override
  public int visitColdKeys(byte[] batch, int start, int end, Predicate<ColdAddress> visitor) {
    return prefetcher.visitColdKeys(batch, start, end, visitor);
  }

  @Override
  public List<ColdAddress> listColdTimerKeys(int maxCount) {
    return timers.listColdTimerKeys(maxCount);
  }

  /** Returns whether a transaction can use {@code key}. Otherwise requests its load (K11). */
  public boolean tryLoadKey(GroupedKey key) {
    if (!store.getColdKeys().hasColdKeys()) {
      return true;
    }
    byte[] bytes = key.text().getBytes(UTF_8);
    return !requestLoad(findColdKey(key.keyGroup(), bytes, 0, bytes.length));
  }

  /** Returns whether the open transaction has lacked a record, and then requests its load. */
  public boolean requestMissingState() {
    return requestLoad(caller.getTransaction().getColdAddress());
  }

  private @Nullable ColdAddress findColdKey(int keyGroup, byte[] array, int offset, int length) {
    return store
        .getColdKeys()
        .findColdKey(keyGroup, array, offset, length, store.computeKeyHash(array, offset, length));
  }

  /** Returns false if there is nothing to load. */
  private boolean requestLoad(@Nullable ColdAddress address) {
    if (address != null) {
      coldKeyListener.accept(address);
      store.getColdKeys().listAwaitedChunks(MAX_REQUESTED_CHUNK_COUNT).forEach(coldKeyListener);
    }
    return address != null;
  }

  @Override
  public long getLastCheckpointId() {
    return store.getLastCheckpointId();
  }

  @Override
  public int recoverFromAbandonedCall(CallTimeoutException failure, CallGuard newGuard) {
    KeyTransaction abandoned = caller.getTransaction();
    caller =
        new FunctionCaller<>(
            stage,
            slots,
            inputs,
            store,
            caller.getOutput().createSuccessor(),
            newGuard,
            timerLoops);
    resetCaller(null);
    byte[] batch = currentBatch;
    currentBatch = null;
    HeldItem.Timer timer = timers.takeAbandonedTimer();
    if (heldKeys.failCallInProgress(failure)) {
      return -1;
    }
    var key = new GroupedKey(abandoned.getKeyGroup(), abandoned.getKey());
    if (batch != null && timer == null) {
      heldKeys.holdKey(key, heldKeys.copyEvent(batch, currentRecordStart), failure);
      return currentRecordStart + RecordLayout.getRecordSize(batch, currentRecordStart);
    }
    if (!indexes.failCallInProgress(key.text(), failure)) {
      heldKeys.holdKey(key, requireNonNull(timer), failure);
    }
    return batch == null ? -1 : currentRecordStart;
  }

  private int processRecords(byte[] batch, int start, int end) {
    boolean hasDueTimers = timers.hasDueTimers();
    int position = start;
    while (position < end) {
      int recordCount = prefetcher.prefetchRecords(batch, position, end);
      for (int index = 0; index < recordCount; index++) {
        currentRecordStart = position;
        if (caller.getOutput().isFull()
            || (hasDueTimers && !timers.fireTimersBeforeRecord(batch, position))
            || !tryProcessRecord(batch, position, index)) {
          return position;
        }
        if (caller.getContext().takeDueTimerFlag()) {
          hasDueTimers = timers.hasDueTimers();
        }
        if (index == 0) {
          prefetcher.observeRecord(batch, position);
        }
        position += RecordLayout.getRecordSize(batch, position);
      }
    }
    return position;
  }

  @Override
  public void advanceWatermark(long watermarkMillis) {
    timers.setWatermark(Math.max(timers.getWatermark(), watermarkMillis));
    caller.getContext().setWatermark(timers.getWatermark());
  }

  @Override
  public void endEventTime(long endMillis) {
    inputEndMillis = endMillis;
    caller.getContext().setInputEnd(endMillis);
    advanceWatermark(EventTime.FINAL_WATERMARK);
  }

  @Override
  public void advanceSourceTime(long sourceTimeMillis) {
    store.advanceSourceTime(sourceTimeMillis);
  }

  @Override
  public void expireKeysUpTo(long timestamp) {
    store.expireKeysUpTo(timestamp);
  }

  @Override
  public void limitExpiry(int keyGroup, long timestamp) {
    store.limitExpiry(keyGroup, timestamp);
  }

  @Override
  public void advanceJobTime(long newJobTimeMillis) {
    jobTimeMillis = newJobTimeMillis;
  }

  @Override
  public void advanceProcessingTime(long timeMillis, long newDueMillis) {
    openWindows.advanceTime(timeMillis);
    if (openWindows.hasProcessingTimeWindows() && heldKeys.getSizeBytes() > 0) {
      openWindows.recordEvent(); // A held event may be applied at this time.
    }
    processingTime = timeMillis;
    timers.setDueMillis(newDueMillis);
    caller.getContext().setProcessingTime(timeMillis);
  }

  @Override
  public boolean fireTimers() {
    return fireTimers(TimerRunner.MAX_TIMERS_PER_CALL);
  }

  @Override
  public boolean fireTimers(int maxCount) {
    return timers.fireTimers(maxCount);
  }

  @Override
  public long getNextProcessingTimerMillis() {
    return timers.getFirstTimerTimestamp(TimeDomain.PROCESSING_TIME);
  }

  @Override
  public long getNextEventTimerMillis() {
    return timers.getFirstTimerTimestamp(TimeDomain.EVENT_TIME);
  }

  @Override
  public boolean hasOpenProcessingWindows() {
    return openWindows.mayCloseWindow(getNextProcessingTimerMillis());
  }

  @Override
  public void setMinTimerOutputMillis(long timestamp) {
    minTimerOutputMillis = timestamp;
    caller.setMinTimerOutputMillis(timestamp);
  }

  @Override
  public boolean runMaintenance() {
    return store.runMaintenance(processingTime);
  }

  @Override
  public void startSnapshot(SnapshotRequest request, Consumer<BarrierSnapshot> receiver) {
    store.startSnapshot(request, receiver);
  }

  @Override
  public void finishSnapshot() {
    store.finishSnapshot();
  }

  @Override
  public void commit(long durableCheckpointId) {
    store.completeCheckpoint(durableCheckpointId);
  }

  @Override
  public void completeSnapshot(long checkpointId) {
    store.completeSnapshot(checkpointId);
  }

  @Override
  public boolean rollBack(long checkpointId, long durableCheckpointId) {
    timers.setWatermark(Long.MIN_VALUE);
    timerLoops.clear();

    heldKeys.discardCalls();
    boolean isRolledBack = store.rollBack(checkpointId, durableCheckpointId);
    indexes.recordRollback();
    return isRolledBack;
  }

  @Override
  public void markAllKeysRolledBack() {
    store.markAllKeysRolledBack();
  }

  @Override
  public void finishReplay() {
    store.finishReplay();
  }

  @Override
  public void adoptKeyGroup(DetachedKeyGroup keyGroup) {
    openWindows.recordRestore();
    heldKeys.invalidateIndexes();
    store.adoptKeyGroup(keyGroup);
  }

  @Override
  public boolean isSnapshotInProgress() {
    return store.isSnapshotInProgress();
  }

  @Override
  public void retireKeyGroup(int keyGroup, long barrierCheckpointId) {
    heldKeys.removeKeyGroup(keyGroup);
    indexes.retireKeyGroup(keyGroup);
    store.retireKeyGroup(keyGroup, barrierCheckpointId);
  }

  @Override
  public void freeRetiredKeyGroups() {
    store.freeRetiredKeyGroups();
  }

  @Override
  public void adoptCopy(DetachedKeyGroup copy, long checkpointId) {
    openWindows.recordRestore();
    heldKeys.invalidateIndexes();
    store.adoptCopy(copy, checkpointId);
  }

  @Override
  public void dropKeyGroup(int keyGroup) {
    heldKeys.removeKeyGroup(keyGroup);
    store.dropKeyGroup(keyGroup);
  }

  @Override
  public boolean hasKeyGroup(int keyGroup) {
    return store.hasKeyGroup(keyGroup);
  }

  @Override
  public StateStatistics getStatistics() {
    return store.getStatistics();
  }

  @Override
  public long getStateBytes(int keyGroup) {
    return store.getStateBytes(keyGroup);
  }

  @Override
  public ViewReader createViewReader() {
    return new StageViewReader(stage, slots, indexes, store.createReader());
  }

  @Override
  public void close() {
    heldKeys.discardCalls();
    store.close();
  }

  /** Returns the store, for an operator that replaces this one. */
  KeyedStore releaseStore() {
    heldKeys.discardCalls();
    return store;
  }

  /** Returns false, and changes nothing, if the record's key is cold. */
  private boolean tryProcessRecord(byte[] batch, int start, int keyIndex) {
    int keyOffset = start + RecordLayout.HEADER_BYTES;
    int keyLength = RecordLayout.getKeyLength(batch, start);
    int payloadLength =
        RecordLayout.getRecordSize(batch, start) - RecordLayout.HEADER_BYTES - keyLength;
    readMetadata(batch, start, caller.getMetadata());
    store.beginTransaction(
        RecordLayout.getKeyGroup(batch, start),
        batch,
        keyOffset,
        keyLength,
        prefetcher.getKeyHash(keyIndex),
        store.getProbeHint(keyIndex));
    if (heldKeys.isStageAsync()) {
      heldKeys.addPendingEvent(getCurrentKey(), caller.getTransaction().isKeyHeld(), batch, start);
      return true;
    }
    if (caller.getTransaction().isKeyHeld()) {
      appendToCurrentKey(heldKeys.copyEvent(batch, start));
      return true;
    }
    if (requestMissingState()) {
      return false;
    }
    Throwable failure =
        caller.processEvent(
            RecordLayout.getInputIndex(batch, start), batch, keyOffset + keyLength, payloadLength);
    if (failure != null) {
      if (requestMissingState()) {
        return false;
      }
      holdCurrentKey(heldKeys.copyEvent(batch, start), failure);
    }
    return true;
  }

  /** A source that does not know its epoch's job time yet leaves the stamp to this task (K6). */
  public void readMetadata(byte[] batch, int start, RecordMetadata metadata) {
    RecordLayout.readMetadata(batch, start, metadata);
    metadata.advanceSourceTimestamp(jobTimeMillis);
  }

  /** Moves the due timers of a held key to its held items. */
  public void holdDueTimers(GroupedKey key) {
    timers.holdDueTimers(key);
  }

  /** Queues {@code item} behind the others of the open transaction's key, which is held. */
  void appendToCurrentKey(HeldItem item) {
    heldKeys.appendItem(getCurrentKey(), item);
  }

  /** Holds the open transaction's key, because the call for {@code item} has failed. */
  void holdCurrentKey(HeldItem item, Throwable failure) {
    GroupedKey key = getCurrentKey();
    resetCaller(failure);
    heldKeys.holdKey(key, item, failure);
  }

  private GroupedKey getCurrentKey() {
    return new GroupedKey(caller.getTransaction().getKeyGroup(), caller.getTransaction().getKey());
  }

  public FunctionCaller<O> getCaller() {
    return caller;
  }

  public TimerLoopDetector getTimerLoops() {
    return timerLoops;
  }

  public long getProcessingTime() {
    return processingTime;
  }

  public long getJobTimeMillis() {
    return jobTimeMillis;
  }

  public HeldItem.Clocks getClocks(int keyGroup) {
    return new HeldItem.Clocks(
        timers.getWatermark(), store.getSourceTime(keyGroup), timers.getDueMillis());
  }

  /**
   * Gives the caller the stage's times. It first replaces one whose buffers {@code failure} may
   * have left inconsistent or large.
   */
  public void resetCaller(@Nullable Throwable failure) {
    if (FunctionCaller.needsReplacementAfter(failure)) {
      caller =
          new FunctionCaller<>(
              stage, slots, inputs, store, caller.getOutput(), caller.getGuard(), timerLoops);
    }
    caller.setMinTimerOutputMillis(minTimerOutputMillis);

    caller.getContext().setWatermark(timers.getWatermark());
    caller.getContext().setInputEnd(inputEndMillis);
    caller.getContext().setProcessingTime(processingTime);
  }
}
