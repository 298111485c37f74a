package io.keyflow.worker.upload;

import io.keyflow.checkpoint.ObjectPart;
import io.keyflow.protocol.backup.LogPart;
import io.keyflow.protocol.control.CheckpointPart;
import io.keyflow.protocol.control.LogRoute;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.backup.LogParts;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes this worker's entries of the checkpoint log to the store, by the leader's {@link LogRoute}s
 * (D4). A writer uploads its entry with the parts of other workers. Any other worker sends its part
 * to a writer, and acknowledges the checkpoint once the writer has it.
 *
 * <p>Nothing is repeated here. If a part or an object is late and another route may avoid that, the
 * leader aborts the checkpoint, and the next entry has its changes and its output too.
 *
 * <p>Thread ownership: the control thread.
 */
public final class LogEntryRouter {
  /** Bounds a writer's heap (B3). A worker whose part exceeds its share writes its own object. */
  private static final long MAX_BYTES_PER_WRITER = 32 << 20;

  private static final long MAX_PART_BYTES = 8 << 20;

  private record Entry(WorkerSnapshot snapshot, String objectName) {}

  private final Clock clock;
  private final Executor controlExecutor;
  private final SnapshotUploader uploader;
  private final LogParts exchange;

  /** Of the checkpoint {@link #partsCheckpointId}, by the sender's incarnation. */
  private final Map<Long, LogPart> parts = new TreeMap<>();

  private long partsCheckpointId;
  private LogRoute route = LogRoute.getDefaultInstance();
  private @Nullable Entry waiting;

  public LogEntryRouter(
      Clock clock, Executor controlExecutor, SnapshotUploader uploader, LogParts exchange) {
    this.clock = clock;
    this.controlExecutor = controlExecutor;
    this.uploader = uploader;
    this.exchange = exchange;
    exchange.setReceiver((sender, part) -> controlExecutor.execute(() -> addPart(sender, part)));
  }

  public void applyRoute(LogRoute newRoute) {
    route = newRoute;
    dispatchEntry();
  }

  /** Takes ownership of {@code entry}, which supersedes every earlier one. */
  public void addEntry(WorkerSnapshot entry, String objectName) {
    cancelEntries(entry.checkpointId()::isAfter);
    waiting = new Entry(entry, objectName);
    dispatchEntry();
  }

  /** Abandons the entries, parts and uploads whose checkpoint IDs match. */
  public void cancelEntries(Predicate<CheckpointId> isCancelled) {
    uploader.cancelUploads(isCancelled);
    if (waiting != null && isCancelled.test(waiting.snapshot().checkpointId())) {
      waiting.snapshot().close();
      waiting = null;
    }
    if (isCancelled.test(new CheckpointId(partsCheckpointId))) {
      parts.clear();
    }
  }

  private void addPart(long sender, LogPart part) {
    if (part.getCheckpointId() > partsCheckpointId) {
      partsCheckpointId = part.getCheckpointId();
      parts.clear();
    }
    if (part.getCheckpointId() == partsCheckpointId) {
      parts.put(sender, part);
      dispatchEntry();
    }
  }

  private void dispatchEntry() {
    Entry entry = waiting;
    if (entry == null || entry.snapshot().checkpointId().value() != route.getCheckpointId()) {
      return;
    }
    Map<Long, LogPart> received = partsCheckpointId == route.getCheckpointId() ? parts : Map.of();
    if (route.hasWriter()) {
      waiting = null;
      sendPart(entry, route);
    } else if (received.size() == route.getPartCount()) {
      waiting = null;
      if (entry.snapshot().computeSizeBytes() > MAX_PART_BYTES) {
        uploader.reportLargePart(entry.snapshot());
      }
      uploader.uploadEntry(entry.snapshot(), sortParts(received), entry.objectName());
      parts.clear();
    }
  }

  private void sendPart(Entry entry, LogRoute entryRoute) {
    WorkerSnapshot snapshot = entry.snapshot();
    if (snapshot.computeSizeBytes()
        > Math.min(MAX_PART_BYTES, MAX_BYTES_PER_WRITER / entryRoute.getPartCount())) {
      exchange.sendPart(
          entryRoute.getWriter(),
          LogPart.newBuilder().setCheckpointId(entryRoute.getCheckpointId()).build(),
          () -> {});
      uploader.reportLargePart(snapshot);
      uploader.uploadEntry(snapshot, new LinkedHashMap<>(), entry.objectName());
      return;
    }
    long startNanos = clock.getElapsedNanos();

    uploader.encodePart(
        snapshot,
        entry.objectName(),
        entryRoute.getWriter().getIncarnation(),
        part -> {
          // A part that was encoded late must not replace that of a later entry.
          if (route.getCheckpointId() == part.getCheckpointId()) {
            long writer = part.hasObject() ? entryRoute.getWriter().getIncarnation() : 0;
            Runnable acknowledge =
                () ->
                    uploader.acknowledgeCheckpoint(
                        snapshot,
                        Optional.empty(),
                        CheckpointPart.newBuilder().setWriterIncarnation(writer),
                        startNanos);
            exchange.sendPart(
                entryRoute.getWriter(), part, () -> controlExecutor.execute(acknowledge));
          }
        });
  }

  /** Neighboring key groups are restored together, and so share a ranged read. */
  private static SequencedMap<Long, ObjectPart> sortParts(Map<Long, LogPart> partsBySender) {
    SequencedMap<Long, ObjectPart> sorted = new LinkedHashMap<>();
    partsBySender.entrySet().stream()
        .filter(part -> part.getValue().hasObject())
        .sorted(Comparator.comparingInt(part -> findFirstKeyGroup(part.getValue().getObject())))
        .forEachOrdered(
            part ->
                sorted.put(
                    part.getKey(),
                    new ObjectPart(part.getValue().getObject(), part.getValue().getContent())));
    return sorted;
  }

  private static int findFirstKeyGroup(CheckpointObject object) {
    return object.getStagesCount() == 0 ? 0 : object.getStages(0).getKeyGroups().getRuns(0);
  }
}
