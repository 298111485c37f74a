package io.keyflow.worker.shuffle;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each split upstream of a channel, the records whose results all precede a {@link Progress}
 * (Q5): those before the split's next offset, except for the held ones. Splits have the numbers of
 * their epoch's {@code SplitCatalog}. Immutable.
 *
 * <p>A split whose ID can pass to other data has a second entry, under a negative number: the
 * cluster time at which its ID was last found to name the split's data. Release 0.3.0 merges and
 * relays those entries like offsets.
 */
public final class InputOffsets {
  /** Some of a split's records from {@code firstOffset} to {@code lastOffset} are held. */
  public record HeldRange(int split, long firstOffset, long lastOffset) {}

  /** Some task upstream does not report its offsets, because no read has asked for them. */
  public static final InputOffsets UNKNOWN =
      new InputOffsets(false, new int[0], new long[0], List.of());

  /** No split is upstream. */
  public static final InputOffsets NONE =
      new InputOffsets(true, new int[0], new long[0], List.of());

  /** Beyond this many ranges, those of each split are combined. */
  private static final int MAX_HELD_RANGE_COUNT = 256;

  private static final int SPLIT_BYTES = Integer.BYTES + Long.BYTES;
  private static final int RANGE_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final Comparator<HeldRange> RANGE_ORDER =
      Comparator.comparingInt(HeldRange::split)
          .thenComparingLong(HeldRange::firstOffset)
          .thenComparingLong(HeldRange::lastOffset);

  private final boolean isKnown;
  private final int[] splits;
  private final long[] nextOffsets;
  private final List<HeldRange> heldRanges;

  private InputOffsets(
      boolean isKnown, int[] splits, long[] nextOffsets, List<HeldRange> heldRanges) {
    this.isKnown = isKnown;
    this.splits = splits;
    this.nextOffsets = nextOffsets;
    this.heldRanges = heldRanges;
  }

  /** Keeps both arrays. {@code splits} is in ascending order. */
  public static InputOffsets of(int[] splits, long[] nextOffsets) {
    return new InputOffsets(true, splits, nextOffsets, List.of());
  }

  /** Returns the number of the entry that has the time of a split's ID check. */
  public static int toIdCheckNumber(int split) {
    return -2 - split;
  }

  /** Returns whether the split's ID can pass to other data. */
  public boolean hasIdCheck(int split) {
    return split >= 0 && getNextOffset(toIdCheckNumber(split)) >= 0;
  }

  /** Returns whether the split's ID has still named its data after {@code clusterMillis}. */
  public boolean isIdCheckedAfter(int split, long clusterMillis) {
    return !hasIdCheck(split) || getNextOffset(toIdCheckNumber(split)) > clusterMillis;
  }

  public boolean isKnown() {
    return isKnown;
  }

  /** Returns the split's next offset, or -1 if it is unknown or not upstream. */
  public long getNextOffset(int split) {
    int index = Arrays.binarySearch(splits, split);
    return index < 0 ? -1 : nextOffsets[index];
  }

  public boolean containsRecord(int split, long offset) {
    if (offset >= getNextOffset(split)) {
      return false;
    }
    for (HeldRange range : heldRanges) {
      if (range.split == split && range.firstOffset <= offset && offset <= range.lastOffset) {
        return false;
      }
    }
    return true;
  }

  /** Lowers the next offsets of the splits that {@code maxOffsetsBySplit} has. */
  public InputOffsets limitNextOffsets(Map<Integer, Long> maxOffsetsBySplit) {
    var limited = new long[splits.length];
    Arrays.setAll(
        limited,
        index ->
            Math.min(
                nextOffsets[index], maxOffsetsBySplit.getOrDefault(splits[index], Long.MAX_VALUE)));
    return new InputOffsets(isKnown, splits, limited, heldRanges);
  }

  public InputOffsets withHeldRanges(Collection<HeldRange> addedRanges) {
    if (!isKnown || addedRanges.isEmpty()) {
      return this;
    }
    List<HeldRange> ranges =
        Stream.concat(heldRanges.stream(), addedRanges.stream())
            .distinct()
            .sorted(RANGE_ORDER)
            .toList();
    return new InputOffsets(
        true,
        splits,
        nextOffsets,
        ranges.size() > MAX_HELD_RANGE_COUNT ? combineRanges(ranges) : ranges);
  }

