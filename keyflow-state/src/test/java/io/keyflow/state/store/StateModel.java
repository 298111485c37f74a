package io.keyflow.state.store;

import io.keyflow.state.DetachedKeyGroup;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The expected contents of all key groups. */
record StateModel(Map<String, VersionedKey> keys, Set<StoredTimer> timers, long sourceTime) {
  record VersionedKey(KeyModel state, long version, long timestamp) {}

  /** Copies the collections, without the keys that have expired. */
  StateModel {
    keys = new TreeMap<>(keys);
    keys.values().removeIf(key -> key.timestamp + TestStore.TTL_MILLIS <= sourceTime);
    timers = new HashSet<>(timers);
  }

  StateModel createCopy() {
    return new StateModel(keys, timers, sourceTime);
  }

  StateModel filterKeys(Predicate<String> filter) {
    StateModel copy = createCopy();
    copy.keys.keySet().removeIf(filter.negate());
    copy.timers.removeIf(timer -> !filter.test(timer.key()));
    return copy;
  }

  static StateModel readKeyGroup(
      StoreFactory factory, DetachedKeyGroup group, TestSegments segments, long sourceTime) {
    var keys = new TreeMap<String, VersionedKey>();
    var timers = new HashSet<StoredTimer>();
    factory.visitContents(
        group,
        segments::readSegment,
        key ->
            keys.put(
                key.key(),
                new VersionedKey(
                    KeyModel.decodeSlots(key.elementsBySlot()::get),
                    key.version(),
                    key.timestamp())),
        timers::add,
        _ -> {});
    return new StateModel(keys, timers, sourceTime);
  }
}
