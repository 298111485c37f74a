package io.keyflow.operators;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.operators.call.FunctionCaller;
import io.keyflow.operators.call.FunctionContext;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs each record and each timer of a stage in a transaction of its store, and passes those that
 * fail or whose key is held to {@link HeldKeys}.
 *
 * <p>Thread ownership: see {@link KeyedOperator}.
 */
public final class StageOperator<O> implements KeyedOperator {
  private static final int MAX_TIMERS_PER_CALL = 1024;

  /** A periodic timer whose call takes longer than its period is always due. */
  private static final int MAX_PROCESSING_TIMERS_PER_RECORD = 64;

  private static final int MAX_REQUESTED_CHUNK_COUNT = 32;

  private final StageNode<O> stage;
  private final StateSlots slots;
  private final InputMatcher inputs;
  private final KeyedStore store;
  private final HeldKeys<O> heldKeys;
  private final StageIndexes indexes;
  private final @Nullable MapLookahead mapLookahead;
  private final int[] keyHashes = new int[KeyedStore.PREFETCH_BATCH_SIZE];
  private final TimerLoopDetector timerLoops = new TimerLoopDetector();

  private FunctionCaller<O> caller;
  private Consumer<ColdAddress> coldKeyListener = _ -> {};
  private boolean isOutputIdle;
  private long watermark = Long.MIN_VALUE;
  private long inputEndMillis = EventTime.FINAL_WATERMARK;
  private long processingTime;
  private long dueMillis;
  private long jobTimeMillis = Long.MIN_VALUE;

