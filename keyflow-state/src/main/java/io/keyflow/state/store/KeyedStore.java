package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateStatistics;
import io.keyflow.state.UndoSpill;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.log.SaveTracker;
import io.keyflow.state.log.Snapshotter;
import io.keyflow.state.log.UndoLog;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state of one stage for the key groups of one task.
 *
 * <p>Thread ownership: one writer thread, except for {@link #createReader}. The writer calls no
 * other method between the start and the commit of a transaction.
 */
public final class KeyedStore implements AutoCloseable {
  /** The most keys that {@link #addPrefetchKey} accepts before {@link #prefetchKeys}. */
  public static final int PREFETCH_BATCH_SIZE = Prefetcher.BATCH_SIZE;

  /** The timestamp of the first timer when there is none. A timer at this time never fires. */
  public static final long NO_TIMER = TimerIndex.NO_TIMER;

  /** With the next constant: the undo log size at which a restore is as fast as a rollback. */
  private static final int STATE_BYTES_PER_UNDO_BYTE = 4;

  private static final int UNDO_BYTES_PER_ENTRY = 24;

  /** Deltas beyond this share of the state are discarded, and bases are stored instead. */
  private static final int STATE_BYTES_PER_HISTORY_BYTE = 2;

  private static final long SNAPSHOT_STEP_BYTES = 2 << 20;

  private final StoreFactory factory;
  private final TableSchema schema;
  private final StoreContents contents;
  private final long minUndoLimitBytes;
  private final KeyGroupDirectory directory;
  private final PageMaintenance pageMaintenance;
  private final TimerIndex timerIndex;

  /** The key groups that have left in a handoff, as of its barrier (H4). */
  private final KeyGroupDirectory retired;

  /** The dropped key groups that may have undo records since the last barrier. */
  private final BitSet droppedWithUndoRecords;

  private final RolledBackKeys rolledBackKeys = new RolledBackKeys();
  private final UndoLog undoLog;
  private final Snapshotter snapshotter;
  private final ExpiryClock clock;
  private final StateLimits limits;
  private final ChangeTracker tracker;
  private final KeyWatches watches;
  private final HeldEntries heldEntries;
  private final FiringPrefetcher firingPrefetcher;
  private final Maintenance maintenance;
  private final DroppedStatePurge purge;
  private final ColdKeys coldKeys;
  private final Prefetcher prefetcher;
  private final EntryKey timerKey;
  private final EntryKey timerOwnerKey;
  private TimerWriter timerWriter;
  private KeyTransaction transaction;

  /** The checkpoint of the last barrier or rollback. */
  private long lastCheckpointId;

  private boolean isTakenOver;

  KeyedStore(StoreFactory factory, long minUndoLimitBytes, StateLimits limits) {
    this(
        factory,
        minUndoLimitBytes,
        limits,
        new StoreContents(factory.getSchema(), minUndoLimitBytes));
  }

  /** See {@link StoreFactory#takeOver(KeyedStore)}. */
  KeyedStore(StoreFactory factory, KeyedStore previous) {
    this(
        factory,
        previous.minUndoLimitBytes,
        previous.limits,
        previous.releaseContents(factory.getSchema()));
    lastCheckpointId = previous.lastCheckpointId;
    maintenance.adoptMeasurements(previous.maintenance);
    for (KeyGroup group : listAllGroups()) {
      group.setSchema(schema);
      purge.scheduleKeyGroup(group);
      watches.recordAdoption(group.getId());
    }
    clock.setTtl(schema.getLayout());
    undoLog.setSchema(schema);
    snapshotter.setSchema(schema);
  }

  private KeyedStore(
      StoreFactory factory, long minUndoLimitBytes, StateLimits limits, StoreContents contents) {
    this.factory = factory;
    this.limits = limits;
    this.minUndoLimitBytes = minUndoLimitBytes;
    this.contents = contents;
    schema = factory.getSchema();
    directory = contents.directory;
    retired = contents.retired;
    pageMaintenance = contents.pageMaintenance;
    timerIndex = contents.timerIndex;
    droppedWithUndoRecords = contents.droppedWithUndoRecords;
    undoLog = contents.undoLog;
    snapshotter = contents.snapshotter;
    clock = contents.clock;
    watches = contents.watches;
    tracker = new ChangeTracker(schema, undoLog, snapshotter, contents.saves);
    coldKeys =
        new ColdKeys(
            schema, contents, tracker, limits, this::applyTimerWrites, this::getTransaction);
    purge = new DroppedStatePurge(schema, directory, tracker);
    heldEntries = new HeldEntries(schema, directory, tracker, watches);
    timerWriter = new TimerWriter(schema, tracker, timerIndex, heldEntries);
    firingPrefetcher = new FiringPrefetcher(schema, directory, timerIndex, tracker);
    transaction =
        new KeyTransaction(
            schema, tracker, clock, timerWriter, limits, watches, coldKeys, () -> {});
    maintenance = new Maintenance(schema, directory, clock, this::getTransaction);
    prefetcher = new Prefetcher(schema);
    timerKey = new EntryKey(schema);
    timerOwnerKey = new EntryKey(schema);
  }

  public int computeKeyHash(byte[] array, int offset, int length) {
    return EntryKey.computeHash(schema, array, offset, length);
  }

  /** Announces a key on which a transaction will soon begin. */
  public void addPrefetchKey(int keyGroup, int keyHash) {
    prefetcher.addKey(directory.getGroup(keyGroup), keyHash);
  }

  /** Loads the announced keys into the cache, overlapping their misses. */
  public void prefetchKeys() {
    prefetcher.prefetchKeys();
  }

  public SaveTracker getSaveTracker() {
    return contents.saves;
  }

  public KeyScanner createKeyScanner() {
    return new KeyScanner(schema, directory, clock);
  }

  public MapEntryPrefetcher createMapEntryPrefetcher() {
    return new MapEntryPrefetcher(schema, directory);
  }

  /**
   * Discards the open transaction, and makes later ones use a new instance. The previous instance
   * can no longer affect the store unless it commits, even if another thread still uses it.
   *
   * @param accessCheck runs before each read and write of the new instance, and may throw
   */
  public KeyTransaction replaceTransaction(Runnable accessCheck) {
    TimerWriter previous = timerWriter;
    timerWriter = new TimerWriter(schema, tracker, timerIndex, heldEntries);
    timerWriter.adoptCommittedWrites(previous);
    transaction.releaseListBuffer();
    transaction =
        new KeyTransaction(
            schema, tracker, clock, timerWriter, limits, watches, coldKeys, accessCheck);
    return transaction;
  }

  /** Returns the checkpoint of the last barrier or rollback. */
  public long getLastCheckpointId() {
    return lastCheckpointId;
  }

  public ColdKeys getColdKeys() {
    return coldKeys;
  }

  /** Returns the held keys, and discards the open transaction's timer writes. */
  public HeldEntries getHeldEntries() {
    timerWriter.applyWrites();
    return heldEntries;
  }

  /**
   * Begins a transaction on a held key, whose TTL runs on {@code sourceTimeMillis} instead of the
   * store's source time.
   */
  public void beginHeldTransaction(GroupedKey key, long sourceTimeMillis) {
    byte[] bytes = key.text().getBytes(UTF_8);
    transaction.begin(
        directory.getGroup(key.keyGroup()),
        bytes,
        0,
        bytes.length,
        computeKeyHash(bytes, 0, bytes.length),
        0);
    transaction.setHeldSourceTime(sourceTimeMillis);
  }

  /** Returns the instance that transactions use until {@link #replaceTransaction}. */
  public KeyTransaction getTransaction() {
    return transaction;
  }

  /** Returns the hint for {@link #beginTransaction} of a key of the last {@link #prefetchKeys}. */
  public long getProbeHint(int keyIndex) {
    return prefetcher.getProbeHint(keyIndex);
  }

  /**
   * Begins a transaction on a key of at most 65,535 bytes, which must not change until it ends.
   *
   * @param probeHint shortens the lookup; 0 if the key was not prefetched
   */
  public void beginTransaction(
      int keyGroup, byte[] array, int offset, int length, int keyHash, long probeHint) {
    Objects.checkIndex(length, EntryKey.MAX_ROOT_KEY_BYTES + 1);
    transaction.begin(directory.getGroup(keyGroup), array, offset, length, keyHash, probeHint);
  }

  /** Returns the timestamp of the earliest timer of a time domain, or {@link #NO_TIMER}. */
  public long getFirstTimerTimestamp(int domain) {
    timerWriter.applyWrites();
    return timerIndex.getFirstTimestamp(domain);
  }

  /**
   * Begins a transaction that deletes the earliest timer, which must exist, on that timer's key.
   */
  public void beginTimerTransaction(int domain) {
    timerWriter.applyWrites();
    KeyGroup group = directory.getGroup(timerIndex.findFirstKeyGroup(domain));
    firingPrefetcher.prepareFiring(domain, group.getId());
    timerKey.loadFromEntry(group.getFirstTimerEntry(domain));
    EntryKey key = timerKey.getRootKey();
    transaction.begin(group, key.getArray(), key.getOffset(), key.getLength(), key.getHash(), 0);
    transaction.deleteTimer(domain, timerKey.getTimerTimestamp());
  }

  /**
   * Begins a transaction that deletes the earliest timer of {@code key} up to {@code maxTimestamp},
   * and returns its timestamp. Returns {@link #NO_TIMER} and begins none if there is no such timer.
   */
  public long beginTimerTransaction(GroupedKey key, int domain, long maxTimestamp) {
    timerWriter.applyWrites();
    KeyGroup group = directory.getGroup(key.keyGroup());
    if (group.getFirstTimerTimestamp(domain) > maxTimestamp) {
      return NO_TIMER;
    }
    byte[] bytes = key.text().getBytes(UTF_8);
    timerOwnerKey.wrapBytes(Entry.ROOT, bytes, 0, bytes.length);
    long timestamp = group.findFirstTimerTimestamp(timerOwnerKey, domain, maxTimestamp);
    if (timestamp != NO_TIMER) {
      transaction.begin(group, bytes, 0, bytes.length, timerOwnerKey.getHash(), 0);
      transaction.deleteTimer(domain, timestamp);
    }
    return timestamp;
  }

  /**
   * Until the next rollback, expires the keys last changed up to {@code timestamp}, whatever the
   * TTL is.
   */
  public void expireKeysUpTo(long timestamp) {
    clock.setMaxExpiredTimestamp(timestamp);
  }

  /**
   * Keeps the keys of a key group that were last changed after {@code timestamp}, whatever the
   * source time is. {@code Long.MAX_VALUE} or a rollback removes the limit.
   */
  public void limitExpiry(int keyGroup, long timestamp) {
    KeyGroup group = directory.getGroup(keyGroup);
    if (timestamp > group.getMaxExpiredTimestamp()) {
      contents.saves.recordRemoval(group);
    }
    group.setMaxExpiredTimestamp(timestamp);
  }

  /** Returns the source time up to which the keys of one key group have expired. */
  public long getSourceTime(int keyGroup) {
    return clock.getSourceTime(directory.getGroup(keyGroup));
  }

  public long getSourceTime() {
    return clock.getSourceTime();
  }

  public void advanceSourceTime(long sourceTimeMillis) {
    clock.setSourceTime(Math.max(clock.getSourceTime(), sourceTimeMillis));
  }

  /** Lets the undo log exceed its memory limit, also in a store that takes this one over. */
  public void setUndoSpill(UndoSpill spill) {
    undoLog.setSpill(spill);
  }

  /** Runs a bounded step of background work, and returns true if more remains. */
  public boolean runMaintenance(long nowMillis) {
    long undoLimitBytes =
        maintenance.getStateBytes() / STATE_BYTES_PER_UNDO_BYTE
            + maintenance.getEntryCount() * UNDO_BYTES_PER_ENTRY;
    undoLog.setLimitBytes(minUndoLimitBytes, undoLimitBytes);
    snapshotter.setHistoryLimitBytes(
        Math.max(minUndoLimitBytes, maintenance.getStateBytes() / STATE_BYTES_PER_HISTORY_BYTE));
    watches.runMaintenance(nowMillis);
    purge.runStep(nowMillis);
    coldKeys.runMaintenance(nowMillis);
    pageMaintenance.runStep(nowMillis, maintenance.getStateBytes());
    return continueSnapshot(SNAPSHOT_STEP_BYTES) || maintenance.runStep(nowMillis);
  }

  /**
   * Starts a snapshot of the present state, which {@link #runMaintenance} continues and passes to
   * {@code receiver}. An uploaded one implies that its base is durable, and that no uploaded
   * checkpoint between the two will be.
   *
   * <p>A rollback to an earlier checkpoint discards an unfinished snapshot, without a call of
   * {@code receiver}.
   */
  public void startSnapshot(SnapshotRequest request, Consumer<BarrierSnapshot> receiver) {
    timerWriter.applyWrites();
    finishSnapshot();
    if (request.isUploaded()) {
      completeCheckpoint(request.baseCheckpointId());
      contents.saves.recordBarrier(request.checkpointId(), clock.computeExpiryBound());
    }
    if (request.isStored()) {
      completeSnapshot(request.snapshotBaseId());
    }
    startInterval(request.checkpointId());
    snapshotter.startSnapshot(request, receiver);
  }

  /** Finishes the snapshot in progress, if any. */
  public void finishSnapshot() {
    continueSnapshot(Long.MAX_VALUE);
  }

  /**
   * Encodes about {@code budgetBytes} of the snapshot in progress; returns true if more remains.
   */
  boolean continueSnapshot(long budgetBytes) {
    return snapshotter.continueSnapshot(budgetBytes);
  }

  /**
   * Makes a durable checkpoint the base of later logged deltas, and frees what a rollback to an
   * earlier one needs. Later barriers and rollbacks may have passed since its snapshot.
   */
  public void completeCheckpoint(long durableCheckpointId) {
    if (durableCheckpointId > lastCheckpointId) {
      snapshotter.interruptChains(durableCheckpointId + 1); // This store has no part in it.
    }
    snapshotter.completeCheckpoint(durableCheckpointId);
    contents.saves.recordSave(durableCheckpointId);
    undoLog.discardBefore(durableCheckpointId);
  }

  /** Makes a snapshot the base of later stored deltas, and frees the deltas that it contains. */
  public void completeSnapshot(long checkpointId) {
    snapshotter.completeSnapshot(checkpointId);
  }

  /**
   * Returns to a barrier from the durable checkpoint on, or drops every key group and returns false
   * (K2). Key groups that were adopted after it, or retired before it, are dropped. The store can
   * still return to the same and to earlier barriers (M5).
   */
  public boolean rollBack(long checkpointId, long durableCheckpointId) {
    timerWriter.applyWrites();
    coldKeys.discardPendingWork();
    snapshotter.discardSnapshotAfter(checkpointId);
    finishSnapshot();
    for (KeyGroup group : listAllGroups()) {
      if (!snapshotter.existedAt(group, checkpointId)) {
        freeGroup(group);
      } else if (retired.findGroup(group.getId()) != null) {
        rolledBackKeys.addKeyGroup(group.getId()); // Its next owner may have answered.
        directory.addGroup(group);
        retired.removeGroup(group);
      }
    }
    boolean isRolledBack = undoLog.rollBack(checkpointId, directory::findGroup, rolledBackKeys);
    directory.listGroups().forEach(isRolledBack ? timerIndex::updateKeyGroup : this::freeGroup);
    if (!isRolledBack) {
      snapshotter.clearHistory();
    }
    snapshotter.resetTo(checkpointId, durableCheckpointId);
    undoLog.discardBefore(durableCheckpointId);
    startInterval(checkpointId);
    contents.saves.recordRollback(checkpointId, durableCheckpointId);
    rolledBackKeys.addExpiredKeys(clock.computeExpiryBound());
    clock.setSourceTime(Long.MIN_VALUE);
    clock.setMaxExpiredTimestamp(Long.MIN_VALUE);
    directory.listGroups().forEach(group -> group.setMaxExpiredTimestamp(Long.MAX_VALUE));
    directory.listGroups().forEach(purge::scheduleKeyGroup);
    directory.listGroups().forEach(coldKeys::recordKeyGroup);
    maintenance.resetAfterRollback();
    watches.recordRollback();
    pageMaintenance.delayAfterRollback();
    return isRolledBack;
  }

  /** Makes {@link KeyReader#isRolledBack} hold for every key of the present key groups. */
  public void markAllKeysRolledBack() {
    directory.listGroups().forEach(group -> rolledBackKeys.addKeyGroup(group.getId()));
  }

  /** Records that no key is older than before the rollbacks and adoptions so far (R4). */
  public void finishReplay() {
    rolledBackKeys.clear();
  }

  /**
   * Takes over a key group that was restored from the checkpoint of the last {@link #rollBack},
   * before the next snapshot. It replaces a key group with the same ID.
   */
  public void adoptKeyGroup(DetachedKeyGroup detached) {
    RestoredKeyGroup restored = RestoredKeyGroup.resolveKeyGroup(detached, factory);
    KeyGroup group = restored.takeGroup();
    dropKeyGroup(group.getId());
    KeyGroup retiredGroup = retired.findGroup(group.getId());
    if (retiredGroup != null) {
      freeGroup(retiredGroup);
    }
    if (droppedWithUndoRecords.get(group.getId())) {
      // Those records would be applied to the new contents.
      undoLog.clear();
    }
    snapshotter.addKeyGroup(group, restored.getChain(), restored.getCopyDeltas(), lastCheckpointId);
    timerIndex.updateKeyGroup(group);
    rolledBackKeys.addKeyGroup(group.getId());
    group.setAdoptionCheckpointId(lastCheckpointId);
    directory.addGroup(group);
    purge.scheduleKeyGroup(group);
    coldKeys.recordKeyGroup(group);
    watches.recordAdoption(group.getId());
  }

  /**
   * Takes over a backup or a handed-over key group. Its block in the next snapshot is
   * self-contained (K3). The checkpoint log continues with the deltas that its loader has kept
   * (D2).
   *
   * @param checkpointId the checkpoint that {@code copy} holds, which must be that of the store's
   *     last barrier or rollback
   */
  public void adoptCopy(DetachedKeyGroup copy, long checkpointId) {
    if (checkpointId != lastCheckpointId) {
      throw new IllegalArgumentException(
          "The copy of key group %d holds checkpoint %d, expected %d"
              .formatted(copy.getKeyGroup(), checkpointId, lastCheckpointId));
    }
    RestoredKeyGroup restored = RestoredKeyGroup.resolveKeyGroup(copy, factory);
    restored.requireNewBase();
    adoptKeyGroup(restored);
  }

  public boolean isSnapshotInProgress() {
    return snapshotter.isSnapshotInProgress();
  }

  /**
   * Ends all writes to a key group, directly after the start of the snapshot of a handoff's
   * barrier. Readers and a rollback can use it until {@link #freeRetiredKeyGroups}.
   */
  public void retireKeyGroup(int keyGroup, long barrierCheckpointId) {
    KeyGroup group = directory.getGroup(keyGroup);
    coldKeys.discardPendingWork(keyGroup);
    retired.addGroup(group);
    directory.removeGroup(group);
    snapshotter.retireKeyGroup(group, barrierCheckpointId);
    timerIndex.removeKeyGroup(group);
  }

  /**
   * Requires a completed checkpoint from the handoff's barrier on. No rollback then reaches the
   * undo records of these key groups.
   */
  public void freeRetiredKeyGroups() {
    retired.listGroups().forEach(this::freeGroup);
  }

  public void dropKeyGroup(int keyGroup) {
    timerWriter.applyWrites();
    KeyGroup group = directory.findGroup(keyGroup);
    if (group != null) {
      droppedWithUndoRecords.set(keyGroup, undoLog.hasOpenRecords());
      freeGroup(group);
    }
  }

  public boolean hasKeyGroup(int keyGroup) {
    return directory.findGroup(keyGroup) != null;
  }

  /** Returns one key group's part of {@link StateStatistics#stateBytes}. */
  public long getStateBytes(int keyGroup) {
    KeyGroup group = directory.findGroup(keyGroup);
    return group == null ? 0 : group.getEntryBytes() + group.getIndexBytes();
  }

  public StateStatistics getStatistics() {
    timerWriter.applyWrites();
    long keyCount = 0;
    long timerCount = 0;
    long stateBytes = 0;
    long allocatedBytes = 0;
    long dirtyBytes = 0;
    long largestKeyGroupBytes = 0;
    for (KeyGroup group : directory.listGroups()) {
      keyCount += group.getKeyCount();
      timerCount += group.getTimerCount(0) + group.getTimerCount(1);
      long keyGroupBytes = group.getEntryBytes() + group.getIndexBytes();
      stateBytes += keyGroupBytes;
      largestKeyGroupBytes = Math.max(largestKeyGroupBytes, keyGroupBytes);
      allocatedBytes += group.getAllocatedBytes();
      dirtyBytes += group.getDirtyBytes();
    }
    return new StateStatistics(
        keyCount,
        timerCount,
        stateBytes,
        allocatedBytes,
        dirtyBytes,
        snapshotter.estimateUnstoredBytes(),
        undoLog.getSizeBytes(),
        largestKeyGroupBytes,
        undoLog.getTurnover());
  }

  /** Creates a reader for one other thread. Any thread may call this. */
  public KeyReader createReader() {
    return new KeyReader(
        schema, this::findReadableGroup, clock, watches, rolledBackKeys, contents.saves);
  }

  @Override
  public void close() {
    if (isTakenOver) {
      return;
    }
    timerWriter.applyWrites();
    finishSnapshot();
    listAllGroups().forEach(this::freeGroup);
    transaction.releaseListBuffer();
    snapshotter.clearHistory();
    undoLog.clear();
    pageMaintenance.reportStateBytes(0);
  }

  private StoreContents releaseContents(TableSchema nextSchema) {
    if (isTakenOver || !nextSchema.extendsSchema(schema)) {
      throw new IllegalArgumentException(
          "The store is already taken over, or the next layout does not extend its own");
    }
    timerWriter.applyWrites();
    coldKeys.discardPendingWork();
    isTakenOver = true;
    return contents;
  }

  @Nullable KeyGroup findReadableGroup(int keyGroup) {
    KeyGroup group = directory.findGroup(keyGroup);
    return group != null ? group : retired.findGroup(keyGroup);
  }

  private void applyTimerWrites() {
    timerWriter.applyWrites();
  }

  private void startInterval(long checkpointId) {
    lastCheckpointId = checkpointId;
    droppedWithUndoRecords.clear();
    undoLog.startGeneration(checkpointId);
  }

  private List<KeyGroup> listAllGroups() {
    var groups = new ArrayList<>(directory.listGroups());
    groups.addAll(retired.listGroups());
    return groups;
  }

  private void freeGroup(KeyGroup group) {
    coldKeys.discardPendingWork(group.getId());
    snapshotter.removeKeyGroup(group);
    directory.removeGroup(group);
    retired.removeGroup(group);
    // The section is never closed, so a reader that still has the group retries and misses it.
    group.getLock().beginWrite();
    group.clear();
    timerIndex.updateKeyGroup(group);
  }
}
