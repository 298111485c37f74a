package io.keyflow.coordinator.history;

import io.keyflow.coordinator.status.Bottleneck;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.coordinator.status.OperatorStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.status.WorkerStatus;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the conditions that a status shows. */
final class StatusConditions {
  private static final long MIN_OVERLOAD_LAG_MILLIS = 2000;

  /** A bottleneck that lasts this long is an overload, whatever the lag is. */
  private static final long MIN_SATURATION_MILLIS = 10_000;

  private static final long MIN_LAG_MILLIS = 5000;

  /** Exceeds the time between two statuses, so that one alone opens no incident. */
  private static final long MIN_DURATION_MILLIS = 2500;

  /** For a few seconds after a start, backups are seeded, and a worker or a sink can be slower. */
  private static final long SETTLING_MILLIS = 5000;

  /** The averages of the operators' load need this long to show a bottleneck. */
  private static final long MIN_LAG_DURATION_MILLIS = 3000;

  /** Each worker gets its own incident for these. The other codes have a shared cause. */
  private static final Set<WaitReason.Code> WORKER_CODES =
      EnumSet.of(
          WaitReason.Code.UNHEALTHY_WORKER,
          WaitReason.Code.DEGRADED_MACHINE,
          WaitReason.Code.MEMORY_FULL,
          WaitReason.Code.DISK_FILLING,
          WaitReason.Code.DISK_FAILING,
          WaitReason.Code.THREADS_ABANDONED);

  /** The wait reasons that can explain the lag of a job that is running or recovering. */
  private static final Set<WaitReason.Code> INPUT_DELAY_CODES =
      EnumSet.of(
          WaitReason.Code.SOURCE_UNAVAILABLE,
          WaitReason.Code.SOURCE_DATA_LOST,
          WaitReason.Code.SOURCE_RECORD_FAILING,
          WaitReason.Code.OUTPUT_BUFFER_FULL,
          WaitReason.Code.HELD_EVENTS,
          WaitReason.Code.HELD_EVENTS_FULL,
          WaitReason.Code.CALLS_DELAYED,
          WaitReason.Code.MEMORY_FULL,
          WaitReason.Code.UNHEALTHY_WORKER,
          WaitReason.Code.DEGRADED_MACHINE);

  private StatusConditions() {}

  /** {@code changingCoordinator} is being added or removed, or is empty. */
  static List<Condition> listConditions(
      ClusterStatus status, boolean expectsBackups, String changingCoordinator) {
    List<Condition> conditions = new ArrayList<>();
    addWaitReasons(status, conditions);
    for (CoordinatorStatus coordinator : status.coordinators()) {
      if (!coordinator.name().equals(changingCoordinator)
          && (coordinator.state() == CoordinatorStatus.State.UNREACHABLE
              || coordinator.state() == CoordinatorStatus.State.NOT_READY)) {
        String cause =
            "%s at %s is unreachable or not ready."
                .formatted(coordinator.name(), coordinator.address());
        conditions.add(
            new Condition(
                IncidentKind.COORDINATOR_UNAVAILABLE,
                coordinator.name(),
                cause,
                MIN_DURATION_MILLIS));
      }
    }
    if (status.state() == ClusterStatus.State.SUSPENDED) {
      conditions.add(
          new Condition(IncidentKind.SUSPENDED, "", "An operator has stopped the job.", 0));
    } else if (status.attempt() > 0) {
      addLoadConditions(status, conditions);
      if (expectsBackups && status.unprotectedKeyGroupCount() > 0) {
        String cause =
            "Some key groups have no backup, so the loss of their worker needs a recovery from the store.";
        conditions.add(new Condition(IncidentKind.BACKUPS_MISSING, "", cause, SETTLING_MILLIS));
      }
    }
    return conditions;
  }

