package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.tests.jobs.CommittedOutput;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A {@code mapAsync} stage that calls an HTTP service with slow, failing and missing replies. */
@Tag("long")
class AsyncCallsIT {
  /** Every request for it fails until {@link #isRepaired}. */
  private static final long FAILING_ID = 42;

  private final Set<Long> requestedIds = ConcurrentHashMap.newKeySet();
  private final ExecutorService serviceThreads = Executors.newVirtualThreadPerTaskExecutor();
  private HttpServer service;
  private volatile boolean isRepaired;

  @BeforeEach
  void startService() throws IOException {
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    service.createContext("/", this::handleRequest);
    service.setExecutor(serviceThreads);
    service.start();
  }

  @AfterEach
  void stopService() {
    service.stop(0);
    serviceThreads.shutdownNow();
  }

  @Test
  void emitsEachResultOnceAndInOrderThroughAKillAHandoffAndADeployment(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path jar =
        CounterCluster.writeJobJar(
            Files.createDirectory(directory.resolve("jar")), CallingCounterJob.class);
    Map<String, String> settings =
        Map.of(
            "job.jar",
            jar.toString(),
            "job.class-name",
            CallingCounterJob.class.getName(),
            "job.parameters.service",
            "http://127.0.0.1:" + service.getAddress().getPort(),
            "worker.warm-up-duration",
            "1s");
    try (var cluster = new CounterCluster(directory, 1, 2, settings);
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      LocalNode survivor = cluster.getProcesses().getNode("worker-0");
      try (var _ = traffic.startLoad()) {
        awaitFailingEventIsHeld(cluster);

        cluster.getProcesses().killNode("worker-1");
        awaitServingWorkers(cluster, 1);
        awaitFailingEventIsHeld(cluster);
        isRepaired = true;

        cluster.getProcesses().restartNode("worker-1");
        awaitServingWorkers(cluster, 2);
        assertThat(cluster.runCommand("deploy", jar).assertSuccess())
            .contains("The new job serves");
      }

      traffic.awaitExactState(cluster);
      traffic.awaitExactOutput();
      assertOrderOfEachKey(cluster);
      try (var _ = traffic.startLoad()) {
        cluster.runCommand("deploy", jar).assertSuccess();
      }
      traffic.awaitExactOutput();
      await()
          .atMost(CounterCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(countLoadedJobs(survivor))
                      .as("loaded jobs of three")
                      .isBetween(1L, 2L));
    }
  }

  /** The first request for every 97th ID fails, and that for every 997th gets no reply in time. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      long id = Long.parseLong(exchange.getRequestURI().getPath().substring(1));
      boolean isFirstRequest = requestedIds.add(id);
      Thread.sleep(isFirstRequest && id % 997 == 1 ? 3000 : id * 37 % 100);
      boolean fails = (isFirstRequest && id % 97 == 0) || (id == FAILING_ID && !isRepaired);
      byte[] body = (fails ? "unavailable" : Long.toString(id)).getBytes(UTF_8);
      exchange.sendResponseHeaders(fails ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt(); // The service is stopping.
    }
  }

  private static void awaitFailingEventIsHeld(CounterCluster cluster) {
    await()
        .atMost(CounterCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        cluster
                            .runCommand("rejected", "list", "--kind", "held", "--json")
                            .assertSuccess())
                    .contains("lookups", "unavailable", "\\\"id\\\":" + FAILING_ID));
  }

  private static void awaitServingWorkers(CounterCluster cluster, int workerCount) {
    cluster.awaitStatus(
        status ->
            status.path("state").asString().equals("RUNNING")
                && status.path("workers").valueStream().filter(AsyncCallsIT::isOwner).count()
                    == workerCount);
  }

  private static boolean isOwner(JsonNode worker) {
    return worker.path("key_group_count").asInt(0) > 0;
  }

  /** The load's rounds of one event per key alternate between the partitions. */
  private static void assertOrderOfEachKey(CounterCluster cluster) {
    try (var output = new CommittedOutput(cluster.getBootstrapServers(), "copies")) {
      Map<Long, List<Long>> idsByKeyAndPartition =
          output.readValues().stream()
              .map(value -> JsonMapper.shared().readTree(value).path("id").asLong())
              .collect(
                  groupingBy(
                      id ->
                          id % ((long) CounterTraffic.KEY_COUNT * CounterCluster.PARTITION_COUNT)));
      assertThat(idsByKeyAndPartition.values())
          .isNotEmpty()
          .allSatisfy(ids -> assertThat(ids).isSorted());
    }
  }

  private static long countLoadedJobs(LocalNode worker) throws Exception {
    return NodeJvm.countInstances(worker).getOrDefault("io.keyflow.server.JobClassLoader", 0L);
  }
}
