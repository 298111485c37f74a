package io.keyflow.protocol.assignment;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The slot of each worker of an assignment, from which workers derive their shuffle connections. A
 * worker keeps its slot when others leave, so that a recovery keeps those connections. Immutable.
 */
public final class Grid {
  private final int[] slotByWorker;
  private final int slotCount;

  /** Reads the slots. In an assignment without them, each worker's slot is its index. */
  public Grid(Assignment assignment) {
    int storedSlotCount =
        assignment.getWorkersCount() == 0 ? 0 : assignment.getWorkers(0).getGridSlotCount();
    slotCount = storedSlotCount == 0 ? assignment.getWorkersCount() : storedSlotCount;
    slotByWorker = new int[assignment.getWorkersCount()];
    for (int index = 0; index < slotByWorker.length; index++) {
      slotByWorker[index] =
          storedSlotCount == 0 ? index : assignment.getWorkers(index).getGridSlot();
    }
  }

  /**
   * Returns {@code next} with the slots of {@code current}, and the lowest vacant ones for new
   * workers. All slots are assigned anew once half of them would be vacant.
   */
  public static Assignment assignSlots(Assignment current, Assignment next) {
    var grid = new Grid(current);
    Map<Long, Integer> previousSlots = new HashMap<>();
    int slotCount = next.getWorkersCount();
    if (2 * slotCount > grid.slotCount) {
      slotCount = Math.max(slotCount, grid.slotCount);
      for (int index = 0; index < current.getWorkersCount(); index++) {
        previousSlots.put(getIncarnation(current.getWorkers(index)), grid.getSlot(index));
      }
    }
    var occupiedSlots = new BitSet();
    for (WorkerAssignment worker : next.getWorkersList()) {
      Integer slot = previousSlots.get(getIncarnation(worker));
      if (slot != null) {
        occupiedSlots.set(slot);
      }
    }
    Assignment.Builder result = next.toBuilder().clearWorkers();
    for (WorkerAssignment worker : next.getWorkersList()) {
      int slot = previousSlots.getOrDefault(getIncarnation(worker), occupiedSlots.nextClearBit(0));
      occupiedSlots.set(slot);
      // Only the first entry has the count, so that a join does not change every entry.
      result.addWorkers(
          worker.toBuilder()
              .setGridSlot(slot)
              .setGridSlotCount(result.getWorkersCount() == 0 ? slotCount : 0));
    }
    return result.build();
  }

  /** Returns the number of slots, vacant ones included. */
  public int getSlotCount() {
    return slotCount;
  }

  public int getSlot(int workerIndex) {
    return slotByWorker[workerIndex];
  }

  private static long getIncarnation(WorkerAssignment worker) {
    return worker.getWorker().getIncarnation();
  }
}