  private static void addWaitReasons(ClusterStatus status, List<Condition> conditions) {
    Set<String> silentWorkers = new HashSet<>();
    status.workers().stream()
        .filter(worker -> worker.state() == WorkerStatus.State.SUSPECTED)
        .forEach(worker -> silentWorkers.add(worker.name()));
    Map<WaitReason.Code, List<WaitReason>> reasonsByCode = new EnumMap<>(WaitReason.Code.class);
    for (WaitReason reason : status.waitReasons()) {
      // A silent worker has an incident already.
      if (reason.code() != WaitReason.Code.UNHEALTHY_WORKER
          || !silentWorkers.contains(reason.worker())) {
        reasonsByCode.computeIfAbsent(reason.code(), _ -> new ArrayList<>()).add(reason);
      }
    }
    reasonsByCode.forEach(
        (code, reasons) -> {
          boolean isPerWorker = WORKER_CODES.contains(code);
          for (WaitReason reason :
              reasons.subList(
                  0, Math.min(reasons.size(), isPerWorker ? Condition.MAX_COUNT_PER_KIND : 1))) {
            String subject = isPerWorker ? Objects.requireNonNullElse(reason.worker(), "") : "";
            conditions.add(new Condition(code, subject, reason.message(), MIN_DURATION_MILLIS));
          }
        });
  }

  private static void addLoadConditions(ClusterStatus status, List<Condition> conditions) {
    String slowestWorker = status.slowestWorker();
    if (slowestWorker != null) {
      conditions.add(
          new Condition(
              IncidentKind.WORKER_SLOW,
              slowestWorker,
              slowestWorker
                  + " is short of CPU time, or takes much longer per record than the other workers.",
              SETTLING_MILLIS));
    }
    Bottleneck bottleneck = status.bottleneck();
    boolean isSink =
        bottleneck != null
            && status.operators().stream()
                .anyMatch(
                    operator ->
                        operator.id().equals(bottleneck.operator())
                            && operator.kind() == OperatorStatus.Kind.SINK);
    if (bottleneck != null
        && isSink
        && status.waitReasons().stream()
            .noneMatch(reason -> reason.code() == WaitReason.Code.SINK_UNAVAILABLE)) {
      conditions.add(
          new Condition(
              IncidentKind.SINK_DELAYED,
              bottleneck.operator(),
              bottleneck.message(),
              SETTLING_MILLIS));
    }
    long lagMillis = status.lagMs();
    if (bottleneck != null && !isSink) {
      conditions.add(
          new Condition(
              IncidentKind.OVERLOAD.name(),
              bottleneck.operator(),
              bottleneck.message(),
              0,
              lagMillis >= MIN_OVERLOAD_LAG_MILLIS ? MIN_DURATION_MILLIS : MIN_SATURATION_MILLIS,
              Math.max(1, lagMillis)));
    } else if (lagMillis >= MIN_LAG_MILLIS) {
      conditions.add(
          new Condition(
              IncidentKind.LAG.name(),
              "",
              explainLag(status),
              0,
              MIN_LAG_DURATION_MILLIS,
              lagMillis));
    }
  }

  private static String explainLag(ClusterStatus status) {
    List<String> codes =
        status.waitReasons().stream()
            .map(WaitReason::code)
            .filter(
                code ->
                    status.state() == ClusterStatus.State.WAITING
                        || INPUT_DELAY_CODES.contains(code))
            .map(WaitReason.Code::name)
            .distinct()
            .toList();
    if (!codes.isEmpty()) {
      return "The cluster waited for %s.".formatted(String.join(", ", codes));
    }
    if (status.state() != ClusterStatus.State.RUNNING) {
      return "The job was recovering.";
    }
    boolean hasBackpressure =
        status.operators().stream()
            .flatMap(operator -> Stream.ofNullable(operator.load()))
            .anyMatch(load -> load.maxBackpressureRatio() >= 0.5);
    return hasBackpressure
        ? "Tasks waited for credit while no stage was saturated. Check the network between the workers."
        : "No source or stage was saturated. Check how fast the source's system delivers records.";
  }
}
