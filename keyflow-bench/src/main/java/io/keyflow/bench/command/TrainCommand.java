package io.keyflow.bench.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.cluster.TrainingNodes;
import io.keyflow.bench.fault.FaultInjector;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.load.RecordProducer;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.Polling;
import io.keyflow.cli.Subcommand;
import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.AotCache;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keyflow train}. */
@Command(
    name = "train",
    description = {
      "Writes ahead-of-time caches, with which nodes start faster, compile less and share memory.",
      "It runs a temporary cluster on loopback addresses, which needs Linux, 3 GB of memory and about two minutes."
    })
public final class TrainCommand implements Subcommand {
  private static final int PARTITION_COUNT = 8;
  private static final int PHASE_COUNT = 3;
  private static final Workload WORKLOAD =
      new Workload(
          /* seed= */ 1,
          /* parcelCount= */ 20_000,
          PARTITION_COUNT,
          /* scansPerSecond= */ 8_000,
          /* queriesPerSecond= */ 2_000,
          /* clientCount= */ 20,
          /* subscriptionCount= */ 20,
          Workload.Skew.NONE,
          /* scanFile= */ null);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Total time under steady load. Default: 60s.")
  private Duration duration = Duration.ofSeconds(60);

  @Override
  public Integer call() throws IOException, InterruptedException {
    createCacheDirectory();
    try (RunDirectory directory = RunDirectory.createDirectory(null);
        TestCluster cluster = startCluster(directory)) {
      runTraining(cluster);
      installCache(cluster, TrainingNodes.RECORDING_WORKER);
      installCache(cluster, cluster.getAdmin().waitForLeader().leader());
      directory.discardLogs();
    }
    return 0;
  }

  private static void createCacheDirectory() {
    Path directory =
        requireNonNull(AotCache.getPath(Installation.getHome(), NodeRole.WORKER).getParent());
    try {
      if (!Files.isDirectory(directory)) {
        Files.setPosixFilePermissions(
            Files.createDirectories(directory), PosixFilePermissions.fromString("rwxr-xr-x"));
      }
      Files.delete(Files.createTempFile(directory, null, null));
    } catch (IOException e) {
      throw new CommandException(
          "Cannot write to %s: %s. Run as its owner, or set KEYFLOW_CACHE_DIRECTORY here and for the nodes."
              .formatted(directory, e),
          e);
    }
  }

  private static TestCluster startCluster(RunDirectory directory) {
    StepLog.printStep("Starting a cluster in %s", directory.getPath());
    Path securityDirectory = directory.getPath().resolve("security");
    var settings = new HashMap<>(ClusterCredentials.provideLoopbackSettings(securityDirectory));
    settings.putAll(Map.of("shuffle.exchange", "gateway", "checkpoint.interval", "2s"));
    return TestCluster.startCluster(
        directory,
        TrainingNodes.INITIAL_WORKER_COUNT,
        /* basePort= */ 0,
        PARTITION_COUNT,
        settings,
        new TrainingNodes(securityDirectory));
  }

  /**
   * The recording worker joins, takes over its machine's gateway, has backups promoted, and changes
   * its job.
   */
  private void runTraining(TestCluster cluster) throws InterruptedException {
    try (var load =
        new LoadGenerator(
            WORKLOAD, Shard.ALL, cluster.createLoadTarget(), HistoryWriter.DISABLED)) {
      load.preloadHistories();
      load.startScans();
      load.startQueries();
      StepLog.printStep("Training a handoff");
      cluster.getProcesses().addWorker();
      runSteadyPhase(cluster);
      runRecovery(cluster, "worker-1", FaultInjector::killNode);
      runRecovery(cluster, "worker-0", FaultInjector::loseNode);
      // Last, because the nodes' configured job must get most of the profile.
      StepLog.printStep("Training a deployment");
      cluster.deployJob();
    }
  }

  private void runRecovery(
      TestCluster cluster, String workerName, BiConsumer<FaultInjector, String> fault)
      throws InterruptedException {
    StepLog.printStep("Training the recovery from the loss of %s", workerName);
    var injector = new FaultInjector(cluster, new SplittableRandom(WORKLOAD.seed()));
    fault.accept(injector, workerName);
    injector.waitForNewAttempt();
    injector.undoFault();
    runSteadyPhase(cluster);
  }

  private void runSteadyPhase(TestCluster cluster) throws InterruptedException {
    cluster
        .getAdmin()
        .waitUntilStable(cluster.getNodeNames(NodeRole.WORKER), /* requiresBackups= */ true);
    try (var producer =
        new RecordProducer(cluster.createLoadTarget(), PARTITION_COUNT, RecordProducer.Mode.LIVE)) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        for (String invalidRecord : List.of("{", "{}")) {
          producer.sendRecord(partition, invalidRecord.getBytes(UTF_8));
        }
      }
      producer.flushRecords();
    }
    Thread.sleep(duration.dividedBy(PHASE_COUNT));
  }

  /** Ends the node, which then writes its cache, and replaces the caches of its role by that. */
  private static void installCache(TestCluster cluster, String nodeName) throws IOException {
    LocalNode node = cluster.getProcesses().getNode(nodeName);
    Path output = TrainingNodes.getOutputFile(node);
    Optional<ProcessHandle> process = node.findProcess();
    cluster.getProcesses().sendSignal(nodeName, "TERM");
    if (!Polling.waitUntil(
            AdminView.WAIT_TIMEOUT, () -> process.filter(ProcessHandle::isAlive).isEmpty())
        || !Files.exists(output)) {
      throw new CommandException(
          "%s did not write a cache. Its log is %s".formatted(nodeName, node.getLogFile()));
    }
    Path cache = AotCache.getPath(Installation.getHome(), node.role());
    Path directory = requireNonNull(cache.getParent());
    // Running nodes have mapped the old file, and a starting node must not find a partial one.
    Path temporaryFile = Files.createTempFile(directory, node.role() + "-", ".aot");
    Files.copy(output, temporaryFile, StandardCopyOption.REPLACE_EXISTING);
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
    DurableFiles.commitFile(temporaryFile, cache);
    try (var files = Files.newDirectoryStream(directory, node.role() + "-[0-9]*.aot")) {
      for (Path file : files) {
        if (!file.equals(cache)) {
          Files.delete(file);
        }
      }
    }
    StepLog.printStep("Wrote %s", cache);
  }
}
