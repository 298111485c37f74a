package io.keyflow.coordinator.health;

import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.ProbeSources;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.runtime.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which workers may read each source. A worker whose probes fail while another's succeed is
 * excluded from that source's splits, and keeps its key groups. An outage that all workers share
 * excludes nobody. The workers of degraded machines are excluded too, if others can read (S4).
 *
 * <p>A new leader derives the exclusions again, because a worker reports its probes until one
 * succeeds.
 */
public final class SourceAccess implements LeaderComponent {
  private static final Duration PROBE_REQUEST_INTERVAL = Duration.ofSeconds(1);

  /** Also the time after which a worker's earlier exclusions are forgotten. */
  private static final Duration MAX_READMISSION_DELAY = Duration.ofMinutes(10);

  private record Reader(String source, WorkerSession worker) {}

  /** One reader's latest exclusion. */
  private static final class Exclusion {
    private int repetitionCount;
    private boolean isActive;
    private boolean hasReadFailed;
    private long startNanos;
    private long endNanos;
  }

  private final LeaderContext context;
  private final Membership membership;
  private final Duration unhealthyTimeout;
  private final Map<Reader, Exclusion> exclusions = new LinkedHashMap<>();
  private final Map<Reader, AccessObservation> observations = new LinkedHashMap<>();

  /** By source, the worker whose probes have succeeded for the longest time. */
  private final Map<String, Reader> witnesses = new HashMap<>();

  private long nextRequestNanos;

  /** An epoch whose splits need no move while all workers may read. */
  private long balancedEpoch = -1;

  public SourceAccess(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
    this.unhealthyTimeout = context.getConfig().recovery().unhealthyTimeout();
  }

  /** Returns, by source, the incarnations that the next assignment should give no splits. */
  public Map<String, Set<Long>> getExcludedIncarnations() {
    return Stream.concat(
            observations.keySet().stream().filter(this::isUnavailable),
            context.getMetadata().getJob().getSourcesList().stream()
                .flatMap(source -> listDegradedReaders(source).stream()))
        .collect(
            Collectors.groupingBy(
                Reader::source,
                TreeMap::new,
                Collectors.mapping(
                    reader -> reader.worker().getIncarnation(), Collectors.toSet())));
  }

