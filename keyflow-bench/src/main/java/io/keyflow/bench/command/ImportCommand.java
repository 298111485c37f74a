package io.keyflow.bench.command;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.SetOption;
import io.keyflow.routing.KeyGroups;
import java.time.Duration;
import java.time.Instant;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow bench import}. */
@Command(
    name = "import",
    description =
        "Writes the savepoint of --profile archive, as one of several processes, for a cluster that `bench load` drives.")
final class ImportCommand implements Runnable {
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final SetOption setOption = new SetOption();

  @Parameters(paramLabel = "URI", description = "An empty directory or s3://BUCKET/PREFIX.")
  private String uri = "";

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The partition count of the job's topic. Default: the profile's.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--index",
      paramLabel = "I",
      description = "This process's index, from 0. Process 0 waits for the others.")
  private int index;

  @Option(names = "--count", paramLabel = "N", description = "The number of processes. Default: 1.")
  private int count = 1;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description =
          "When the parcels begin to expire and the load can start, equal in all processes. The job's clock starts with the restore, and stands still until the workers run. Default for one: now.")
  private @Nullable Long startEpochSecond;

  @Override
  public void run() {
    Profile profile = workloadOptions.profile;
    if (profile != Profile.ARCHIVE || workloadOptions.seed == null) {
      throw new CommandException("`bench import` needs --profile archive and --seed.");
    }
    long nowSeconds = Instant.now().getEpochSecond();
    long startSeconds = requireNonNullElse(startEpochSecond, nowSeconds);
    if (count > KeyGroups.COUNT
        || (count > 1 && startEpochSecond == null)
        || Math.abs(startSeconds - nowSeconds) > Duration.ofHours(1).toSeconds()) {
      throw new CommandException(
          "Expected a --count of at most %d and, for several processes, a --start-at within an hour of the present epoch second, %d."
              .formatted(KeyGroups.COUNT, nowSeconds));
    }
    Workload workload =
        workloadOptions.createWorkload(
            requireNonNullElse(partitionCount, profile.cluster.partitionCount()), Duration.ZERO);
    var archive = new ArchiveImport(workload, uri, new Shard(index, count), startSeconds * 1000);
    archive.writeSavepoint(setOption.getSettings());
    StepLog.printStep("Finished. Start every node with:");
    new TreeMap<>(archive.getClusterSettings())
        .forEach((key, value) -> System.out.printf("--set %s=%s%n", key, value));
  }
}
