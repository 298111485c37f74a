package io.keyflow.cli.local;

import static java.util.Objects.requireNonNull;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.Polling;
import io.keyflow.cli.PrivateFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;

/**
 * Configures the Kafka brokers of a local cluster, of which the first is also the controller, and
 * creates its topics.
 */
final class LocalKafka {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private LocalKafka() {}

  /** Writes the broker's configuration, and formats its storage on the first start. */
  static void prepareBroker(
      LocalNode broker, List<LocalNode> brokers, Map<String, String> overrides) {
    int index = brokers.indexOf(broker);
    var properties = new Properties();
    var text = new StringWriter();
    try (var defaults =
        Files.newBufferedReader(Installation.getHome().resolve("conf/local-kafka.properties"))) {
      properties.load(defaults);
      String listeners = "PLAINTEXT://" + broker.respAddress();
      if (index == 0) {
        listeners += ",CONTROLLER://" + broker.httpAddress();
      } else {
        properties.setProperty("process.roles", "broker");
        properties.setProperty("node.id", Integer.toString(index + 1));
      }
      properties.setProperty("listeners", listeners);
      properties.setProperty("controller.quorum.voters", "1@" + brokers.getFirst().httpAddress());
      properties.setProperty("offsets.topic.replication.factor", Integer.toString(brokers.size()));
      properties.setProperty("log.dirs", broker.dataDirectory());
      properties.putAll(overrides);
      properties.store(text, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    PrivateFiles.replaceFile(broker.getConfigFile(), text.toString());
    if (!Files.exists(getMetadataFile(broker))) {
      NodeProcesses.runProgram(
          List.of(
              Installation.getJavaExecutable(),
              "@" + Installation.getHome().resolve("conf/command.jvm"),
              "-cp",
              Installation.getHome() + "/kafka/*",
              "kafka.tools.StorageTool",
              "format",
              "--cluster-id="
                  + (index == 0 ? Uuid.randomUuid() : readClusterId(brokers.getFirst())),
              "--config",
              broker.getConfigFile().toString()));
    }
  }

  private static Path getMetadataFile(LocalNode broker) {
    return Path.of(broker.dataDirectory(), "meta.properties");
  }

  private static String readClusterId(LocalNode broker) {
    try (var reader = Files.newBufferedReader(getMetadataFile(broker))) {
      var metadata = new Properties();
      metadata.load(reader);
      return metadata.getProperty("cluster.id", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Creates the missing ones of {@code topics} like {@code model}. Returns whether there were any.
   */
  static boolean addTopics(List<LocalNode> brokers, Collection<String> topics, String model) {
    LocalNode broker = brokers.getFirst();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.respAddress()))) {
      Set<String> existingTopics = awaitResult(broker, admin.listTopics().names());
      if (existingTopics.containsAll(topics)) {
        return false;
      }
      int partitionCount =
          existingTopics.contains(model)
              ? requireNonNull(
                      awaitResult(broker, admin.describeTopics(List.of(model)).allTopicNames())
                          .get(model))
                  .partitions()
                  .size()
              : 1;
      createTopics(brokers, topics, partitionCount);
      return true;
    }
  }

  /** Waits for the brokers and creates those of {@code topics} that do not exist. */
  static void createTopics(List<LocalNode> brokers, Collection<String> topics, int partitionCount) {
    LocalNode broker = brokers.getFirst();
    Admin admin =
        Admin.create(
            Map.of(
                "bootstrap.servers",
                broker.respAddress(),
                "reconnect.backoff.max.ms",
                "100",
                "default.api.timeout.ms",
                Long.toString(START_TIMEOUT.toMillis())));
    try {
      // Kafka refuses the topics if a broker is still missing after this wait.
      Polling.waitUntil(
          START_TIMEOUT,
          () -> awaitResult(broker, admin.describeCluster().nodes()).size() == brokers.size());
      Set<String> existingTopics = awaitResult(broker, admin.listTopics().names());
      var _ =
          awaitResult(
              broker,
              admin
                  .createTopics(
                      topics.stream()
                          .distinct()
                          .filter(topic -> !existingTopics.contains(topic))
                          .map(topic -> new NewTopic(topic, partitionCount, (short) brokers.size()))
                          .toList())
                  .all());
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private static <T> T awaitResult(LocalNode broker, KafkaFuture<T> result) {
    Polling.waitUntil(START_TIMEOUT, () -> result.isDone() || broker.findProcess().isEmpty());
    if (broker.findProcess().isEmpty()) {
      throw NodeProcesses.createExitException(broker);
    }
    try {
      return result.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException e) {
      throw new CommandException(
          "Cannot create topics on Kafka at %s: %s".formatted(broker.respAddress(), e.getCause()),
          e);
    }
  }
}
