package io.keyflow.coordinator.rejected;

import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.WorkerStatistics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Warns while the job rejects much of its input. The window counts only seconds with input, so the
 * warning outlasts a burst, until valid input follows or an operator resubmissions or deletes
 * records.
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class RejectionRateMonitor implements LeaderComponent {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_SAMPLE_COUNT = 60;
  private static final long MIN_REJECTED_COUNT = 50;
  private static final double MIN_REJECTED_FRACTION = 0.1;

  private record Counts(long readCount, long rejectedCount) {}

  private final LeaderContext context;
  private final Membership membership;
  private final Deque<Counts> samples = new ArrayDeque<>();
  private Map<Long, Counts> totalsByIncarnation = Map.of();
  private long nextSampleNanos;
  private long catalogVersion;

  public RejectionRateMonitor(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
    this.nextSampleNanos = context.getNowNanos();
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    if (catalogVersion != context.getMetadata().getOutput().getCatalogVersion()) {
      catalogVersion = context.getMetadata().getOutput().getCatalogVersion();
      samples.clear();
    }
    if (context.getNowNanos() < nextSampleNanos) {
      return;
    }
    nextSampleNanos = context.getNowNanos() + SAMPLE_INTERVAL.toNanos();
    Map<Long, Counts> totals = new HashMap<>();
    long readCount = 0;
    long rejectedCount = 0;
    for (WorkerSession worker : membership.getWorkers()) {
      WorkerStatistics statistics = worker.getStatistics();
      if (!statistics.equals(WorkerStatistics.getDefaultInstance())) {
        var total =
            new Counts(statistics.getSourceRecordCount(), statistics.getRejectedRecordCount());
        Counts previous = totalsByIncarnation.getOrDefault(worker.getIncarnation(), total);
        readCount += total.readCount() - previous.readCount();
        rejectedCount += total.rejectedCount() - previous.rejectedCount();
        totals.put(worker.getIncarnation(), total);
      }
    }
    totalsByIncarnation = totals;
    if (readCount > 0 || rejectedCount > 0) {
      samples.addLast(new Counts(readCount, rejectedCount));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    long rejectedCount = samples.stream().mapToLong(Counts::rejectedCount).sum();
    // A record can be read in one sample and rejected in the next.
    long readCount = Math.max(rejectedCount, samples.stream().mapToLong(Counts::readCount).sum());
    if (rejectedCount >= MIN_REJECTED_COUNT
        && (double) rejectedCount >= MIN_REJECTED_FRACTION * (double) readCount) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.INPUT_REJECTED,
              "The job rejected %d of its latest %d input records (%d%%). `keyflow rejected list` shows the causes. They fill the checkpoint store until they are replayed or deleted."
                  .formatted(
                      rejectedCount,
                      readCount,
                      Math.round(100.0 * (double) rejectedCount / (double) readCount))));
    }
  }
}
