package io.keyflow.bench.command;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.report.LoadRecord;
import io.keyflow.bench.workload.GeneratedScanContent;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.Subcommand;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keyflow demo}. */
@Command(
    name = "demo",
    description = "Runs the parcel job on a temporary local cluster with generated scans.")
public final class DemoCommand implements Subcommand {
  private static final String JOB_CLASS_NAME = "io.keyflow.examples.ParcelFacilityJob";
  private static final int PARCEL_COUNT = 5_000;
  private static final int SCANS_PER_SECOND = 1_000;

  @Mixin private final TestClusterOptions clusterOptions = new TestClusterOptions();

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "After this time the demo verifies every parcel and exits. Default: 1h.")
  private Duration duration = Duration.ofHours(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    clusterOptions.settings.putIfAbsent("job.class-name", JOB_CLASS_NAME);
    var workload =
        new Workload(
            ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE),
            PARCEL_COUNT,
            clusterOptions.getPartitionCount(Profile.SMOKE),
            SCANS_PER_SECOND,
            0,
            1,
            Workload.Skew.NONE,
            null);
    try (RunDirectory directory = clusterOptions.createDirectory();
        TestCluster cluster =
            clusterOptions.startCluster(directory, Profile.SMOKE, new NodeCustomizer() {});
        var load =
            new LoadGenerator(
                workload, Shard.ALL, cluster.createLoadTarget(), HistoryWriter.DISABLED)) {
      StepLog.printStep("Generating scans with seed %d", workload.seed());
      load.preloadHistories();
      load.startScans();
      printInstructions(cluster.getProcesses(), load.getParcelId(2));
      long startMillis = LoadClock.getMillis();
      LoadRecord record =
          load.finishRun(new Interval(startMillis, startMillis + duration.toMillis()));
      if (record.violations().countAll() > 0) {
        record.violations().examples().forEach(System.out::println);
        System.out.printf(
            "Verification failed with %d violations. The logs are in %s%n",
            record.violations().countAll(), directory.getPath());
        return 1;
      }
      System.out.printf(
          "All %,d parcels match the scans that were produced.%n",
          record.totals().verifiedParcelCount());
      directory.discardLogs();
      return 0;
    }
  }

  private static void printInstructions(LocalCluster cluster, String parcelId) {
    LocalNode coordinator = cluster.getNodes(NodeRole.COORDINATOR).getFirst();
    LocalNode worker = cluster.getNodes(NodeRole.WORKER).getFirst();
    System.out.printf(
        """

        Keyflow is tracking %1$,d parcels at %2$,d scans per second. In another terminal:

        Read a parcel
          bin/keyflow get --dir %3$s %4$s
          curl -L http://%5$s/v1/state/history/%4$s
          redis-cli -c -p %6$d GET %4$s

        List the parcels at a facility, oldest first
          curl -L 'http://%5$s/v1/state/facility/%9$s?limit=5'
          redis-cli -c -p %6$d HGET %9$s 'facility?limit=5&order=desc'

        Watch the cluster
          bin/keyflow status --dir %3$s
          http://%5$s/ (the dashboard)

        Kill a worker, read the parcel again, and start the worker again
          kill -9 %7$d
          bin/keyflow local restart --dir %3$s %8$s

        Ctrl-C stops every process and deletes the data.
        """,
        PARCEL_COUNT,
        SCANS_PER_SECOND,
        cluster.getDirectory(),
        parcelId,
        coordinator.httpAddress(),
        coordinator.getAddress().port(),
        worker.pid(),
        worker.name(),
        GeneratedScanContent.formatFacility(0));
  }
}
