package io.keyflow.bench.nexmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The process that checks the runs of {@code benchmarks/peers/nexmark.py}. It reads the input topic
 * once, and then executes the requests on its standard input concurrently. Each reply is a line of
 * JSON with the request's {@code topic}, and an {@code error} or a {@code result}.
 *
 * <pre>
 * create TOPIC QUERY
 * check TOPIC QUERY TIMEOUT_SECONDS
 * delete TOPIC
 * </pre>
 */
public final class NexmarkChecker {
  private record Reply(String topic, @Nullable Object result, @Nullable String error) {}

  private final String bootstrapServers;
  private final Admin admin;
  private final int partitionCount;
  private final NexmarkOracle oracle;
  private final Map<String, CompletableFuture<Digest>> digestsByQuery = new ConcurrentHashMap<>();

  private NexmarkChecker(
      String bootstrapServers, Admin admin, String inputTopic, int partitionCount) {
    this.bootstrapServers = bootstrapServers;
    this.admin = admin;
    this.partitionCount = partitionCount;
    oracle =
        new NexmarkOracle(
            listPartitions(inputTopic).parallelStream().map(this::readInput).toList());
  }

  /** The arguments are the bootstrap servers, the input topic and the partition count of topics. */
  public static void main(String[] arguments) throws IOException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
        ExecutorService threads = Executors.newCachedThreadPool();
        var requests = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      var checker =
          new NexmarkChecker(arguments[0], admin, arguments[1], Integer.parseInt(arguments[2]));
      requests
          .lines()
          .forEach(line -> threads.execute(() -> checker.answerRequest(line.split(" ", -1))));
    }
  }

  private NexmarkOracle.Partition readInput(TopicPartition partition) {
    var events = new NexmarkOracle.Partition();
    try (var reader = new PartitionReader(bootstrapServers, partition)) {
      reader.readToEnd(events::addRecord);
    }
    return events;
  }

  private void answerRequest(String[] words) {
    Reply reply;
    try {
      reply = new Reply(words[1], executeRequest(words), null);
    } catch (ExecutionException | InterruptedException | RuntimeException e) {
      reply = new Reply(words[1], null, e.toString());
    }
    System.out.println(Json.MAPPER.writeValueAsString(reply));
  }

  private @Nullable Object executeRequest(String[] words)
      throws ExecutionException, InterruptedException {
    String topic = words[1];
    return switch (words[0]) {
      case "create" -> {
        admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
        yield getExpectedDigest(words[2]);
      }
      case "check" ->
          new OutputCheck(bootstrapServers, admin, listPartitions(topic))
              .checkOutput(
                  words[2],
                  getExpectedDigest(words[2]),
                  Duration.ofSeconds(Long.parseLong(words[3])));
      case "delete" -> admin.deleteTopics(List.of(topic)).all().get();
      default -> throw new IllegalArgumentException("Unknown request '%s'".formatted(words[0]));
    };
  }

  private Digest getExpectedDigest(String query) {
    return digestsByQuery
        .computeIfAbsent(
            query, _ -> CompletableFuture.supplyAsync(() -> oracle.computeDigest(query)))
        .join();
  }

  private List<TopicPartition> listPartitions(String topic) {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new TopicPartition(topic, index))
        .toList();
  }
}
