package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.CachedKeyGroups;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Gives joining workers the vacated key groups that their disks have (K12). */
final class CachedShares {
  /** {@code share} is the part of {@code cached} that the worker gets. */
  private record Claim(WorkerDescriptor worker, long checkpointId, BitSet cached, BitSet share) {}

  private CachedShares() {}

  /**
   * Returns {@code current} with a share for each joining worker that has cached vacated key
   * groups, or empty if there is none. What no disk has stays with the worker that has left.
   *
   * @param cachesByWorker by incarnation
   */
  static Optional<Assignment> claimShares(
      int keyGroupCount,
      Assignment current,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<Long, CachedKeyGroups> cachesByWorker) {
    Map<Long, WorkerAssignment> vacated = AssignmentUpdates.indexByIncarnation(current);
    Assignment.Builder result = Assignment.newBuilder();
    var unclaimed = new BitSet();
    unclaimed.set(0, keyGroupCount);
    List<Claim> claims = new ArrayList<>();
    for (WorkerDescriptor worker : workers) {
      WorkerAssignment share = vacated.remove(worker.getIncarnation());
      CachedKeyGroups cache = cachesByWorker.get(worker.getIncarnation());
      if (share != null) {
        result.addWorkers(share);
        unclaimed.andNot(KeyGroupSets.decode(share.getKeyGroups()));
      } else if (cache != null) {
        BitSet cached = KeyGroupSets.decode(cache.getKeyGroups());
        claims.add(new Claim(worker, cache.getCheckpointId(), cached, new BitSet()));
      }
    }
    claims.sort(
        Comparator.comparingLong(Claim::checkpointId)
            .reversed()
            .thenComparing(Claim::worker, AssignmentUpdates.WORKER_ORDER));
    divideKeyGroups(claims, unclaimed, Math.ceilDiv(keyGroupCount, Math.max(1, workers.size())));
    claims.removeIf(claim -> claim.share().isEmpty());
    if (claims.isEmpty()) {
      return Optional.empty();
    }
    List<WorkerAssignment.Builder> shares =
        claims.stream()
            .map(
                claim ->
                    WorkerAssignment.newBuilder()
                        .setWorker(claim.worker())
                        .setKeyGroups(KeyGroupSets.encode(claim.share())))
            .toList();
    Set<SplitId> knownSplits = new HashSet<>(splits);
    for (WorkerAssignment former : current.getWorkersList()) {
      if (!vacated.containsKey(former.getWorker().getIncarnation())) {
        continue;
      }
      BitSet keyGroups = KeyGroupSets.decode(former.getKeyGroups());
      for (int index = 0; index < claims.size(); index++) {
        // A share was balanced together with its splits.
        if (claims.get(index).share().equals(keyGroups)) {
          shares
              .get(index)
              .addAllSplits(former.getSplitsList().stream().filter(knownSplits::contains).toList());
        }
      }
      keyGroups.and(unclaimed);
      if (!keyGroups.isEmpty()) {
        result.addWorkers(former.toBuilder().setKeyGroups(KeyGroupSets.encode(keyGroups)));
      }
    }
    shares.forEach(result::addWorkers);
    return Optional.of(result.build());
  }

  /**
   * Several disks have a key group if it has moved. It then goes to the most recent of those whose
   * workers have fewer than {@code evenCount}, and otherwise to the most recent of all.
   */
  private static void divideKeyGroups(List<Claim> claims, BitSet unclaimed, int evenCount) {
    var seen = new BitSet();
    var contested = new BitSet();
    for (Claim claim : claims) {
      var repeated = (BitSet) claim.cached().clone();
      repeated.and(seen);
      contested.or(repeated);
      seen.or(claim.cached());
    }
    for (Claim claim : claims) {
      var exclusive = (BitSet) claim.cached().clone();
      exclusive.andNot(contested);
      takeKeyGroups(claim, exclusive, unclaimed, Integer.MAX_VALUE);
    }
    claims.forEach(claim -> takeKeyGroups(claim, claim.cached(), unclaimed, evenCount));
    claims.forEach(claim -> takeKeyGroups(claim, claim.cached(), unclaimed, Integer.MAX_VALUE));
  }

  private static void takeKeyGroups(
      Claim claim, BitSet candidates, BitSet unclaimed, int maxShareCount) {
    candidates.stream()
        .filter(unclaimed::get)
        .limit(Math.max(0, maxShareCount - claim.share().cardinality()))
        .forEach(claim.share()::set);
    unclaimed.andNot(claim.share());
  }
}
