package io.keyflow.bench.chaos;

import static java.util.Objects.requireNonNull;

import io.keyflow.bench.network.NetworkNamespaces;
import io.keyflow.bench.network.VirtualNetwork;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.server.config.KeyflowConfig;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What some faults need around the nodes: a virtual network, adjustable clocks and an S3 proxy. */
public final class ChaosEnvironment implements NodeCustomizer, Closeable {
  /** A precondition of a fault. */
  public enum Requirement {
    NONE("nothing"),
    NAMESPACES("Linux user namespaces, iproute2 and the default checkpoint store"),
    BACKUPS("checkpoint.backups, Linux user namespaces, iproute2 and the default checkpoint store"),
    FILE_STORE("the default checkpoint store"),
    FIVE_COORDINATORS("--coordinators 5"),
    FAKETIME("--faketime-library"),
    S3("--set s3.endpoint=http://...");

    private final String description;

    Requirement(String description) {
      this.description = description;
    }

    @Override
    public String toString() {
      return description;
    }
  }

  /**
   * Nodes live for seconds, in which the optimizing compiler would take most of their CPU time.
   * Workers keep it, because its reordering of memory accesses is what tests their lock-free reads.
   */
  private static final String FAST_START_OPTION = "-XX:TieredStopAtLevel=1";

  private static final int ZONE_COUNT = 3;

  private final boolean usesFileStore;
  private final boolean hasBackups;
  private final int coordinatorCount;
  private final @Nullable VirtualNetwork network;
  private final @Nullable WallClocks clocks;
  private final @Nullable S3FaultProxy s3Proxy;

  public ChaosEnvironment(
      Path directory,
      Map<String, String> settings,
      int coordinatorCount,
      @Nullable Path faketimeLibrary)
      throws IOException {
    this.coordinatorCount = coordinatorCount;
    hasBackups = KeyflowConfig.load(settings, Map.of()).checkpoint().backups();
    usesFileStore = !settings.containsKey("checkpoint.uri");
    network = NetworkNamespaces.isInside() ? new VirtualNetwork() : null;
    clocks =
        faketimeLibrary == null ? null : new WallClocks(faketimeLibrary.toRealPath(), directory);
    String s3Endpoint = settings.getOrDefault("s3.endpoint", "");
    s3Proxy = s3Endpoint.startsWith("http://") ? new S3FaultProxy(URI.create(s3Endpoint)) : null;
  }

  public boolean satisfiesRequirement(Requirement requirement) {
    return switch (requirement) {
      case NONE -> true;
      case NAMESPACES -> network != null;
      case BACKUPS -> hasBackups && network != null;
      case FILE_STORE -> usesFileStore;
      case FIVE_COORDINATORS -> coordinatorCount == 5;
      case FAKETIME -> clocks != null;
      case S3 -> s3Proxy != null;
    };
  }

  boolean hasBackups() {
    return hasBackups;
  }

  VirtualNetwork getNetwork() {
    return requireNonNull(network);
  }

  WallClocks getClocks() {
    return requireNonNull(clocks);
  }

  S3FaultProxy getS3Proxy() {
    return requireNonNull(s3Proxy);
  }

  @Override
  public String getHost(String nodeName) {
    return network == null ? NodeCustomizer.super.getHost(nodeName) : network.getAddress(nodeName);
  }

  @Override
  public List<String> getCommandPrefix(LocalNode node) {
    List<String> prefix = new ArrayList<>();
    if (network != null) {
      prefix.addAll(network.getCommandPrefix(node.name()));
      // A mount can then affect one node. This process's mounts still affect all.
      prefix.addAll(List.of("unshare", "--mount", "--propagation", "slave"));
    }
    if (clocks != null && node.role() != NodeRole.KAFKA) {
      prefix.addAll(clocks.getCommandPrefix(node.name()));
    }
    return prefix;
  }

  @Override
  public List<String> getJvmOptions(LocalNode node) {
    if (node.role() != NodeRole.WORKER) {
      return List.of(FAST_START_OPTION);
    }
    return network == null ? List.of() : List.of(ThreadSuspender.getJvmOption(node));
  }

  @Override
  public Map<String, String> getSettings(LocalNode node) {
    if (node.role() == NodeRole.KAFKA) {
      return Map.of();
    }
    return s3Proxy == null
        ? Map.of("node.zone", getZone(node.name()))
        : Map.of("node.zone", getZone(node.name()), "s3.endpoint", s3Proxy.getEndpoint());
  }

  /** Returns the zone of a coordinator or a worker, whose name ends with its index. */
  static String getZone(String nodeName) {
    return "zone-"
        + Integer.parseInt(nodeName.substring(nodeName.lastIndexOf('-') + 1)) % ZONE_COUNT;
  }

  @Override
  public void close() throws IOException {
    if (s3Proxy != null) {
      s3Proxy.close();
    }
  }
}
