package io.keyflow.bench.command;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.chaos.ChaosEnvironment;
import io.keyflow.bench.chaos.ChaosEnvironment.Requirement;
import io.keyflow.bench.chaos.ChaosFault;
import io.keyflow.bench.chaos.ChaosRun;
import io.keyflow.bench.chaos.ChaosStep;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.network.NetworkNamespaces;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.report.LoadRecord;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code keyflow chaos}. */
@Command(
    name = "chaos",
    description =
        "Injects a seeded schedule of faults into a new local cluster under load, and checks the promises.")
public final class ChaosCommand implements Subcommand {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final TestClusterOptions clusterOptions = new TestClusterOptions();

  @Option(names = "--fault-count", paramLabel = "N", description = "Default: 40.")
  private int faultCount = 40;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Default: all that this machine supports of ${COMPLETION-CANDIDATES}. Changes of the coordinators are a default only with --coordinators 5.")
  private List<ChaosFault> requestedKinds = new ArrayList<>();

  @Option(
      names = "--faketime-library",
      paramLabel = "FILE",
      description = "The path of libfaketime.so.1, which clock-jump needs.")
  private @Nullable Path faketimeLibrary;

  @Option(
      names = "--availability-slack",
      paramLabel = "DURATION",
      description =
          "Extends each limit on refused keys and permits needless rollbacks, for an overloaded machine. Default: 0s.")
  private Duration availabilitySlack = Duration.ZERO;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // A store on another server would be unreachable from new namespaces.
    if (!clusterOptions.settings.containsKey("checkpoint.uri")
        && !NetworkNamespaces.isInside()
        && NetworkNamespaces.isSupported()) {
      return NetworkNamespaces.runKeyflow(
          spec.root().commandLine().getParseResult().originalArgs());
    }
    Workload workload =
        workloadOptions.createWorkload(
            clusterOptions.getPartitionCount(workloadOptions.profile), Duration.ZERO);
    if (workload.archive() != null) {
      throw new CommandException("--profile archive is only for `keyflow bench`.");
    }
    ChaosRun.createSettings(workload).forEach(clusterOptions.settings::putIfAbsent);
    StepLog.printStep("Seed %d", workload.seed());
    try (RunDirectory directory = clusterOptions.createDirectory();
        var environment =
            new ChaosEnvironment(
                directory.getPath(),
                clusterOptions.settings,
                clusterOptions.coordinatorCount,
                faketimeLibrary)) {
      List<ChaosStep> schedule =
          ChaosStep.createSchedule(workload.seed(), selectKinds(environment), faultCount);
      Violations.Summary violations = runSchedule(schedule, workload, directory, environment);
      if (violations.countAll() == 0) {
        directory.discardLogs();
      }
      return ViolationPrinter.printViolations(violations);
    }
  }

  private Violations.Summary runSchedule(
      List<ChaosStep> schedule,
      Workload workload,
      RunDirectory directory,
      ChaosEnvironment environment)
      throws IOException, InterruptedException {
    try (TestCluster cluster =
            clusterOptions.startCluster(directory, workloadOptions.profile, environment);
        var history =
            HistoryWriter.createFile(
                directory.getPath().resolve("history.jsonl.gz"), workload, Shard.ALL);
        var load = new LoadGenerator(workload, Shard.ALL, cluster.createLoadTarget(), history)) {
      var violations = new Violations();
      try {
        runUnderLoad(
            new ChaosRun(cluster, environment, load, workload, availabilitySlack, violations),
            schedule,
            load);
      } catch (CommandException exception) {
        // The checks below still run, because a violation is often the cause.
        violations.addViolation(
            Violations.Promise.P6, "The run could not continue: " + exception.getMessage());
      }
      violations.addSummary(load.getViolations());
      cluster.stopAndCheckFiles(violations);
      return violations.getSummary();
    }
  }

  private static void runUnderLoad(ChaosRun run, List<ChaosStep> schedule, LoadGenerator load)
      throws IOException, InterruptedException {
    load.startScans();
    load.startQueries();
    long startMillis = LoadClock.getMillis();
    int injectedCount = run.executeSchedule(schedule);
    LoadRecord record = load.finishRun(new Interval(startMillis, LoadClock.getMillis()));
    Timeline timeline = load.getTimeline();
    System.out.printf(
        "seed=%d fault_count=%d scan_count=%d query_count=%d unanswered_query_count=%d direct_answer_count=%d served_attempt_count=%d verified_parcel_count=%d%n",
        record.workload().seed(),
        injectedCount,
        timeline.getValue(Counter.SCANS, record.measured()),
        timeline.getValue(Counter.QUERIES, record.measured()),
        timeline.getValue(Counter.UNANSWERED_QUERIES, record.measured()),
        timeline.getValue(Counter.DIRECT_ANSWERS, record.measured()),
        record.attemptSpans().size(),
        record.totals().verifiedParcelCount());
  }

  private List<ChaosFault> selectKinds(ChaosEnvironment environment) {
    List<ChaosFault> kinds = new ArrayList<>();
    boolean changesMembers = environment.satisfiesRequirement(Requirement.FIVE_COORDINATORS);
    List<ChaosFault> defaultKinds =
        Stream.of(ChaosFault.values())
            .filter(kind -> changesMembers || !kind.changesMembers())
            .toList();
    for (ChaosFault kind : requestedKinds.isEmpty() ? defaultKinds : requestedKinds) {
      if (environment.satisfiesRequirement(kind.getRequirement())) {
        kinds.add(kind);
      } else if (requestedKinds.isEmpty()) {
        StepLog.printStep("Skipping %s, which needs %s", kind, kind.getRequirement());
      } else {
        throw new CommandException("The fault %s needs %s.".formatted(kind, kind.getRequirement()));
      }
    }
    return kinds;
  }
}