  // What is being processed, for the thread that takes over from an abandoned call.
  private byte @Nullable [] currentBatch;
  private int currentRecordStart;
  private boolean isInTimer;
  private boolean isEventTimeTimer;
  private long currentTimerTimestamp;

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
    this.store = store;
    inputs = new InputMatcher(stage, jobFingerprint);
    caller = new FunctionCaller<>(stage, slots, inputs, store, output, guard, timerLoops);
    resetCaller(null);
    mapLookahead = MapLookahead.createIfNeeded(stage, slots, store);
    heldKeys = new HeldKeys<>(stage, this, store, jobFingerprint);
    indexes = new StageIndexes(stage, schema, this, store, jobFingerprint);
  }

  @Override
  public int processBatch(byte[] batch, int start, int end) {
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
    int position = start;
    while (position < end) {
      int recordCount = prefetchRootEntries(batch, position, end);
      for (int index = 0; index < recordCount; index++) {
        ColdAddress address =
            store
                .getColdKeys()
                .findColdKey(
                    RecordLayout.getKeyGroup(batch, position),
                    batch,
                    position + RecordLayout.HEADER_BYTES,
                    RecordLayout.getKeyLength(batch, position),
                    keyHashes[index]);
        if (address != null && !visitor.test(address)) {
          return position;
        }
        position += RecordLayout.getRecordSize(batch, position);
      }
    }
    return position;
  }

  @Override
  public List<ColdAddress> listColdTimerKeys(int maxCount) {
    ColdKeys coldKeys = store.getColdKeys();
    var addresses =
        new ArrayList<>(
            coldKeys.listColdTimerKeys(
                FunctionContext.getDomainId(TimeDomain.EVENT_TIME), watermark, maxCount));
    addresses.addAll(
        coldKeys.listColdTimerKeys(
            FunctionContext.getDomainId(TimeDomain.PROCESSING_TIME), dueMillis, maxCount));
    return addresses;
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
    boolean wasInTimer = isInTimer;
    isInTimer = false;
    if (heldKeys.failCallInProgress(failure)) {
      return -1;
    }
    var key = new GroupedKey(abandoned.getKeyGroup(), abandoned.getKey());
    if (batch != null && !wasInTimer) {
      heldKeys.holdKey(key, heldKeys.copyEvent(batch, currentRecordStart), failure);
      return currentRecordStart + RecordLayout.getRecordSize(batch, currentRecordStart);
    }
    if (!indexes.failCallInProgress(key.text(), failure)) {
      TimeDomain domain = isEventTimeTimer ? TimeDomain.EVENT_TIME : TimeDomain.PROCESSING_TIME;
      heldKeys.holdKey(key, new HeldItem.Timer(domain, currentTimerTimestamp), failure);
    }
    return batch == null ? -1 : currentRecordStart;
  }

  private int processRecords(byte[] batch, int start, int end) {
    boolean hasDueTimers = findDueDomain() != null;
    int position = start;
    while (position < end) {
      int recordCount = prefetchRecords(batch, position, end);
      for (int index = 0; index < recordCount; index++) {
        if (caller.getOutput().isFull()
            || (hasDueTimers && !fireTimersBeforeRecord(batch, position))
            || !tryProcessRecord(batch, position, index)) {
          return position;
        }
        if (mapLookahead != null && index == 0) {
          mapLookahead.observeRecord(batch, position);
        }
        position += RecordLayout.getRecordSize(batch, position);
      }
    }
    return position;
  }

  @Override
  public void advanceWatermark(long watermarkMillis) {
    watermark = Math.max(watermark, watermarkMillis);
    caller.getContext().setWatermark(watermark);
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
    processingTime = timeMillis;
    dueMillis = newDueMillis;
    caller.getContext().setProcessingTime(timeMillis);
  }

  @Override
  public boolean fireTimers() {
    return fireTimers(MAX_TIMERS_PER_CALL);
  }

  @Override
  public boolean fireTimers(int maxCount) {
    for (int firedCount = 0; ; firedCount++) {
      TimeDomain domain = findDueDomain();
      if (domain == null) {
        return true;
      }
      if (firedCount == maxCount || caller.getOutput().isFull() || !tryFireFirstTimer(domain)) {
        return false;
      }
    }
  }

  @Override
  public long getNextProcessingTimerMillis() {
    return getFirstTimerTimestamp(TimeDomain.PROCESSING_TIME);
  }

  @Override
  public long getNextEventTimerMillis() {
    return getFirstTimerTimestamp(TimeDomain.EVENT_TIME);
  }

  @Override
  public void setOutputIdle(boolean isOutputIdle) {
    this.isOutputIdle = isOutputIdle;
    caller.setOutputIdle(isOutputIdle);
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
    watermark = Long.MIN_VALUE;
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
    store.retireKeyGroup(keyGroup, barrierCheckpointId);
  }

  @Override
  public void freeRetiredKeyGroups() {
    store.freeRetiredKeyGroups();
  }

  @Override
  public void adoptCopy(DetachedKeyGroup copy, long checkpointId) {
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

  /** Hashes and prefetches the keys of the next records, and returns how many there are. */
  private int prefetchRecords(byte[] batch, int start, int end) {
    int recordCount = 0;
    for (int position = start; position < end && recordCount < keyHashes.length; ) {
      int recordSize = RecordLayout.getRecordSize(batch, position);
      int keyLength = RecordLayout.getKeyLength(batch, position);
      Objects.checkFromToIndex(RecordLayout.HEADER_BYTES + keyLength, recordSize, end - position);
      int keyHash = store.computeKeyHash(batch, position + RecordLayout.HEADER_BYTES, keyLength);
      store.addPrefetchKey(RecordLayout.getKeyGroup(batch, position), keyHash);
      keyHashes[recordCount++] = keyHash;
      position += recordSize;
    }
    store.prefetchKeys();
    if (mapLookahead != null) {
      mapLookahead.prefetchEntries(batch, start, recordCount, keyHashes);
    }
    return recordCount;
  }

  /** Like {@link #prefetchRecords}, for the look-ahead, whose key groups may be missing. */
  private int prefetchRootEntries(byte[] batch, int start, int end) {
    ColdKeys coldKeys = store.getColdKeys();
    int recordCount = 0;
    for (int position = start; position < end && recordCount < keyHashes.length; ) {
      int keyLength = RecordLayout.getKeyLength(batch, position);
      int keyHash = store.computeKeyHash(batch, position + RecordLayout.HEADER_BYTES, keyLength);
      coldKeys.addPrefetchKey(RecordLayout.getKeyGroup(batch, position), keyHash);
      keyHashes[recordCount++] = keyHash;
      position += RecordLayout.getRecordSize(batch, position);
    }
    coldKeys.prefetchKeys();
    return recordCount;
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
        keyHashes[keyIndex],
        store.getProbeHint(keyIndex));
    if (heldKeys.isStageAsync()) {
      heldKeys.addPendingEvent(getCurrentKey(), caller.getTransaction().isKeyHeld(), batch, start);
      return true;
    }
    if (caller.getTransaction().isKeyHeld()) {
      heldKeys.appendItem(getCurrentKey(), heldKeys.copyEvent(batch, start));
      return true;
    }
    if (requestMissingState()) {
      return false;
    }
    currentRecordStart = start;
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

  /** Fires the due timers of a record's key. Returns false if the record must wait for more. */
  private boolean fireTimersBeforeRecord(byte[] batch, int start) {
    currentRecordStart = start;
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
  public void holdDueTimers(GroupedKey key) {
    boolean hasHeldTimer;
    do {
      hasHeldTimer = fireDueTimer(key, dueMillis);
    } while (hasHeldTimer);
  }

  /** No processing-time timer is due if {@code processingMillis} is {@code Long.MIN_VALUE}. */
  private boolean fireDueTimer(GroupedKey key, long processingMillis) {
    return fireDueTimer(key, TimeDomain.EVENT_TIME, watermark)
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
    if (isDue(getFirstTimerTimestamp(TimeDomain.EVENT_TIME), watermark)) {
      return TimeDomain.EVENT_TIME;
    }
    return dueMillis != Long.MIN_VALUE && isDue(getNextProcessingTimerMillis(), dueMillis)
        ? TimeDomain.PROCESSING_TIME
        : null;
  }

  private static boolean isDue(long timerTimestamp, long now) {
    return timerTimestamp <= now && timerTimestamp != KeyedStore.NO_TIMER;
  }

  private long getFirstTimerTimestamp(TimeDomain domain) {
    return store.getFirstTimerTimestamp(FunctionContext.getDomainId(domain));
  }

  private boolean tryFireFirstTimer(TimeDomain domain) {
    long timestamp = getFirstTimerTimestamp(domain);
    store.beginTimerTransaction(FunctionContext.getDomainId(domain));
    return tryFireCurrentTimer(domain, timestamp);
  }

  /** Fires or holds the timer that the open transaction deletes, unless its key is cold. */
  private boolean tryFireCurrentTimer(TimeDomain domain, long timestamp) {
    if (caller.getTransaction().isKeyHeld()) {
      heldKeys.appendItem(getCurrentKey(), new HeldItem.Timer(domain, timestamp));
      return true;
    }
    if (requestMissingState()) {
      return false;
    }
    isEventTimeTimer = domain == TimeDomain.EVENT_TIME;
    currentTimerTimestamp = timestamp;
    isInTimer = true;
    Throwable failure =
        caller.fireTimer(domain, timestamp, Math.max(jobTimeMillis, store.getSourceTime()));
    isInTimer = false;
    if (caller
        .getContext()
        .finishTimerCall(failure != null && !FunctionCaller.needsReplacementAfter(failure))) {
      return true; // The timer remains, and fires next.
    }
    if (failure != null) {
      if (requestMissingState()) {
        return false;
      }
      holdCurrentKey(new HeldItem.Timer(domain, timestamp), failure);
    }
    return true;
  }

  private void holdCurrentKey(HeldItem item, Throwable failure) {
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
    return new HeldItem.Clocks(watermark, store.getSourceTime(keyGroup), dueMillis);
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
    caller.setOutputIdle(isOutputIdle);

    caller.getContext().setWatermark(watermark);
    caller.getContext().setInputEnd(inputEndMillis);
    caller.getContext().setProcessingTime(processingTime);
  }
}
