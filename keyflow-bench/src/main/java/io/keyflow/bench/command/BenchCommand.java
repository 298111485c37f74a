package io.keyflow.bench.command;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.cluster.BenchNodes;
import io.keyflow.bench.cluster.CorePinning;
import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.fault.FaultKind;
import io.keyflow.bench.fault.FaultSchedule;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.load.OutputProbe;
import io.keyflow.bench.network.NetworkNamespaces;
import io.keyflow.bench.network.VirtualMachines;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.Subcommand;
import io.keyflow.cli.local.NodeCustomizer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** {@code keyflow bench}. */
@Command(
    name = "bench",
    description = "Measures the parcel job on a new local cluster, and checks every answer.",
    subcommands = {
      ImportCommand.class,
      LoadCommand.class,
      MergeCommand.class,
      ScenariosCommand.class
    })
public final class BenchCommand implements Subcommand {
  /** Lets the producers find the new leaders within a second of a broker's failover. */
  private static final Map<String, String> FAILOVER_PROPERTIES =
      Map.of(
          "request.timeout.ms",
          "1000",
          "socket.connection.setup.timeout.ms",
          "500",
          "socket.connection.setup.timeout.max.ms",
          "500",
          "retry.backoff.max.ms",
          "100");

  private static final String JOB_CLASS_KEY = "job.class-name";

  /**
   * A worker of the full archive has 2 million parcels and 1.5 GB, of which this is for its JVM and
   * buffers.
   */
  private static final long ARCHIVE_JVM_BYTES = 700_000_000;

  private static final long ARCHIVE_MEMORY_BYTES_PER_PARCEL = 400;

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private final FaultOptions faultOptions = new FaultOptions();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final TestClusterOptions clusterOptions = new TestClusterOptions();
  @Mixin private final WorkerProcessOptions workerOptions = new WorkerProcessOptions();
  @Mixin private final ReportOptions reportOptions = new ReportOptions();

  @Option(
      names = "--distribution",
      paramLabel = "D",
      description =
          "An unpacked distribution from which to run the coordinators and workers. Default: this one.")
  private @Nullable Path distribution;

  @Option(names = "--drain", description = "Measures the maximum rate, on a backlog.")
  private boolean drain;

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description = "Overrides the number of scans that --drain processes.")
  private @Nullable Long backlogScanCount;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description =
          "Length of the steady-state measurement. Default: 30s, or until the first fault.")
  private @Nullable Duration duration;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<FaultKind> faults = faultOptions.listFaults();
    boolean doublesWorkers = faults.contains(FaultKind.DOUBLE_WORKERS);
    if (drain && faults.size() > (doublesWorkers ? 1 : 0)) {
      throw new CommandException(
          "--drain can be combined with no --fault but one double-workers. Use separate runs.");
    }
    reportOptions.checkWritable();
    Profile profile = workloadOptions.profile;
    Path home = resolveDistribution();
    Optional<Integer> workersPerMachine =
        faultOptions.getWorkersPerMachine(profile, clusterOptions.getWorkerCount(profile));
    if (workersPerMachine.isPresent() && !NetworkNamespaces.isInside()) {
      if (!NetworkNamespaces.isSupported()) {
        throw new CommandException(
            "The loss of a machine and --workers-per-machine need Linux user namespaces and iproute2. The fault pause-worker needs neither.");
      }
      return NetworkNamespaces.runKeyflow(
          spec.root().commandLine().getParseResult().originalArgs());
    }
    VirtualMachines machines =
        workersPerMachine.isPresent()
            ? new VirtualMachines(workersPerMachine.get(), faultOptions.getZoneCount())
            : null;
    Workload workload =
        workloadOptions.createWorkload(
            clusterOptions.getPartitionCount(profile), requireNonNullElse(duration, Duration.ZERO));
    StepLog.printStep("Profile %s, seed %d", profile, workload.seed());
    CorePinning pinning =
        doublesWorkers
            ? workerOptions.reserveDoubledCores(profile, clusterOptions.getWorkerCount(profile))
            : workerOptions.reserveCores(profile);
    var nodes =
        new BenchNodes(
            pinning,
            requireNonNullElse(machines, new NodeCustomizer() {}),
            home,
            faultOptions.getBrokerCount());
    // An earlier distribution lacks that job, and a backlog has no meaningful delay.
    if (distribution == null && !drain) {
      clusterOptions.settings.putIfAbsent(JOB_CLASS_KEY, OutputProbe.JOB_CLASS_NAME);
    }
    ObjectNode report;
    try (RunDirectory directory = clusterOptions.createDirectory();
        TestCluster cluster = startCluster(directory, workload, nodes);
        var load =
            new LoadGenerator(
                workload,
                Shard.ALL,
                cluster
                    .createLoadTarget()
                    .withProperties(nodes.brokerCount() > 1 ? FAILOVER_PROPERTIES : Map.of()),
                HistoryWriter.DISABLED);
        var benchmark = new LocalBenchmark(cluster, machines, load)) {
      if (OutputProbe.JOB_CLASS_NAME.equals(clusterOptions.settings.get(JOB_CLASS_KEY))) {
        load.startOutputProbe();
      }
      if (faultOptions.hasNoise()) {
        benchmark.startNoise(workload.seed());
      }
      benchmark.prepareState(workload);
      RunDirectory.deleteRecursively(directory.getSavepointPath());
      report =
          drain
              ? benchmark.measureDrain(
                  requireNonNullElse(backlogScanCount, profile.load.backlogScanCount()),
                  doublesWorkers
                      ? Optional.of(faultOptions.getDelay().orElse(FaultSchedule.DEFAULT_DELAY))
                      : Optional.empty())
              : benchmark.measureLoad(
                  requireNonNullElse(duration, Duration.ofSeconds(faults.isEmpty() ? 30 : 0)),
                  faults,
                  faultOptions.getDelay());
      if (report.path("valid").asBoolean()) {
        directory.discardLogs();
      }
    }
    return reportOptions.publishReport(
        report
            .put("profile", profile.toString())
            .put("worker_core_count", pinning.getWorkerCoreCount()));
  }

  private TestCluster startCluster(RunDirectory directory, Workload workload, BenchNodes nodes) {
    Profile profile = workloadOptions.profile;
    Map<String, String> settings = clusterOptions.settings;
    if (workload.archive() != null) {
      var archive =
          new ArchiveImport(
              workload,
              directory.getSavepointPath().toString(),
              Shard.ALL,
              System.currentTimeMillis());
      settings.putAll(archive.getClusterSettings());
      long parcelsPerWorker =
          workload.parcelCount() / Math.max(1, clusterOptions.getWorkerCount(profile));
      settings.putIfAbsent(
          "worker.memory-limit",
          ARCHIVE_JVM_BYTES + ARCHIVE_MEMORY_BYTES_PER_PARCEL * parcelsPerWorker + "B");
      archive.writeSavepoint(settings);
    }
    return clusterOptions.startCluster(directory, profile, nodes);
  }

  private Path resolveDistribution() {
    if (distribution == null) {
      return Installation.getHome();
    }
    if (!Files.isRegularFile(distribution.resolve("conf/worker.jvm"))) {
      throw new CommandException(
          "--distribution %s has no conf/worker.jvm. Expected an unpacked distribution, such as keyflow-dist/target/keyflow-VERSION/keyflow-VERSION."
              .formatted(distribution));
    }
    return distribution.toAbsolutePath().normalize();
  }
}
