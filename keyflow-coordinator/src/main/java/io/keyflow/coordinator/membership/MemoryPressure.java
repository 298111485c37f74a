package io.keyflow.coordinator.membership;

import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.util.Collection;

/** Predicts whether a member of a new attempt will pause the input for its memory (L9). */
public final class MemoryPressure {
  /** Below the share at which a worker pauses the input, because sizes are reported late. */
  private static final double NEARLY_FULL_CAPACITY_SHARE = 0.8;

  private MemoryPressure() {}

  /** Returns whether the latest reported state of any of {@code members} is near its capacity. */
  public static boolean hasNearlyFullMember(Collection<WorkerSession> members) {
    return members.stream()
        .anyMatch(
            member ->
                isNearlyFull(
                    member.getStatistics().getStateBytes(),
                    (double) member.getStateCapacityBytes()));
  }

  /** {@code durable} describes the state of members that have restarted or are still restoring. */
  public static boolean mayPauseInput(
      Collection<WorkerSession> members, CompletedCheckpoint durable) {
    var capacities =
        members.stream().mapToDouble(WorkerSession::getStateCapacityBytes).summaryStatistics();
    return hasNearlyFullMember(members)
        || durable.getHasNearlyFullMember()
        || (capacities.getMin() > 0 && isNearlyFull(durable.getStateBytes(), capacities.getSum()));
  }

  private static boolean isNearlyFull(long stateBytes, double capacityBytes) {
    return capacityBytes > 0 && stateBytes >= NEARLY_FULL_CAPACITY_SHARE * capacityBytes;
  }
}
