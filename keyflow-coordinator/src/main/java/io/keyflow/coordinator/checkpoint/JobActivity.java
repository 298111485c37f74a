package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;

/** What the members' statistics show of the job's work. Confined to the control thread. */
final class JobActivity {
  /** Every member reports its statistics at least twice in this time. */
  private static final Duration IDLE_DELAY = Duration.ofSeconds(3);

  private final LeaderContext context;
  private final Membership membership;
  private long recordCount;
  private OwnershipEpoch epoch = OwnershipEpoch.NONE;
  private long lastChangeNanos;
  private long lastIdAtChange;
  private long statisticsAgeMillis;

  JobActivity(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /**
   * Returns whether a barrier would change nothing: the job has done no work since before the
   * latest replicated checkpoint, at which every key group has a backup.
   */
  boolean isIdle() {
    ClusterMetadata metadata = context.getMetadata();
    return context.getMillisSince(lastChangeNanos) >= IDLE_DELAY.toMillis()
        && metadata.getReplicatedCheckpoint().getCheckpointId() > lastIdAtChange
        && ReplicaIndex.isCurrent(metadata)
        && context.getBackupCoverage().collectPromotableKeyGroups().cardinality()
            == context.getConfig().keyGroupCount();
  }

  /** Returns whether the job has done no work since before the latest durable checkpoint (D4). */
  boolean isSaved() {
    return context.getMillisSince(lastChangeNanos) >= IDLE_DELAY.toMillis()
        && MetadataQueries.getDurableCheckpointId(context.getMetadata()).value() > lastIdAtChange;
  }

  /** Returns the age of the oldest statistics on which {@link #isIdle} relies. */
  long getStatisticsAgeMillis() {
    return statisticsAgeMillis;
  }

  /** Call it once per step. A member without current statistics counts as working. */
  void observeMembers() {
    long newRecordCount = 0;
    boolean hasChanges = false;
    boolean isLogEnabled = context.getConfig().checkpoint().isLogEnabled();
    statisticsAgeMillis = 0;
    for (WorkerSession member : membership.getMembers()) {
      WorkerStatistics statistics = member.getStatistics();
      // A barrier between two samples hides a change from the first condition.
      if (statistics.getStateChanged()
          || statistics.getUndoTurnoverPerSecond() > 0
          || (isLogEnabled && member.getAttemptReport().getHasUnsavedOutput())
          || !member.hasCurrentStatistics()) {
        hasChanges = true;
        break;
      }
      newRecordCount += statistics.getSourceRecordCount() + statistics.getProcessedRecordCount();
      statisticsAgeMillis = Math.max(statisticsAgeMillis, member.getStatisticsAgeMillis());
    }
    if (hasChanges || newRecordCount != recordCount || !epoch.equals(context.getEpoch())) {
      recordCount = newRecordCount;
      epoch = context.getEpoch();
      lastChangeNanos = context.getNowNanos();
      lastIdAtChange = context.getMetadata().getLastCheckpointId();
    }
  }

  /** Returns the time in which the busiest task fills its undo log, or {@code Long.MAX_VALUE}. */
  long estimateUndoRetentionNanos() {
    double maxTurnoverPerSecond = 0;
    for (WorkerSession member : membership.getMembers()) {
      maxTurnoverPerSecond =
          Math.max(maxTurnoverPerSecond, member.getStatistics().getUndoTurnoverPerSecond());
    }
    return (long) (1e9 / maxTurnoverPerSecond);
  }

  /** Returns the time to read the waiting input at the present rate, or zero if nothing is read. */
  Duration estimateBacklog() {
    double lagRecordCount = 0;
    double recordsPerSecond = 0;
    for (WorkerSession member : membership.getMembers()) {
      if (member.hasCurrentStatistics() && !member.getStatistics().getSourceLagOutdated()) {
        lagRecordCount += (double) member.getStatistics().getSourceLagRecords();
        recordsPerSecond += member.getRates().sourceRecordsPerSecond();
      }
    }
    return Duration.ofNanos(
        recordsPerSecond > 0 ? (long) (1e9 * lagRecordCount / recordsPerSecond) : 0);
  }
}
