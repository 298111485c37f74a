package io.keyflow.tests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WorkerStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real workers whose memory holds a small part of the parcels (K10 to K13). */
@Tag("long")
class ColdKeysIT {
  private static final int SAMPLED_PARCEL_COUNT = 30;

  @Test
  void everyParcelEqualsTheOracleAfterFilesAWorkerAndAllNodesAreLost(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (var cluster = new ClusterFixture(directory, 3, Map.of("worker.state-memory", "64KiB"))) {
      LoadGenerator load = cluster.startLoad();
      ClusterStatus initial = waitUntilMostKeysAreCold(cluster, 0);
      readThroughEachInterface(cluster, load);

      assertThat(truncateSegments(cluster.getProcesses().getNode("worker-2"))).isPositive();
      cluster.getProcesses().killNode("worker-1");
      ClusterStatus afterWorker = waitUntilMostKeysAreCold(cluster, initial.attempt());

      List<String> nodes =
          cluster.getProcesses().getClusterFile().nodes().stream()
              .filter(node -> node.role() != NodeRole.KAFKA)
              .map(LocalNode::name)
              .toList();
      nodes.forEach(cluster.getProcesses()::killNode);
      nodes.forEach(cluster.getProcesses()::restartNode);
      var _ = waitUntilMostKeysAreCold(cluster, afterWorker.attempt());

      cluster.verifyPromises();
    }
  }

  private static ClusterStatus waitUntilMostKeysAreCold(
      ClusterFixture cluster, long previousAttempt) {
    return cluster
        .getAdmin()
        .waitForStatus(
            "most of over 1,000 keys to be cold after attempt " + previousAttempt,
            status ->
                status.attempt() > previousAttempt
                    && status.state() == ClusterStatus.State.RUNNING
                    && status.keyCount() > 1000
                    && 2 * status.workers().stream().mapToLong(WorkerStatus::coldKeyCount).sum()
                        > status.keyCount());
  }

  /** The load's own queries use the Java client, and are compared with the oracle. */
  private static void readThroughEachInterface(ClusterFixture cluster, LoadGenerator load)
      throws Exception {
    String address = cluster.getProcesses().getNodes(NodeRole.WORKER).getFirst().httpAddress();
    int foundCount = 0;
    try (KeyflowClient client = cluster.createClient();
        HttpClient http =
            HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build()) {
      for (int index = 0; index < SAMPLED_PARCEL_COUNT; index++) {
        String parcelId = load.getParcelId(10 * index);
        var pushed = new CompletableFuture<Boolean>();
        try (var _ =
            client
                .getRawView("location")
                .subscribe(parcelId, answer -> pushed.complete(answer.getValue().isPresent()))) {
          if (pushed.get(30, TimeUnit.SECONDS)) {
            foundCount++;
            URI uri = URI.create("http://%s/v1/state/location/%s".formatted(address, parcelId));
            HttpResponse<String> response = sendWithLocationTable(http, uri);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
          }
        }
      }
    }
    assertThat(foundCount).isGreaterThan(SAMPLED_PARCEL_COUNT / 2);
  }

  /** Repeats only the refusal of a node that waits for the election of a leader. */
  private static HttpResponse<String> sendWithLocationTable(HttpClient http, URI uri) {
    HttpRequest request = HttpRequest.newBuilder(uri).build();
    return await()
        .atMost(60, TimeUnit.SECONDS)
        .until(
            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
            response -> !response.body().contains("no current location table"));
  }

  /** Returns the number of files. Their owner may delete or rename any of them meanwhile. */
  private static int truncateSegments(LocalNode worker) throws IOException {
    int count = 0;
    try (var files =
        Files.newDirectoryStream(Path.of(worker.dataDirectory(), "cache", "segments"))) {
      for (Path file : files) {
        Files.write(file, new byte[0]);
        count++;
      }
    }
    return count;
  }
}
