package io.keyflow.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.bench.check.AnswerChecker;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.check.Oracle;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.ParcelPopulation;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.protocol.NodeAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DirectReadersTest {
  private final ExecutorService servers = Executors.newVirtualThreadPerTaskExecutor();

  @AfterEach
  void stopServers() {
    servers.shutdownNow();
  }

  @Test
  void detectsAFormerOwnerThatNoRedirectNamesAnyMore() throws IOException {
    String formerOwner = startServer(key -> formatAnswer(key, 1));
    String successor = startServer(key -> formatAnswer(key, 2));
    var owner = new AtomicReference<>(formerOwner);
    LoadContext context = createContext(startServer(_ -> "-MOVED 0 " + owner.get() + "\r\n"));

    try (var _ = new DirectReaders(context)) {
      await()
          .atMost(AdminView.WAIT_TIMEOUT)
          .until(() -> !context.checker().getAttemptSpans().getSpans().isEmpty());
      assertThat(context.violations().getSummary().examples()).isEmpty();
      owner.set(successor);
      await()
          .atMost(AdminView.WAIT_TIMEOUT)
          .until(() -> context.violations().getSummary().countAll() > 0);
    }

    assertThat(context.violations().getSummary().examples())
        .allMatch(example -> example.startsWith("P4") && example.endsWith(formerOwner));
  }

  private static LoadContext createContext(String seedAddress) {
    var workload = new Workload(1, 100, 1, 0, 0, 1, Workload.Skew.NONE, null);
    var access =
        new ClusterAccess(
            List.of(NodeAddress.parse(seedAddress)), Optional.empty(), Optional.empty());
    var oracle = new Oracle(workload, Shard.ALL);
    var violations = new Violations();
    return new LoadContext(
        workload,
        new ParcelPopulation(workload),
        new LoadTarget(Map.of(), "scans", access),
        oracle,
        new AnswerChecker(oracle, violations, HistoryWriter.DISABLED),
        violations,
        HistoryWriter.DISABLED,
        new Timeline());
  }

  private static String formatAnswer(String key, int attempt) {
    String json =
        "{\"key\":\"%s\",\"attempt\":%d,\"version\":0,\"value\":null}".formatted(key, attempt);
    return "$" + json.length() + "\r\n" + json + "\r\n";
  }

  /** Serves one connection. The key is the fifth line of each GET command. */
  private String startServer(UnaryOperator<String> replyForKey) throws IOException {
    var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    var _ =
        servers.submit(
            () -> {
              try (listener;
                  Socket socket = listener.accept()) {
                var reader =
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                int lineCount = 0;
                for (String line; (line = reader.readLine()) != null; ) {
                  if (++lineCount % 5 == 0) {
                    socket.getOutputStream().write(replyForKey.apply(line).getBytes(UTF_8));
                  }
                }
                return lineCount;
              }
            });
    return "127.0.0.1:" + listener.getLocalPort();
  }
}
