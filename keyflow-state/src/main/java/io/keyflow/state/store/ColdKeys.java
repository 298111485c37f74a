package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.ColdStatistics;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.KeyGroupLookup;
import io.keyflow.state.table.ReadPrefetcher;
import io.keyflow.state.table.StubTable;
import io.keyflow.state.table.TableSchema;
import io.keyflow.state.table.TimerScan;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves the keys of one store between memory and segments. Callers perform all I/O.
 *
 * <p>Invariants: a load, an offload and a compaction are logged changes that keep each key's
 * contents, version and timestamp (K13). A {@link SegmentBuild} is discarded before its key group
 * is rolled back or leaves the store, and learns of hidden writes. So for the other keys, an equal
 * version implies equal contents.
 *
 * <p>Thread ownership: the store's writer, outside of transactions.
 */
public final class ColdKeys {
  /** The result of {@link #selectOffloadKeyGroup} if there is nothing to offload. */
  public static final int NO_KEY_GROUP = -1;

  /** After this time, a key group's entries that had to stay hot are examined again. */
  private static final long RESCAN_INTERVAL_MILLIS = 10_000;

  /**
   * A selection compares this many key groups, from where the previous one has ended, and more only
   * until one qualifies. A scan of thousands would cost more than a small segment does.
   */
  private static final int CANDIDATE_COUNT = 128;

  private final TableSchema schema;
  private final StoreContents contents;
  private final KeyGroupDirectory directory;
  private final ChangeTracker tracker;
  private final StateLimits limits;
  private final Runnable timerWrites;
  private final Supplier<KeyTransaction> transaction;
  private final ListPrefixWriter prefixWriter;
  private final ListPrefixLoader prefixLoader;
  private final ReadPrefetcher prefetcher = new ReadPrefetcher();
  private final KeyGroupLookup groupLookup;
  private final EntryKey key;
  private final EntryKey childKey;
  private final ColdRecordDecoder decoder;
  private final Set<SegmentBuild> builds = new LinkedHashSet<>();
  private final Int2ObjectHashMap<List<SegmentBuild>> buildsByKeyGroup = new Int2ObjectHashMap<>();
  private final Int2IntHashMap pinnedBytesByKeyGroup = new Int2IntHashMap(0);
  private long lastRescanMillis;
  private int lastOffloadCandidate = NO_KEY_GROUP;
  private int lastCompactionCandidate = NO_KEY_GROUP;
  private boolean hasColdKeys;

  /** {@code timerWrites} applies the timer writes that committed transactions have queued. */
  ColdKeys(
      TableSchema schema,
      StoreContents contents,
      ChangeTracker tracker,
      StateLimits limits,
      Runnable timerWrites,
      Supplier<KeyTransaction> transaction) {
    this.limits = limits;
    this.transaction = transaction;
    prefixWriter = new ListPrefixWriter(schema, tracker);
    prefixLoader = new ListPrefixLoader(schema, tracker, prefixWriter, limits.listLoads());
    this.schema = schema;
    this.contents = contents;
    this.tracker = tracker;
    this.timerWrites = timerWrites;
    directory = contents.directory;
    groupLookup = directory::findGroup;
    key = new EntryKey(schema);
    childKey = new EntryKey(schema);
    decoder = new ColdRecordDecoder(schema);
    directory.listGroups().forEach(this::recordKeyGroup);
  }

  /** Returns false only if no key is cold. It takes constant time. */
  public boolean hasColdKeys() {
    return hasColdKeys;
  }

  /** Announces a key for {@link #findColdKey}. */
  public void addPrefetchKey(int keyGroup, int keyHash) {
    prefetcher.addKey(groupLookup, keyGroup, keyHash);
  }

  /** Loads the announced keys into the cache, overlapping their misses. */
  public void prefetchKeys() {
    prefetcher.prefetchKeys();
  }

  /**
   * Returns the record that a transaction on this key would need now, or null if it needs none.
   * {@link KeyTransaction#getColdAddress} has the final answer.
   */
  public @Nullable ColdAddress findColdKey(
      int keyGroup, byte[] array, int offset, int length, int keyHash) {
    KeyGroup group = directory.findGroup(keyGroup);
    if (group == null || group.getStubs() == null) {
      return null;
    }
    key.wrapHashedBytes(Entry.ROOT, array, offset, length, keyHash);
    return findColdKey(group, key);
  }

  /**
   * Returns the distinct records that the next timers up to {@code maxTimestamp} need, earliest
   * first. It examines at most {@code maxTimerCount} timers.
   */
  public List<ColdAddress> listColdTimerKeys(int domain, long maxTimestamp, int maxTimerCount) {
    timerWrites.run();
    var scan = new TimerScan(domain, maxTimestamp);
    for (KeyGroup group : directory.listGroups()) {
      if (group.getStubs() != null) {
        scan.addKeyGroup(group);
      }
    }
    var addresses = new LinkedHashSet<ColdAddress>();
    for (int count = 0; count < maxTimerCount && scan.hasNextTimer(); count++) {
      KeyGroup group = scan.getNextKeyGroup();
      childKey.loadFromEntry(scan.takeNextTimer());
      ColdAddress address = findColdKey(group, childKey.getRootKey());
      if (address != null) {
        addresses.add(address);
      }
    }
    return List.copyOf(addresses);
  }

