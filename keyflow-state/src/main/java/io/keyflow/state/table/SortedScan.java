package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Locates the entries of a range of a sorted map. In a large map it visits only the tree's nodes,
 * so a read section stays short however many entries the range has.
 *
 * <p>Thread ownership: one thread, which may be a reader inside a read section.
 */
public final class SortedScan {
  /**
   * Consecutive entries of one leaf, or those of a small map. Two equal runs of one key group that
   * {@linkplain #isInLeaf are in a leaf} have the same keys and values.
   */
  public record Run(long leaf, long stamp, int startIndex, int size, boolean isDescending) {
    public boolean isInLeaf() {
      return leaf != Memory.NULL;
    }

    /** Returns false if a write may have affected anything that was read from this leaf's run. */
    public boolean isUnchanged() {
      VarHandle.acquireFence();
      return SortedNode.getStamp(leaf) == stamp;
    }
  }

  private final EntryShape shape;
  private final SortedSearch lower;
  private final SortedSearch upper;
  private final Runnable validator;
  private final long[] smallMapEntries = new long[SortedIndex.MAX_SMALL_MAP_SIZE];
  private final byte[][] smallMapKeys = new byte[SortedIndex.MAX_SMALL_MAP_SIZE][];
  private boolean isDescending;
  private int remainingCount;

  /** {@code validator} throws if anything that was read so far has raced with the writer. */
  public SortedScan(TableSchema schema, Runnable validator) {
    this.validator = validator;
    shape = schema.getShape(Entry.MAP_ENTRY);
    lower = new SortedSearch(schema);
    upper = new SortedSearch(schema);
  }

  /** Returns the runs of {@code range} in its direction. {@code rootEntry} must exist. */
  public List<Run> findRuns(MapField map, long rootEntry, StoredRange range) {
    List<Run> runs = new ArrayList<>();
    if (range.isEmpty()) {
      return runs;
    }
    int rootKeyLength = Entry.getKeyLength(rootEntry);
    byte[] upperBound = range.upper();
    lower.setBound(range.lower(), rootKeyLength);
    if (upperBound != null) {
      upper.setBound(upperBound, rootKeyLength);
    }
    isDescending = range.isDescending();
    remainingCount = range.limit();
    long tree = map.getTree(rootEntry);
    if (tree == Memory.NULL) {
      int count = sortSmallMap(map.getFirstEntry(rootEntry), rootKeyLength, upperBound != null);
      addRun(runs, Memory.NULL, 0, count);
    } else {
      visitNode(runs, tree, range.lower().length > 0, upperBound != null);
    }
    return runs;
  }

  /** Returns an entry of a run. For a small map, the run must be from the last search. */
  public long getEntry(Run run, int index) {
    int position = run.startIndex() + (run.isDescending() ? run.size() - 1 - index : index);
    return run.isInLeaf() ? SortedNode.getEntry(run.leaf(), position) : smallMapEntries[position];
  }

  private void visitNode(List<Run> runs, long node, boolean hasLower, boolean hasUpper) {
    int startIndex = hasLower ? lower.countItemsBelow(node) : 0;
    int endIndex = hasUpper ? upper.countItemsBelow(node) : SortedNode.getCount(node);
    boolean isLeaf = SortedNode.getHeight(node) == 0;
    validator.run();
    if (isLeaf) {
      addRun(runs, node, startIndex, endIndex);
      return;
    }
    int first = Math.max(startIndex - 1, 0);
    int last = endIndex - 1;
    for (int step = 0; step <= last - first && remainingCount > 0; step++) {
      int index = isDescending ? last - step : first + step;
      long child = SortedNode.getChild(node, index);
      visitNode(runs, child, hasLower && index == first, hasUpper && index == last);
    }
  }

  private void addRun(List<Run> runs, long leaf, int startIndex, int endIndex) {
    int size = Math.min(endIndex - startIndex, remainingCount);
    if (size > 0) {
      long stamp = leaf == Memory.NULL ? 0 : SortedNode.getStamp(leaf);
      runs.add(
          new Run(leaf, stamp, isDescending ? endIndex - size : startIndex, size, isDescending));
      remainingCount -= size;
    }
  }

  /** Fills {@link #smallMapEntries} with the entries in the range, and returns their number. */
  private int sortSmallMap(long firstEntry, int rootKeyLength, boolean hasUpper) {
    int count = 0;
    for (long entry = firstEntry; entry != Memory.NULL; entry = MapField.getNextEntry(entry)) {
      int keyLength = MapField.getMapKeyLength(entry, rootKeyLength);
      validator.run();
      if (lower.compareEntry(entry) < 0 || (hasUpper && upper.compareEntry(entry) >= 0)) {
        continue;
      }
      var mapKey = new byte[keyLength];
      Memory.getBytes(shape.getKeyAddress(entry) + rootKeyLength, mapKey, 0, keyLength);
      int index = count++;
      for (; index > 0 && Arrays.compareUnsigned(smallMapKeys[index - 1], mapKey) > 0; index--) {
        smallMapKeys[index] = smallMapKeys[index - 1];
        smallMapEntries[index] = smallMapEntries[index - 1];
      }
      smallMapKeys[index] = mapKey;
      smallMapEntries[index] = entry;
    }
    Arrays.fill(smallMapKeys, null);
    return count;
  }
}
