package io.keyflow.cli.local;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.PrivateFiles;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.server.ConnectorBindings;
import io.keyflow.server.LoadedJob;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.server.config.KeyflowConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Kafka, coordinators and workers as separate processes on this machine, described by {@code
 * cluster.json}. The processes outlive this object unless it is closed. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private final Path directory;
  private final NodeCustomizer customizer;
  private final AdminClient adminClient;
  private volatile ClusterFile file;

  private LocalCluster(Path directory, ClusterFile file, NodeCustomizer customizer) {
    this.directory = directory;
    this.file = file;
    this.customizer = customizer;
    this.adminClient = new AdminClient(file.createAccess());
  }

  /** Returns the cluster recorded in {@code directory} without starting anything. */
  public static LocalCluster open(Path directory) {
    return new LocalCluster(
        directory.toAbsolutePath().normalize(),
        ClusterFile.readFrom(directory),
        new NodeCustomizer() {});
  }

  /**
   * Starts every node that is not running and returns when every key group is served. If that fails
   * or the JVM exits first, it kills the nodes that it started.
   */
  public static LocalCluster start(LocalClusterOptions options) {
    ClusterFile layout =
        ClusterFileLock.callLocked(options.directory(), () -> writeLayout(options));
    var cluster = new LocalCluster(options.directory(), layout, options.customizer());
    List<LocalNode> stoppedNodes =
        layout.nodes().stream().filter(node -> node.findProcess().isEmpty()).toList();

    Runnable killStartedNodes =
        () ->
            NodeProcesses.killProcesses(
                stoppedNodes.stream().map(node -> cluster.getNode(node.name())).toList());
    var shutdownHook = new Thread(killStartedNodes);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      stoppedNodes.stream()
          .filter(node -> node.role() == NodeRole.KAFKA)
          .forEach(cluster::launchIfStopped);
      stoppedNodes.stream()
          .filter(node -> node.role() == NodeRole.WORKER)
          .forEach(cluster::launchIfStopped);
      LocalKafka.createTopics(
          cluster.getNodes(NodeRole.KAFKA),
          resolveBindings(layout).listKafkaTopics(),
          options.partitionCount());
      stoppedNodes.stream()
          .filter(node -> node.role() == NodeRole.COORDINATOR)
          .forEach(cluster::launchIfStopped);
      new ReadinessCheck(cluster.adminClient, cluster.file.nodes()).waitUntilReady(START_TIMEOUT);
      return cluster;
    } catch (RuntimeException e) {
      killStartedNodes.run();
      throw e;
    } finally {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private static ClusterFile writeLayout(LocalClusterOptions options) {
    ClusterFile planned = ClusterLayout.planCluster(options);
    ClusterFile layout =
        planned.withJob(resolveBindings(planned).getInputTopic(), planned.settings());
    layout.nodes().stream()
        .filter(node -> node.findProcess().isEmpty())
        .forEach(PortAllocator::checkBlockIsFree);
    layout.writeTo(options.directory());
    return layout;
  }

  private static ConnectorBindings resolveBindings(ClusterFile layout) {
    KeyflowConfig config = KeyflowConfig.load(layout.settings(), Map.of());
    return ConnectorBindings.resolve(
        config, LoadedJob.load(config.job(), Installation.getExamplesJar()).graph());
  }

  public Path getDirectory() {
    return directory;
  }

  /**
   * Returns the current content of {@code cluster.json}: Kafka's address, the topic, nodes and
   * settings.
   */
  public ClusterFile getClusterFile() {
    return file;
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  public List<LocalNode> getNodes(NodeRole role) {
    return file.selectNodes(role);
  }

  public LocalNode getNode(String name) {
    return file.nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "No node is named '%s'. The nodes are %s"
                        .formatted(name, file.nodes().stream().map(LocalNode::name).toList())));
  }

  /** Waits until every key group is served and every worker whose process is alive owns some. */
  public void waitUntilReady(Duration timeout) {
    new ReadinessCheck(
            adminClient,
            file.nodes().stream().filter(node -> node.findProcess().isPresent()).toList())
        .waitUntilReady(timeout);
  }

  /** Sends a signal, such as {@code STOP}, {@code CONT} or {@code TERM}, to a running node. */
  public void sendSignal(String nodeName, String signalName) {
    sendSignal(List.of(nodeName), signalName);
  }

  /** Sends a signal to several running nodes at once. */
  public void sendSignal(List<String> nodeNames, String signalName) {
    NodeProcesses.sendSignal(nodeNames.stream().map(this::getNode).toList(), signalName);
  }

  /** Sends SIGKILL to the node if it is running, and waits for its exit. */
  public void killNode(String nodeName) {
    NodeProcesses.killProcesses(List.of(getNode(nodeName)));
  }

  /**
   * Kills the node if it is running and starts it on the same ports and data directory, without
   * waiting for it.
   */
  public synchronized LocalNode restartNode(String nodeName) {
    return changeCluster(
        () -> {
          killNode(nodeName);
          return launchNode(getNode(nodeName));
        });
  }

  /** Starts one more worker, without waiting for it. */
  public synchronized LocalNode addWorker() {
    return changeCluster(
        () -> launchNode(ClusterLayout.planNode(file, NodeRole.WORKER, 0, directory, customizer)));
  }

  /** Kills a worker for good, and starts one with a new name without waiting for it. */
  public synchronized LocalNode replaceWorker(String nodeName) {
    return changeCluster(
        () -> {
          killNode(nodeName);
          LocalNode newWorker =
              ClusterLayout.planNode(file, NodeRole.WORKER, 0, directory, customizer);
          file = file.withoutNode(nodeName).withNode(newWorker);
          return launchNode(newWorker);
        });
  }

  /**
   * Starts a coordinator with an empty disk, for {@code keyflow coordinators add}, without waiting
   * for it.
   */
  public synchronized LocalNode startCoordinator() {
    return changeCluster(
        () ->
            launchNode(
                ClusterLayout.planNode(file, NodeRole.COORDINATOR, 0, directory, customizer)));
  }

  /** Kills a node, and removes it from {@code cluster.json}. Its data directory remains. */
  public synchronized void forgetNode(String nodeName) {
    var _ =
        changeCluster(
            () -> {
              killNode(nodeName);
              file = file.withoutNode(nodeName);
              file.writeTo(directory);
              return file;
            });
  }

  /** Applies {@code change} to the latest file, which another command may have written. */
  private <T> T changeCluster(Supplier<T> change) {
    return ClusterFileLock.callLocked(
        directory,
        () -> {
          file = ClusterFile.readFrom(directory);
          return change.get();
        });
  }

  private synchronized void launchIfStopped(LocalNode planned) {
    var _ =
        changeCluster(
            () -> {
              LocalNode node = getNode(planned.name());
              return node.findProcess().isPresent() ? node : launchNode(node);
            });
  }

  private synchronized LocalNode launchNode(LocalNode node) {
    if (node.role() == NodeRole.KAFKA) {
      LocalKafka.prepareBroker(
          node, file.selectNodes(NodeRole.KAFKA), customizer.getSettings(node));
    } else {
      var settings = new TreeMap<>(file.settings());
      settings.putAll(
          Map.of(
              "node.name",
              node.name(),
              "node.listen-host",
              node.getAddress().host(),
              "node.port",
              Integer.toString(node.getAddress().port()),
              "node.data-directory",
              node.dataDirectory()));
      if (node.role() == NodeRole.COORDINATOR) {
        settings.computeIfPresent("cluster.coordinators", (_, initial) -> listSeeds(node, initial));
      }
      settings.putAll(customizer.getSettings(node));
      PrivateFiles.replaceFile(node.getConfigFile(), ConfigFile.formatSettings(settings));
    }
    int workerCount = file.selectNodes(NodeRole.WORKER).size();
    LocalNode startedNode = node.withPid(NodeProcesses.startProcess(node, workerCount, customizer));
    file = file.withNode(startedNode);
    file.writeTo(directory);
    return startedNode;
  }

  /** A coordinator that is not one of the {@code initial} members needs those that run. */
  private String listSeeds(LocalNode coordinator, String initial) {
    String running =
        file.selectNodes(NodeRole.COORDINATOR).reversed().stream()
            .filter(other -> other.findProcess().isPresent())
            .limit(CoordinatorConfigurations.MAX_MEMBER_COUNT)
            .map(LocalNode::respAddress)
            .collect(Collectors.joining(","));
    return running.isEmpty() || List.of(initial.split(",")).contains(coordinator.respAddress())
        ? initial
        : running;
  }

  /** Closes the cluster after any command that is starting a node has recorded its process. */
  synchronized void stopAllNodes() {
    var _ =
        changeCluster(
            () -> {
              close();
              return file;
            });
  }

  /** Kills every process and keeps the data. A later start resumes from the last checkpoint. */
  @Override
  public synchronized void close() {
    NodeProcesses.killProcesses(file.nodes());
    adminClient.close();
  }
}
