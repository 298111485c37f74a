package io.keyflow.bench.command;

import java.util.Locale;

/** The sizes of the standard benchmarks. */
enum Profile {
  SMOKE(new Load(30_000, 4_000, 600, 20, 1_000_000), new Cluster(3, 1, 0, 8)),
  DENSE(new Load(3_000_000, 400_000, 60_000, 16, 90_000_000), new Cluster(4, 1, 8, 8)),
  PEYTO(new Load(3_000_000, 400_000, 60_000, 2_000, 50_000_000), new Cluster(200, 8, 0, 200)),
  ARCHIVE(new Load(100_000_000, 400_000, 120_000, 2_000, 50_000_000), new Cluster(50, 2, 0, 200)),
  SCALE(new Load(30_000_000, 400_000, 60_000, 2_000, 50_000_000), new Cluster(1_000, 1, 0, 200));

  /** {@code backlogScanCount} is the input of {@code --drain}. */
  record Load(
      int parcelCount,
      int scansPerSecond,
      int queriesPerSecond,
      int clientCount,
      long backlogScanCount) {}

  /** The workers share {@code workerCoreCount} cores, or all cores if it is 0. */
  record Cluster(int workerCount, int workersPerMachine, int workerCoreCount, int partitionCount) {}

  @SuppressWarnings("ImmutableEnumChecker") // A record of primitives.
  final Load load;

  @SuppressWarnings("ImmutableEnumChecker")
  final Cluster cluster;

  Profile(Load load, Cluster cluster) {
    this.load = load;
    this.cluster = cluster;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
