package io.keyflow.coordinator.rejected;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.RejectedCatalog;
import io.keyflow.protocol.rejected.RemovedLines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The files of rejected records as of one version of the catalog. The catalog alone decides which
 * records remain, so a file that a deposed leader writes again brings none back.
 */
record RemainingFiles(
    RejectedCatalog catalog, List<RejectedFile> files, List<RejectedFile> removedFiles) {
  static RemainingFiles readFiles(
      CheckpointStore store, ControlObjects objects, ClusterMetadata metadata) throws IOException {
    return applyCatalog(objects.readCatalog(metadata), RejectedFile.listFiles(store, metadata));
  }

  /** Omits only the removals that the store shows to have committed. */
  static RemainingFiles readFilesWithoutLog(
      CheckpointStore store, ControlObjects objects, String clusterId) throws IOException {
    return applyCatalog(
        objects.readCommittedCatalog(clusterId), RejectedFile.listAllFiles(store, clusterId));
  }

  private static RemainingFiles applyCatalog(RejectedCatalog catalog, List<RejectedFile> files) {
    var result = new RemainingFiles(catalog, new ArrayList<>(), new ArrayList<>());
    for (RejectedFile file : files) {
      (isRemoved(result.catalog, file) ? result.removedFiles : result.files).add(file);
    }
    return result;
  }

  static boolean isRemoved(RejectedCatalog catalog, RejectedFile file) {
    return file.checkpointId() <= catalog.getCoveredCheckpointIdsOrDefault(file.sink(), -1)
        && !catalog.containsFiles(file.name());
  }

  RemovedLines getRemovedLines(RejectedFile file) {
    return catalog.getFilesOrDefault(file.name(), RemovedLines.getDefaultInstance());
  }

  BitSet copyRemovedIndexes(RejectedFile file) {
    return BitSet.valueOf(getRemovedLines(file).getLineIndexes().toByteArray());
  }

  /** Returns whether every removed line of {@code file} is blank. */
  boolean isCompacted(RejectedFile file) {
    RemovedLines removed = getRemovedLines(file);
    return removed.getLineIndexes().isEmpty()
        || removed.getCompactedSizeBytes() == file.sizeBytes();
  }
}
