import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.KeyflowClient;
import io.keyflow.client.StateView;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/** Sends one query at a time, so that no two share a witness request. The script run starts it. */
final class SparseQueries {
  private interface Query {
    /** Returns the reply. */
    String execute() throws IOException;
  }

  private static final String HOST = "127.0.0.2";
  private static final String RESP_REQUEST = "*2\r\n$3\r\nGET\r\n$2\r\nP1\r\n";
  private static final String HTTP_REQUEST =
      "GET /v1/state/location/P1 HTTP/1.1\r\nHost: localhost\r\n\r\n";
  private static final int WARM_UP_QUERY_COUNT = 20_000;
  private static final int CLIENT_COUNT = 2_000;

  /** The arguments are two ports, and the process IDs of the coordinator, worker and Valkey. */
  public static void main(String[] arguments) throws IOException {
    int workerPort = Integer.parseInt(arguments[0]);
    int valkeyPort = Integer.parseInt(arguments[1]);
    var worker = new Server(arguments[3], "query-[0-9].*", arguments[2]);
    var valkey = new Server(arguments[4], "valkey-server", arguments[2]);
    System.out.println("row, in microseconds: p50 p99; CPU per query of server witness client");
    valkey.printRow("Valkey", openConnection(valkeyPort, RESP_REQUEST), 2_000, 3);
    worker.printRow("RESP", openConnection(workerPort, RESP_REQUEST), 2_000, 3);
    worker.printRow("HTTP", openConnection(workerPort + 1, HTTP_REQUEST), 2_000, 3);
    worker.printRow("Java", createClient(workerPort), 2_000, 3);
    List<Query> clients = new ArrayList<>();
    while (clients.size() < CLIENT_COUNT) {
      clients.add(createClient(workerPort));
    }
    var random = new Random();
    worker.printRow(
        "Java, 2,000 clients", () -> clients.get(random.nextInt(CLIENT_COUNT)).execute(), 300, 12);
  }

  private static Query openConnection(int port, String request) throws IOException {
    var socket = new Socket(HOST, port);
    socket.setTcpNoDelay(true);
    byte[] reply = new byte[4_096];
    return () -> {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(reply, 0, socket.getInputStream().read(reply), UTF_8);
    };
  }

  private static Query createClient(int port) {
    StateView<String> view =
        KeyflowClient.builder(HOST + ":" + port).build().getRawView("location");
    return () -> view.get("P1").getValue().orElseThrow();
  }

  private static void executeAndCheck(Query query) throws IOException {
    String reply = query.execute();
    if (!reply.contains("\"scan_count\":1")) {
      throw new IllegalStateException("Expected a scan_count of 1, got " + reply);
    }
  }

  private static long readCpuNanos(String processId, String threadNamePattern) throws IOException {
    long totalNanos = 0;
    try (var threads = Files.newDirectoryStream(Path.of("/proc", processId, "task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).strip().matches(threadNamePattern)) {
            totalNanos +=
                Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]);
          }
        } catch (NoSuchFileException _) {
          // The thread has ended.
        }
      }
    }
    return totalNanos;
  }

  private record Server(String processId, String threadNamePattern, String witnessProcessId) {
    void printRow(String name, Query query, int queriesPerSecond, int seconds) throws IOException {
      for (int index = 0; index < WARM_UP_QUERY_COUNT; index++) {
        executeAndCheck(query);
      }
      long[] latencies = new long[queriesPerSecond * seconds];
      long[] startCpuNanos = readCpuTimes();
      long startNanos = System.nanoTime();
      for (int index = 0; index < latencies.length; index++) {
        long scheduledNanos = startNanos + index * 1_000_000_000L / queriesPerSecond;
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
        long sendNanos = System.nanoTime();
        executeAndCheck(query);
        latencies[index] = (System.nanoTime() - sendNanos) / 1_000;
      }
      long[] endCpuNanos = readCpuTimes();
      Arrays.sort(latencies);
      System.out.printf(
          "%s: %d %d;",
          name, latencies[latencies.length / 2], latencies[latencies.length * 99 / 100]);
      for (int index = 0; index < endCpuNanos.length; index++) {
        System.out.printf(
            " %.0f", (endCpuNanos[index] - startCpuNanos[index]) / 1e3 / latencies.length);
      }
      System.out.println();
    }

    private long[] readCpuTimes() throws IOException {
      return new long[] {
        readCpuNanos(processId, threadNamePattern),
        readCpuNanos(witnessProcessId, "clock-responder"),
        readCpuNanos("self", "keyflow-client.*")
      };
    }
  }
}
