package io.keyflow.worker.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.dataflow.JobStages;
import java.util.ArrayList;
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

  static List<StageLoad> createForStages(JobStages job) {
    return job.getCode().graph().stages().stream().map(_ -> new StageLoad()).toList();
  }

  boolean isLoaded(BitSet keyGroups) {
    var missing = (BitSet) keyGroups.clone();
    missing.andNot(loaded);
    return missing.isEmpty();
  }

  /**
   * Selects about {@code count} of {@code candidates} that are neither loaded nor loading, and
   * marks them as loading.
   */
  BitSet startBatch(BitSet candidates, int count) {
    var pending = (BitSet) candidates.clone();
    pending.andNot(loaded);
    pending.andNot(loading);
    BitSet batch = pending;
    if (pending.cardinality() > count + count / 2) {
      int end = pending.stream().skip(count).findFirst().orElseThrow();
      int alignedEnd = end - end % CheckpointObjectWriter.KEY_GROUPS_PER_RANGE;
      batch = pending.get(0, alignedEnd > pending.nextSetBit(0) ? alignedEnd : end);
    }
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

  /** Holds {@code copies}, and returns those that are already loaded or loading. */
  List<DetachedKeyGroup> addCopies(List<DetachedKeyGroup> copies) {
    List<DetachedKeyGroup> duplicates = new ArrayList<>();
    for (DetachedKeyGroup copy : copies) {
      if (loading.get(copy.getKeyGroup()) || loaded.get(copy.getKeyGroup())) {
        duplicates.add(copy);
      } else {
        held.put(copy.getKeyGroup(), copy);
        loaded.set(copy.getKeyGroup());
      }
    }
    return duplicates;
  }

  List<DetachedKeyGroup> takeAll() {
    return takeKeyGroups((BitSet) loaded.clone());
  }

  /** Removes and returns those of {@code keyGroups} that are loaded. */
  List<DetachedKeyGroup> takeLoaded(BitSet keyGroups) {
    var selected = (BitSet) keyGroups.clone();
    selected.and(loaded);
    return takeKeyGroups(selected);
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
