package io.keyflow.coordinator.diagnosis;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.status.Bottleneck;
import io.keyflow.coordinator.status.HotKeyStatus;
import io.keyflow.coordinator.status.OperatorStatus;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes where the job spends its time. Its steps only measure the sinks. */
public final class LoadDiagnosis implements LeaderComponent {
  private static final int MAX_HOT_KEY_COUNT = 10;

  /** Longer than the averages, in which the last task to work off a backlog looks slow. */
  private static final long MIN_SLOW_MILLIS = 6000;

  private static final double MIN_STALL_FRACTION = 0.1;
  private static final double MIN_STALL_FRACTION_OVER_MEDIAN = 4;

  /** The fields of these names in {@link ClusterStatus}. */
  public record Result(
      List<OperatorStatus> operators,
      @Nullable Bottleneck bottleneck,
      @Nullable String slowestWorker,
      List<HotKeyStatus> hotKeys) {}

  private final LeaderContext context;
  private final Membership membership;
  private final HealthMonitor health;
  private final Map<String, SinkMeter> metersBySink = new TreeMap<>();
  private Optional<JobGraph> graph = Optional.empty();
  private long countedCheckpointId = -1;
  private Optional<String> slowWorker = Optional.empty();
  private long slowSinceNanos;

  public LoadDiagnosis(LeaderContext context, Membership membership, HealthMonitor health) {
    this.context = context;
    this.membership = membership;
    this.health = health;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    long nowNanos = context.getNowNanos();
    graph = context.getJobs().findJob(metadata.getJob()).map(JobDeployment::graph);
    if (graph.isEmpty()) {
      return;
    }
    graph
        .get()
        .sinks()
        .forEach(sink -> metersBySink.computeIfAbsent(sink.name(), _ -> new SinkMeter()));
    List<CompletedCheckpoint> checkpoints = metadata.getCheckpointsList();
    int startIndex = checkpoints.size();
    while (startIndex > 0
        && checkpoints.get(startIndex - 1).getCheckpointId() > countedCheckpointId) {
      startIndex--;
    }
    for (CompletedCheckpoint checkpoint : checkpoints.subList(startIndex, checkpoints.size())) {
      countedCheckpointId = checkpoint.getCheckpointId();
      metersBySink.forEach(
          (sink, meter) -> {
            if (checkpoint.containsRecordCountsBySink(sink)) {
              meter.addOutput(
                  countedCheckpointId, checkpoint.getRecordCountsBySinkOrThrow(sink), nowNanos);
            }
          });
    }
    metersBySink.forEach(
        (sink, meter) ->
            meter.recordProgress(OutputQueries.getPublishedCheckpointId(metadata, sink), nowNanos));
  }

  /** Must be called every few seconds, because it follows how long a worker has been slow. */
  public Result diagnoseLoad() {
    List<WorkerLoad> workers =
        membership.listOwners().stream()
            .filter(WorkerSession::hasCurrentStatistics)
            .map(owner -> new WorkerLoad(owner.getName(), owner.getStatistics()))
            .toList();
    Map<String, OperatorStatus.Load> sinkLoads = new HashMap<>();
    metersBySink.forEach(
        (sink, meter) ->
            meter.getLoad(context.getNowNanos()).ifPresent(load -> sinkLoads.put(sink, load)));
    List<OperatorStatus> operators =
        graph.map(job -> OperatorGraph.listOperators(job, workers, sinkLoads)).orElse(List.of());
    Optional<String> found =
        findStallingWorker().or(() -> BottleneckFinder.findSlowWorker(operators, workers));
    if (!found.equals(slowWorker)) {
      slowWorker = found;
      slowSinceNanos = context.getNowNanos();
    }
    return new Result(
        operators,
        BottleneckFinder.findBottleneck(operators, workers).orElse(null),
        health
            .findSlowMember()
            .map(WorkerSession::getName)
            .or(() -> found.filter(_ -> context.getMillisSince(slowSinceNanos) >= MIN_SLOW_MILLIS))
            .orElse(null),
        listHotKeys(workers));
  }

  /** Includes the suspects, because a stalling process is often one. */
  private Optional<String> findStallingWorker() {
    List<WorkerSession> owners =
        membership.listOwners().stream()
            .filter(owner -> !owner.hasFailed())
            .sorted(Comparator.comparingDouble(LoadDiagnosis::getStallFraction))
            .toList();
    if (owners.isEmpty()) {
      return Optional.empty();
    }
    double medianFraction = getStallFraction(owners.get((owners.size() - 1) / 2));
    double minFraction =
        Math.max(MIN_STALL_FRACTION, MIN_STALL_FRACTION_OVER_MEDIAN * medianFraction);
    return Optional.of(owners.getLast())
        .filter(owner -> getStallFraction(owner) >= minFraction)
        .map(WorkerSession::getName);
  }

  private static double getStallFraction(WorkerSession worker) {
    return worker.getRates().queryStallFraction();
  }

  private static List<HotKeyStatus> listHotKeys(List<WorkerLoad> workers) {
    return workers.stream()
        .flatMap(
            worker ->
                worker.statistics().getHotKeysList().stream()
                    .map(
                        key ->
                            new HotKeyStatus(
                                key.getStage(),
                                key.getKey(),
                                key.getTruncated(),
                                worker.name(),
                                key.getRecordsPerSecond())))
        .sorted(Comparator.comparingDouble(HotKeyStatus::recordsPerSecond).reversed())
        .limit(MAX_HOT_KEY_COUNT)
        .toList();
  }
}
