package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.connectors.store.FileSystemStore;
import io.keyflow.server.Json;
import io.keyflow.tests.connectors.TopicEditor;
import io.keyflow.tests.jobs.CommittedOutput;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Continues the clusters that {@code release-0.1.0/README.md} describes. Each stored format version
 * has a subclass, so that they run in parallel.
 */
@Tag("long")
abstract class ReleaseCompatibilityIT {
  private static final int KEY_COUNT = 50;
  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int STORED_EVENT_COUNT = 1150;

  private final String versionAndCommit;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Long> expectedIds =
      new ArrayList<>(
          LongStream.concat(LongStream.range(0, STORED_EVENT_COUNT), LongStream.range(2000, 2020))
              .boxed()
              .toList());
  private ReleasedCluster release;

  ReleaseCompatibilityIT(String versionAndCommit) {
    this.versionAndCommit = versionAndCommit;
  }

  @BeforeEach
  void extractRelease() throws IOException {
    release = new ReleasedCluster(versionAndCommit, directory);
  }

  @Test
  void continuesFromTheCoordinatorsLogAndRestoresTheSavepoint() throws Exception {
    Path store = directory.resolve("checkpoints");
    var manifests = new ManifestStore(new FileSystemStore(store));
    assertThat(manifests.readManifest(manifests.findManifestName(null)).getObjectsList())
        .as("objects of the fixture, some of which have deltas")
        .flatMap(object -> object.getStagesList())
        .anyMatch(blocks -> !blocks.getKeyGroups().equals(blocks.getSelfContained()));
    KeyflowProgram.runKeyflow("inspect", store).assertSuccess();
    KeyflowProgram.runKeyflow("inspect", directory.resolve("savepoint")).assertSuccess();

    try (var cluster = startCluster();
        var loader = release.createClientLoader();
        var client = ReleasedCluster.createClient(loader, cluster.getAccess())) {
      if (release.findStoreOwner().isPresent()) {
        cluster.awaitWaitReason("STORE_NOT_OWNED");
        restoreFromStore(cluster);
      }
      appendInput(cluster);
      awaitExactState(client);
      awaitExactOutput(cluster);

      long attempt = queryAttempt(client);
      cluster.runCommand("restore", directory.resolve("savepoint")).assertSuccess();
      awaitExactState(client);
      assertThat(queryAttempt(client)).isGreaterThan(attempt);
    }
  }

  @Test
  void continuesFromTheStoreAlone() throws Exception {
    Files.move(directory.resolve("coordinator-0/raft"), directory.resolve("lost"));
    try (var cluster = startCluster();
        var loader = release.createClientLoader();
        var client = ReleasedCluster.createClient(loader, cluster.getAccess())) {
      cluster.awaitWaitReason("STORE_NOT_EMPTY");
      restoreFromStore(cluster);
      appendInput(cluster);
      awaitExactState(client);
      awaitExactOutput(cluster);

      assertThat(queryAttempt(client)).as("attempt after the fixture's attempt 1").isGreaterThan(1);

      cluster.restartNodes(NodeRole.WORKER);
      awaitExactState(client);
    }
  }

  @Test
  void restoresTheSavepointIntoAJobWithOtherStagesAndFields() throws Exception {
    Files.move(directory.resolve("coordinator-0/raft"), directory.resolve("old-raft"));
    Files.move(directory.resolve("checkpoints"), directory.resolve("old-checkpoints"));
    Map<String, String> settings =
        Map.of(
            "job.jar", CounterCluster.writeJobJar(directory, ChangedReleasedJob.class).toString(),
            "job.class-name", ChangedReleasedJob.class.getName());
    try (var cluster = new CounterCluster(directory, 1, 1, settings, release);
        var loader = release.createClientLoader();
        var client = ReleasedCluster.createClient(loader, cluster.getAccess())) {
      cluster.awaitStatus(status -> status.path("state").asString().equals("RUNNING"));
      Path savepoint = directory.resolve("savepoint");
      assertThat(cluster.runCommand("restore", savepoint).output())
          .contains("--drop-stage hourly", "--drop-state accounts/times");

      KeyflowProgram.Result result =
          cluster.runCommand(
              "restore", savepoint, "--drop-stage=hourly", "--drop-state=accounts/times");

      result.assertSuccess();
      assertThat(result.output()).contains("converted accounts/totals.event_count: is renamed");
      await()
          .atMost(CounterCluster.TIMEOUT)
          .ignoreException(InvocationTargetException.class)
          .untilAsserted(
              () -> {
                for (int key = 0; key < KEY_COUNT; key++) {
                  assertChangedState(client, key);
                }
              });
    }
  }

