package io.keyflow.bench.command;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.bench.fault.FaultKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The faults of a benchmark, and the machines that they need. */
final class FaultOptions {
  private static final int REPLICATED_BROKER_COUNT = 3;
  private static final int ZONE_COUNT = 3;

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "KIND",
      description = "Faults to inject in turn: ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> kinds = new ArrayList<>();

  @Option(
      names = "--repeat",
      paramLabel = "N",
      description = "Injects the list of faults N times into one cluster. Default: 1.")
  private int repeatCount = 1;

  @Option(
      names = "--fault-delay",
      paramLabel = "DURATION",
      description =
          "Time from the start of a checkpoint, or of --drain, to each fault. Default: random for the loss of a machine, else 9s.")
  private @Nullable Duration delay;

  @Option(
      names = "--workers-per-machine",
      paramLabel = "N",
      description =
          "Runs each N workers in a network namespace of their own. Default, if a fault concerns a machine: 8 for peyto, else 1.")
  private @Nullable Integer workersPerMachine;

  @Option(
      names = "--noise",
      description =
          "A fifth of the worker machines lose half of their CPU time in irregular bursts, for the whole run.")
  private boolean hasNoise;

  boolean hasNoise() {
    return hasNoise;
  }

  List<FaultKind> listFaults() {
    checkSetting(
        !hasNoise
            || Collections.disjoint(kinds, List.of(FaultKind.RESTART_ALL, FaultKind.LOSE_ZONE)),
        "--fault",
        kinds,
        "without restart-all and lose-zone, which would end the processes that --noise slows");
    checkSetting(repeatCount >= 1 && repeatCount <= 200, "--repeat", repeatCount, "from 1 to 200");
    return Collections.nCopies(repeatCount, kinds).stream()
        .flatMap(List::stream)
        .filter(kind -> kind != FaultKind.NONE)
        .toList();
  }

  Optional<Duration> getDelay() {
    return Optional.ofNullable(delay);
  }

  /** Returns nothing if all nodes share the loopback interface. */
  Optional<Integer> getWorkersPerMachine(Profile profile, int workerCount) {
    int lostCount =
        kinds.stream().mapToInt(FaultKind::getLostWorkerMachineCount).max().orElse(0)
            + (hasNoise ? 1 : 0);
    if (workersPerMachine == null
        && !hasNoise
        && kinds.stream().noneMatch(FaultKind::losesMachine)) {
      return Optional.empty();
    }
    int count = workersPerMachine == null ? profile.cluster.workersPerMachine() : workersPerMachine;
    checkSetting(count >= 1, "--workers-per-machine", count, "at least 1");
    checkSetting(
        workerCount > (long) lostCount * count,
        "--workers",
        workerCount,
        "over %d, so that a machine survives the fault".formatted((long) lostCount * count));
    return Optional.of(count);
  }

  int getZoneCount() {
    return kinds.contains(FaultKind.LOSE_ZONE) ? ZONE_COUNT : 1;
  }

  int getBrokerCount() {
    return kinds.contains(FaultKind.LOSE_MACHINE_AND_BROKER) ? REPLICATED_BROKER_COUNT : 1;
  }
}
