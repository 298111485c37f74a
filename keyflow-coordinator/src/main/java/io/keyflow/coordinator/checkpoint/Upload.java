package io.keyflow.coordinator.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.control.LogRoute;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The second stage of a barrier: the workers write a snapshot or an entry of the checkpoint log to
 * the store (C2). They start before the first stage has ended. Confined to the control thread.
 */
final class Upload {
  /** ENOSPC and EDQUOT, for which Java has no exception type, and the errors of S3 servers. */
  private static final Pattern FULL_STORE_ERROR =
      Pattern.compile("no space left|quota ?exceeded|Status Code: 507", Pattern.CASE_INSENSITIVE);

  private final Manifest header;
  private final long startNanos;
  private final CompletableFuture<CompletedCheckpoint> result;
  private final boolean isAdopted;
  private final boolean isLogged;
  private final Acknowledgements<CheckpointAcknowledgement> objects;
  private final Map<WorkerSession, String> declines = new LinkedHashMap<>();
  private final Map<WorkerSession, Long> progressNanosByWorker = new HashMap<>();
  private final Set<WorkerSession> workersWithLargePart = new HashSet<>();
  private Map<WorkerSession, LogRoute> routes = Map.of();
  private KeptParts keptParts = KeptParts.NONE;
  private boolean hasMissingObjects;
  private boolean isStoreFull;
  private boolean hasReplacedWorkers;
  private long alignedNanos;
  private long progressNanos;
  private CheckpointStatus.@Nullable SlowestWorker slowestWorker;

  Upload(
      Manifest header,
      long startNanos,
      Set<WorkerSession> participants,
      CompletableFuture<CompletedCheckpoint> result,
      boolean isAdopted,
      boolean isLogged) {
    this.isLogged = isLogged;
    this.header = header;
    this.startNanos = startNanos;
    this.alignedNanos = startNanos;
    this.progressNanos = startNanos;
    this.result = result;
    this.isAdopted = isAdopted;
    this.objects = new Acknowledgements<>(participants);
  }

  CheckpointId getId() {
    return new CheckpointId(header.getCheckpointId());
  }

  AttemptId getAttempt() {
    return new AttemptId(header.getAttempt());
  }

  /** Returns whether an earlier leader has triggered the barrier. */
  boolean isAdopted() {
    return isAdopted;
  }

  /** Returns whether this is an entry of the checkpoint log. */
  boolean isLogged() {
    return isLogged;
  }

  /** Empty unless this leader has routed an entry of the checkpoint log. */
  Map<WorkerSession, LogRoute> getRoutes() {
    return routes;
  }

  void setRoutes(Map<WorkerSession, LogRoute> newRoutes) {
    routes = newRoutes;
  }

  /** Returns whether the worker is to write an object. */
  boolean isWriter(WorkerSession worker) {
    return !routes.getOrDefault(worker, LogRoute.getDefaultInstance()).hasWriter();
  }

  /** Returns the parts of aborted entries on which this one builds. */
  KeptParts getKeptParts() {
    return keptParts;
  }

  void setKeptParts(KeptParts parts) {
    keptParts = parts;
  }

  /** Returns the workers whose parts of a routed entry are known to be in the store. */
  List<WorkerSession> listStoredWorkers() {
    Set<Long> finishedIncarnations = new HashSet<>();
    List<WorkerSession> finished = routes.keySet().stream().filter(objects::hasReceived).toList();
    finished.forEach(worker -> finishedIncarnations.add(worker.getIncarnation()));
    return finished.stream()
        .filter(
            worker ->
                isWriter(worker)
                    || objects.getReceived(worker).hasObject()
                    || finishedIncarnations.contains(
                        requireNonNull(routes.get(worker)).getWriter().getIncarnation()))
        .toList();
  }

  /** Returns whether the store has lost objects of this entry, or needs their space. */
  boolean mustDiscardObjects() {
    return hasMissingObjects || isStoreFull;
  }

  /** Notes the error of a failed write, which may show that the store is full. */
  void recordStoreError(String message) {
    isStoreFull |= FULL_STORE_ERROR.matcher(message).find();
  }

  void recordLargePart(WorkerSession worker) {
    workersWithLargePart.add(worker);
  }

  /** Returns whether the worker writes its part itself, whatever its route is. */
  boolean hasLargePart(WorkerSession worker) {
    return workersWithLargePart.contains(worker);
  }

  /** Returns whether the upload is aborted only so that the next can take other routes (D4). */
  boolean hasReplacedWorkers() {
    return hasReplacedWorkers;
  }

