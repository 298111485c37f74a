package io.keyflow.worker.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.DetachedKeyGroup;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The detached key groups of one stage.
 *
 * <p>Thread ownership: the control thread.
 *
 * <p>Invariant: a key group is either held here or in one running batch, never both.
 */
final class StageLoad {
  /** Missing in the current attempt. */
  final BitSet required = new BitSet();

  private final BitSet loading = new BitSet();
  private final BitSet loaded = new BitSet();
  private final Map<Integer, DetachedKeyGroup> held = new HashMap<>();

  boolean isLoaded(BitSet keyGroups) {
    var missing = (BitSet) keyGroups.clone();
    missing.andNot(loaded);
    return missing.isEmpty();
  }

  /**
   * Selects up to {@code maxCount} of {@code candidates} that are neither loaded nor loading, and
   * marks them as loading.
   */
  BitSet startBatch(BitSet candidates, int maxCount) {
    var pending = (BitSet) candidates.clone();
    pending.andNot(loaded);
    pending.andNot(loading);
    var batch = new BitSet();
    pending.stream().limit(maxCount).forEach(batch::set);
    loading.or(batch);
    return batch;
  }

  void finishBatch(BitSet batch, List<DetachedKeyGroup> results) {
    loading.andNot(batch);
    for (DetachedKeyGroup state : results) {
      held.put(state.getKeyGroup(), state);
      loaded.set(state.getKeyGroup());
    }
  }

  List<DetachedKeyGroup> takeAll() {
    return takeKeyGroups((BitSet) loaded.clone());
  }

  /** Removes and returns the required key groups that are loaded. */
  List<DetachedKeyGroup> takeRequired() {
    var ready = (BitSet) required.clone();
    ready.and(loaded);
    required.andNot(ready);
    return takeKeyGroups(ready);
  }

  /** Removes and returns the key groups that are neither required nor in {@code retained}. */
  List<DetachedKeyGroup> takeUnneeded(BitSet retained) {
    var unneeded = (BitSet) loaded.clone();
    unneeded.andNot(retained);
    unneeded.andNot(required);
    return takeKeyGroups(unneeded);
  }

  private List<DetachedKeyGroup> takeKeyGroups(BitSet keyGroups) {
    loaded.andNot(keyGroups);
    return keyGroups.stream().mapToObj(keyGroup -> requireNonNull(held.remove(keyGroup))).toList();
  }
}
