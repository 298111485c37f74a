package io.keyflow.coordinator.restore;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Where a restored state continues to read.
 *
 * @param original the state's own positions
 * @param movedPositions describes each position that the operator has replaced by another
 * @param replacedIdentities those of the splits that were read, and that other splits replace
 */
record InputPlan(
    InputRepair repair,
    InputPosition original,
    List<String> movedPositions,
    Set<String> replacedIdentities) {
  /** Returns the restored manifest, with the positions at which reading continues. */
  Manifest getManifest() {
    return repair.manifest();
  }

  /** Returns whether the job may omit input that follows the restored state. */
  boolean mayOmitInput() {
    return !repair.skippedInput().isEmpty() || !movedPositions.isEmpty();
  }

  /** Returns the identities of the splits that {@code input} has read, and that lose their data. */
  Set<String> listDroppedIdentities(InputPosition input) {
    Set<String> identities = new HashSet<>(repair.listDroppedIdentities(input));
    identities.addAll(replacedIdentities);
    return identities;
  }

  InputPlan withRepair(InputRepair newRepair) {
    return new InputPlan(newRepair, original, movedPositions, replacedIdentities);
  }
}
