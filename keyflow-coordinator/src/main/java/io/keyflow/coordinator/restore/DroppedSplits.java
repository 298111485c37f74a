package io.keyflow.coordinator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.DamagedObjects;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The splits that were read, and that restores have dropped. They leave no position, but their held
 * and rejected events remain. An object keeps this, because it must survive a lost log and move
 * with a savepoint. Immutable.
 *
 * @param lastCheckpointId that of the latest such restore, or 0 if there is none
 */
public record DroppedSplits(long lastCheckpointId, Set<String> identities) {
  public static final DroppedSplits NONE = new DroppedSplits(0, Set.of());
  public static final String SAVEPOINT_PREFIX = "dropped-";

  private static final String LOST_END_PREFIX = "end of ";
  private static final String COPY_PREFIX = "copy of ";

  /** Returns the entry for the lost end of a split with that identity. */
  static String identifyLostEnd(String identity) {
    return LOST_END_PREFIX + identity;
  }

  /**
   * Returns the entry which states that the job may read a copy of the split with that identity.
   */
  static String identifyCopy(String identity) {
    return COPY_PREFIX + identity;
  }

  public static String getClusterPrefix(String clusterId) {
    return "replays/" + clusterId + "/" + SAVEPOINT_PREFIX;
  }

  /** A damaged object contributes only its name, so that it prevents no restore. Blocks. */
  public static DroppedSplits readObjects(CheckpointStore store, String prefix) throws IOException {
    long lastId = 0;
    Set<String> identities = new TreeSet<>();
    for (long id : listCheckpointIds(store, prefix)) {
      lastId = Math.max(lastId, id);
      String name = prefix + id;
      var _ =
          DamagedObjects.findDamage(
              store,
              name,
              () -> new String(store.readObject(name), UTF_8).lines().forEach(identities::add));
    }
    return new DroppedSplits(lastId, identities);
  }

  public DroppedSplits mergeWith(DroppedSplits other) {
    Set<String> union = new TreeSet<>(identities);
    union.addAll(other.identities);
    return new DroppedSplits(Math.max(lastCheckpointId, other.lastCheckpointId), union);
  }

  /** Returns these splits and those that the restore of {@code checkpointId} drops. */
  DroppedSplits addIdentities(long checkpointId, Set<String> added) {
    return added.isEmpty() ? this : mergeWith(new DroppedSplits(checkpointId, added));
  }

  /** Returns whether some splits are known, and all have one of the {@code expected} identities. */
  boolean hasOnlyIdentities(Set<String> expected) {
    return !identities.isEmpty()
        && identities.stream()
            .allMatch(entry -> entry.startsWith(COPY_PREFIX) || expected.contains(entry));
  }

  /** Returns whether the job may read a copy of a split. An empty {@code identity} matches all. */
  boolean mayReadCopy(String identity) {
    return identity.isEmpty()
        ? identities.stream().anyMatch(entry -> entry.startsWith(COPY_PREFIX))
        : identities.contains(identifyCopy(identity));
  }

  /** Replaces the objects with {@code prefix}, all of which this must include. Blocks. */
  public void writeObject(CheckpointStore store, String prefix) throws IOException {
    if (lastCheckpointId == 0) {
      return;
    }
    store.writeObject(prefix + lastCheckpointId, String.join("\n", identities).getBytes(UTF_8));
    for (long id : listCheckpointIds(store, prefix)) {
      if (id < lastCheckpointId) {
        store.deleteObject(prefix + id);
      }
    }
  }

  private static List<Long> listCheckpointIds(CheckpointStore store, String prefix)
      throws IOException {
    return store.listAllObjects(prefix).stream()
        .map(object -> object.name().substring(prefix.length()))
        .filter(suffix -> suffix.matches("[1-9][0-9]{0,17}"))
        .map(Long::valueOf)
        .toList();
  }
}