  /** Returns whether a standby should wait for the outcome of its probes before it joins. */
  public boolean isStatePending(WorkerSession standby) {
    return !context
            .getLoop()
            .hasElapsed(standby.getResponsiveSinceNanos(), unhealthyTimeout.multipliedBy(2))
        && observations.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey().worker().equals(standby)
                        && !entry.getValue().isSuccess()
                        && !isExcluded(entry.getKey()));
  }

  /** Returns why splits should move among the members, if they should. */
  public List<String> describeMoves() {
    List<String> reasons = new ArrayList<>();
    if (exclusions.isEmpty()
        && !membership.hasDegradedMachines()
        && balancedEpoch == context.getEpoch().value()) {
      return reasons;
    }
    for (String source : context.getMetadata().getJob().getSourcesList()) {
      Set<Reader> degraded = listDegradedReaders(source);
      // Unlike a failure, a degraded reader is never worth a rollback.
      if (MetadataQueries.isServing(context.getMetadata())
          && degraded.stream().anyMatch(reader -> countSplits(reader) > 0)) {
        reasons.add("take the splits of source '%s' from degraded machines".formatted(source));
      }
      IntSummaryStatistics splitCounts =
          membership.listOwners().stream()
              .map(member -> new Reader(source, member))
              .filter(reader -> !isExcluded(reader) && !degraded.contains(reader))
              .mapToInt(this::countSplits)
              .summaryStatistics();
      if (splitCounts.getCount() == 0) {
        continue;
      }
      exclusions.forEach(
          (reader, exclusion) -> {
            if (reader.source().equals(source)
                && exclusion.isActive
                && exclusion.hasReadFailed
                && countSplits(reader) > 0
                && !mayShareFailure(exclusion)) {
              reasons.add(describeFailure(reader));
            }
          });
      // Other differences in count can be intended, because splits differ in load.
      if (splitCounts.getMin() == 0 && splitCounts.getMax() > 1 && !hasUnexplainedFailure()) {
        reasons.add("balance the splits of source '%s'".formatted(source));
      }
    }
    boolean isUnconditional =
        exclusions.isEmpty() && !membership.hasDegradedMachines() && !hasUnexplainedFailure();
    balancedEpoch = isUnconditional && reasons.isEmpty() ? context.getEpoch().value() : -1;
    return reasons;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.DIAGNOSE;
  }

  @Override
  public void advance() {
    collectObservations();
    exclusions
        .entrySet()
        .removeIf(
            entry ->
                membership.findSession(entry.getKey().worker().getIncarnation()).isEmpty()
                    || (!entry.getValue().isActive
                        && context
                            .getLoop()
                            .hasElapsed(entry.getValue().endNanos, MAX_READMISSION_DELAY)));
    observations.forEach(this::updateExclusion);
    if (context.getNowNanos() >= nextRequestNanos) {
      requestProbes();
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    observations.forEach(
        (reader, observation) -> {
          if (isExcluded(reader) && observation.isFailure()) {
            reasons.add(
                new WaitReason(
                    WaitReason.Code.UNHEALTHY_WORKER,
                    reader.worker().getName(),
                    "%s, unlike other workers: %s. It keeps its key groups, and gets splits again when it has recovered."
                        .formatted(describeFailure(reader), observation.error())));
          }
        });
  }

  private Set<Reader> listDegradedReaders(String source) {
    Set<Reader> degraded =
        membership.getWorkers().stream()
            .filter(membership::isDegraded)
            .map(worker -> new Reader(source, worker))
            .collect(Collectors.toSet());
    boolean hasOtherReader =
        membership.getMembers().stream()
            .filter(member -> membership.isOwner(member) && !member.isSuspected())
            .map(member -> new Reader(source, member))
            .anyMatch(reader -> !degraded.contains(reader) && !isUnavailable(reader));
    return hasOtherReader ? degraded : Set.of();
  }

  private void collectObservations() {
    observations.clear();
    witnesses.clear();
    Comparator<Reader> longestFirst =
        Comparator.comparingLong(reader -> getObservation(reader).startNanos());
    for (WorkerSession worker : membership.getWorkers()) {
      if (worker.getReport().getSourceAccessCount() == 0) {
        continue;
      }
      AccessObservation.indexByDependency(
              worker.getReport().getSourceAccessList(), worker.getLastReportNanos())
          .forEach(
              (source, observation) -> {
                var reader = new Reader(source, worker);
                observations.put(reader, observation);
                if (observation.isSuccess() && !worker.isSuspected()) {
                  witnesses.merge(source, reader, BinaryOperator.minBy(longestFirst));
                }
              });
    }
    // A worker stops its probes only after a success.
    exclusions.forEach(
        (reader, exclusion) -> {
          if (exclusion.isActive && !observations.containsKey(reader)) {
            endExclusion(reader, exclusion);
          }
        });
  }

  private void updateExclusion(Reader reader, AccessObservation observation) {
    Reader witness = witnesses.get(reader.source());
    if (!isExcluded(reader)
        && witness != null
        && observation.hasFailedAlone(
            getObservation(witness), unhealthyTimeout, context.getNowNanos())) {
      Exclusion started = exclusions.computeIfAbsent(reader, _ -> new Exclusion());
      started.isActive = true;
      started.startNanos = context.getNowNanos();
      started.hasReadFailed = false;
      started.repetitionCount++;
      context.recordEvent(
          "worker_unhealthy",
          Map.of(
              "worker",
              reader.worker().getName(),
              "cause",
              describeFailure(reader) + ": " + observation.error()));
    }
    Exclusion exclusion = exclusions.get(reader);
    if (exclusion == null || !exclusion.isActive) {
      return;
    }
    // A worker whose own splits are on the brokers that it reaches is not worth a move.
    exclusion.hasReadFailed =
        observation.isFailure()
            && (exclusion.hasReadFailed
                || reader.worker().isWaitingFor(WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE));
    Duration readmissionDelay =
        new Backoff(unhealthyTimeout, MAX_READMISSION_DELAY).getDelay(exclusion.repetitionCount);
    if (observation.isSuccess()
        && context.getLoop().hasElapsed(observation.startNanos(), readmissionDelay)) {
      endExclusion(reader, exclusion);
    }
  }

  private void endExclusion(Reader reader, Exclusion exclusion) {
    exclusion.isActive = false;
    exclusion.endNanos = context.getNowNanos();
    context.recordEvent(
        "source_access_regained",
        Map.of("worker", reader.worker().getName(), "source", reader.source()));
  }

  /** All workers probe while a failure may be a common one; otherwise only the excluded ones do. */
  private void requestProbes() {
    List<WorkerSession> recipients =
        hasUnexplainedFailure()
            ? membership.getWorkers()
            : observations.keySet().stream().filter(this::isExcluded).map(Reader::worker).toList();
    for (WorkerSession worker : recipients) {
      worker.sendMessage(
          CoordinatorMessage.newBuilder().setProbeSources(ProbeSources.getDefaultInstance()));
      nextRequestNanos = context.getNowNanos() + PROBE_REQUEST_INTERVAL.toNanos();
    }
  }

  /** Workers that share a fault are confirmed at slightly different times, and need one move. */
  private boolean mayShareFailure(Exclusion exclusion) {
    return hasUnexplainedFailure()
        && !context.getLoop().hasElapsed(exclusion.startNanos, PROBE_REQUEST_INTERVAL);
  }

  private boolean hasUnexplainedFailure() {
    return observations.entrySet().stream()
        .anyMatch(entry -> entry.getValue().isFailure() && !isExcluded(entry.getKey()));
  }

  private boolean isExcluded(Reader reader) {
    Exclusion exclusion = exclusions.get(reader);
    return exclusion != null && exclusion.isActive;
  }

  /** A failing worker without splits gets none in a running job, even before its failure lasts. */
  private boolean isUnavailable(Reader reader) {
    return isExcluded(reader)
        || (observations.containsKey(reader)
            && getObservation(reader).isFailure()
            && witnesses.containsKey(reader.source())
            && !membership.getMembers().isEmpty()
            && countSplits(reader) == 0);
  }

  private AccessObservation getObservation(Reader reader) {
    return Objects.requireNonNull(observations.get(reader));
  }

  private int countSplits(Reader reader) {
    return (int)
        membership.getAssignment(reader.worker()).getSplitsList().stream()
            .filter(split -> split.getSource().equals(reader.source()))
            .count();
  }

  private static String describeFailure(Reader reader) {
    return "%s cannot reach source '%s'".formatted(reader.worker().getName(), reader.source());
  }
}
