package io.keyflow.worker.shuffle;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * The part of one worker's {@link EpochChannels} that depends only on the assignment, and takes
 * time in proportion to the cluster's size. It can be built before the epoch starts. Immutable.
 */
public final class WorkerRoutes {
  private final Assignment assignment;
  private final int workerIndex;
  private final Topology topology;
  private final List<short[]> hopTables = new ArrayList<>();
  private final short[] taskTable;
  private final Set<Long> memberIncarnations;

  /** {@code workerIndex} is this worker's index in {@code assignment}. */
  public WorkerRoutes(Assignment assignment, int workerIndex, ShuffleConfig config) {
    this.assignment = assignment;
    this.workerIndex = workerIndex;
    var routes = new Routes(assignment, config);
    topology = routes.getTopology();
    for (int hop = 0; hop < topology.getHopCount(); hop++) {
      hopTables.add(routes.createHopTable(hop, workerIndex));
    }
    taskTable =
        routes.createTaskTable(
            workerIndex, assignment.getWorkers(workerIndex).getWorker().getKeyedTaskCount());
    memberIncarnations = AssignmentUpdates.indexByIncarnation(assignment).keySet();
  }

  public Assignment getAssignment() {
    return assignment;
  }

  public int getWorkerIndex() {
    return workerIndex;
  }

  public Set<Long> getMemberIncarnations() {
    return memberIncarnations;
  }

  Topology getTopology() {
    return topology;
  }

  short[] getHopTable(int hop) {
    return hopTables.get(hop);
  }

  short[] getTaskTable() {
    return taskTable;
  }

  /** Returns the workers to which this one has a link. */
  List<WorkerDescriptor> listPeers() {
    var indexes = new BitSet();
    for (int hop = 0; hop < topology.getHopCount(); hop++) {
      for (int receiver : topology.listReceivers(hop, workerIndex)) {
        indexes.set(receiver);
      }
      for (int sender : topology.listSenders(hop, workerIndex)) {
        indexes.set(sender);
      }
    }
    indexes.clear(workerIndex);
    return indexes.stream().mapToObj(index -> assignment.getWorkers(index).getWorker()).toList();
  }
}
