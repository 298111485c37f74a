package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.manifest.SplitId;
import java.util.HashMap;
import java.util.Map;

/**
 * The measured load and state size of a job, independent of its assignment. A load is in keyed
 * records per second. Immutable.
 */
public final class LoadProfile {
  /** No measurements: key groups and splits are balanced by count. */
  public static final LoadProfile NONE = new LoadProfile(new double[0], new double[0], Map.of());

  private final double[] loadByKeyGroup;
  private final double[] bytesByKeyGroup;
  private final Map<SplitId, Double> loadBySplit;

  /** An array is empty if its quantity has not been measured. */
  public LoadProfile(
      double[] loadByKeyGroup, double[] bytesByKeyGroup, Map<SplitId, Double> loadBySplit) {
    this.loadByKeyGroup = loadByKeyGroup.clone();
    this.bytesByKeyGroup = bytesByKeyGroup.clone();
    this.loadBySplit = new HashMap<>(loadBySplit);
  }

  public boolean hasLoads() {
    return loadByKeyGroup.length > 0;
  }

  public boolean hasSizes() {
    return bytesByKeyGroup.length > 0;
  }

  double getLoad(int keyGroup) {
    return hasLoads() ? loadByKeyGroup[keyGroup] : 0;
  }

  double getBytes(int keyGroup) {
    return hasSizes() ? bytesByKeyGroup[keyGroup] : 0;
  }

  /** Omits the splits that have not been measured. */
  Map<SplitId, Double> getSplitLoads() {
    return loadBySplit;
  }
}
