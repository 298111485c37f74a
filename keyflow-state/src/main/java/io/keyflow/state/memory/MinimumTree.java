package io.keyflow.state.memory;

import java.util.Arrays;

/**
 * A growing array of numbers, initially all {@link #UNSET}, that finds its first element at or
 * below a bound in logarithmic time. Not thread-safe.
 */
public final class MinimumTree {
  public static final long UNSET = Long.MAX_VALUE;

  private static final int ROOT = 1;

  /** An implicit binary tree: the second half holds the elements, and each parent their minimum. */
  private long[] nodes = {UNSET, UNSET};

  public long getMinimum() {
    return nodes[ROOT];
  }

  public long getValue(int index) {
    return index < getLeafCount() ? nodes[getLeafCount() + index] : UNSET;
  }

  public void setValue(int index, long value) {
    if (value == getValue(index)) {
      return;
    }
    if (index >= getLeafCount()) {
      growTo(Integer.highestOneBit(index) * 2);
    }
    long minimum = value;
    for (int node = getLeafCount() + index; node >= ROOT && nodes[node] != minimum; node /= 2) {
      nodes[node] = minimum;
      minimum = Math.min(minimum, nodes[node ^ 1]);
    }
  }

  /** Returns the lowest index whose value is at most {@code bound}, which must exist. */
  public int findFirstAtMost(long bound) {
    int node = ROOT;
    while (node < getLeafCount()) {
      node = nodes[2 * node] <= bound ? 2 * node : 2 * node + 1;
    }
    return node - getLeafCount();
  }

  private int getLeafCount() {
    return nodes.length / 2;
  }

  private void growTo(int leafCount) {
    long[] values = Arrays.copyOfRange(nodes, getLeafCount(), nodes.length);
    nodes = new long[2 * leafCount];
    Arrays.fill(nodes, UNSET);
    for (int index = 0; index < values.length; index++) {
      setValue(index, values[index]);
    }
  }
}
