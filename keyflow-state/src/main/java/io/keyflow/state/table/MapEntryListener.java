package io.keyflow.state.table;

/** Learns of each change of a key group's map entries, on the writer's thread in its section. */
public interface MapEntryListener {
  /** Follows a creation or an update of {@code entry}, and precedes its removal. */
  void onChange(long entry, boolean isRemoval);
}
