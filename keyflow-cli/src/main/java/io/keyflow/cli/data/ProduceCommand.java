package io.keyflow.cli.data;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.cli.local.ClusterFile;
import io.keyflow.runtime.config.Settings;
import io.keyflow.server.JobDescription;
import io.keyflow.server.Json;
import io.keyflow.server.config.EnvironmentOverrides;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow produce}. */
@Command(
    name = "produce",
    description = {
      "Sends JSON Lines to the job's topic. They go to one partition, which keeps their order.",
      "KEYFLOW_KAFKA_* environment variables add Kafka client properties, such as credentials."
    })
public final class ProduceCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default or '-': standard input.")
  private String file = "-";

  @Option(names = "--topic", description = "Default: the topic of the job's first Kafka source.")
  private Optional<String> topic = Optional.empty();

  @Option(
      names = "--key",
      paramLabel = "FIELD",
      description =
          "Makes this top-level JSON field the Kafka key, which spreads the lines over the partitions. Only lines with equal keys keep their order.")
  private Optional<String> keyField = Optional.empty();

  @Override
  public void run() {
    JobDescription job = fetchJobDescription();
    String targetTopic = topic.orElse(job.topic());
    if (targetTopic.isEmpty()) {
      throw new CommandException("The job has no Kafka source. Give --topic.");
    }
    var kafkaProperties =
        new HashMap<>(
            Settings.selectSection(EnvironmentOverrides.extractSettings(System.getenv()), "kafka"));
    kafkaProperties.putIfAbsent("bootstrap.servers", job.kafkaBootstrap());
    try (InputStream input = file.equals("-") ? System.in : Files.newInputStream(Path.of(file))) {
      System.out.printf(
          "Produced %d records to topic %s.%n",
          LineProducer.produceLines(input, targetTopic, keyField.orElse(null), kafkaProperties),
          targetTopic);
    } catch (IOException e) {
      throw new CommandException("Cannot read %s: %s".formatted(file, e), e);
    }
  }

  private JobDescription fetchJobDescription() {
    if (clusterOptions.getDirectory().isPresent()) {
      ClusterFile cluster = ClusterFile.readFrom(clusterOptions.getDirectory().get());
      return new JobDescription("", cluster.kafkaBootstrap(), cluster.topic(), List.of(), Map.of());
    }
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      return Json.MAPPER.treeToValue(client.getJson(JobDescription.PATH), JobDescription.class);
    }
  }
}
