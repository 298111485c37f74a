package io.keyflow.operators;

import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.StateLimitException;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.StateStatistics;
import io.keyflow.state.store.KeyedStore;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs each record and each timer of a stage in a transaction of its store.
 *
 * <p>Thread ownership: see {@link KeyedOperator}.
 */
final class StageOperator<O> implements KeyedOperator {
  private static final int MAX_TIMERS_PER_CALL = 1024;

  private final StageNode<O> stage;
  private final KeyedStore store;
  private final OperatorOutput<O> output;
  private final CurrentEvent event = new CurrentEvent();
  private final RecordMetadata metadata = new RecordMetadata();
  private final FunctionContext<O> context;
  private final @Nullable MapLookahead mapLookahead;
  private final int[] keyHashes = new int[KeyedStore.PREFETCH_BATCH_SIZE];

  StageOperator(StageNode<O> stage, KeyedStore store, OperatorOutput<O> output) {
    this.stage = stage;
    this.store = store;
    this.output = output;
    this.context = new FunctionContext<>(stage, store.getTransaction(), output, event, metadata);
    mapLookahead = MapLookahead.createIfNeeded(stage, store);
  }

  @Override
  public int processBatch(byte[] batch, int start, int end) {
    int position = start;
    while (position < end) {
      int recordCount = prefetchRecords(batch, position, end);
      for (int index = 0; index < recordCount; index++) {
        if (output.isFull()) {
          return position;
        }
        processRecord(batch, position, index);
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
    context.setWatermark(Math.max(context.getWatermark(), watermarkMillis));
  }

  @Override
  public void advanceSourceTime(long sourceTimeMillis) {
    store.advanceSourceTime(sourceTimeMillis);
  }

  @Override
  public void advanceProcessingTime(long wallMillis) {
    context.setProcessingTime(wallMillis);
  }

  @Override
  public boolean fireTimers() {
    for (int firedCount = 0; ; firedCount++) {
      TimeDomain domain = findDueDomain();
      if (domain == null) {
        return true;
      }
      if (firedCount == MAX_TIMERS_PER_CALL || output.isFull()) {
        return false;
      }
      fireFirstTimer(domain);
    }
  }

  @Override
  public long getNextProcessingTimerMillis() {
    return getFirstTimerTimestamp(TimeDomain.PROCESSING_TIME);
  }

  @Override
  public boolean runMaintenance() {
    return store.runMaintenance(context.getProcessingTime());
  }

  @Override
  public void startSnapshot(
      long checkpointId,
      long baseCheckpointId,
      SnapshotMode mode,
      Consumer<StateSnapshot> receiver) {
    store.startSnapshot(checkpointId, baseCheckpointId, mode, receiver);
  }

  @Override
  public void finishSnapshot() {
    store.finishSnapshot();
  }

  @Override
  public void commit(long checkpointId) {
    store.completeCheckpoint(checkpointId);
  }

  @Override
  public boolean rollBack(long checkpointId) {
    context.setWatermark(Long.MIN_VALUE);
    return store.rollBack(checkpointId);
  }

  @Override
  public void adoptKeyGroup(DetachedKeyGroup keyGroup) {
    store.adoptKeyGroup(keyGroup);
  }

  @Override
  public void dropKeyGroup(int keyGroup) {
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
  public ViewReader createViewReader() {
    return new StageViewReader(stage, store.createReader());
  }

  @Override
  public void close() {
    store.close();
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

  private void processRecord(byte[] batch, int start, int keyIndex) {
    int keyOffset = start + RecordLayout.HEADER_BYTES;
    int keyLength = RecordLayout.getKeyLength(batch, start);
    int payloadLength =
        RecordLayout.getRecordSize(batch, start) - RecordLayout.HEADER_BYTES - keyLength;
    StageInput<?, O> input = stage.inputs().get(RecordLayout.getInputIndex(batch, start));
    RecordLayout.readMetadata(batch, start, metadata);
    store.beginTransaction(
        RecordLayout.getKeyGroup(batch, start),
        batch,
        keyOffset,
        keyLength,
        keyHashes[keyIndex],
        store.getProbeHint(keyIndex));
    try {
      callFunction(input, batch, keyOffset + keyLength, payloadLength);
    } catch (RuntimeException | AssertionError | LinkageError | StackOverflowError e) {
      throw createFailure(e);
    }
    commitTransaction();
  }

  private <I> void callFunction(StageInput<I, O> input, byte[] batch, int offset, int length) {
    try {
      input
          .function()
          .processEvent(event.decodeEvent(input.codec(), batch, offset, length), context);
    } finally {
      event.clear();
    }
  }

  private @Nullable TimeDomain findDueDomain() {
    if (isDue(getFirstTimerTimestamp(TimeDomain.EVENT_TIME), context.getWatermark())) {
      return TimeDomain.EVENT_TIME;
    }
    return isDue(getNextProcessingTimerMillis(), context.getProcessingTime())
        ? TimeDomain.PROCESSING_TIME
        : null;
  }

  private static boolean isDue(long timerTimestamp, long now) {
    return timerTimestamp <= now && timerTimestamp != KeyedStore.NO_TIMER;
  }

  private long getFirstTimerTimestamp(TimeDomain domain) {
    return store.getFirstTimerTimestamp(FunctionContext.getDomainId(domain));
  }

  private void fireFirstTimer(TimeDomain domain) {
    long timestamp = getFirstTimerTimestamp(domain);
    long afterWatermark = Math.min(context.getWatermark(), Long.MAX_VALUE - 1) + 1;
    metadata.set(
        domain == TimeDomain.EVENT_TIME ? timestamp : afterWatermark,
        store.getSourceTime(),
        RecordLayout.NO_SPLIT,
        0);
    store.beginTimerTransaction(FunctionContext.getDomainId(domain));
    try {
      stage.timerFunction().onTimer(domain, timestamp, context);
    } catch (RuntimeException | AssertionError | LinkageError | StackOverflowError e) {
      throw createFailure(e);
    }
    commitTransaction();
  }

  private void commitTransaction() {
    try {
      store.getTransaction().commit(metadata.getSourceTimestamp());
    } catch (StateLimitException e) {
      throw createFailure(e);
    }
  }

  private KeyedFunctionException createFailure(Throwable cause) {
    return new KeyedFunctionException(stage.name(), context.getKey(), metadata, cause);
  }
}