  /** Returns the next {@code maxCount} records of each list that a transaction waits to read. */
  public List<ColdAddress> listAwaitedChunks(int maxCount) {
    return prefixLoader.listMissingChunks(maxCount);
  }

  /**
   * Makes the record's key hot, or keeps the chunk of an awaited list. Returns false, and changes
   * nothing, unless the key's stub has the record's address.
   *
   * @throws CorruptSegmentException if the record does not fit the stub; nothing changes
   */
  public boolean loadKey(ColdRecord record) {
    KeyGroup group = directory.findGroup(record.getAddress().keyGroup());
    if (group == null) {
      return false;
    }
    key.wrapBytes(Entry.ROOT, record.getKey(), 0, record.getKey().length);
    long entry = group.findEntry(key);
    if (!record.getAddress().equals(group.findColdAddress(entry))) {
      return false;
    }
    decoder.checkRecord(record, key, Entry.getVersion(entry));
    if (key.isListPart()) {
      return prefixLoader.addChunk(group, record);
    }
    EntryChange change = decoder.decodeRoot(record, Entry.getTimestamp(entry));
    group.getLock().beginWrite();
    if (decoder.hasState(record)) {
      decoder.setListOrigins(record, tracker.replaceStub(group, entry, change));
      decoder.decodeMapEntries(
          record,
          mapChange -> tracker.updateEntry(group, group.findEntry(mapChange.getKey()), mapChange));
    } else {
      tracker.deleteEntry(group, entry, change);
    }
    group.getLock().endWrite();
    Compaction.compactAfterWrite(group);
    return true;
  }

  /**
   * Returns the candidate that has the most memory to offload and no pending segment, or {@link
   * #NO_KEY_GROUP}.
   */
  public int selectOffloadKeyGroup() {
    int selectedId = NO_KEY_GROUP;
    long maxBytes = 0;
    int groupCount = directory.getGroupCount();
    for (int index = 0; index < groupCount && (index < CANDIDATE_COUNT || maxBytes == 0); index++) {
      KeyGroup group = directory.getGroupAfter(lastOffloadCandidate);
      lastOffloadCandidate = group.getId();
      long hotBytes = getHotBytes(group);
      if (hotBytes > maxBytes && !buildsByKeyGroup.containsKey(group.getId())) {
        selectedId = group.getId();
        maxBytes = hotBytes;
      }
    }
    return selectedId;
  }

  /**
   * Estimates the memory of a key group that can be offloaded. It excludes stubs, and the entries
   * that a recent {@link SegmentBuild#addOldestKeys} had to leave in memory.
   */
  public long getHotBytes(int keyGroup) {
    KeyGroup group = directory.findGroup(keyGroup);
    return group == null ? 0 : getHotBytes(group);
  }

  /**
   * Returns the segments of one key group that should be rewritten as one, or none. Their total
   * size is at most {@code maxInputBytes}, unless there is only one.
   */
  public List<SegmentUsage> planCompaction(int maxInputBytes) {
    var planner = new SegmentCompactionPlanner(maxInputBytes);
    int groupCount = directory.getGroupCount();
    for (int index = 0;
        index < groupCount && (index < CANDIDATE_COUNT || planner.getPlan().isEmpty());
        index++) {
      KeyGroup group = directory.getGroupAfter(lastCompactionCandidate);
      lastCompactionCandidate = group.getId();
      StubTable stubs = group.getStubs();
      if (stubs != null && !buildsByKeyGroup.containsKey(group.getId())) {
        planner.addKeyGroup(stubs);
      }
    }
    return planner.getPlan();
  }

  /** Returns whether the store has the key group, and no pending segment of it. */
  public boolean isIdle(int keyGroup) {
    return directory.findGroup(keyGroup) != null && !buildsByKeyGroup.containsKey(keyGroup);
  }

  /** Begins a segment, which is pending until it is installed or discarded. */
  public SegmentBuild beginSegment(SegmentId id, int keyGroup) {
    KeyGroup group = directory.getGroup(keyGroup);
    var candidates =
        new OffloadCandidates(group, limits, slot -> transaction.get().isListRarelyRead(slot));
    var build = new SegmentBuild(id, group, candidates, tracker, this);
    builds.add(build);
    buildsByKeyGroup.computeIfAbsent(keyGroup, (int _) -> new ArrayList<>(1)).add(build);
    return build;
  }

  /** Lists the segments that stubs refer to, also in retired key groups, and the pending ones. */
  public List<SegmentUsage> listSegments() {
    var segments = new ArrayList<SegmentUsage>();
    directory.listGroups().forEach(group -> segments.addAll(group.listSegments()));
    contents.retired.listGroups().forEach(group -> segments.addAll(group.listSegments()));
    for (SegmentBuild build : builds) {
      if (!build.isReferenced()) {
        segments.add(new SegmentUsage(build.getId(), build.getKeyGroup(), build.getSizeBytes(), 0));
      }
    }
    return segments;
  }

