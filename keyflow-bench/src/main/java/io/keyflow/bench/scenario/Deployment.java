package io.keyflow.bench.scenario;

import java.util.HashMap;
import java.util.Map;

/** The job and the topic of a cluster. Consecutive scenarios of one deployment share a cluster. */
public enum Deployment {
  COUNTERS("ItemStockJob", 8),
  COUNTERS_ON_TWO_PARTITIONS("ItemStockJob", 2),
  MAPS("WarehouseStockJob", 8),
  TIMERS("IdleStockJob", 8),
  EXPIRING_COUNTERS("ItemStockJob", 8);

  private final String jobName;
  private final int partitionCount;

  Deployment(String jobName, int partitionCount) {
    this.jobName = jobName;
    this.partitionCount = partitionCount;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public Map<String, String> createSettings() {
    Map<String, String> settings = new HashMap<>();
    settings.put("job.class-name", "io.keyflow.examples." + jobName);
    settings.put("checkpoint.interval", ScenarioRunner.CHECKPOINT_INTERVAL.toSeconds() + "s");
    if (this == EXPIRING_COUNTERS) {
      settings.put("job.parameters.ttl-seconds", Long.toString(Churn.ITEM_LIFETIME.toSeconds()));
    }
    return settings;
  }
}
