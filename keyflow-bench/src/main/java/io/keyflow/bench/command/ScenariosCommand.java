package io.keyflow.bench.command;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.bench.Json;
import io.keyflow.bench.StepLog;
import io.keyflow.bench.cluster.CorePinning;
import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.scenario.Deployment;
import io.keyflow.bench.scenario.Scenario;
import io.keyflow.bench.scenario.ScenarioReport;
import io.keyflow.bench.scenario.ScenarioRunner;
import io.keyflow.cli.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow bench scenarios}. */
@Command(
    name = "scenarios",
    description =
        "Measures counters, large maps, timers, uneven traffic and churn on new local clusters, and compares every key with an oracle.")
final class ScenariosCommand implements Callable<Integer> {
  private static final Profile PROFILE = Profile.DENSE;
  private static final Duration MAX_DURATION = Duration.ofMinutes(30);

  @Mixin private final WorkerProcessOptions workerOptions = new WorkerProcessOptions();
  @Mixin private final ReportOptions reportOptions = new ReportOptions();

  @Parameters(
      paramLabel = "SCENARIO",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Scenario> scenarios = new ArrayList<>();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the keys. Default: a new one.")
  private @Nullable Long seed;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies all sizes and rates, by 0.0001 to 2. Default: 1.")
  private double scale = 1;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Length of each steady-state measurement, from 1s to 30m. Default: 5s.")
  private Duration duration = ScenarioRunner.CHECKPOINT_INTERVAL;

  @Option(names = "--workers", paramLabel = "N", description = "The worker count. Default: 4.")
  private int workerCount = PROFILE.cluster.workerCount();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a configuration key on every node.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ScenarioRunner.Parameters parameters = createParameters();
    reportOptions.checkWritable();
    StepLog.printStep("Seed %d", parameters.seed());
    CorePinning pinning = workerOptions.reserveCores(PROFILE);
    Map<Deployment, List<Scenario>> scenariosByDeployment =
        Stream.of(Scenario.values())
            .filter(scenario -> scenarios.isEmpty() || scenarios.contains(scenario))
            .collect(groupingBy(Scenario::getDeployment, TreeMap::new, toList()));
    System.out.println(ScenarioReport.formatHeader());
    List<ScenarioReport> reports = new ArrayList<>();
    for (List<Scenario> group : scenariosByDeployment.values()) {
      reports.addAll(runOnOneCluster(group, parameters, pinning));
      reportOptions.writeFile(
          Json.MAPPER.valueToTree(reports.stream().map(ScenarioReport::getJson).toList()));
    }
    return reports.stream().allMatch(ScenarioReport::isValid) ? 0 : 1;
  }

  private ScenarioRunner.Parameters createParameters() {
    if (!(scale >= 0.0001 && scale <= 2)) {
      throw new CommandException("--scale is %s, expected 0.0001 to 2.".formatted(scale));
    }
    if (duration.toSeconds() < 1 || duration.compareTo(MAX_DURATION) > 0) {
      throw new CommandException(
          "--duration is %d ms, expected 1s to 30m.".formatted(duration.toMillis()));
    }
    return new ScenarioRunner.Parameters(
        requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1_000_000_000)),
        scale,
        duration);
  }

  private List<ScenarioReport> runOnOneCluster(
      List<Scenario> group, ScenarioRunner.Parameters parameters, CorePinning pinning)
      throws IOException, InterruptedException {
    Deployment deployment = group.getFirst().getDeployment();
    Map<String, String> allSettings = deployment.createSettings();
    allSettings.putAll(settings);
    List<ScenarioReport> reports = new ArrayList<>();
    try (RunDirectory directory = RunDirectory.createDirectory(null)) {
      StepLog.printStep("Starting a cluster in %s", directory.getPath());
      try (TestCluster cluster =
              TestCluster.startCluster(
                  directory,
                  workerCount,
                  /* basePort= */ 0,
                  deployment.getPartitionCount(),
                  allSettings,
                  pinning);
          var runner = new ScenarioRunner(cluster, deployment, parameters)) {
        for (Scenario scenario : group) {
          reports.add(runner.runScenario(scenario));
          System.out.println(reports.getLast().formatRow());
        }
        if (reports.stream().allMatch(ScenarioReport::isValid)) {
          directory.discardLogs();
        }
      }
    }
    return reports;
  }
}
