package io.keyflow.cli.init;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.cli.PrivateFiles;
import io.keyflow.cli.SetOption;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.runtime.config.Settings;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.server.config.KeyflowConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keyflow init}. */
@Command(
    name = "init",
    description = {
      "Writes a secured cluster's configuration, certificates and tokens, one directory per host.",
      "A later run on the same directory adds hosts and renews the named ones; it keeps the authority, the tokens and each keyflow.yaml."
    })
public final class InitCommand implements Runnable {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The output directory.")
  private Path directory = Path.of("");

  @Option(
      names = "--coordinators",
      paramLabel = "HOST:PORT,...",
      description =
          "Five coordinators for production, or three, or one. Default: ${DEFAULT-VALUE}.")
  private String coordinators = "127.0.0.1:7000";

  @Option(
      names = "--joining-coordinators",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Coordinators for `keyflow coordinators add`. --coordinators lists the present members.")
  private List<NodeAddress> joiningCoordinators = new ArrayList<>();

  @Option(
      names = "--client-hosts",
      split = ",",
      paramLabel = "HOST",
      description =
          "Further names in every certificate, for node.client-host. A wildcard covers many.")
  private List<String> clientHosts = new ArrayList<>();

  @Option(
      names = "--workers",
      split = ",",
      paramLabel = "HOST",
      description = "Worker hosts. A wildcard such as *.workers.example.org covers many.")
  private List<String> workerHosts = new ArrayList<>();

  @Option(
      names = "--kafka",
      paramLabel = "HOST:PORT,...",
      description = "Kafka's bootstrap servers. Default: ${DEFAULT-VALUE}.")
  private String kafkaBootstrap = "127.0.0.1:9092";

  @Option(
      names = "--checkpoint-uri",
      required = true,
      paramLabel = "URI",
      description = "s3://BUCKET/PREFIX, or a file: URI that every node shares.")
  private String checkpointUri = "";

  @Mixin private SetOption setOption = new SetOption();

  @Override
  public void run() {
    var settings = new TreeMap<>(ClusterCredentials.getSecuritySettings(Path.of("")));
    settings.putAll(
        Map.of(
            "cluster.coordinators",
            coordinators,
            "kafka.bootstrap.servers",
            kafkaBootstrap,
            "checkpoint.uri",
            checkpointUri));
    settings.putAll(setOption.getSettings());
    workerHosts.forEach(host -> checkHost("--workers", host));
    clientHosts.forEach(host -> checkHost("--client-hosts", host));
    joiningCoordinators.forEach(address -> checkHost("--joining-coordinators", address.host()));
    var hosts = new TreeSet<>(workerHosts);
    List<NodeAddress> addresses =
        new ArrayList<>(Settings.bind(KeyflowConfig.class, settings).cluster().coordinators());
    checkSetting(
        addresses.size() % 2 == 1 || !joiningCoordinators.isEmpty(),
        "--coordinators",
        coordinators,
        "five, three or one addresses");
    addresses.addAll(joiningCoordinators);
    addresses.forEach(address -> hosts.add(address.host()));
    hosts.forEach(host -> writeHostDirectory(host, settings, addresses));
    System.out.printf(
        """
        Wrote %2$d host directories. Copy %1$s/hosts/HOST to each host and run there:
          keyflow coordinator --config keyflow.yaml
          keyflow worker --config keyflow.yaml
        Nodes that share a host each need --set node.port=P --set node.data-directory=D.
        Clients need %1$s/ca.pem and read.token or admin.token. Keep %1$s/ca-key.pem off the nodes.
        """,
        directory, hosts.size());
  }

  private static void checkHost(String optionName, String host) {
    checkSetting(
        host.matches("(\\*\\.)?[A-Za-z0-9:][A-Za-z0-9._:-]*") && !host.matches("[^:]*:[^:]*"),
        optionName,
        host,
        "a host name or IP address, without a port");
  }

  private void writeHostDirectory(
      String host, Map<String, String> sharedSettings, List<NodeAddress> coordinatorAddresses) {
    Path hostDirectory = directory.resolve("hosts").resolve(host.replace("*", "_"));
    Optional<NodeAddress> coordinator =
        coordinatorAddresses.stream().filter(address -> address.host().equals(host)).findFirst();
    ClusterCredentials.issueHostFiles(
        directory,
        Stream.concat(Stream.of(host), clientHosts.stream()).toList(),
        coordinator.isEmpty(),
        hostDirectory);
    var settings = new TreeMap<>(sharedSettings);
    settings.putIfAbsent(
        "node.listen-host", host.startsWith("127.") || host.equals("localhost") ? host : "0.0.0.0");
    if (!host.startsWith("*")) {
      settings.put("node.advertised-host", host);
    }
    coordinator.ifPresent(
        address -> settings.putIfAbsent("node.port", Integer.toString(address.port())));
    Path configFile = hostDirectory.resolve("keyflow.yaml");
    if (!Files.exists(configFile)) {
      PrivateFiles.replaceFile(configFile, ConfigFile.formatSettings(settings));
    }
  }
}
