package io.keyflow.runtime.config;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import java.time.Duration;

/** The {@code checkpoint} section. */
public record CheckpointConfig(
    @Setting(
            description =
                "The checkpoint store that all nodes share: `s3://BUCKET/PREFIX` or `file:///DIRECTORY`. One per cluster.")
        String uri,
    @Setting(
            defaultValue = "10s",
            description =
                "Time between the starts of two snapshots, which compact the checkpoint log in the store.")
        Duration interval,
    @Setting(
            defaultValue = "1s",
            description =
                "Time between two saved checkpoints, whose changes and output go to the checkpoint log. Unless it is below `checkpoint.interval`, only snapshots are saved.")
        Duration saveInterval,
    @Setting(
            defaultValue = "60s",
            description =
                "A checkpoint that makes no progress for this long is aborted. An unhealthy worker is removed much sooner.")
        Duration timeout,
    @Setting(
            defaultValue = "3",
            description = "Snapshots to keep, with the saved checkpoints that follow the oldest.")
        int retainedCount,
    @Setting(defaultValue = "5s", description = "Time between checks for new source partitions.")
        Duration splitDiscoveryInterval,
    @Setting(
            description =
                "URI of the savepoint that a new cluster starts from. Ignored once the cluster has a checkpoint.")
        String initialSavepoint,
    @Setting(
            defaultValue = "true",
            description =
                "Keeps a copy of each key group in another worker's memory, so that a recovery needs no store. Without it, workers need about half the memory.")
        boolean backups,
    @Setting(
            defaultValue = "1",
            description =
                "Backups of each key group, each on another machine, at most 3. With 2, the loss of any two machines needs no store. 0 equals `checkpoint.backups: false`.")
        int backupCount,
    @Setting(
            defaultValue = "250ms",
            description = "Time between the starts of two checkpoints that go to the backups.")
        Duration replicationInterval) {
  /** Bounds the rate at which checkpoint IDs are used. */
  public static final Duration MIN_REPLICATION_INTERVAL = Duration.ofMillis(20);

  /** A worker of a large cluster has four holders, of which one can be replaced at a time. */
  private static final int MAX_BACKUP_COUNT = 3;

  public CheckpointConfig {
    checkSetting(
        backupCount >= 0 && backupCount <= MAX_BACKUP_COUNT,
        "checkpoint.backup-count",
        backupCount,
        "a count in 0.." + MAX_BACKUP_COUNT);
    backupCount = backups ? backupCount : 0;
    backups = backupCount > 0;
    checkSetting(
        replicationInterval.compareTo(MIN_REPLICATION_INTERVAL) >= 0,
        "checkpoint.replication-interval",
        replicationInterval,
        "at least " + MIN_REPLICATION_INTERVAL.toMillis() + "ms");
    checkSetting(interval.isPositive(), "checkpoint.interval", interval, "a positive duration");
    checkSetting(
        saveInterval.isPositive(), "checkpoint.save-interval", saveInterval, "a positive duration");
    checkSetting(timeout.isPositive(), "checkpoint.timeout", timeout, "a positive duration");
    checkSetting(retainedCount >= 1, "checkpoint.retained-count", retainedCount, "at least 1");
    checkSetting(
        splitDiscoveryInterval.isPositive(),
        "checkpoint.split-discovery-interval",
        splitDiscoveryInterval,
        "a positive duration");
  }

  /** Returns whether checkpoints are saved between the snapshots. */
  public boolean isLogEnabled() {
    return saveInterval.compareTo(interval) < 0;
  }
}
