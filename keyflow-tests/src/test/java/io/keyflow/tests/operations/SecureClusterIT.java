package io.keyflow.tests.operations;

import static io.keyflow.tests.operations.SecuredServices.KAFKA_PASSWORD;
import static io.keyflow.tests.operations.SecuredServices.LOGIN_MODULE;
import static io.keyflow.tests.operations.SecuredServices.S3_SECRET;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.local.FreePorts;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.routing.Endpoint;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.tests.connectors.TopicEditor;
import io.keyflow.tests.process.KeyflowProgram;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code keyflow local start --secure} against {@link SecuredServices}. */
@Tag("long")
class SecureClusterIT {
  private static final Pattern CREDENTIAL_METRIC =
      Pattern.compile("keyflow_(certificate|credentials)(_[a-z]+)+\\b");
  private static SecuredServices services;
  private static Path clusterDirectory;
  private static LocalCluster cluster;
  private static Map<String, String> settings;
  private static String startOutput;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    services = new SecuredServices(Files.createDirectory(directory.resolve("services")));
    services.getBroker().createTopic("events", CounterCluster.PARTITION_COUNT);
    services.getBroker().createTopic("copies", CounterCluster.PARTITION_COUNT);
    clusterDirectory = directory.resolve("cluster");
    startOutput =
        runCommand(
            "local",
            "start",
            "--secure",
            "--workers=2",
            "--job-jar=" + CounterCluster.writeJobJar(directory),
            "--job-class=" + CounterJob.class.getName(),
            "--set=checkpoint.interval=1s");
    cluster = LocalCluster.open(clusterDirectory);
    settings = cluster.getClusterFile().settings();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (var _ = cluster) {
      services.stopServices();
    }
  }

  @Test
  void recoversFromS3AndKafkaAndRevealsNoSecret() throws Exception {
    try (var traffic = new CounterTraffic(services.getBroker().getBootstrapServers())) {
      traffic.produceEvents(0);
      traffic.awaitExactOutput();
      cluster.getClusterFile().nodes().stream()
          .filter(node -> node.role() != NodeRole.KAFKA)
          .forEach(node -> cluster.killNode(node.name()));
      traffic.produceEvents(1);
      assertNoSecret("local start", startOutput + runCommand("local", "start"));
      cluster = LocalCluster.open(clusterDirectory);
      traffic.awaitExactOutput();
    }
    try (var client = cluster.getClusterFile().createAccess().createClient()) {
      await()
          .atMost(CounterCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(client.getRawView("counter").get("7").getValue().orElseThrow())
                      .contains("\"count\":2"));
    }

    assertNoSecret("status", runCommand("status") + runCommand("checkpoints"));
    AdminClient admin = cluster.getAdminClient();
    for (String path : List.of("/v1/status", "/v1/checkpoints", "/v1/job")) {
      admin.waitForLeader();
      assertNoSecret(path, admin.getJson(path).toString());
    }
    String alerts = Files.readString(Installation.getHome().resolve("deploy/alerts.yaml"));
    for (LocalNode node : cluster.getClusterFile().nodes()) {
      assertNoSecret(
          "arguments of " + node.name(),
          String.join(" ", node.findProcess().orElseThrow().info().arguments().orElseThrow()));
      if (node.role() != NodeRole.KAFKA) {
        String metrics = admin.getText(node.getAddress().getHttpEndpoint(), "/metrics");
        assertNoSecret("/metrics", metrics);
        assertThat(CREDENTIAL_METRIC.matcher(alerts).results())
            .isNotEmpty()
            .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
      }
    }
    try (Stream<Path> paths = Files.walk(clusterDirectory)) {
      for (Path file :
          paths
              .filter(
                  path ->
                      Files.isRegularFile(path)
                          && !path.startsWith(clusterDirectory.resolve("security")))
              .toList()) {
        assertNoSecret(file.toString(), Files.readString(file, ISO_8859_1));
      }
    }
  }

  @Test
  void raftControlAndShufflePortsRequireACertificateOfTheClusterAuthority() throws Exception {
    NodeAddress coordinator = cluster.getNode("coordinator-0").getAddress();
    NodeAddress worker = cluster.getNode("worker-0").getAddress();
    for (Endpoint endpoint :
        List.of(
            coordinator.getRaftEndpoint(),
            coordinator.getInternalEndpoint(),
            worker.getInternalEndpoint())) {
      assertThat(isRefused(endpoint, settings, Duration.ofSeconds(1)))
          .as("node certificate at %s", endpoint)
          .isFalse();
      assertThat(isRefused(endpoint, Map.of(), CounterCluster.TIMEOUT))
          .as("no certificate at %s", endpoint)
          .isTrue();
      assertThat(isRefused(endpoint, services.getBrokerTlsFiles(), CounterCluster.TIMEOUT))
          .as("another authority's certificate at %s", endpoint)
          .isTrue();
    }
  }

  @Test
  void queriesRequireATokenAndAdministrationRequiresTheAdminToken() {
    ClusterAccess access = cluster.getClusterFile().createAccess();
    var anonymousAccess =
        new ClusterAccess(access.coordinators(), access.caFile(), Optional.empty());
    var readTokenFile = Optional.of(Path.of(settings.get("security.read-token-file")));
    try (var anonymous = new AdminClient(anonymousAccess);
        var anonymousQueries = anonymousAccess.createClient();
        var reader =
            new AdminClient(
                new ClusterAccess(access.coordinators(), access.caFile(), readTokenFile))) {
      assertThatThrownBy(anonymous::getStatus).hasMessageContaining("HTTP 401");
      assertThatThrownBy(() -> anonymousQueries.getRawView("counter").get("7"))
          .hasMessageContaining("token");
      assertThatThrownBy(() -> reader.postJson("/v1/workers/worker-0/drain", Map.of()))
          .hasMessageContaining("HTTP 403");
      for (String path : List.of("/v1/deployments", "/v1/deployments/a/jar")) {
        assertThatThrownBy(() -> reader.postJson(path, Map.of("id", "a")))
            .hasMessageContaining("HTTP 403");
      }
      assertThatThrownBy(() -> reader.getJson("/v1/rejected/records"))
          .hasMessageContaining("HTTP 403");
    }
  }

  @Test
  void readTokenGetsTheOriginOfARejectedRecordButNotItsValue() throws Exception {
    try (var topic = new TopicEditor(services.getBroker().getBootstrapServers(), "events")) {
      topic.appendValues(0, List.of("not json"));
    }
    ClusterAccess access = cluster.getClusterFile().createAccess();
    var readTokenFile = Optional.of(Path.of(settings.get("security.read-token-file")));
    try (var reader =
        new AdminClient(new ClusterAccess(access.coordinators(), access.caFile(), readTokenFile))) {
      await()
          .atMost(CounterCluster.TIMEOUT)
          .ignoreException(CommandException.class)
          .untilAsserted(
              () -> {
                assertThat(cluster.getAdminClient().getJson("/v1/rejected").toString())
                    .contains("not json");
                assertThat(reader.getJson("/v1/rejected").path("records").path(0).propertyNames())
                    .contains("offset", "cause")
                    .doesNotContain("value");
              });
    }
  }

  @Test
  void createsNoFileThatOtherUsersCanRead() {
    // Nodes delete files meanwhile.
    await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              try (Stream<Path> paths = Files.walk(clusterDirectory)) {
                for (Path path : paths.toList()) {
                  assertThat(Files.getPosixFilePermissions(path))
                      .as("%s", path)
                      .doesNotContain(PosixFilePermission.OTHERS_READ);
                }
              }
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "worker"})
  void refusesToListenBeyondLoopbackWithoutSecurity(String role, @TempDir Path directory)
      throws Exception {
    Path configFile = writeConfigFile(directory, FreePorts.findNodeAddress());

    var result =
        KeyflowProgram.runKeyflow(
            role,
            "--config",
            configFile,
            "--set=node.listen-host=0.0.0.0",
            "--set=node.advertised-host=127.0.0.1");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).contains("node.listen-host is 0.0.0.0", "--insecure");
  }

  @ParameterizedTest
  @CsvSource({
    "KEYFLOW_S3_SECRET_ACCESS_KEY," + S3_SECRET + "2,Status Code: 403",
    "KEYFLOW_KAFKA_SASL_JAAS_CONFIG,"
        + LOGIN_MODULE
        + "username=\"other\" password=\""
        + KAFKA_PASSWORD
        + "\";,Authentication failed",
    // A quotation mark is missing, so Kafka's parser takes the password for an option name.
    "KEYFLOW_KAFKA_SASL_JAAS_CONFIG,"
        + LOGIN_MODULE
        + "username=\"keyflow password=\""
        + KAFKA_PASSWORD
        + "\";,JAAS"
  })
  void reportsWrongCredentialsWithoutRevealingThem(
      String variable, String value, String expectedCause, @TempDir Path directory)
      throws Exception {
    NodeAddress address = FreePorts.findNodeAddress();
    Path logFile = directory.resolve("coordinator.log");
    ProcessBuilder builder =
        KeyflowProgram.createProcessBuilder(
            "coordinator",
            "--config",
            writeConfigFile(directory, address),
            "--set=checkpoint.uri=s3://bucket/empty");
    builder.environment().putAll(services.getEnvironment());
    builder.environment().put(variable, value);
    Process coordinator = builder.redirectOutput(logFile.toFile()).start();
    try (var admin =
        new AdminClient(new ClusterAccess(List.of(address), Optional.empty(), Optional.empty()))) {
      String status =
          await()
              .atMost(CounterCluster.TIMEOUT)
              .ignoreException(CommandException.class)
              .until(() -> admin.getStatus().toString(), text -> text.contains(expectedCause));

      assertNoSecret("status", status);
      assertNoSecret("log", Files.readString(logFile));
    } finally {
      coordinator.destroyForcibly().waitFor();
    }
  }

  private static String runCommand(String... arguments) throws Exception {
    ProcessBuilder builder =
        KeyflowProgram.createProcessBuilder(
            Stream.concat(Stream.of(arguments), Stream.of("--dir", clusterDirectory)).toArray());
    builder.environment().putAll(services.getEnvironment());
    return KeyflowProgram.runProcess(builder).assertSuccess();
  }

  private static Path writeConfigFile(Path directory, NodeAddress address) throws IOException {
    return Files.writeString(
        directory.resolve("keyflow.yaml"),
        ConfigFile.formatSettings(
            Map.of(
                "cluster.coordinators", address.toString(),
                "node.port", Integer.toString(address.port()),
                "node.data-directory", "data",
                "kafka.bootstrap.servers", services.getBroker().getBootstrapServers(),
                "checkpoint.uri", directory.resolve("checkpoints").toUri().toString())));
  }

  private static void assertNoSecret(String origin, String text) throws IOException {
    assertThat(text)
        .as(origin)
        .doesNotContain(
            KAFKA_PASSWORD,
            S3_SECRET,
            readLine("security.read-token-file", 0),
            readLine("security.admin-token-file", 0),
            readLine("security.private-key-file", 2));
  }

  private static String readLine(String fileSetting, int lineIndex) throws IOException {
    return Files.readAllLines(Path.of(settings.get(fileSetting))).get(lineIndex);
  }

  /** In TLS 1.3, a client learns that its certificate was refused only when it reads. */
  @SuppressWarnings("AddressSelection")
  private static boolean isRefused(
      Endpoint endpoint, Map<String, String> clientFiles, Duration readTimeout) throws IOException {
    var builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(new File(settings.get("security.ca-file")));
    if (!clientFiles.isEmpty()) {
      builder.keyManager(
          new File(clientFiles.get("security.certificate-file")),
          new File(clientFiles.get("security.private-key-file")));
    }
    var socketFactory = ((JdkSslContext) builder.build()).context().getSocketFactory();
    try (var socket = (SSLSocket) socketFactory.createSocket(endpoint.host(), endpoint.port())) {
      var parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(parameters);
      socket.startHandshake();
      socket.setSoTimeout(Math.toIntExact(readTimeout.toMillis()));
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException _) {
      return false;
    } catch (SSLException | SocketException _) {
      return true;
    }
  }
}
