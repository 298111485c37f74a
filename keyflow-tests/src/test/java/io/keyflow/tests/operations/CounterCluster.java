package io.keyflow.tests.operations;

import static org.awaitility.Awaitility.await;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalClusterOptions;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A local cluster that runs {@link CounterJob} and is operated through the command line. */
final class CounterCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final int PARTITION_COUNT = 2;

  private final Path directory;
  private final Map<String, String> overrides = new HashMap<>();
  private final LocalCluster processes;

  CounterCluster(
      Path directory, int coordinatorCount, int workerCount, Map<String, String> settings)
      throws IOException {
    this(directory, coordinatorCount, workerCount, settings, new NodeCustomizer() {});
  }

  /** Runs another job if {@code settings} have {@code job.jar}. */
  CounterCluster(
      Path directory,
      int coordinatorCount,
      int workerCount,
      Map<String, String> settings,
      NodeCustomizer customizer)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    Map<String, String> allSettings = new HashMap<>(settings);
    if (!settings.containsKey("job.jar")) {
      allSettings.put("job.jar", writeJobJar(directory).toString());
      allSettings.put("job.class-name", CounterJob.class.getName());
    }
    if (allSettings.putIfAbsent("checkpoint.interval", "500ms") == null) {
      allSettings.putIfAbsent("checkpoint.save-interval", "200ms");
    }
    allSettings.put("checkpoint.split-discovery-interval", "500ms");
    processes =
        LocalCluster.start(
            new LocalClusterOptions(
                directory,
                workerCount,
                coordinatorCount,
                0,
                PARTITION_COUNT,
                allSettings,
                new NodeCustomizer() {
                  @Override
                  public Map<String, String> getSettings(LocalNode node) {
                    var nodeSettings = new HashMap<>(customizer.getSettings(node));
                    if (node.role() != NodeRole.KAFKA) {
                      nodeSettings.putAll(overrides);
                    }
                    return nodeSettings;
                  }

                  @Override
                  public Path getHome(LocalNode node) {
                    return customizer.getHome(node);
                  }

                  @Override
                  public List<String> getJvmOptions(LocalNode node) {
                    return customizer.getJvmOptions(node);
                  }
                }));
  }

  LocalCluster getProcesses() {
    return processes;
  }

  String getBootstrapServers() {
    return processes.getClusterFile().settings().get("kafka.bootstrap.servers");
  }

  Path getStoreDirectory() {
    return directory.resolve("checkpoints");
  }

  /** Applies to the nodes that start after this call. */
  void overrideSetting(String key, String value) {
    overrides.put(key, value);
  }

  void removeOverride(String key) {
    overrides.remove(key);
  }

  KeyflowProgram.Result runCommand(Object... arguments) throws Exception {
    return KeyflowProgram.runKeyflow(
        Stream.concat(Stream.of(arguments), Stream.of("--dir", directory)).toArray());
  }

  void killNodes(NodeRole role) {
    processes.getNodes(role).forEach(node -> processes.killNode(node.name()));
  }

  void restartNodes(NodeRole role) {
    killNodes(role);
    processes.getNodes(role).forEach(node -> processes.restartNode(node.name()));
  }

  JsonNode awaitStatus(Predicate<JsonNode> condition) {
    return await()
        .atMost(TIMEOUT)
        .ignoreException(CommandException.class)
        .until(processes.getAdminClient()::getStatus, condition);
  }

  /** Returns the wait reasons once one of them has {@code code}. */
  String awaitWaitReason(String code) {
    return awaitStatus(
            status -> status.path("wait_reasons").findValuesAsString("code").contains(code))
        .path("wait_reasons")
        .toString();
  }

  String getCoordinatorAddresses() {
    return processes.getClusterFile().settings().get("cluster.coordinators");
  }

  ClusterAccess getAccess() {
    return processes.getClusterFile().createAccess();
  }

  KeyflowClient createClient() {
    String seeds =
        processes.getNodes(NodeRole.COORDINATOR).stream()
            .map(LocalNode::respAddress)
            .collect(Collectors.joining(","));
    var builder = KeyflowClient.builder(seeds).timeout(TIMEOUT);
    getAccess().caFile().ifPresent(builder::trustedCertificates);
    getAccess().readToken().ifPresent(builder::token);
    return builder.build();
  }

  @Override
  public void close() {
    processes.close();
  }

  static Path writeJobJar(Path directory) throws IOException {
    return writeJobJar(directory, CounterJob.class);
  }

  static Path writeJobJar(Path directory, Class<?> jobClass) throws IOException {
    Path jar = directory.resolve("job.jar");
    try (var output = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> member : jobClass.getNestMembers()) {
        String name = member.getName().replace('.', '/') + ".class";
        output.putNextEntry(new JarEntry(name));
        try (InputStream input = jobClass.getClassLoader().getResourceAsStream(name)) {
          input.transferTo(output);
        }
      }
    }
    return jar;
  }
}
