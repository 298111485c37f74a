package io.keyflow.coordinator.ownership;

import com.google.protobuf.UnknownFieldSet;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptPreview;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells the surviving members of the attempt that would evict the suspects, so that they prepare it
 * while the leader waits. See journal/attempt-preview.md.
 *
 * <p>Thread ownership: the control thread.
 */
public final class PreviewSender {
  /**
   * A preview is work for every member, which must not prolong the overload that causes false
   * suspicions (S3). So each ownership epoch has at most this many per window.
   */
  private static final int MAX_PREVIEWS_PER_WINDOW = 3;

  private static final Duration WINDOW = Duration.ofSeconds(10);

  private record Preview(long epoch, long replicatedCheckpointId, Assignment target) {}

  private final LeaderContext context;
  private final Membership membership;
  private final Deque<Long> sendTimesNanos = new ArrayDeque<>();

  /** The connection on which each worker has received {@link #latest}. */
  private final Map<WorkerSession, Integer> connectionCountByReceiver = new HashMap<>();

  private @Nullable Preview latest;
  private long latestId;

  public PreviewSender(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Does nothing if the members have this preview, or have recently had too many. */
  public void sendPreview(Assignment target, boolean promotesBackups) {
    var preview =
        new Preview(
            MetadataQueries.getNextAttemptEpoch(context.getMetadata()).value(),
            context.getMetadata().getReplicatedCheckpoint().getCheckpointId(),
            target);
    if (preview.equals(latest) || !tryAcquirePermit(preview.epoch())) {
      return;
    }
    latest = preview;
    latestId++;
    connectionCountByReceiver.clear();
    UnknownFieldSet assignment =
        SharedFields.encodeField(
            AttemptPreview.ASSIGNMENT_FIELD_NUMBER,
            AssignmentUpdates.createUpdate(
                    context.getEpoch().value(), context.getAssignment(), target)
                .toByteString());
    Map<SplitId, SplitPosition> positions =
        promotesBackups
            ? MetadataQueries.indexBySplit(
                MetadataQueries.getRestorableInput(context.getMetadata()))
            : Map.of();
    for (WorkerAssignment share : target.getWorkersList()) {
      WorkerSession worker =
          membership.findSession(share.getWorker().getIncarnation()).orElse(null);
      if (worker == null
          || !worker.isConnected()
          || !worker.getDeliveredEpoch().equals(context.getEpoch())) {
        continue;
      }
      AttemptPreview.Builder message =
          AttemptPreview.newBuilder()
              .setId(latestId)
              .setEpoch(preview.epoch())
              .setUnknownFields(assignment);
      for (SplitId split : share.getSplitsList()) {
        SplitPosition position = positions.get(split);
        if (position != null) {
          message.addSplits(position);
        }
      }
      worker.sendMessage(CoordinatorMessage.newBuilder().setAttemptPreview(message));
      connectionCountByReceiver.put(worker, worker.getConnectionCount());
    }
    context.recordEvent(
        "attempt_previewed",
        Map.of(
            "attempt",
            MetadataQueries.getNextAttempt(context.getMetadata()).value(),
            "worker_count",
            connectionCountByReceiver.size()));
  }

  /**
   * Forgets the receivers unless their preview has the present epoch and assignment. Call it
   * whenever the epoch has changed.
   */
  void discardUnlessCommitted() {
    if (latest == null
        || latest.epoch() != context.getEpoch().value()
        || !latest.target().equals(context.getAssignment())) {
      connectionCountByReceiver.clear();
    }
  }

  /** Returns the preview that can replace the present assignment in the worker's plan. */
  OptionalLong findCommittedPreviewId(WorkerSession worker) {
    return latest != null
            && latest.epoch() == context.getEpoch().value()
            && connectionCountByReceiver.getOrDefault(worker, -1) == worker.getConnectionCount()
        ? OptionalLong.of(latestId)
        : OptionalLong.empty();
  }

  private boolean tryAcquirePermit(long epoch) {
    if (latest != null && latest.epoch() != epoch) {
      sendTimesNanos.clear();
    }
    if (sendTimesNanos.size() == MAX_PREVIEWS_PER_WINDOW) {
      if (context.getNowNanos() - sendTimesNanos.getFirst() < WINDOW.toNanos()) {
        return false;
      }
      sendTimesNanos.removeFirst();
    }
    sendTimesNanos.addLast(context.getNowNanos());
    return true;
  }
}
