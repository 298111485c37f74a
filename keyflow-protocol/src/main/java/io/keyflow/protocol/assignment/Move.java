package io.keyflow.protocol.assignment;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What passes from one worker to another in a handoff.
 *
 * @param movesResubmissions whether the reading of resubmitted records moves, which is the first
 *     worker's
 */
public record Move(
    WorkerDescriptor sender,
    WorkerDescriptor receiver,
    BitSet keyGroups,
    List<SplitId> splits,
    boolean movesResubmissions) {
  /**
   * Returns the moves from one assignment to another, in time linear in the workers and in what
   * moves. A new split has no sender, and so no move.
   */
  public static List<Move> listMoves(Assignment previous, Assignment target) {
    List<Share> losses = listDifferences(previous, target);
    var senderByKeyGroup = new WorkerDescriptor[KeyGroups.COUNT];
    Map<SplitId, WorkerDescriptor> senderBySplit = new HashMap<>();
    for (Share loss : losses) {
      loss.keyGroups.stream().forEach(keyGroup -> senderByKeyGroup[keyGroup] = loss.worker);
      loss.splits.forEach(split -> senderBySplit.put(split, loss.worker));
    }
    List<Move> moves = new ArrayList<>();
    for (Share gain : listDifferences(target, previous)) {
      Map<WorkerDescriptor, Move> movesBySender = new TreeMap<>(AssignmentUpdates.WORKER_ORDER);
      Function<WorkerDescriptor, Move> createMove =
          sender ->
              new Move(
                  sender,
                  gain.worker,
                  new BitSet(),
                  new ArrayList<>(),
                  gain.hasResubmissions && isFirstWorker(previous, sender));
      if (gain.hasResubmissions) {
        movesBySender.computeIfAbsent(previous.getWorkers(0).getWorker(), createMove);
      }
      for (int keyGroup : gain.keyGroups.stream().toArray()) {
        movesBySender
            .computeIfAbsent(senderByKeyGroup[keyGroup], createMove)
            .keyGroups
            .set(keyGroup);
      }
      for (SplitId split : gain.splits) {
        WorkerDescriptor sender = senderBySplit.get(split);
        if (sender != null) {
          movesBySender.computeIfAbsent(sender, createMove).splits.add(split);
        }
      }
      moves.addAll(movesBySender.values());
    }
    return moves;
  }

  /** Returns whether any input position moves. */
  public boolean hasInput() {
    return movesResubmissions || !splits.isEmpty();
  }

  private record Share(
      WorkerDescriptor worker, BitSet keyGroups, List<SplitId> splits, boolean hasResubmissions) {}

  /** Returns what each worker has in {@code first} but not in {@code second}, unless nothing. */
  private static List<Share> listDifferences(Assignment first, Assignment second) {
    Map<Long, WorkerAssignment> others = AssignmentUpdates.indexByIncarnation(second);
    List<Share> shares = new ArrayList<>();
    for (WorkerAssignment member : first.getWorkersList()) {
      WorkerDescriptor worker = member.getWorker();
      WorkerAssignment other =
          others.getOrDefault(worker.getIncarnation(), WorkerAssignment.getDefaultInstance());
      boolean hasResubmissions = isFirstWorker(first, worker) && !isFirstWorker(second, worker);
      if (hasResubmissions || !member.equals(other)) {
        BitSet keyGroups = KeyGroupSets.decode(member.getKeyGroups());
        keyGroups.andNot(KeyGroupSets.decode(other.getKeyGroups()));
        List<SplitId> splits = new ArrayList<>(member.getSplitsList());
        splits.removeAll(new HashSet<>(other.getSplitsList()));
        shares.add(new Share(worker, keyGroups, splits, hasResubmissions));
      }
    }
    return shares;
  }

  private static boolean isFirstWorker(Assignment assignment, WorkerDescriptor worker) {
    return assignment.getWorkers(0).getWorker().getIncarnation() == worker.getIncarnation();
  }
}
