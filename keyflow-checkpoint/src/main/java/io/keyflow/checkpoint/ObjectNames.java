package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names of a cluster's objects in the checkpoint store.
 *
 * <p>Invariants: no two writers use the same name, and a listing is ordered by checkpoint ID.
 */
public final class ObjectNames {
  /** The prefix of every cluster's checkpoint objects and manifests. */
  public static final String ROOT_PREFIX = "checkpoints/";

  /** The prefix of the empty objects by which workers prove their store. */
  public static final String PROBE_PREFIX = "probes/";

  private static final Pattern FILE_NAME =
      Pattern.compile(
          "([0-9]{12,18})-([0-9]{1,18})(?:\\.(?:manifest|snapshot)|-[0-9a-f]{16}\\.(?:data|log))");

  private static final Pattern CANCELLATION_NAME =
      Pattern.compile("(.*/)cancelled-([0-9]{1,18})-([0-9]{1,18})");

  private static final BinaryOperator<String> SELECT_LATER_WRITER =
      BinaryOperator.maxBy(Comparator.comparingLong(name -> parseAttempt(name).orElse(0)));

  private ObjectNames() {}

  /** Returns the prefix of all checkpoint objects and manifests of {@code clusterId}. */
  public static String getClusterPrefix(String clusterId) {
    return ROOT_PREFIX + clusterId + "/";
  }

  /** Returns the prefix of the manifest and the objects that one checkpoint writes. */
  public static String getCheckpointPrefix(String clusterId, long checkpointId) {
    return getClusterPrefix(clusterId) + String.format(Locale.ROOT, "%012d-", checkpointId);
  }

  public static String getProbeName(String clusterId, long incarnation) {
    return PROBE_PREFIX + String.format(Locale.ROOT, "%s-%016x", clusterId, incarnation);
  }

  public static String getManifestName(String clusterId, long checkpointId, long attempt) {
    return getClusterPrefix(clusterId)
        + String.format(Locale.ROOT, "%012d-%d.manifest", checkpointId, attempt);
  }

  /** Returns the name of the manifest of a snapshot that compacts the checkpoint log. */
  public static String getSnapshotName(String clusterId, long checkpointId, long attempt) {
    return getCheckpointPrefix(clusterId, checkpointId) + attempt + ".snapshot";
  }

  /** Returns the name of a writer's object in an entry of the checkpoint log. */
  public static String getLogObjectName(
      String clusterId, long checkpointId, long attempt, long incarnation) {
    return getCheckpointPrefix(clusterId, checkpointId)
        + String.format(Locale.ROOT, "%d-%016x.log", attempt, incarnation);
  }

  /**
   * Returns the name of an empty object which states that no checkpoint after {@code durableId}, up
   * to {@code lastId}, has completed or ever will.
   */
  public static String getCancellationName(String clusterId, long durableId, long lastId) {
    return getClusterPrefix(clusterId) + "cancelled-" + durableId + "-" + lastId;
  }

  /** Returns the manifests among {@code names} by ID, except those that one of them cancels. */
  public static NavigableMap<Long, String> indexManifests(List<String> names) {
    NavigableMap<Long, String> namesById = new TreeMap<>();
    for (String name : names) {
      parseManifestId(name).ifPresent(id -> namesById.merge(id, name, SELECT_LATER_WRITER));
    }
    for (String name : names) {
      Matcher cancellation = CANCELLATION_NAME.matcher(name);
      if (cancellation.matches()) {
        String prefix = requireNonNull(cancellation.group(1));
        long durableId = Long.parseLong(requireNonNull(cancellation.group(2)));
        long lastId = Long.parseLong(requireNonNull(cancellation.group(3)));
        namesById
            .subMap(durableId, false, Math.max(durableId, lastId), true)
            .values()
            .removeIf(manifestName -> manifestName.startsWith(prefix));
      }
    }
    return namesById;
  }

  static boolean isLogObject(String name) {
    return name.endsWith(".log");
  }

  public static String getObjectName(
      String clusterId, long checkpointId, long attempt, long incarnation) {
    return getClusterPrefix(clusterId)
        + String.format(Locale.ROOT, "%012d-%d-%016x.data", checkpointId, attempt, incarnation);
  }

  /** Returns the checkpoint ID in {@code name}, or empty unless it is a manifest of any cluster. */
  public static OptionalLong parseManifestId(String name) {
    String[] segments = name.split("/", -1);
    return segments.length == 3 && name.endsWith(".manifest")
        ? parseCheckpointId(segments[1], name)
        : OptionalLong.empty();
  }

  /**
   * Returns the checkpoint ID in {@code name}, or empty unless it is an object or manifest of
   * {@code clusterId}.
   */
  public static OptionalLong parseCheckpointId(String clusterId, String name) {
    String prefix = getClusterPrefix(clusterId);
    if (!name.startsWith(prefix)) {
      return OptionalLong.empty();
    }
    Matcher matcher = FILE_NAME.matcher(name.substring(prefix.length()));
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(requireNonNull(matcher.group(1))))
        : OptionalLong.empty();
  }

  /**
   * Returns the cluster's directory in {@code name}, which must start with {@link #ROOT_PREFIX}.
   */
  public static String parseClusterId(String name) {
    return name.substring(ROOT_PREFIX.length()).split("/", 2)[0];
  }

  /** Returns the attempt in {@code name}, or empty unless it is an object or a manifest. */
  public static OptionalLong parseAttempt(String name) {
    Matcher matcher = FILE_NAME.matcher(name.substring(name.lastIndexOf('/') + 1));
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(requireNonNull(matcher.group(2))))
        : OptionalLong.empty();
  }
}