  /** Combines two inputs. A split that is upstream of both gets the lesser offset. */
  InputOffsets mergeWith(InputOffsets other) {
    if (!isKnown || !other.isKnown) {
      return UNKNOWN;
    }
    if (splits.length == 0 || other.splits.length == 0) {
      return splits.length == 0
          ? other.withHeldRanges(heldRanges)
          : withHeldRanges(other.heldRanges);
    }
    var mergedSplits = new int[splits.length + other.splits.length];
    var mergedOffsets = new long[mergedSplits.length];
    int count = 0;
    for (int own = 0, others = 0; own < splits.length || others < other.splits.length; count++) {
      int split = Math.min(getSplit(own), other.getSplit(others));
      long ownOffset = getSplit(own) == split ? nextOffsets[own++] : Long.MAX_VALUE;
      long otherOffset =
          other.getSplit(others) == split ? other.nextOffsets[others++] : Long.MAX_VALUE;
      mergedSplits[count] = split;
      mergedOffsets[count] = Math.min(ownOffset, otherOffset);
    }
    return new InputOffsets(
            true,
            count == splits.length ? splits : Arrays.copyOf(mergedSplits, count),
            Arrays.copyOf(mergedOffsets, count),
            heldRanges)
        .withHeldRanges(other.heldRanges);
  }

  /** Returns the encoded size, without the counts. */
  int getSizeBytes() {
    return splits.length * SPLIT_BYTES + heldRanges.size() * RANGE_BYTES;
  }

  /** See {@link ShuffleCodec}. */
  void encode(ByteBuf frame) {
    frame.writeBoolean(isKnown);
    if (isKnown) {
      frame.writeInt(splits.length).writeInt(heldRanges.size());
      for (int index = 0; index < splits.length; index++) {
        frame.writeInt(splits[index]).writeLong(nextOffsets[index]);
      }
      for (HeldRange range : heldRanges) {
        frame.writeInt(range.split).writeLong(range.firstOffset).writeLong(range.lastOffset);
      }
    }
  }

  static InputOffsets decode(ByteBuf frame) throws IOException {
    if (!frame.readBoolean()) {
      return UNKNOWN;
    }
    long splitCount = frame.readUnsignedInt();
    long rangeCount = frame.readUnsignedInt();
    if (splitCount * SPLIT_BYTES + rangeCount * RANGE_BYTES > frame.readableBytes()) {
      throw new IOException(
          "The offsets of %d splits and %d held ranges exceed the frame's %d bytes"
              .formatted(splitCount, rangeCount, frame.readableBytes()));
    }
    var splits = new int[(int) splitCount];
    var nextOffsets = new long[splits.length];
    for (int index = 0; index < splits.length; index++) {
      splits[index] = frame.readInt();
      nextOffsets[index] = frame.readLong();
    }
    List<HeldRange> ranges = new ArrayList<>();
    while (ranges.size() < rangeCount) {
      ranges.add(new HeldRange(frame.readInt(), frame.readLong(), frame.readLong()));
    }
    return new InputOffsets(true, splits, nextOffsets, ranges);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof InputOffsets other
        && isKnown == other.isKnown
        && Arrays.equals(nextOffsets, other.nextOffsets)
        && Arrays.equals(splits, other.splits)
        && heldRanges.equals(other.heldRanges);
  }

  @Override
  public int hashCode() {
    return Objects.hash(isKnown, Arrays.hashCode(splits), Arrays.hashCode(nextOffsets), heldRanges);
  }

  private int getSplit(int index) {
    return index < splits.length ? splits[index] : Integer.MAX_VALUE;
  }

  private static List<HeldRange> combineRanges(List<HeldRange> sortedRanges) {
    List<HeldRange> combined = new ArrayList<>();
    for (HeldRange range : sortedRanges) {
      if (combined.isEmpty() || combined.getLast().split != range.split) {
        combined.add(range);
      } else if (range.lastOffset > combined.getLast().lastOffset) {
        combined.add(
            new HeldRange(range.split, combined.removeLast().firstOffset, range.lastOffset));
      }
    }
    return combined;
  }
}