  /** The savepoint has the IDs 0 to 999 and 2000 to 2009, and the job then reads 1000 to 1149. */
  private void assertChangedState(Object client, int key) throws ReflectiveOperationException {
    List<Long> ids = expectedIds.stream().filter(id -> id % KEY_COUNT == key && id < 2010).toList();
    JsonNode totals = queryValue(client, "totals", key);
    assertThat(totals.path("event_count").asInt()).isEqualTo(ids.size());
    assertThat(totals.path("id_sum").asLong()).isEqualTo(ids.stream().mapToLong(id -> id).sum());
    assertThat(queryValue(client, "ids", key).valueStream().map(JsonNode::asLong))
        .containsExactlyInAnyOrderElementsOf(ids);
    assertThat(queryValue(client, "added-stage", key)).hasToString("3");
    assertThat(queryValue(client, "added-state", key)).hasToString("3");
  }

  /** A store with an owner record needs a takeover, because the fixture's path and port differ. */
  private void restoreFromStore(CounterCluster cluster) throws Exception {
    Stream<String> options = release.findStoreOwner().map("--take-over="::concat).stream();
    cluster.runCommand(Stream.concat(Stream.of("restore"), options).toArray()).assertSuccess();
  }

  private CounterCluster startCluster() throws IOException {
    return new CounterCluster(directory, 1, 1, release.getJobSettings(), release);
  }

  /** Appends to both sources. The events in Kafka close the first window and fire the timers. */
  private void appendInput(CounterCluster cluster) throws Exception {
    try (var topic = new TopicEditor(cluster.getBootstrapServers(), "events")) {
      for (int partition = 0; partition < CounterCluster.PARTITION_COUNT; partition++) {
        long firstId = 3000 + (long) partition * KEY_COUNT;
        List<Long> ids = LongStream.range(firstId, firstId + KEY_COUNT).boxed().toList();
        topic.appendValues(partition, ids.stream().map(id -> formatEvent(id)).toList());
        expectedIds.addAll(ids);
      }
    }
    Files.writeString(
        directory.resolve("lines.csv"), "20,2020," + START_MILLIS, StandardOpenOption.APPEND);
    expectedIds.add(2020L);
  }

  private static String formatEvent(long id) {
    return "{\"key\":\"%d\",\"id\":%d,\"time\":%d}".formatted(id % KEY_COUNT, id, getTime(id));
  }

  private static long getTime(long id) {
    return START_MILLIS + (id < 2000 ? id : id < 3000 ? 0 : 3 * HOUR_MILLIS / 2);
  }

  private void awaitExactState(Object client) {
    await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreException(InvocationTargetException.class)
        .untilAsserted(
            () -> {
              for (int key = 0; key < KEY_COUNT; key++) {
                assertExactState(client, key);
              }
            });
  }

  private void assertExactState(Object client, int key) throws ReflectiveOperationException {
    List<Long> ids = expectedIds.stream().filter(id -> id % KEY_COUNT == key).toList();
    assertThat(queryValue(client, "totals", key))
        .hasToString(
            "{\"count\":%d,\"id_sum\":%d,\"fired_timer_count\":1}"
                .formatted(ids.size(), ids.stream().mapToLong(id -> id).sum()));
    assertThat(queryValue(client, "ids", key).valueStream().map(JsonNode::asLong))
        .containsExactlyInAnyOrderElementsOf(ids);
    JsonNode times = queryValue(client, "times", key);
    assertThat(times.size()).isEqualTo(ids.size());
    ids.forEach(id -> assertThat(times.path(id.toString()).asLong()).isEqualTo(getTime(id)));
  }

  private void awaitExactOutput(CounterCluster cluster) {
    List<String> firstWindows =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> key + "," + START_MILLIS + "," + STORED_EVENT_COUNT / KEY_COUNT)
            .toList();
    try (var copies = new CommittedOutput(cluster.getBootstrapServers(), "copies")) {
      await()
          .atMost(CounterCluster.TIMEOUT)
          .pollInSameThread()
          .ignoreException(IOException.class)
          .untilAsserted(
              () -> {
                assertThat(copies.readValues())
                    .map(value -> Json.MAPPER.readTree(value).path("id").asLong())
                    .containsExactlyInAnyOrderElementsOf(expectedIds);
                assertThat(readLines("archive"))
                    .map(Long::parseLong)
                    .containsExactlyInAnyOrderElementsOf(expectedIds);
                assertThat(readLines("windows"))
                    .filteredOn(line -> line.contains("," + START_MILLIS + ","))
                    .containsExactlyInAnyOrderElementsOf(firstWindows);
                String clusterId = cluster.awaitStatus(_ -> true).path("cluster_id").asString();
                assertThat(readLines("checkpoints/rejected/" + clusterId)).hasSize(4);
              });
    }
  }

  private List<String> readLines(String subdirectory) throws IOException {
    List<String> lines = new ArrayList<>();
    Path root = Files.createDirectories(directory.resolve(subdirectory));
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  private static JsonNode queryValue(Object client, String viewName, int key)
      throws ReflectiveOperationException {
    return ReleasedCluster.queryKey(client, viewName, Integer.toString(key)).path("value");
  }

  private static long queryAttempt(Object client) throws ReflectiveOperationException {
    return ReleasedCluster.queryKey(client, "totals", "0").path("attempt").asLong();
  }
}
