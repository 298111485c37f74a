package io.keyflow.coordinator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.DamagedObjects;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
  private static final Pattern NAME_SUFFIX =
      Pattern.compile("([1-9][0-9]{0,17})(?:-[0-9a-f]{16})?");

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
    for (CheckpointStore.ObjectInfo object : store.listAllObjects(prefix)) {
      String name = object.name();
      Matcher suffix = NAME_SUFFIX.matcher(name.substring(prefix.length()));
      if (!suffix.matches()) {
        continue;
      }
      lastId = Math.max(lastId, Long.parseLong(requireNonNull(suffix.group(1))));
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

  /**
   * Adds these splits to the objects with {@code prefix}. No object is deleted, and one name has
   * the content's digest, so a deposed leader removes no split. Release 0.3.0 reads only the other
   * name. Blocks.
   */
  public void writeObject(CheckpointStore store, String prefix) throws IOException {
    DroppedSplits stored = readObjects(store, prefix);
    DroppedSplits union = mergeWith(stored);
    if (union.equals(stored)) {
      return;
    }
    String name = prefix + union.lastCheckpointId;
    byte[] content = String.join("\n", union.identities).getBytes(UTF_8);
    long digest = UUID.nameUUIDFromBytes(content).getLeastSignificantBits();
    store.writeObject(name + "-" + HexFormat.of().toHexDigits(digest), content);
    store.writeObject(name, content);
  }
}
