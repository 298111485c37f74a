package io.keyflow.tests.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real workers whose state outgrows their memory (L9). */
@Tag("long")
class MemoryLimitIT {
  private static final int LIMIT_MIB = 520;
  private static final int ITEMS_PER_STEP = 2000;
  private static final String KEY_PADDING = "x".repeat(4000);

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void pausesInputWithinTheLimitAndResumesWhenWorkersJoin() throws Exception {
    var settings =
        Map.of(
            "job.class-name",
            "io.keyflow.examples.ItemStockJob",
            "worker.memory-limit",
            LIMIT_MIB + "MiB",
            "worker.warm-up-duration",
            "0s");
    try (var cluster = new ClusterFixture(directory, 1, settings);
        var producer = cluster.createProducer();
        KeyflowClient client = cluster.createClient()) {
      String topic = cluster.getProcesses().getClusterFile().topic();
      int itemCount = 0;
      while (!isMemoryFull(cluster.getAdmin().getStatus())) {
        assertThat(itemCount * (long) KEY_PADDING.length()).isLessThan((long) LIMIT_MIB << 20);
        long producedCount = itemCount;
        cluster
            .getAdmin()
            .waitForStatus(
                "a small backlog",
                status ->
                    isMemoryFull(status)
                        || status.keyCount() >= producedCount - 3 * ITEMS_PER_STEP);
        for (int index = 0; index < ITEMS_PER_STEP; index++) {
          var _ = producer.send(new ProducerRecord<>(topic, createMovement(itemCount++)));
        }
        producer.flush();
      }

      assertThat(cluster.getAdmin().waitForNewCheckpoint().attempt()).isEqualTo(1);
      assertThat(client.getRawView("stock").get(getKey(0)).getValue()).contains("1");

      cluster.getProcesses().addWorker();
      cluster.getProcesses().addWorker();
      long expectedCount = itemCount;
      cluster
          .getAdmin()
          .waitForStatus(
              "all items", status -> !isMemoryFull(status) && status.keyCount() == expectedCount);
      for (int item = 0; item < itemCount; item += 7) {
        assertThat(client.getRawView("stock").get(getKey(item)).getValue()).contains("1");
      }
      for (LocalNode worker : cluster.getProcesses().getNodes(NodeRole.WORKER)) {
        assertThat(readPeakResidentKib(worker) >> 10).isLessThan(LIMIT_MIB);
      }
    }
  }

  private static boolean isMemoryFull(ClusterStatus status) {
    return status.waitReasons().stream()
        .anyMatch(
            reason ->
                reason.code() == WaitReason.Code.MEMORY_FULL
                    && reason.message().contains("capacity"));
  }

  private static String getKey(int item) {
    return item + KEY_PADDING;
  }

  private static byte[] createMovement(int item) {
    return "{\"item_id\":\"%s\",\"warehouse_id\":\"w\",\"quantity\":1}"
        .formatted(getKey(item))
        .getBytes(UTF_8);
  }

  private static long readPeakResidentKib(LocalNode worker) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + worker.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
