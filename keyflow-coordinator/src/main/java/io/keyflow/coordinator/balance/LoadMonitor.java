package io.keyflow.coordinator.balance;

import io.keyflow.coordinator.assignment.AssignmentPlanner;
import io.keyflow.coordinator.assignment.LoadProfile;
import io.keyflow.coordinator.assignment.WorkerUsage;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.BalanceStatus;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.LoadReport;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Turns the workers' load reports into the input of every plan, and proposes a rebalancing. It
 * evaluates the balance whenever every owner has reported once more. Confined to the control
 * thread.
 */
public final class LoadMonitor implements LeaderComponent {
  /** A handoff that would remove a lasting imbalance. */
  public record Rebalancing(Assignment target, String cause) {}

  private static final int WINDOW_REPORT_COUNT = 5;

  /** Loads are used if some worker handles this many records per second, or is half busy. */
  private static final double MIN_RECORDS_PER_SECOND = 1000;

  private static final double MIN_BUSY_TASK_COUNT = 0.5;

  /** Loads stay in use for this many evaluations after that, so that bursts count. */
  private static final int LOAD_RETENTION_COUNT = 6;

  /** Reading a record costs as much as processing one, unless processing takes longer than this. */
  private static final double MAX_SOURCE_RECORD_NANOS = 20_000;

  /** A worker's total size is certain to cover its present key groups this long after a move. */
  private static final Duration SIZE_DELAY = Duration.ofSeconds(3);

  private final LeaderContext context;
  private final Membership membership;
  private final Supplier<Map<String, Set<Long>>> excludedReaders;
  private final ImbalanceDetector detector = new ImbalanceDetector();
  private final SourceLagTotal sourceLag;
  private final Map<Long, Long> sampleNanosByWorker = new HashMap<>();
  private final Set<Long> reportedIncarnations = new HashSet<>();
  private LoadAverages averages;
  private LoadAverages latest;
  private LoadProfile profile = LoadProfile.NONE;
  private Map<Long, WorkerUsage> usages = Map.of();
  private BalanceStatus.State state = BalanceStatus.State.MEASURING;
  private Optional<Rebalancing> rebalancing = Optional.empty();

  /** The latest assignment that had the most workers. */
  private Assignment former = Assignment.getDefaultInstance();

  private double nanosPerRecord;
  private int loadRetentionCount;
  private OwnershipEpoch epoch = OwnershipEpoch.NONE;
  private AttemptId attempt = AttemptId.NONE;
  private long epochStartNanos;
  private long servingSinceNanos;

  public LoadMonitor(
      LeaderContext context,
      Membership membership,
      Supplier<Map<String, Set<Long>>> excludedReaders) {
    this.context = context;
    this.membership = membership;
    sourceLag = new SourceLagTotal(context, membership);
    this.excludedReaders = excludedReaders;
    averages = createAverages(WINDOW_REPORT_COUNT);
    latest = createAverages(1);
    servingSinceNanos = context.getNowNanos();
  }

  /** Returns a planner for {@code workers} that knows the latest measurements. */
  public AssignmentPlanner createPlanner(List<WorkerSession> workers) {
    return createPlanner(workers, profile);
  }

  public Optional<Rebalancing> getRebalancing() {
    return rebalancing;
  }

  /** Returns the number of unread records in all splits. */
  public long getSourceLagRecords() {
    return sourceLag.updateTotal();
  }

  public BalanceStatus getStatus() {
    return new BalanceStatus(
        state,
        profile.hasLoads() ? computeGreatestRatio(WorkerUsage::load) : 0,
        computeGreatestRatio(WorkerUsage::bytes));
  }

  /** Returns the worker's load in keyed records per second, or 0 unless loads are in use. */
  public double getLoad(WorkerSession worker) {
    WorkerUsage usage = usages.get(worker.getIncarnation());
    return usage != null && profile.hasLoads() ? usage.load() : 0;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.RECORD;
  }

  @Override
  public void advance() {
    sourceLag.updateTotal();
    if (rebalancing.isPresent() && context.getMetadata().hasHandoff()) {
      if (context.getMetadata().getHandoff().getTarget().equals(rebalancing.get().target())) {
        detector.recordRebalancing();
      }
      rebalancing = Optional.empty();
    }
    if (!epoch.equals(context.getEpoch())) {
      startEpoch();
    }
    if (!MetadataQueries.isServing(context.getMetadata())) {
      servingSinceNanos = context.getNowNanos();
    }
    membership.getMembers().forEach(this::recordReport);
    if (!reportedIncarnations.isEmpty()
        && reportedIncarnations.size() == context.getAssignment().getWorkersCount()) {
      reportedIncarnations.clear();
      evaluateBalance();
    }
  }

  private void startEpoch() {
    epoch = context.getEpoch();
    epochStartNanos = context.getNowNanos();
    int workerCount = context.getAssignment().getWorkersCount();
    if (workerCount == 0 || workerCount >= former.getWorkersCount()) {
      former = context.getAssignment();
    }
    sampleNanosByWorker.clear();
    // A handoff does not restart the round of reports (S2).
    reportedIncarnations.retainAll(
        attempt.equals(context.getAttemptNumber())
            ? AssignmentUpdates.indexByIncarnation(context.getAssignment()).keySet()
            : Set.of());
    attempt = context.getAttemptNumber();
    detector.resetOverloads();
    rebalancing = Optional.empty();
    usages = Map.of();
    state = BalanceStatus.State.MEASURING;
    // A stopped job can start with other state or other code.
    if (workerCount == 0) {
      averages = createAverages(WINDOW_REPORT_COUNT);
      latest = createAverages(1);
      profile = LoadProfile.NONE;
    }
  }

