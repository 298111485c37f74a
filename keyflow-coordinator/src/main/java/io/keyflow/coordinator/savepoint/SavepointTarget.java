package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Checks the location of a new savepoint. A refusal changes nothing. Every method blocks. */
public record SavepointTarget(
    CheckpointStore clusterStore, Function<String, CheckpointStore> storeFactory) {
  /** The directories of a checkpoint store whose content a cluster interprets or deletes. */
  private static final Set<String> RESERVED_DIRECTORIES =
      Set.of(
          "checkpoints", "segments", "jobs", "owners", "probes", "rejected", "replays", ".uploads");

  public void checkTarget(CheckpointStore target, String uri) throws IOException {
    List<String> segments = List.of(resolveLocation(target).split("/", -1));
    for (int index = 1; index < segments.size(); index++) {
      String parent = String.join("/", segments.subList(0, index));
      String name = segments.get(index);
      if ((RESERVED_DIRECTORIES.contains(name) && isCheckpointStore(parent))
          || (name.equals("raft") && Files.exists(Path.of(parent, "raft.lock")))) {
        throw new IOException(
            "%s is within %s/%s, which a cluster manages. Give the savepoint a location outside it."
                .formatted(uri, parent, name));
      }
    }
    if (hasObjects(target, "")) {
      throw new IOException("%s is not empty. Give each savepoint a new location.".formatted(uri));
    }
    String probeName = "write-probe";
    target.writeObject(probeName, new byte[0]);
    target.deleteObject(probeName);
  }

  /** An owner record also identifies another cluster's store, and another mount of this one. */
  private boolean isCheckpointStore(String location) throws IOException {
    if (location.equals(resolveLocation(clusterStore))) {
      return true;
    }
    try (CheckpointStore candidate = storeFactory.apply(location)) {
      return hasObjects(candidate, "owners/");
    } catch (IOException | IllegalArgumentException _) {
      return false; // The savepoint needs no permission outside its own location.
    }
  }

  private static boolean hasObjects(CheckpointStore store, String prefix) throws IOException {
    CheckpointStore.ObjectPage page = store.listObjects(prefix, null);
    return !page.objects().isEmpty() || page.nextPageToken() != null;
  }

  /** Returns a path without symbolic links, or a URI, without a final slash. */
  private static String resolveLocation(CheckpointStore store) throws IOException {
    String location = store.toString();
    return location.startsWith("/")
        ? new File(location).getCanonicalPath()
        : location.replaceAll("/+$", "");
  }
}
