package io.keyflow.bench.command;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a profile's workload and override its parts. */
final class WorkloadOptions {
  private static final double MIN_HOT_PARTITION_SHARE = 0.1;
  private static final int SMOKE_SUBSCRIPTION_COUNT = 300;
  private static final double ACTIVE_SHARE = 0.03;
  private static final double DEFAULT_LATE_SCAN_SHARE = 0.001;

  /** The time that a run may take for its warm-up and its faults. */
  private static final Duration MAX_FAULT_DURATION = Duration.ofHours(1);

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES}. Default: smoke.")
  Profile profile = Profile.SMOKE;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines all scans, queries and faults. Default: a new one.")
  @Nullable Long seed;

  @Option(
      names = "--scans",
      paramLabel = "FILE",
      description = "JSON Lines of scans that supply the parcel IDs, strings and coordinates.")
  private @Nullable String scanFile;

  @Option(
      names = "--subscriptions",
      paramLabel = "N",
      description =
          "Parcels whose pushes are checked and timed. Default: 300 for smoke, otherwise 0.")
  private @Nullable Integer subscriptionCount;

  @Option(
      names = "--parcels",
      paramLabel = "N",
      description = "Overrides the profile's parcel count.")
  private @Nullable Integer parcelCount;

  @Option(
      names = "--active-parcels",
      paramLabel = "N",
      description = "For archive: the parcels that are not delivered yet. Default: 3 in 100.")
  private @Nullable Integer activeParcelCount;

  @Option(
      names = "--late-scan-share",
      paramLabel = "FRACTION",
      description = "For archive: the scans for delivered parcels. Default: 0.001.")
  private @Nullable Double lateScanShare;

  @Option(
      names = "--scan-rate",
      paramLabel = "N",
      description = "Overrides the profile's scans per second.")
  private @Nullable Integer scansPerSecond;

  @Option(
      names = "--query-rate",
      paramLabel = "N",
      description = "Overrides the profile's queries per second.")
  private @Nullable Integer queriesPerSecond;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Overrides the profile's number of client instances.")
  private @Nullable Integer clientCount;

  @Option(
      names = "--hot-key-scan-share",
      paramLabel = "FRACTION",
      description = "Sends this fraction of the scans to one parcel.")
  private double hotKeyScanShare;

  @Option(
      names = "--hot-key-query-share",
      paramLabel = "FRACTION",
      description = "Sends this fraction of the queries to that parcel.")
  private double hotKeyQueryShare;

  @Option(
      names = "--hot-partition-share",
      paramLabel = "FRACTION",
      description =
          "Writes this fraction of the scans to one partition; 0 spreads them evenly. Default: twice as many as to each other partition, and at least 0.1.")
  private @Nullable Double hotPartitionShare;

  /** {@code duration} is that of the steady state. */
  Workload createWorkload(int partitionCount, Duration duration) {
    Profile.Load defaults = profile.load;
    int parcels = requireNonNullElse(parcelCount, defaults.parcelCount());
    return new Workload(
        requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1_000_000_000)),
        parcels,
        partitionCount,
        requireNonNullElse(scansPerSecond, defaults.scansPerSecond()),
        requireNonNullElse(queriesPerSecond, defaults.queriesPerSecond()),
        requireNonNullElse(clientCount, defaults.clientCount()),
        requireNonNullElse(
            subscriptionCount,
            profile == Profile.SMOKE ? Math.min(parcels, SMOKE_SUBSCRIPTION_COUNT) : 0),
        new Workload.Skew(
            hotKeyScanShare,
            hotKeyQueryShare,
            requireNonNullElse(
                hotPartitionShare,
                Math.clamp(2.0 / (partitionCount + 1), MIN_HOT_PARTITION_SHARE, 1))),
        scanFile,
        createArchive(parcels, duration));
  }

  private Workload.@Nullable Archive createArchive(int parcels, Duration duration) {
    if (profile == Profile.ARCHIVE) {
      return new Workload.Archive(
          requireNonNullElse(activeParcelCount, (int) (parcels * ACTIVE_SHARE)),
          requireNonNullElse(lateScanShare, DEFAULT_LATE_SCAN_SHARE),
          duration.plus(MAX_FAULT_DURATION).toSeconds());
    }
    if (activeParcelCount != null || lateScanShare != null) {
      throw new CommandException("--active-parcels and --late-scan-share need --profile archive.");
    }
    return null;
  }
}
