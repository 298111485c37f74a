package io.keyflow.state.store;

import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import java.util.Arrays;

/**
 * Finds the key group with the earliest timer: for each time domain, a tournament tree with one
 * leaf for each key group. A tree is allocated with the first timer of its domain.
 *
 * <p>Thread ownership: the store's writer.
 */
final class TimerIndex {
  static final long NO_TIMER = Long.MAX_VALUE;

  private static final int ROOT_NODE = 1;

  private final int leafCount;
  private final long[][] trees = new long[EntryKey.TIME_DOMAIN_COUNT][0];

  TimerIndex(int keyGroupCount) {
    leafCount = keyGroupCount;
  }

  /** Takes account of any change to the timers of {@code group}. */
  void updateKeyGroup(KeyGroup group) {
    for (int domain = 0; domain < trees.length; domain++) {
      long timestamp = group.getFirstTimerTimestamp(domain);
      if (trees[domain].length == 0) {
        if (timestamp == NO_TIMER) {
          continue;
        }
        trees[domain] = new long[2 * leafCount];
        Arrays.fill(trees[domain], NO_TIMER);
      }
      long[] tree = trees[domain];
      for (int node = leafCount + group.getId();
          node >= ROOT_NODE && tree[node] != timestamp;
          node /= 2) {
        tree[node] = timestamp;
        timestamp = Math.min(timestamp, tree[node ^ 1]);
      }
    }
  }

  long getFirstTimestamp(int domain) {
    return trees[domain].length == 0 ? NO_TIMER : trees[domain][ROOT_NODE];
  }

  /** Returns the key group of the earliest timer, which must exist. */
  int findFirstKeyGroup(int domain) {
    long[] tree = trees[domain];
    int node = ROOT_NODE;
    while (node < leafCount) {
      node = tree[2 * node] == tree[node] ? 2 * node : 2 * node + 1;
    }
    return node - leafCount;
  }
}
