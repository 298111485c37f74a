package io.keyflow.state.store;

import io.keyflow.state.table.KeyGroup;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key groups that a store holds.
 *
 * <p>Thread ownership: the store's writer, except that any thread may call {@link #findGroup}.
 */
final class KeyGroupDirectory {
  /** An {@code AtomicReferenceArray} would add a cast, and so a cache miss, to every record. */
  private static final VarHandle GROUP = MethodHandles.arrayElementVarHandle(KeyGroup[].class);

  private final @Nullable KeyGroup[] groups;
  private final BitSet ids = new BitSet();

  KeyGroupDirectory(int keyGroupCount) {
    groups = new KeyGroup[keyGroupCount];
  }

  @Nullable KeyGroup findGroup(int id) {
    return (KeyGroup) GROUP.getAcquire(groups, id);
  }

  KeyGroup getGroup(int id) {
    KeyGroup group = groups[id];
    if (group == null) {
      throw new IllegalStateException("The store does not hold key group " + id);
    }
    return group;
  }

  /** Returns the key group with the lowest ID that is at least {@code minId}, if any. */
  @Nullable KeyGroup findNextGroup(int minId) {
    int id = ids.nextSetBit(minId);
    return id < 0 ? null : getGroup(id);
  }

  int getGroupCount() {
    return ids.cardinality();
  }

  /** Returns the key group that follows {@code id} cyclically. There must be one. */
  KeyGroup getGroupAfter(int id) {
    int nextId = ids.nextSetBit(id + 1);
    return getGroup(nextId < 0 ? ids.nextSetBit(0) : nextId);
  }

  List<KeyGroup> listGroups() {
    var list = new ArrayList<KeyGroup>(ids.cardinality());
    for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
      list.add(getGroup(id));
    }
    return list;
  }

  void addGroup(KeyGroup group) {
    ids.set(group.getId());
    GROUP.setVolatile(groups, group.getId(), group);
  }

  void removeGroup(KeyGroup group) {
    ids.clear(group.getId());
    GROUP.setVolatile(groups, group.getId(), (KeyGroup) null);
  }
}
