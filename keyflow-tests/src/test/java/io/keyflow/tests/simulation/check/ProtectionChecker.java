package io.keyflow.tests.simulation.check;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks that within an attempt only a failed backup connection lowers the protection of a key
 * group or of a worker's output, as long as the workers could provide it (M7).
 */
final class ProtectionChecker {
  /** How many lost machines a part survives, and whether it survives the loss of its owner. */
  private record Level(long machineCount, boolean survivesOwner) implements Comparable<Level> {
    @Override
    public int compareTo(Level other) {
      return Comparator.comparingLong(Level::machineCount)
          .thenComparing(Level::survivesOwner)
          .compare(this, other);
    }
  }

  /** A handoff proceeds without a holder that has failed, or has made no progress for 15 s. */
  private static final long INTERRUPTION_EFFECT_NANOS = Duration.ofSeconds(20).toNanos();

  /** Less than the state of any simulated worker. */
  private static final long MIN_HOLDER_CAPACITY_BYTES = 1024;

  private record Protection(WorkerDescriptor owner, Level level) {}

  private final EventQueue events;
  private final int backupCount;
  private final Map<Long, WorkerDescriptor> workers = new HashMap<>();
  private final Map<String, Long> interruptionNanosByOwner = new HashMap<>();
  private final Map<String, Protection> protectionByPart = new HashMap<>();

  ProtectionChecker(EventQueue events, int backupCount) {
    this.backupCount = Math.max(1, backupCount);
    this.events = events;
  }

  void recordInterruption(String owner) {
    interruptionNanosByOwner.put(owner, events.getNowNanos());
  }

  void recordAssignment(Assignment assignment) {
    assignment
        .getWorkersList()
        .forEach(share -> workers.put(share.getWorker().getIncarnation(), share.getWorker()));
  }

  void recordAttempt() {
    protectionByPart.clear();
  }

  /** Returns whether a key group has changed its owner and has kept a backup. */
  boolean checkCheckpoint(ReplicatedCheckpoint checkpoint, Assignment assignment) {
    List<WorkerDescriptor> possibleHolders =
        assignment.getWorkersList().stream()
            .map(WorkerAssignment::getWorker)
            .filter(ProtectionChecker::hasRoomForACopy)
            .toList();
    Set<Long> participants =
        checkpoint.getHoldingsList().stream()
            .map(Holding::getIncarnation)
            .collect(Collectors.toSet());
    // A worker that has left and joined again has no output from before.
    Map<String, Protection> previousByPart = Map.copyOf(protectionByPart);
    protectionByPart.clear();
    boolean hasInheritedBackup = false;
    for (Holding holding : checkpoint.getHoldingsList()) {
      WorkerDescriptor owner = workers.get(holding.getIncarnation());
      Level possibleLevel = computeLevel(owner, possibleHolders);
      for (Map.Entry<String, List<WorkerDescriptor>> part :
          indexHolders(holding, participants).entrySet()) {
        var current = new Protection(owner, computeLevel(owner, part.getValue()));
        protectionByPart.put(part.getKey(), current);
        Protection previous = previousByPart.get(part.getKey());
        if (previous != null) {
          events.checkInvariant(
              current.level().compareTo(previous.level()) >= 0
                  || current.level().compareTo(possibleLevel) >= 0
                  || isInterrupted(previous.owner())
                  || isInterrupted(owner),
              () ->
                  "M7: checkpoint %d lowers the protection of %s from %s on %s to %s on %s"
                      .formatted(
                          checkpoint.getCheckpointId(),
                          part.getKey(),
                          previous.level(),
                          previous.owner().getName(),
                          current.level(),
                          owner.getName()));
          hasInheritedBackup |= !previous.owner().equals(owner) && current.level().survivesOwner();
        }
      }
    }
    return hasInheritedBackup;
  }

  private Map<String, List<WorkerDescriptor>> indexHolders(
      Holding holding, Set<Long> participants) {
    Map<String, List<WorkerDescriptor>> holdersByPart = new TreeMap<>();
    String output = "the output of incarnation " + holding.getIncarnation();
    holdersByPart.put(output, new ArrayList<>());
    KeyGroupSets.decode(holding.getKeyGroups()).stream()
        .forEach(keyGroup -> holdersByPart.put("key group " + keyGroup, new ArrayList<>()));
    for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
      if (participants.contains(backup.getHolderIncarnation())) {
        WorkerDescriptor holder = workers.get(backup.getHolderIncarnation());
        KeyGroupSets.decode(backup.getKeyGroups()).stream()
            .forEach(keyGroup -> holdersByPart.get("key group " + keyGroup).add(holder));
        if (backup.getHoldsOutput()) {
          holdersByPart.get(output).add(holder);
        }
      }
    }
    return holdersByPart;
  }

  /** The memory limit takes precedence over protection (L9). */
  private static boolean hasRoomForACopy(WorkerDescriptor worker) {
    long capacityBytes = worker.getStateCapacityBytes();
    return capacityBytes == 0 || capacityBytes >= MIN_HOLDER_CAPACITY_BYTES;
  }

  private boolean isInterrupted(WorkerDescriptor owner) {
    Long timeNanos = interruptionNanosByOwner.get(owner.getName());
    return timeNanos != null && events.getNowNanos() - timeNanos < INTERRUPTION_EFFECT_NANOS;
  }

  private Level computeLevel(WorkerDescriptor owner, List<WorkerDescriptor> holders) {
    return new Level(
        holders.stream()
            .map(WorkerDescriptor::getMachine)
            .filter(machine -> !machine.equals(owner.getMachine()))
            .distinct()
            .limit(backupCount)
            .count(),
        holders.stream().anyMatch(holder -> !holder.equals(owner)));
  }
}