  void recordReplacement() {
    hasReplacedWorkers = true;
  }

  /** Returns the workers that have declined, or have not answered. */
  Set<WorkerSession> listFailedWorkers() {
    Set<WorkerSession> failed = new LinkedHashSet<>(declines.keySet());
    failed.addAll(objects.getMissingWorkers());
    return failed;
  }

  Manifest getHeader() {
    return header;
  }

  long getStartNanos() {
    return startNanos;
  }

  CompletableFuture<CompletedCheckpoint> getResult() {
    return result;
  }

  Acknowledgements<CheckpointAcknowledgement> getObjects() {
    return objects;
  }

  /** Returns the time of the start, or of the latest progress of any worker. */
  long getProgressNanos() {
    return progressNanos;
  }

  /** The last worker can start its upload only once the barrier is aligned. */
  void recordAlignment(long nowNanos) {
    progressNanos = nowNanos;
    alignedNanos = nowNanos;
  }

  /** Returns the end of the alignment, or until then the start. */
  long getAlignedNanos() {
    return alignedNanos;
  }

  /** Records an acknowledgement, or that the store has accepted more of the worker's object. */
  void recordProgress(WorkerSession worker, long nowNanos) {
    progressNanos = nowNanos;
    progressNanosByWorker.put(worker, nowNanos);
  }

  /** Returns whether the worker's object is awaited, and has grown since {@code timeNanos}. */
  boolean isProgressingSince(WorkerSession worker, long timeNanos) {
    return objects.getMissingWorkers().contains(worker)
        && progressNanosByWorker.getOrDefault(worker, Long.MIN_VALUE) >= timeNanos;
  }

  /** Returns whether the store has accepted bytes of an object that is still awaited. */
  boolean hasUnfinishedObject() {
    return objects.getMissingWorkers().stream().anyMatch(progressNanosByWorker::containsKey);
  }

  void addAcknowledgement(WorkerSession worker, CheckpointAcknowledgement acknowledgement) {
    objects.addAcknowledgement(worker, acknowledgement);
    slowestWorker =
        new CheckpointStatus.SlowestWorker(
            worker.getName(),
            acknowledgement.getAlignmentMicros() / 1e3,
            acknowledgement.getSnapshotMicros() / 1e3,
            acknowledgement.getUploadMicros() / 1e3);
  }

  void addDecline(WorkerSession worker, String message) {
    objects.addDecline(worker);
    recordStoreError(message);
    declines.put(worker, "%s declined it: %s".formatted(worker.getName(), message));
  }

  /** Keeps the next entry from building on objects that may lack a part (D6). */
  void recordOmission() {
    hasMissingObjects = true;
  }

  /** Turns the acknowledgements of {@code objectNames} into declines. */
  void rejectObjects(Set<String> objectNames) {
    hasMissingObjects = true;
    objects
        .removeReceived(
            acknowledgement -> objectNames.contains(acknowledgement.getObject().getName()))
        .forEach(worker -> addDecline(worker, "its object is not in the leader's store"));
  }

  /** Describes the first decline, if there is one. */
  Optional<String> findDeclineCause() {
    return declines.values().stream().findFirst();
  }

  /**
   * Returns the only worker that has not acknowledged, provided that another has shown the store to
   * be writable. That proves nothing if the store has no room for a larger object.
   */
  Optional<WorkerSession> findSoleFailingWorker() {
    if (objects.getMissingWorkers().size() + declines.size() != 1
        || isStoreFull
        || objects.listReceived().stream().noneMatch(CheckpointAcknowledgement::hasObject)) {
      return Optional.empty();
    }
    return Stream.concat(objects.getMissingWorkers().stream(), declines.keySet().stream())
        .findFirst();
  }

  CheckpointStatus createDurableStatus(CompletedCheckpoint checkpoint) {
    return CheckpointHistory.createStatus(checkpoint, slowestWorker);
  }

  /**
   * Returns the status of this checkpoint as aborted by {@code failure}, or as in progress if that
   * is null.
   */
  CheckpointStatus createIncompleteStatus(long durationMillis, @Nullable String failure) {
    return new CheckpointStatus(
        getId().value(),
        getAttempt().value(),
        failure == null ? CheckpointStatus.Outcome.IN_PROGRESS : CheckpointStatus.Outcome.ABORTED,
        header.getTriggerTimeMillis(),
        durationMillis,
        0,
        0,
        false,
        null,
        null,
        failure);
  }
}
