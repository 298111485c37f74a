package io.keyflow.bench.command;

import io.keyflow.bench.Json;
import io.keyflow.bench.StepLog;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.ClusterMonitor;
import io.keyflow.bench.cluster.KafkaTopic;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.load.LoadTarget;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.report.LoadRecord;
import io.keyflow.bench.report.RunRecord;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keyflow bench load}. Load processes listen on no port and do not communicate. */
@Command(
    name = "load",
    description =
        "Drives a running cluster as one of several load processes, and writes a record for `bench merge`.")
final class LoadCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(
      names = "--kafka",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Kafka's bootstrap servers.")
  private String kafkaBootstrap = "";

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Further Kafka producer properties, such as SASL and TLS settings.")
  private @Nullable Path kafkaConfigFile;

  @Option(names = "--topic", paramLabel = "NAME", description = "The job's topic. Default: scans.")
  private String topic = "scans";

  @Option(names = "--index", paramLabel = "I", description = "This process's index, from 0.")
  private int index;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of load processes. Default: 1.")
  private int count = 1;

  @Option(
      names = "--preload",
      description =
          "First fills the histories of an empty cluster. Otherwise continues from earlier runs with this seed.")
  private boolean preload;

  @Option(
      names = "--run",
      paramLabel = "N",
      description =
          "Selects new sequences of parcels for a further run with this seed. Default: 0.")
  private int runIndex;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description =
          "When the measurement starts. The load starts at once, as a warm-up. Default: after --warm-up.")
  private @Nullable Long startEpochSecond;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "Time at full load before the measurement, without --start-at. Default: 10s.")
  private Duration warmUp = Duration.ofSeconds(10);

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "Ends the measurement before --duration has passed, once this file exists.")
  private @Nullable Path stopFile;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Length of the measurement; 0s only preloads and verifies. Default: 30s.")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--record",
      required = true,
      paramLabel = "FILE",
      description = "The record to write.")
  private Path recordFile = Path.of("");

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Also writes every scan, query and answer, for `keyflow check`. For low rates.")
  private @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workloadOptions.seed == null) {
      throw new CommandException(
          "--seed is required, with the same value in every load process and every run on this cluster.");
    }
    if (workloadOptions.profile == Profile.ARCHIVE
        && (preload || runIndex > 0 || historyFile != null)) {
      throw new CommandException(
          "--profile archive takes no --preload, --run or --history. Each run starts from a savepoint of `keyflow bench import`.");
    }
    var shard = new Shard(index, count);
    var target = new LoadTarget(readKafkaProperties(), topic, clusterOptions.resolveAccess());
    Workload workload;
    try (var kafkaTopic = new KafkaTopic(target)) {
      workload = workloadOptions.createWorkload(kafkaTopic.getPartitionCount(), duration);
    }
    try (OutputStream output = Files.newOutputStream(recordFile);
        var history =
            historyFile == null
                ? HistoryWriter.DISABLED
                : HistoryWriter.createFile(historyFile, workload, shard);
        var load = new LoadGenerator(workload, shard, target, history);
        var adminClient = new AdminClient(target.access());
        var monitor = index == 0 ? new ClusterMonitor(new AdminView(adminClient)) : null) {
      LoadRecord record = runLoad(load);
      Json.MAPPER.writeValue(
          output, new RunRecord(record, monitor == null ? null : monitor.createRecord()));
      StepLog.printStep("Verified %,d parcels", record.totals().verifiedParcelCount());
      return ViolationPrinter.printViolations(record.violations());
    }
  }

  private LoadRecord runLoad(LoadGenerator load) throws InterruptedException {
    if (workloadOptions.profile == Profile.ARCHIVE) {
      StepLog.printStep("Checking the archive, and waiting for the --start-at of its import");
      load.adoptArchive();
    } else if (preload) {
      StepLog.printStep("Preloading");
      load.preloadHistories();
    } else {
      StepLog.printStep("Reading the state that earlier runs left");
      load.adoptState(runIndex);
    }
    long startMillis = LoadClock.getMillis();
    if (duration.isPositive()) {
      load.startScans();
      load.startQueries();
      long nextSecond = LoadClock.getMillis() / 1000 + 1;
      startMillis =
          1000
              * (startEpochSecond == null
                  ? nextSecond + warmUp.toSeconds()
                  : Math.max(startEpochSecond, nextSecond));
      StepLog.printStep(
          "Load is running; measuring for %d s from epoch second %d",
          duration.toSeconds(), startMillis / 1000);
    }
    long endMillis = startMillis + duration.toMillis();
    Path file = stopFile;
    if (file != null
        && Polling.waitUntil(
            Duration.ofMillis(endMillis - LoadClock.getMillis()), () -> Files.exists(file))) {
      endMillis = Math.clamp(LoadClock.getMillis(), startMillis, endMillis);
    }
    return load.finishRun(new Interval(startMillis, endMillis));
  }

  private Map<String, String> readKafkaProperties() throws IOException {
    Map<String, String> result = new HashMap<>();
    if (kafkaConfigFile != null) {
      var properties = new Properties();
      try (Reader reader = Files.newBufferedReader(kafkaConfigFile)) {
        properties.load(reader);
      }
      properties.forEach((key, value) -> result.put(key.toString(), value.toString()));
    }
    result.put("bootstrap.servers", kafkaBootstrap);
    return result;
  }
}
