package io.keyflow.state.log;

import io.keyflow.state.SharedBytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The records of several key groups as one off-heap byte string, in ascending key group order. A
 * key group costs two array elements, so that thousands of small deltas can be kept for many
 * barriers. Immutable and reference-counted; thread-safe.
 */
final class BlockRun {
  private final long checkpointId;
  private final int[] keyGroups;

  /** One element longer than {@link #keyGroups}. */
  private final long[] offsets;

  /** Holds the first {@link #spilledBytes}, which the segments follow. */
  private final @Nullable SpillFile spillFile;

  private final long spilledBytes;
  private final List<SharedBytes> segments;
  private final long[] segmentOffsets;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private BlockRun(
      long checkpointId,
      int[] keyGroups,
      long[] offsets,
      @Nullable SpillFile spillFile,
      List<SharedBytes> segments) {
    this.checkpointId = checkpointId;
    this.keyGroups = keyGroups;
    this.offsets = offsets;
    this.segments = segments;
    this.spillFile = spillFile;
    spilledBytes = spillFile == null ? 0 : spillFile.getSizeBytes();
    segmentOffsets = new long[segments.size()];
    for (int index = 1; index < segmentOffsets.length; index++) {
      segmentOffsets[index] = segmentOffsets[index - 1] + segments.get(index - 1).getLength();
    }
  }

  /** Returns the ID of the barrier at which the records were encoded. */
  long getCheckpointId() {
    return checkpointId;
  }

  long getSizeBytes() {
    return offsets[keyGroups.length];
  }

  int getSliceCount() {
    return keyGroups.length;
  }

  /** Returns the index of a key group's records, or a negative number if it has none. */
  int findSlice(int keyGroup) {
    return Arrays.binarySearch(keyGroups, keyGroup);
  }

  int getKeyGroup(int sliceIndex) {
    return keyGroups[sliceIndex];
  }

  long getSliceBytes(int sliceIndex) {
    return offsets[sliceIndex + 1] - offsets[sliceIndex];
  }

  /** Returns the size of a key group's records. */
  long getKeyGroupBytes(int keyGroup) {
    int sliceIndex = findSlice(keyGroup);
    return sliceIndex < 0 ? 0 : getSliceBytes(sliceIndex);
  }

  /** Copies {@code length > 0} bytes, starting {@code sliceOffset} bytes into a slice. */
  void copyTo(
      int sliceIndex, long sliceOffset, byte[] destination, int destinationOffset, int length) {
    long offset = offsets[sliceIndex] + sliceOffset;
    int fileBytes = Math.clamp(spilledBytes - offset, 0, length);
    if (spillFile != null && fileBytes > 0) {
      spillFile.copyTo(offset, destination, destinationOffset, fileBytes);
    }
    if (fileBytes < length) {
      copySegments(
          offset + fileBytes - spilledBytes,
          destination,
          destinationOffset + fileBytes,
          length - fileBytes);
    }
  }

  private void copySegments(long offset, byte[] destination, int destinationOffset, int length) {
    int index = Arrays.binarySearch(segmentOffsets, offset);
    index = index >= 0 ? index : -index - 2;
    for (int copiedBytes = 0; copiedBytes < length; index++) {
      SharedBytes segment = segments.get(index);
      int start = (int) (offset + copiedBytes - segmentOffsets[index]);
      int byteCount = Math.min(length - copiedBytes, segment.getLength() - start);
      segment.copyTo(start, destination, destinationOffset + copiedBytes, byteCount);
      copiedBytes += byteCount;
    }
  }

  boolean isReleased() {
    return referenceCount.get() == 0;
  }

  /** Adds a reference, unless the run has been freed. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      segments.forEach(SharedBytes::release);
      if (spillFile != null) {
        spillFile.close();
      }
    }
  }

  /** Collects a run. Thread ownership: the store's writer. */
  static final class Builder {
    private final SegmentBuffer buffer = new SegmentBuffer();
    private final int[] keyGroups;
    private final long[] offsets;
    private int sliceCount;
    private @Nullable SpillFile spillFile;
    private long checkedBytes;

    Builder(int maxSliceCount) {
      keyGroups = new int[maxSliceCount];
      offsets = new long[maxSliceCount + 1];
    }

    SegmentBuffer getBuffer() {
      return buffer;
    }

    /** While memory is short, moves as much to a file as was added since the previous call. */
    void spillIfNeeded() {
      long addedBytes = buffer.getSizeBytes() - checkedBytes;
      checkedBytes += addedBytes;
      if (addedBytes > 0 && SpillFile.isMemoryShort()) {
        spillFile = spillFile == null ? new SpillFile() : spillFile;
        try {
          buffer.spillSegments(spillFile, spillFile.getSizeBytes() + addedBytes);
        } catch (IOException _) {
          // The records stay in memory: a full disk must not stop checkpoints.
        }
      }
    }

    void discardRecords() {
      buffer.clear();
      if (spillFile != null) {
        spillFile.close();
      }
    }

    /** Assigns the records since the previous call, if any, to {@code keyGroup}. */
    void endSlice(int keyGroup) {
      if (buffer.getSizeBytes() > offsets[sliceCount]) {
        keyGroups[sliceCount++] = keyGroup;
        offsets[sliceCount] = buffer.getSizeBytes();
      }
    }

    /** Returns the run, of which the caller owns one reference. */
    BlockRun build(long checkpointId) {
      return new BlockRun(
          checkpointId,
          Arrays.copyOf(keyGroups, sliceCount),
          Arrays.copyOf(offsets, sliceCount + 1),
          spillFile,
          buffer.takeLastSegments());
    }
  }
}
