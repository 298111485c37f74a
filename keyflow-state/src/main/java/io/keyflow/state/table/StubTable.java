package io.keyflow.state.table;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.memory.Memory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stubs of one key group, and the segments that they refer to. A stub is a root entry without
 * fields. One int64 follows its key: the record's offset and length, and the index of its segment.
 * Stubs have an arena of their own, so the garbage of hot entries never causes them to be copied.
 *
 * <p>Invariant: the table has exactly the segments that a stub refers to.
 *
 * <p>Thread ownership: the key group's writer. {@link #findAddress} may race with it.
 */
public final class StubTable {
  private static final int OFFSET_BITS =
      Integer.numberOfTrailingZeros(SegmentFormat.MAX_SEGMENT_BYTES);
  private static final int LENGTH_BITS = Integer.bitCount(SegmentFormat.MAX_RECORD_BYTES);
  private static final int INDEX_SHIFT = OFFSET_BITS + LENGTH_BITS;
  private static final int INDEX_LIMIT = 1 << (Long.SIZE - INDEX_SHIFT);

  /** While a delta is applied, a table can have the segments of the states before and after it. */
  public static final int MAX_SEGMENT_COUNT = INDEX_LIMIT / 2;

  private static final class Segment {
    final SegmentId id;
    final int sizeBytes;
    final int index;
    long liveBytes;

    Segment(SegmentId id, int sizeBytes, int index) {
      this.id = id;
      this.sizeBytes = sizeBytes;
      this.index = index;
    }
  }

  private final int keyGroup;
  private final EntryArena arena = new EntryArena();
  private final Map<SegmentId, Segment> segmentsById = new HashMap<>();
  private final BitSet usedIndexes = new BitSet();
  private @Nullable Segment[] segments = new Segment[0];
  private int coldKeyCount;
  private boolean hasUnexaminedSegments;
  private long segmentBytes;
  private long liveBytes;

  StubTable(int keyGroup) {
    this.keyGroup = keyGroup;
  }

  /** Returns the number of stubs, without those of list chunks. */
  public int getColdKeyCount() {
    return coldKeyCount;
  }

  /** Returns the memory of the stubs. */
  public long getStubBytes() {
    return arena.getLiveBytes();
  }

  public int getSegmentCount() {
    return segmentsById.size();
  }

  public boolean hasSegment(SegmentId id) {
    return segmentsById.containsKey(id);
  }

  /** Returns whether a segment has been added since {@link #markSegmentsExamined}. */
  public boolean hasUnexaminedSegments() {
    return hasUnexaminedSegments;
  }

  public void markSegmentsExamined() {
    hasUnexaminedSegments = false;
  }

  public long getSegmentBytes() {
    return segmentBytes;
  }

  /** Returns the size of the records that stubs refer to. */
  public long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the segments, oldest first. */
  public List<SegmentUsage> listSegments() {
    return segmentsById.values().stream()
        .map(
            segment ->
                new SegmentUsage(segment.id, keyGroup, segment.sizeBytes, (int) segment.liveBytes))
        .sorted(Comparator.comparing(SegmentUsage::id))
        .toList();
  }

  /** Returns the address of a stub's record. Only a race with the writer can give null. */
  public @Nullable ColdAddress findAddress(long stubEntry) {
    long location = getLocation(stubEntry);
    @Nullable Segment[] currentSegments = segments;
    int index = getSegmentIndex(location);
    Segment segment = index < currentSegments.length ? currentSegments[index] : null;
    return segment == null
        ? null
        : new ColdAddress(keyGroup, segment.id, getOffset(location), getLength(location));
  }

  public Stub getStub(long stubEntry) {
    long location = getLocation(stubEntry);
    Segment segment = getSegment(location);
    return new Stub(
        Entry.getVersion(stubEntry),
        Entry.getTimestamp(stubEntry),
        segment.id,
        segment.sizeBytes,
        getOffset(location),
        getLength(location));
  }

  /** Returns the size of the stub of a key of {@code keyLength} bytes, without its alignment. */
  public static int computeStubBytes(int keyLength) {
    return Entry.HEADER_BYTES + keyLength + Long.BYTES;
  }

  EntryArena getArena() {
    return arena;
  }

  /** Creates a stub entry, which the caller adds to the index. */
  long addStub(EntryKey key, Stub stub) {
    long location = addReference(stub);
    long entry = arena.allocateEntry(computeStubBytes(key.getLength()));
    Entry.writeStubKey(entry, key);
    setStub(entry, stub, location);
    coldKeyCount += key.isListPart() ? 0 : 1;
    return entry;
  }

  void updateStub(long stubEntry, Stub stub) {
    long location = addReference(stub);
    removeReference(getLocation(stubEntry));
    setStub(stubEntry, stub, location);
  }

  /** Ends the stub's reference to its segment. The caller frees the entry. */
  void removeStub(long stubEntry) {
    removeReference(getLocation(stubEntry));
    coldKeyCount -= Entry.isKey(stubEntry) ? 1 : 0;
  }

  private long addReference(Stub stub) {
    Segment segment = segmentsById.get(stub.segment());
    if (segment == null) {
      segment = addSegment(stub);
    } else if (segment.sizeBytes != stub.segmentBytes()) {
      throw new IllegalStateException(
          "A stub states %d bytes for segment %s, expected %d"
              .formatted(stub.segmentBytes(), segment.id, segment.sizeBytes));
    }
    segment.liveBytes += stub.length();
    liveBytes += stub.length();
    return ((long) segment.index << INDEX_SHIFT)
        | ((long) stub.length() << OFFSET_BITS)
        | stub.offset();
  }

  private Segment addSegment(Stub stub) {
    int index = usedIndexes.nextClearBit(0);
    if (index == INDEX_LIMIT) {
      throw new IllegalStateException(
          "Key group %d refers to more than %d segments".formatted(keyGroup, INDEX_LIMIT));
    }
    if (index == segments.length) {
      segments = Arrays.copyOf(segments, 2 * index + 1);
    }
    var segment = new Segment(stub.segment(), stub.segmentBytes(), index);
    segments[index] = segment;
    usedIndexes.set(index);
    hasUnexaminedSegments = true;
    segmentsById.put(segment.id, segment);
    segmentBytes += segment.sizeBytes;
    return segment;
  }

  private void removeReference(long location) {
    Segment segment = getSegment(location);
    segment.liveBytes -= getLength(location);
    liveBytes -= getLength(location);
    if (segment.liveBytes == 0) {
      segments[segment.index] = null;
      usedIndexes.clear(segment.index);
      segmentsById.remove(segment.id);
      segmentBytes -= segment.sizeBytes;
    }
  }

  private Segment getSegment(long location) {
    return requireNonNull(segments[getSegmentIndex(location)]);
  }

  private static void setStub(long stubEntry, Stub stub, long location) {
    Entry.setVersionAndTimestamp(stubEntry, stub.version(), stub.timestamp());
    Memory.putLong(getLocationAddress(stubEntry), location);
  }

  private static long getLocation(long stubEntry) {
    return Memory.getLong(getLocationAddress(stubEntry));
  }

  private static long getLocationAddress(long stubEntry) {
    return stubEntry + Entry.HEADER_BYTES + Entry.getKeyLength(stubEntry);
  }

  private static int getSegmentIndex(long location) {
    return (int) (location >>> INDEX_SHIFT);
  }

  private static int getOffset(long location) {
    return (int) location & (SegmentFormat.MAX_SEGMENT_BYTES - 1);
  }

  private static int getLength(long location) {
    return (int) (location >>> OFFSET_BITS) & SegmentFormat.MAX_RECORD_BYTES;
  }
}
