package io.keyflow.microbench.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keyflow.client.Answer;
import io.keyflow.client.KeyflowClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Times each read interface of one worker, alternately with a Valkey server that stores the same
 * answers, and prints a Markdown table. benchmarks/time_queries.py starts both and supplies the
 * arguments: the port and the thread ID of each, the parcel count, the run count and a row filter.
 */
public final class QueryBenchmark {
  private record Server(String name, int port, long threadId) {}

  private static final List<String> VIEW_NAMES = List.of("location", "history");
  private static final int PIPELINE_LENGTH = 16;
  private static final int GET_ALL_KEY_COUNT = 100;
  private static final int COPY_KEY_COUNT = 500;
  private static final int WARM_UP_COUNT = 2;

  private final Server worker;
  private final Server valkey;
  private final int parcelCount;

  private QueryBenchmark(Server worker, Server valkey, int parcelCount) {
    this.worker = worker;
    this.valkey = valkey;
    this.parcelCount = parcelCount;
  }

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    new QueryBenchmark(
            new Server("RESP", Integer.parseInt(arguments[0]), Long.parseLong(arguments[1])),
            new Server("Valkey", Integer.parseInt(arguments[2]), Long.parseLong(arguments[3])),
            Integer.parseInt(arguments[4]))
        .printTable(Integer.parseInt(arguments[5]), Pattern.compile(arguments[6]));
  }

  private void printTable(int runCount, Pattern rowFilter)
      throws IOException, InterruptedException, ExecutionException {
    List<Scenario> scenarios = new ArrayList<>();
    for (String viewName : VIEW_NAMES) {
      List<Scenario> selected = createScenarios(viewName);
      selected.removeIf(scenario -> !rowFilter.matcher(scenario.getLabel()).find());
      if (scenarios.addAll(selected)) {
        copyAnswersToValkey(viewName);
      }
    }
    for (int runIndex = -WARM_UP_COUNT; runIndex < runCount; runIndex++) {
      for (Scenario scenario : scenarios) {
        if (runIndex < 0) {
          scenario.warmUp(parcelCount);
        } else {
          scenario.measureRun(parcelCount);
        }
      }
    }
    System.out.println(Scenario.HEADER);
    scenarios.forEach(scenario -> System.out.println(scenario.formatRow(parcelCount)));
  }

  private List<Scenario> createScenarios(String viewName) {
    WireFormat respFormat =
        isDefaultView(viewName) ? WireFormat.createGet("") : WireFormat.createHashGet(viewName);
    List<Scenario> scenarios = new ArrayList<>();
    for (int keyCount : List.of(1, PIPELINE_LENGTH)) {
      scenarios.add(
          createSocketScenario(
              viewName, valkey, WireFormat.createGet(getValkeyPrefix(viewName)), keyCount));
      scenarios.add(createSocketScenario(viewName, worker, respFormat, keyCount));
    }
    var httpServer = new Server("HTTP", worker.port() + 1, worker.threadId());
    scenarios.add(createSocketScenario(viewName, httpServer, WireFormat.createHttp(viewName), 1));
    for (int keyCount : List.of(1, GET_ALL_KEY_COUNT)) {
      scenarios.add(
          new Scenario(
              viewName + " | Java " + (keyCount == 1 ? "get" : "getAll of " + keyCount),
              worker.threadId(),
              keyCount,
              () -> new JavaClientRequester(getSeed(), viewName)));
    }
    return scenarios;
  }

  private static Scenario createSocketScenario(
      String viewName, Server server, WireFormat format, int keyCount) {
    return new Scenario(
        viewName + " | " + server.name() + (keyCount == 1 ? "" : ", pipeline of " + keyCount),
        server.threadId(),
        keyCount,
        () -> new SocketRequester(server.port(), format));
  }

  private void copyAnswersToValkey(String viewName) throws IOException {
    try (var client = KeyflowClient.builder(getSeed()).build();
        var socket = new Socket(InetAddress.getLoopbackAddress(), valkey.port())) {
      for (int start = 0; start < parcelCount; start += COPY_KEY_COUNT) {
        List<String> keys =
            IntStream.range(start, Math.min(parcelCount, start + COPY_KEY_COUNT))
                .mapToObj(ParcelKeys::formatKey)
                .toList();
        var commands = new StringBuilder();
        for (Answer<String> answer : client.getRawView(viewName).getAll(keys)) {
          var envelope = new String(answer.getEnvelope(), ISO_8859_1);
          commands.append(
              WireFormat.formatCommand(
                  "SET", getValkeyPrefix(viewName) + answer.getKey(), envelope));
        }
        socket.getOutputStream().write(commands.toString().getBytes(ISO_8859_1));
        String expected = "+OK\r\n".repeat(keys.size());
        var replies = new String(socket.getInputStream().readNBytes(expected.length()), ISO_8859_1);
        if (!replies.equals(expected)) {
          throw new IOException("Valkey did not store the answers: " + replies);
        }
      }
    }
  }

  private String getSeed() {
    return "127.0.0.1:" + worker.port();
  }

  private static String getValkeyPrefix(String viewName) {
    return isDefaultView(viewName) ? "" : viewName + ":";
  }

  private static boolean isDefaultView(String viewName) {
    return viewName.equals(VIEW_NAMES.getFirst());
  }
}
