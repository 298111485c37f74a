package io.keyflow.tests.simulation.cluster;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.state.cold.SegmentFormat;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Checks the cold state of a cluster whose input has ended. That every segment of a durable
 * checkpoint is in the store, and stays there, is checked with the checkpoint's content (K4, K13).
 */
public record SegmentChecker(SimulatedCluster cluster) {
  /** Returns the sum of a meter of {@code keyflow.worker.} over the members. */
  public long sumMeter(String name) {
    return cluster.getMembers().stream().mapToLong(worker -> readMeter(worker, name)).sum();
  }

  /** K10: no key with history stays in memory once it has stopped changing. */
  public void waitUntilMostKeysAreCold() {
    new ClusterDriver(cluster)
        .waitUntil(
            () -> "K10: %d cold keys of %d".formatted(sumMeter("cold.keys"), sumMeter("keys")),
            () -> 2 * sumMeter("cold.keys") > sumMeter("keys"));
  }

  /**
   * K12, K13: the disks regain their segments, and neither they nor the store keep more than twice
   * the live state for each copy.
   */
  public void waitUntilGarbageIsBounded(int copyCount) {
    new ClusterDriver(cluster)
        .waitUntil(
            () ->
                "K13: %d bytes in the store, %d on the disks and %d missing there, for a limit of %d"
                    .formatted(
                        sumStoredBytes(),
                        sumMeter("segment.cached.bytes"),
                        sumMeter("segment.missing.bytes"),
                        computeLimitBytes()),
            () ->
                sumMeter("segment.missing.bytes") == 0
                    && sumMeter("segment.cached.bytes") >= sumMeter("cold.segment.bytes")
                    && sumMeter("segment.cached.bytes") <= copyCount * computeLimitBytes()
                    && sumStoredBytes() <= computeLimitBytes());
  }

  /** Returns the number of objects that hold the cold keys of the durable checkpoint. */
  public int countReferencedObjects() {
    String name = MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getManifestName();
    try {
      return new ManifestStore(cluster.getStore().createFaultFreeView())
          .readManifest(name)
          .getSegments()
          .getNoncesCount();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<String> listStoredSegments() {
    return cluster.getStore().getObjectNames().stream()
        .filter(name -> name.endsWith(".segment"))
        .toList();
  }

  /** Here a segment's header is as large as its records. */
  private long computeLimitBytes() {
    return 2 * (sumMeter("cold.bytes") + sumMeter("cold.segments") * SegmentFormat.HEADER_BYTES);
  }

  private long sumStoredBytes() {
    CheckpointStore store = cluster.getStore().createFaultFreeView();
    long sumBytes = 0;
    for (String name : listStoredSegments()) {
      try {
        sumBytes += store.getObjectSize(name);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sumBytes;
  }

  private static long readMeter(SimulatedWorker worker, String name) {
    var registry = (CompositeMeterRegistry) worker.getProcess().getMeterRegistry();
    if (registry.getRegistries().isEmpty()) {
      registry.add(new SimpleMeterRegistry());
    }
    return (long)
        registry.get("keyflow.worker." + name).meter().measure().iterator().next().getValue();
  }
}
