package io.keyflow.bench.cluster;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.CheckpointStore.ObjectInfo;
import io.keyflow.bench.check.Event;
import io.keyflow.bench.check.EventLogChecker;
import io.keyflow.bench.check.StoreChecker;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.load.LoadTarget;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.Polling;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.deploy.DeploymentClient;
import io.keyflow.cli.local.ClusterFile;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalClusterOptions;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.connectors.Connectors;
import io.keyflow.coordinator.deployment.DeploymentPhase;
import io.keyflow.coordinator.deployment.DeploymentRequest;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.status.WorkerStatus;
import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.server.config.KeyflowConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A local cluster that exists for one run. Its processes and data are removed when it is closed or
 * this JVM is interrupted. Thread-safe.
 */
public final class TestCluster implements AutoCloseable {
  /** The name of the broker's node. */
  public static final String KAFKA_NODE = "kafka";

  public static final int DEFAULT_COORDINATOR_COUNT = 3;

  private final RunDirectory directory;
  private final LocalCluster processes;
  private final AdminView admin;
  private boolean isClosed;

  private TestCluster(RunDirectory directory, LocalCluster processes) {
    this.directory = directory;
    this.processes = processes;
    admin = new AdminView(processes.getAdminClient());
  }

  /** Starts a cluster with {@link #DEFAULT_COORDINATOR_COUNT} coordinators. */
  public static TestCluster startCluster(
      RunDirectory directory,
      int workerCount,
      int basePort,
      int partitionCount,
      Map<String, String> settings,
      NodeCustomizer customizer) {
    return startCluster(
        directory,
        workerCount,
        DEFAULT_COORDINATOR_COUNT,
        basePort,
        partitionCount,
        settings,
        customizer);
  }

