package io.keyflow.bench.scenario;

import io.keyflow.bench.workload.Workload;
import java.util.Locale;

/**
 * The scenarios, in the order in which they run. Within one deployment the number of items never
 * decreases, because each scenario continues from the state of the previous one.
 */
public enum Scenario {
  COUNTERS(Deployment.COUNTERS, 1_000_000),
  /** One item gets 5% of the events. */
  HOT_KEY(Deployment.COUNTERS, 1_000_000),
  /** One item gets a quarter of the queries. */
  HOT_QUERY_KEY(Deployment.COUNTERS, 1_000_000),
  /** One partition gets a fifth of the events. */
  HOT_PARTITION(Deployment.COUNTERS, 1_000_000),
  /** Half of the partitions get no event. */
  IDLE_PARTITIONS(Deployment.COUNTERS, 1_000_000),
  /** The steady event rate is five times as high for one second. */
  BURST(Deployment.COUNTERS, 1_000_000),
  /** Repeats {@link #COUNTERS}, to show how much the longer warm-up has changed the figures. */
  COUNTERS_AGAIN(Deployment.COUNTERS, 1_000_000),
  /** Half of the events create an item, until there are ten times as many. */
  NEW_KEYS(Deployment.COUNTERS, 1_000_000),
  COUNTERS_10X(Deployment.COUNTERS, 10_000_000),
  /** 99% of the items get neither events nor queries. */
  COLD_KEYS(Deployment.COUNTERS, 10_000_000),
  TWO_PARTITIONS(Deployment.COUNTERS_ON_TWO_PARTITIONS, 1_000_000),
  MAPS(Deployment.MAPS, 1_000_000),
  MAPS_10X(Deployment.MAPS, 10_000_000),
  TIMERS(Deployment.TIMERS, 1_000_000),
  TIMERS_10X(Deployment.TIMERS, 10_000_000),
  /** See {@link Churn}. */
  CHURN(Deployment.EXPIRING_COUNTERS, 4_000_000);

  private static final int EVENTS_PER_SECOND = 400_000;
  private static final int QUERIES_PER_SECOND = 60_000;
  static final int CLIENT_COUNT = 16;

  private final Deployment deployment;
  private final int itemCount;

  Scenario(Deployment deployment, int itemCount) {
    this.deployment = deployment;
    this.itemCount = itemCount;
  }

  public Deployment getDeployment() {
    return deployment;
  }

  /** Returns the number of items in stock when the measurement starts. */
  int getItemCount(double scale) {
    return (int) Math.ceil(itemCount * scale);
  }

  /** Returns the traffic, in which a parcel stands for an item and a scan for an event. */
  Workload createWorkload(long seed, double scale) {
    return new Workload(
        seed,
        Math.ceilDiv(getItemCount(scale), this == COLD_KEYS ? 100 : 1),
        deployment.getPartitionCount() / (this == IDLE_PARTITIONS ? 2 : 1),
        (int) Math.ceil(EVENTS_PER_SECOND * scale),
        (int) Math.ceil(QUERIES_PER_SECOND * scale),
        CLIENT_COUNT,
        new Workload.Skew(
            this == HOT_KEY ? 0.05 : 0,
            this == HOT_QUERY_KEY ? 0.25 : 0,
            this == HOT_PARTITION ? 0.2 : 0),
        null);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