  public ColdStatistics getStatistics() {
    long coldKeyCount = 0;
    long stubBytes = 0;
    long hotBytes = 0;
    long segmentCount = 0;
    long segmentBytes = 0;
    long liveBytes = 0;
    for (KeyGroup group : directory.listGroups()) {
      hotBytes += getHotBytes(group);
      StubTable stubs = group.getStubs();
      if (stubs != null) {
        coldKeyCount += stubs.getColdKeyCount();
        stubBytes += stubs.getStubBytes();
        segmentCount += stubs.getSegmentCount();
        segmentBytes += stubs.getSegmentBytes();
        liveBytes += stubs.getLiveBytes();
      }
    }
    hasColdKeys = segmentCount > 0;
    return new ColdStatistics(
        coldKeyCount, stubBytes, hotBytes, segmentCount, segmentBytes, liveBytes);
  }

  /** Call it whenever a key group may have gained stubs. */
  void recordKeyGroup(KeyGroup group) {
    hasColdKeys |= group.getStubs() != null;
  }

  /** Call it for each change of a key's contents that keeps its version. */
  void recordHiddenWrite(KeyGroup group, EntryKey rootKey) {
    for (SegmentBuild build : getBuilds(group.getId())) {
      build.excludeKey(rootKey.getHash());
    }
  }

  /** Returns the record of a stub, or else the first chunk that the key waits for, if any. */
  @Nullable ColdAddress findMissingRecord(KeyGroup group, EntryKey rootKey, long entry) {
    return Entry.isStub(entry)
        ? group.findColdAddress(entry)
        : prefixLoader.findMissingChunk(group, rootKey);
  }

  void awaitList(KeyGroup group, EntryKey rootKey, int slot, ByteWriter buffer) {
    prefixLoader.awaitList(group, rootKey, slot, buffer);
  }

  boolean isListAwaited(KeyGroup group, EntryKey rootKey) {
    return prefixLoader.isAwaited(group, rootKey);
  }

  /** Makes the awaited list of a hot key whole. Returns false if a chunk is missing. */
  boolean tryJoinList(KeyGroup group, EntryKey rootKey) {
    if (prefixLoader.findMissingChunk(group, rootKey) != null) {
      return false;
    }
    recordHiddenWrite(group, rootKey);
    prefixLoader.joinList(group, rootKey);
    return true;
  }

  /** See {@link ListPrefixWriter#trimPrefix}. */
  void trimPrefix(KeyGroup group, EntryKey rootKey, int slot, int maxCount) {
    prefixLoader.cancelWait(group, rootKey);
    prefixWriter.trimPrefix(group, rootKey, slot, maxCount);
  }

  ListPrefixWriter getPrefixWriter() {
    return prefixWriter;
  }

  void recordPinnedBytes(int keyGroup, long pinnedBytes) {
    if (pinnedBytes > 0) {
      pinnedBytesByKeyGroup.put(keyGroup, Math.clamp(pinnedBytes, 1, Integer.MAX_VALUE));
    } else {
      pinnedBytesByKeyGroup.remove(keyGroup);
    }
  }

  void runMaintenance(long nowMillis) {
    if (Math.abs(nowMillis - lastRescanMillis) >= RESCAN_INTERVAL_MILLIS) {
      lastRescanMillis = nowMillis;
      prefixLoader.cancelIdleWaits();
      pinnedBytesByKeyGroup.clear();
    }
  }

  void removeBuild(SegmentBuild build) {
    if (builds.remove(build)) {
      List<SegmentBuild> remaining = getBuilds(build.getKeyGroup());
      remaining.remove(build);
      if (remaining.isEmpty()) {
        buildsByKeyGroup.remove(build.getKeyGroup());
      }
    }
  }

  void discardPendingWork() {
    List.copyOf(builds).forEach(SegmentBuild::discard);
    prefixLoader.cancelAllWaits();
    transaction.get().releaseListBuffer();
    pinnedBytesByKeyGroup.clear();
  }

  void discardPendingWork(int keyGroup) {
    List.copyOf(getBuilds(keyGroup)).forEach(SegmentBuild::discard);
    prefixLoader.cancelWaits(keyGroup);
    pinnedBytesByKeyGroup.remove(keyGroup);
  }

  private @Nullable ColdAddress findColdKey(KeyGroup group, EntryKey rootKey) {
    long entry = group.findEntry(rootKey);
    ColdAddress address = findMissingRecord(group, rootKey, entry);
    if (address == null) {
      return null;
    }
    boolean isRemovedWithoutLoad =
        contents.clock.isExpired(group, Entry.getTimestamp(entry))
            && !schema.getLayout().isExpiryLogged()
            && group.findHeldHeader(rootKey, new EntryKey(schema)) == Memory.NULL;
    return isRemovedWithoutLoad ? null : address;
  }

  private long getHotBytes(KeyGroup group) {
    return Math.max(0, group.getHotBytes() - pinnedBytesByKeyGroup.get(group.getId()));
  }

  private List<SegmentBuild> getBuilds(int keyGroup) {
    return buildsByKeyGroup.getOrDefault(keyGroup, List.of());
  }
}