  /**
   * Returns when every key group is served. Closing the cluster also closes {@code directory}. A
   * {@code basePort} of 0 selects free ports.
   */
  public static TestCluster startCluster(
      RunDirectory directory,
      int workerCount,
      int coordinatorCount,
      int basePort,
      int partitionCount,
      Map<String, String> settings,
      NodeCustomizer customizer) {
    var allSettings = new HashMap<>(settings);
    allSettings.putIfAbsent("recovery.initial-worker-count", Integer.toString(workerCount));
    var options =
        new LocalClusterOptions(
            directory.getPath(),
            workerCount,
            coordinatorCount,
            basePort,
            partitionCount,
            allSettings,
            customizer);
    var cluster = new TestCluster(directory, LocalCluster.start(options));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::closeOnInterrupt));
    return cluster;
  }

  public LocalCluster getProcesses() {
    return processes;
  }

  public AdminView getAdmin() {
    return admin;
  }

  public LoadTarget createLoadTarget() {
    ClusterFile file = processes.getClusterFile();
    ClusterAccess access = file.createAccess();
    return new LoadTarget(Map.of("bootstrap.servers", file.kafkaBootstrap()), file.topic(), access);
  }

  public List<String> getNodeNames(NodeRole role) {
    return processes.getNodes(role).stream().map(LocalNode::name).toList();
  }

  /** Returns the names of the workers that own key groups, sorted. */
  public List<String> getOwnerNames() {
    return admin.waitForLeader().workers().stream()
        .filter(worker -> worker.keyGroupCount() > 0)
        .map(WorkerStatus::name)
        .distinct()
        .sorted()
        .toList();
  }

  public boolean isRunning(String nodeName) {
    return processes.getNode(nodeName).findProcess().isPresent();
  }

  /** Returns whether a GET of {@code path} succeeds. Throws if the node is not running. */
  private boolean passesProbe(String nodeName, String path) {
    LocalNode node = processes.getNode(nodeName);
    if (!isRunning(nodeName)) {
      throw new CommandException(
          "%s exited by itself. Its log is %s".formatted(nodeName, node.getLogFile()));
    }
    try {
      processes.getAdminClient().getText(node.getAddress().getHttpEndpoint(), path);
      return true;
    } catch (CommandException _) {
      return false;
    }
  }

  public void waitForProbe(String nodeName, String path) {
    if (!Polling.waitUntil(AdminView.WAIT_TIMEOUT, () -> passesProbe(nodeName, path))) {
      throw new CommandException(
          "%s of %s did not succeed within %d s. Its log is %s"
              .formatted(
                  path,
                  nodeName,
                  AdminView.WAIT_TIMEOUT.toSeconds(),
                  processes.getNode(nodeName).getLogFile()));
    }
  }

  /** Also waits for the process to end, because its ports may be in another network namespace. */
  public void killNode(String nodeName) {
    Optional<ProcessHandle> process = processes.getNode(nodeName).findProcess();
    processes.killNode(nodeName);
    process.ifPresent(handle -> handle.onExit().join());
  }

  /** Kills the node if it is running and starts it again, unless this cluster is closed. */
  public synchronized void restartNode(String nodeName) {
    if (!isClosed) {
      killNode(nodeName);
      processes.restartNode(nodeName);
    }
  }

  /** Kills the worker and starts one with a new name, unless this cluster is closed. */
  public synchronized void replaceWorker(String nodeName) {
    if (!isClosed) {
      processes.replaceWorker(nodeName);
    }
  }

  /** Starts a coordinator that waits to be added to the others, and returns its name. */
  public synchronized String startCoordinator() {
    if (isClosed) {
      throw new CommandException("The cluster has been closed.");
    }
    return processes.startCoordinator().name();
  }

  /** Deploys the jar with which the cluster was started, and returns once it serves. */
  public void deployJob() {
    Path jar =
        Path.of(
            processes
                .getClusterFile()
                .settings()
                .getOrDefault("job.jar", Installation.getExamplesJar().toString()));
    DeploymentStatus outcome =
        new DeploymentClient(processes.getAdminClient(), AdminView.WAIT_TIMEOUT, _ -> {})
            .deployJob(
                DeploymentRequest.of(DeploymentClient.createId(), Map.of()), Optional.of(jar));
    if (outcome.phase() != DeploymentPhase.DEPLOYED) {
      throw new CommandException("The deployment has failed: " + outcome.message());
    }
  }

  public CheckpointConfig getCheckpointConfig() {
    return KeyflowConfig.load(processes.getClusterFile().settings(), Map.of()).checkpoint();
  }

  public ResourceUsage measureUsage(NodeRole role) {
    return ResourceUsage.measureProcesses(
        processes.getNodes(role).stream().flatMap(node -> node.findProcess().stream()).toList());
  }

  /** Returns the size of the files in the workers' caches. */
  public long measureWorkerDiskBytes() {
    return getOwnerNames().stream()
        .map(worker -> directory.getPath().resolve(worker).resolve(RunDirectory.CACHE_NAME))
        .mapToLong(RunDirectory::measureBytes)
        .sum();
  }

  /** Returns the size of all objects in the checkpoint store. */
  public long measureStoreBytes() throws IOException {
    try (CheckpointStore store = openStore()) {
      return store.listAllObjects("").stream().mapToLong(ObjectInfo::sizeBytes).sum();
    }
  }

  /** Kills every node, then checks the event logs and the checkpoint store. */
  public void stopAndCheckFiles(Violations violations) throws IOException {
    processes.close();
    List<Event> events = Event.readLogs(List.of(directory.getPath()));
    EventLogChecker.checkEvents(events, violations);
    try (CheckpointStore store = openStore()) {
      StoreChecker.checkLatestCheckpoint(events, store, violations);
    }
  }

  private CheckpointStore openStore() {
    Map<String, String> settings = processes.getClusterFile().settings();
    Map<String, String> s3Options =
        settings.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith("s3."))
            .collect(
                Collectors.toMap(
                    entry -> entry.getKey().substring("s3.".length()), Map.Entry::getValue));
    return Connectors.createCheckpointStore(
        String.valueOf(settings.get("checkpoint.uri")), s3Options);
  }

  private synchronized void closeOnInterrupt() {
    if (!isClosed) {
      directory.discardLogs();
      close();
    }
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try (directory;
        processes) {
      // Reads cluster.json again, because `keyflow local` may have started further processes.
      LocalCluster.open(directory.getPath()).close();
    }
  }
}