  private void recordReport(WorkerSession member) {
    WorkerStatistics statistics = member.getStatistics();
    LoadReport report = statistics.getLoad();
    if (!statistics.hasLoad()
        || report.getEpoch() != epoch.value()
        || !membership.isOwner(member)) {
      return;
    }
    Long previousNanos =
        sampleNanosByWorker.put(member.getIncarnation(), statistics.getSampleTimeNanos());
    if (previousNanos != null && previousNanos == statistics.getSampleTimeNanos()) {
      return;
    }
    averages.recordSizes(report);
    latest.recordSizes(report);
    reportedIncarnations.add(member.getIncarnation());
    // The rates of a replay say little about the input.
    if (context.getNowNanos() - servingSinceNanos >= report.getDurationNanos()) {
      averages.recordRates(report);
      latest.recordRates(report);
      if (isLoadSignificant(member, report)) {
        loadRetentionCount = LOAD_RETENTION_COUNT;
      }
    }
  }

  private static boolean isLoadSignificant(WorkerSession member, LoadReport report) {
    long recordCount =
        report.getRecordCountsList().stream().mapToLong(Long::longValue).sum()
            + report.getSplitsList().stream().mapToLong(LoadReport.SplitLoad::getRecordCount).sum();
    return recordCount / (report.getDurationNanos() / 1e9) >= MIN_RECORDS_PER_SECOND
        || member.getRates().busyTaskCount() >= MIN_BUSY_TASK_COUNT;
  }

  private void evaluateBalance() {
    Set<SplitId> splits =
        context.getMetadata().getInput().getSplitsList().stream()
            .map(SplitPosition::getId)
            .collect(Collectors.toSet());
    averages.retainSplits(splits);
    latest.retainSplits(splits);
    List<WorkerSession> members = membership.getMembers();
    updateNanosPerRecord(members);
    double sourceRecordCost = Math.min(1, MAX_SOURCE_RECORD_NANOS / nanosPerRecord);
    profile =
        loadRetentionCount > 0 && averages.isComplete()
            ? averages.createProfile(sourceRecordCost)
            : averages.createSizeProfile();
    loadRetentionCount = Math.max(0, loadRetentionCount - 1);
    AssignmentPlanner planner = createPlanner(members);
    usages = planner.measureUsage(context.getAssignment());
    if (context.getMetadata().hasHandoff()
        || context.getMetadata().getRetainedWorkersCount() > 0
        || !averages.isComplete()) {
      return;
    }
    ImbalanceDetector.Evaluation evaluation =
        detector.evaluateInterval(
            planner,
            createPlanner(members, latest.createProfile(sourceRecordCost)),
            Shortages.findShortages(members),
            excludedReaders.get());
    state = evaluation.state();
    rebalancing = evaluation.move().map(move -> new Rebalancing(move.target(), describeMove(move)));
  }

  /** Follows the median, which a slow worker does not change. */
  private void updateNanosPerRecord(List<WorkerSession> members) {
    double[] samples =
        members.stream()
            .mapToDouble(member -> member.getRates().nanosPerRecord())
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    if (samples.length > 0) {
      double median = samples[(samples.length - 1) / 2];
      nanosPerRecord += (median - nanosPerRecord) / (nanosPerRecord > 0 ? WINDOW_REPORT_COUNT : 1);
    }
  }

  private String describeMove(ImbalanceDetector.Move move) {
    String name = membership.findSession(move.incarnation()).orElseThrow().getName();
    WorkerUsage usage = move.usage();
    return usage.loadUsage() >= usage.sizeUsage()
        ? String.format(
            Locale.ROOT, "rebalance: %s has %.2f times its share of load", name, usage.loadUsage())
        : "rebalance: %s has %d bytes of state".formatted(name, Math.round(usage.bytes()));
  }

  private AssignmentPlanner createPlanner(List<WorkerSession> workers, LoadProfile measurements) {
    var checkpoint = MetadataQueries.getDurableCheckpoint(context.getMetadata());
    Map<Long, Long> stateBytesByOwner = new HashMap<>();
    // Only a sample from after a checkpoint of this attempt is certain to follow the restore.
    if (checkpoint.getAttempt() == context.getAttemptNumber().value()
        && (!measurements.hasSizes()
            || context.getNowNanos() - epochStartNanos >= SIZE_DELAY.toNanos())) {
      for (WorkerSession member : membership.getMembers()) {
        if (member.getStatistics().getStateBytes() > 0) {
          stateBytesByOwner.put(member.getIncarnation(), member.getStatistics().getStateBytes());
        }
      }
    }
    return new AssignmentPlanner(
        context.getConfig().keyGroupCount(),
        context.getAssignment(),
        former,
        checkpoint.getStateBytes(),
        stateBytesByOwner,
        WorkerSession.indexCapacities(workers),
        measurements);
  }

  private LoadAverages createAverages(int windowReportCount) {
    return new LoadAverages(context.getConfig().keyGroupCount(), windowReportCount);
  }

  private double computeGreatestRatio(ToDoubleFunction<WorkerUsage> quantity) {
    DoubleSummaryStatistics summary =
        usages.values().stream().mapToDouble(quantity).summaryStatistics();
    return summary.getAverage() > 0 ? summary.getMax() / summary.getAverage() : 0;
  }
}
