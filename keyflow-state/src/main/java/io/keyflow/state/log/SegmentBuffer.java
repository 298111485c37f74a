package io.keyflow.state.log;

import io.keyflow.state.SharedBytes;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects records off-heap, in segments of whole records. A segment is cut from the start of the
 * open chunk, whose remainder serves the next one until {@link #clear} frees it.
 *
 * <p>Thread ownership: the store's writer.
 */
final class SegmentBuffer {
  private static final int MIN_CHUNK_BYTES = 1 << 10;
  private static final int MIN_GAP_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 32 << 10;

  private final List<SharedBytes> segments = new ArrayList<>();
  private long segmentBytes;
  private int nextChunkBytes = MIN_CHUNK_BYTES;
  private boolean isChunkDivisible;
  private long start;
  private long recordStart;
  private long position;
  private long limit;

  /** Returns the position, with room for {@code byteCount} bytes. The open record may move. */
  long ensureWritable(int byteCount) {
    if (byteCount > limit - position) {
      openChunk(byteCount);
    }
    return position;
  }

  void setPosition(long position) {
    this.position = position;
  }

  void endRecord() {
    recordStart = position;
  }

  /** Appends segments of whole records, and takes them over. Only small ones are copied. */
  void moveSegments(List<SharedBytes> sources) {
    for (int index = 0; index < sources.size(); index++) {
      SharedBytes source = sources.get(index);
      if (source.getLength() > MAX_CHUNK_BYTES) {
        cutSegment();
        segments.add(source);
        segmentBytes += source.getLength();
      } else {
        source.copyTo(0, ensureWritable(source.getLength()), source.getLength());
        position += source.getLength();
        endRecord();
        source.release();
      }
    }
  }

  long getSizeBytes() {
    return segmentBytes + position - start;
  }

  /**
   * Moves the oldest segments to {@code file}, until that has {@code targetBytes}. They still count
   * for {@link #getSizeBytes}.
   */
  void spillSegments(SpillFile file, long targetBytes) throws IOException {
    int count = 0;
    try {
      for (; count < segments.size() && file.getSizeBytes() < targetBytes; count++) {
        file.appendSegment(segments.get(count));
        segments.get(count).release();
      }
    } finally {
      segments.subList(0, count).clear();
    }
  }

  /** Empties the buffer. The caller must release the returned segments. */
  List<SharedBytes> takeSegments() {
    cutSegment();
    List<SharedBytes> result = List.copyOf(segments);
    segments.clear();
    segmentBytes = 0;
    return result;
  }

  /** Like {@link #takeSegments}, and frees the open chunk. */
  List<SharedBytes> takeLastSegments() {
    List<SharedBytes> result = takeSegments();
    replaceChunk(Memory.NULL, 0);
    return result;
  }

  /** Frees all memory. */
  void clear() {
    takeLastSegments().forEach(SharedBytes::release);
  }

  /** Prefers the gaps between the chunks of entries, which no entry chunk fits, to a new page. */
  private void openChunk(int byteCount) {
    long minSize = position - recordStart + byteCount;
    for (int size = nextChunkBytes; size >= Math.max(minSize, MIN_GAP_BYTES); size /= 2) {
      long chunk = Allocator.INSTANCE.allocateFromUsedPages(size);
      if (chunk != Memory.NULL) {
        continueInChunk(chunk, size);
        return;
      }
    }
    long size = Allocator.roundUpSize(Math.max(nextChunkBytes, minSize));
    continueInChunk(Allocator.INSTANCE.allocateChunk(size), size);
  }

  private void continueInChunk(long chunk, long size) {
    long openRecordBytes = position - recordStart;
    Memory.copyBytes(recordStart, chunk, openRecordBytes);
    cutSegment();
    replaceChunk(chunk, size);
    position += openRecordBytes;
    nextChunkBytes = Math.min(2 * nextChunkBytes, MAX_CHUNK_BYTES);
  }

  private void cutSegment() {
    long length = recordStart - start;
    if (length > 0) {
      long size = isChunkDivisible ? Allocator.roundUpSize(length) : limit - start;
      segments.add(new SharedBytes(start, size, Math.toIntExact(length)));
      segmentBytes += length;
      start += size;
      recordStart = start;
      position = start;
    }
  }

  private void replaceChunk(long chunk, long size) {
    if (limit > start) {
      Allocator.INSTANCE.freeChunk(start, limit - start);
    }
    isChunkDivisible = Allocator.isDivisible(size);
    start = chunk;
    recordStart = chunk;
    position = chunk;
    limit = chunk + size;
  }
}
