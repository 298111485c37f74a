package io.keyflow.coordinator.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The workers' answers in one stage of a barrier. Recording one takes constant time. Confined to
 * the control thread.
 */
final class Acknowledgements<T> {
  private final Set<WorkerSession> participants;

  /** The value is the worker's connection count when it was triggered. */
  private final Map<WorkerSession, Integer> missingWorkers = new LinkedHashMap<>();

  private final Map<WorkerSession, T> received = new HashMap<>();

  Acknowledgements(Set<WorkerSession> participants) {
    this.participants = participants;
    participants.forEach(worker -> missingWorkers.put(worker, worker.getConnectionCount()));
  }

  Set<WorkerSession> getMissingWorkers() {
    return missingWorkers.keySet();
  }

  boolean haveAllAnswered() {
    return missingWorkers.isEmpty();
  }

  void addAcknowledgement(WorkerSession worker, T acknowledgement) {
    missingWorkers.remove(worker);
    received.put(worker, acknowledgement);
  }

  void addDecline(WorkerSession worker) {
    missingWorkers.remove(worker);
  }

  /** Discards the acknowledgements that match, and returns their senders. */
  List<WorkerSession> removeReceived(Predicate<T> isInvalid) {
    List<WorkerSession> senders =
        participants.stream()
            .filter(worker -> received.containsKey(worker) && isInvalid.test(getReceived(worker)))
            .toList();
    senders.forEach(received::remove);
    return senders;
  }

  /** Their order is the assignment's, so two leaders list the same objects in the same manifest. */
  List<T> listReceived() {
    return participants.stream()
        .flatMap(worker -> Stream.ofNullable(received.get(worker)))
        .toList();
  }

  Map<Long, T> indexReceivedByIncarnation() {
    Map<Long, T> byIncarnation = new TreeMap<>();
    received.forEach((worker, answer) -> byIncarnation.put(worker.getIncarnation(), answer));
    return byIncarnation;
  }

  boolean hasReceived(WorkerSession worker) {
    return received.containsKey(worker);
  }

  T getReceived(WorkerSession worker) {
    return requireNonNull(received.get(worker));
  }

  /** Describes a missing worker that has left, or whose trigger may have been lost. */
  Optional<String> findUnavailableWorker(Membership membership) {
    for (Map.Entry<WorkerSession, Integer> entry : missingWorkers.entrySet()) {
      WorkerSession worker = entry.getKey();
      if (!membership.isMember(worker)) {
        return Optional.of(worker.getName() + " had not finished and is no longer a member");
      }
      // A worker that a new leader has not met yet repeats its answer on its first connection.
      if (worker.getConnectionCount() > Math.max(1, entry.getValue())) {
        return Optional.of("the control connection of %s closed".formatted(worker.getName()));
      }
    }
    return Optional.empty();
  }

  String describeMissingWorkers() {
    return "%d workers, including %s"
        .formatted(missingWorkers.size(), missingWorkers.keySet().iterator().next().getName());
  }
}
