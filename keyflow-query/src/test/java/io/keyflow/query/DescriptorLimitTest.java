package io.keyflow.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorLimitTest {
  private static final int MAX_DESCRIPTOR_COUNT = 400;

  @Test
  void pausesAcceptingWhileNoDescriptorIsFree(@TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("node.log");
    long startNanos = System.nanoTime();
    Process process =
        NodeProcess.startProcess(MAX_DESCRIPTOR_COUNT, MAX_DESCRIPTOR_COUNT / 2, logFile);
    List<RawConnection> connections = new ArrayList<>();
    try {
      var address =
          new Endpoint("127.0.0.1", Integer.parseInt(process.inputReader(UTF_8).readLine()));
      connections.add(new RawConnection(address));
      assertPingSucceeds(connections.getFirst()); // Loading classes needs descriptors.
      while (connections.size() < MAX_DESCRIPTOR_COUNT / 2) {
        connections.add(new RawConnection(address));
      }
      await().atMost(Duration.ofMinutes(1)).until(() -> countAcceptFailures(logFile) > 0);
      for (int index = 0; index < 100; index++) {
        assertPingSucceeds(connections.getFirst());
      }

      // A listener retries once per second, so a slower machine only raises the limit.
      assertThat(countAcceptFailures(logFile))
          .isLessThanOrEqualTo(2 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());

      while (connections.size() > 1) {
        connections.removeFirst().close();
      }
      assertPingSucceeds(connections.getFirst());
    } finally {
      process.destroyForcibly().waitFor();
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void answersProbeWhenClientsOutnumberDescriptors(@TempDir Path directory) throws Exception {
    Process process =
        NodeProcess.startProcess(MAX_DESCRIPTOR_COUNT, 0, directory.resolve("node.log"));
    List<RawConnection> connections = new ArrayList<>();
    try {
      int port = Integer.parseInt(process.inputReader(UTF_8).readLine());
      while (connections.size() < 2 * MAX_DESCRIPTOR_COUNT) {
        connections.add(new RawConnection(new Endpoint("127.0.0.1", port)));
      }
      connections.add(new RawConnection(new Endpoint("127.0.0.1", port + 1)));

      assertThat(connections.getLast().executeHttp("GET /healthz")).startsWith("HTTP/1.1 200");
    } finally {
      process.destroyForcibly().waitFor();
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  private static void assertPingSucceeds(RawConnection connection) throws IOException {
    assertThat(connection.executeCommand("PING")).isEqualTo("+PONG");
  }

  private static long countAcceptFailures(Path logFile) throws IOException {
    return Files.readString(logFile)
        .lines()
        .filter(line -> line.contains("accept(..) failed"))
        .count();
  }
}
