package io.keyflow.coordinator.ownership;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.deployment.PreparedJob;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.JobPlan;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Tells each worker which jobs to have ready (J1). Confined to the control thread. */
final class JobPlanSender {
  private record Delivery(long version, int connectionCount) {}

  private final LeaderContext context;
  private final Membership membership;
  private final Supplier<Optional<PreparedJob>> preparation;
  private final Map<WorkerSession, Delivery> deliveries = new WeakHashMap<>();
  private JobPlan plan = JobPlan.getDefaultInstance();
  private long version;
  private Map<SplitId, SplitPosition> candidateSplits = Map.of();
  private Map<String, List<SplitId>> candidateSplitsBySource = Map.of();

  JobPlanSender(
      LeaderContext context, Membership membership, Supplier<Optional<PreparedJob>> preparation) {
    this.context = context;
    this.membership = membership;
    this.preparation = preparation;
  }

  /** Call it in every step, before any {@code AttemptPlan} is sent. */
  void sendPlans() {
    JobDescriptor job = context.getMetadata().getJob();
    Optional<PreparedJob> prepared =
        preparation.get().filter(next -> !next.job().getFingerprint().equals(job.getFingerprint()));
    JobDescriptor candidate =
        prepared.map(PreparedJob::job).orElse(JobDescriptor.getDefaultInstance());
    if (!plan.getJob().equals(job) || !plan.getCandidate().equals(candidate)) {
      version++;
      JobPlan.Builder builder = JobPlan.newBuilder().setJob(job);
      prepared.ifPresent(_ -> builder.setCandidate(candidate));
      plan = builder.build();
      candidateSplits = new LinkedHashMap<>();
      prepared.stream()
          .flatMap(next -> next.warmUpSplits().stream())
          .forEach(split -> candidateSplits.put(split.getId(), split));
      candidateSplitsBySource =
          candidateSplits.keySet().stream()
              .collect(
                  Collectors.groupingBy(SplitId::getSource, TreeMap::new, Collectors.toList()));
    }
    for (WorkerSession worker : membership.getWorkers()) {
      var delivery = new Delivery(version, worker.getConnectionCount());
      if (worker.isConnected() && !delivery.equals(deliveries.put(worker, delivery))) {
        worker.sendMessage(
            CoordinatorMessage.newBuilder()
                .setJobPlan(plan.toBuilder().addAllWarmUpSplits(listWarmUpSplits(worker))));
      }
    }
  }

  private List<SplitPosition> listWarmUpSplits(WorkerSession worker) {
    List<SplitId> splits = new ArrayList<>(membership.getAssignment(worker).getSplitsList());
    splits.retainAll(candidateSplits.keySet());
    candidateSplitsBySource.forEach(
        (source, sourceSplits) -> {
          if (splits.stream().noneMatch(split -> split.getSource().equals(source))) {
            splits.add(
                sourceSplits.get(Math.floorMod(worker.getIncarnation(), sourceSplits.size())));
          }
        });
    return splits.stream().map(split -> requireNonNull(candidateSplits.get(split))).toList();
  }
}
