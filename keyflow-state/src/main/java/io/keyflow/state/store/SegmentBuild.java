package io.keyflow.state.store;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.Stub;
import io.keyflow.state.table.StubTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * An offload, a compaction or both, in two phases between which the caller makes the segment
 * durable. So no state ever refers to a segment that the store lacks (K13).
 *
 * <ol>
 *   <li>The <em>copy</em> changes nothing: add inputs, call {@link #continueCopy} until it returns
 *       false, then {@link #finishCopy} or {@link #finishCopies}.
 *   <li>The <em>installation</em> is logged: call {@link #continueInstall} until it returns false.
 *       It skips the keys that have changed since their copy.
 * </ol>
 *
 * <p>Events and barriers may come between any two calls. Once the build is discarded, all methods
 * do nothing.
 *
 * <p>Thread ownership: the store's writer, outside of transactions.
 */
public final class SegmentBuild {
  private static final int STEP_BUDGET_BYTES = 512 << 10;

  private final KeyGroup group;
  private final ChangeTracker tracker;
  private final ColdKeys owner;
  private final OffloadCandidates candidates;
  private final EntryChange rootChange;
  private final EntryChange mapChange;
  private final Queue<SegmentCopier.CopiedKey> copiedKeys = new ArrayDeque<>();
  private final Queue<ListSpill> spills = new ArrayDeque<>();
  private final IntHashSet excludedKeyHashes = new IntHashSet();
  private @Nullable SegmentCopier copier;
  private SegmentId id;
  private int sizeBytes;
  private boolean isDiscarded;
  private boolean isEnded;

  SegmentBuild(
      SegmentId id,
      KeyGroup group,
      OffloadCandidates candidates,
      ChangeTracker tracker,
      ColdKeys owner) {
    this.id = id;
    this.group = group;
    this.tracker = tracker;
    this.owner = owner;
    this.candidates = candidates;
    copier = new SegmentCopier(id, group, candidates, copiedKeys::add, spills::add);
    rootChange = new EntryChange(group.getSchema());
    mapChange = new EntryChange(group.getSchema());
  }

  /** Returns the ID, which gains its position in a pack in {@link #finishCopies}. */
  public SegmentId getId() {
    return id;
  }

  public int getKeyGroup() {
    return group.getId();
  }

  /** Returns the size of the segment, or 0 before {@link #finishCopy}. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Adds the least recently changed hot keys, as far as they take about {@code maxBytes} of memory
   * and were last changed up to {@code maxTimestamp}. It visits all hot entries of the key group.
   * Keys that are held, very small or very large stay hot. A key with a long list that transactions
   * rarely read gives up only that list's older elements.
   */
  public void addOldestKeys(long maxBytes, long maxTimestamp) {
    if (copier != null) {
      copier.addHotKeys(candidates.selectOldestKeys(maxBytes, maxTimestamp));
      owner.recordPinnedBytes(group.getId(), candidates.getPinnedBytes());
    }
  }

  /**
   * Adds the live records of a whole segment of the key group. The build keeps {@code bytes} until
   * it has copied them.
   *
   * @throws CorruptSegmentException if its header is invalid
   */
  public void addSegment(SegmentId segment, byte[] bytes) {
    if (copier != null) {
      copier.addSegment(segment, bytes);
    }
  }

  /**
   * Copies a bounded part of the inputs, and returns true if more remains. Inputs beyond the
   * greatest size of a segment are ignored.
   *
   * @throws CorruptSegmentException if an input segment is damaged; discard the build then
   */
  public boolean continueCopy() {
    return copier != null && copier.copyKeys(STEP_BUDGET_BYTES);
  }

  /** Returns the segment. If it would have no key, discards the build and returns null. */
  public byte @Nullable [] finishCopy() {
    List<Segment> segments = finishCopies(List.of(this));
    return segments.isEmpty() ? null : segments.getFirst().bytes();
  }

  /**
   * Like {@link #finishCopy}, for builds of different key groups that have the same ID. Returns the
   * segments in the order in which they form one object, without those of the discarded builds.
   */
  public static List<Segment> finishCopies(List<SegmentBuild> builds) {
    List<SegmentBuild> members = new ArrayList<>();
    int packBytes = 0;
    for (SegmentBuild build : builds) {
      if (build.copier == null || build.isEmpty()) {
        build.discard();
      } else {
        members.add(build);
        packBytes = Math.addExact(packBytes, build.copier.getSizeBytes());
      }
    }
    // A holder has ranges of key groups, and so needs one range of the pack.
    members.sort(Comparator.comparingInt(SegmentBuild::getKeyGroup));
    List<Segment> segments = new ArrayList<>();
    int offset = 0;
    for (SegmentBuild build : members) {
      if (members.size() > 1) {
        build.id = new SegmentId(build.id.checkpointId(), build.id.nonce(), offset, packBytes);
      }
      byte[] bytes = requireNonNull(build.copier).finishSegment(build.id);
      build.copier = null;
      build.sizeBytes = bytes.length;
      segments.add(new Segment(build.id, build.getKeyGroup(), bytes));
      offset += bytes.length;
    }
    return segments;
  }

  /**
   * Replaces a bounded number of keys by stubs of the segment, which must be durable. Returns true
   * if more remain; otherwise the segment is no longer pending.
   */
  public boolean continueInstall() {
    if (copier != null) {
      throw new IllegalStateException("The copy of segment %s is not finished".formatted(id));
    }
    StubTable stubs = group.getStubs();
    if (!isEnded && stubs != null && stubs.getSegmentCount() >= StubTable.MAX_SEGMENT_COUNT) {
      copiedKeys.removeIf(SegmentCopier.CopiedKey::isHot); // Only compactions may continue.
      spills.clear();
    }
    for (long costBytes = 0; costBytes < STEP_BUDGET_BYTES && !isEmpty(); ) {
      costBytes += Maintenance.VISIT_COST_BYTES;
      costBytes +=
          spills.isEmpty() ? installKey(copiedKeys.remove()) : installSpill(spills.remove());
    }
    owner.recordKeyGroup(group);
    if (isEmpty()) {
      endBuild();
    }
    return !isEnded;
  }

  /** Abandons the keys that are not installed yet. It has no effect after the installation. */
  public void discard() {
    isDiscarded |= !isEnded;
    endBuild();
  }

  /** Returns whether the caller, a rollback, a handoff or a deployment has discarded the build. */
  public boolean isDiscarded() {
    return isDiscarded;
  }

  void excludeKey(int keyHash) {
    excludedKeyHashes.add(keyHash);
  }

  /** Returns whether a stub refers to the segment. */
  boolean isReferenced() {
    StubTable stubs = group.getStubs();
    return stubs != null && stubs.hasSegment(id);
  }

  private void endBuild() {
    isEnded = true;
    copier = null;
    copiedKeys.clear();
    spills.clear();
    owner.removeBuild(this);
  }

  private boolean isEmpty() {
    return copiedKeys.isEmpty() && spills.isEmpty();
  }

  private int installSpill(ListSpill spill) {
    spill.installChunks(id, sizeBytes, tracker, owner);
    return spill.getSizeBytes();
  }

  /** Returns the memory of the entries that the stub has replaced. */
  private long installKey(SegmentCopier.CopiedKey copied) {
    EntryKey key = rootChange.getKey();
    key.wrapBytes(Entry.ROOT, copied.key(), 0, copied.key().length);
    long entry = group.findEntry(key);
    if (entry == Memory.NULL
        || Entry.getVersion(entry) != copied.version()
        || excludedKeyHashes.contains(key.getHash())) {
      return 0;
    }
    long hotBytes = candidates.measureOffloadableKey(entry);
    if (copied.isHot() ? hotBytes == 0 : !Entry.isStub(entry)) {
      return 0;
    }
    group.getLock().beginWrite();
    if (copied.isHot()) {
      entry = group.widenEntry(entry);
      deleteMapEntries(entry);
    }
    if (copied.hasRecord()) {
      var stub =
          new Stub(
              copied.version(),
              Entry.getTimestamp(entry),
              id,
              sizeBytes,
              copied.offset(),
              copied.length());
      tracker.putStub(group, entry, rootChange, stub);
    } else {
      tracker.deleteEntry(group, entry, rootChange);
    }
    group.getLock().endWrite();
    Compaction.compactAfterWrite(group);
    return hotBytes;
  }

  private void deleteMapEntries(long rootEntry) {
    for (MapField map : group.getSchema().getShape(Entry.ROOT).getMapFields()) {
      while (map.getSize(rootEntry) > 0) {
        long entry = map.getFirstEntry(rootEntry);
        mapChange.getKey().loadFromEntry(entry);
        tracker.deleteEntry(group, entry, mapChange);
      }
    }
  }
}
