package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.KeyRange;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.Page;
import io.keyflow.client.StateView;
import io.keyflow.tests.process.ClusterFixture;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import tools.jackson.core.type.TypeReference;

/** Reads ordered pages and a view with parameters through each interface of real workers. */
@Tag("long")
class SortedPagesIT {
  private static final int ENTRY_COUNT = 20_000;

  /** Keeps all numbers in the sorted map of the key {@code F}. */
  public static final class NumberJob implements Job {
    /** The parameters of the view {@code next}. */
    public record Bound(long above) {}

    private static final SortedMapStateDescriptor<Long, Boolean> NUMBERS =
        new SortedMapStateDescriptor<>("numbers", Codecs.LONG, Codecs.BOOLEAN);

    @Override
    public void define(JobBuilder job) {
      job.readJson("events", Long.class)
          .keyBy(Codecs.LONG, _ -> "F")
          .process(
              "numbers",
              (Long number, KeyedContext<Void> key) -> key.get(NUMBERS).put(number, true))
          .withState(NUMBERS)
          .withPagedView("numbers", NUMBERS, 50, Codecs.LONG, (number, _) -> number)
          .withView(
              "next",
              Codecs.of(Bound.class),
              Codecs.LONG,
              (key, bound) ->
                  key.get(NUMBERS)
                      .getRange(KeyRange.<Long>all().greaterThan(bound.above()), 1)
                      .getFirst()
                      .getKey());
    }
  }

  @Test
  void servesRangesThroughEachInterfaceAndContinuesAfterLossOfOwner(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    var settings =
        Map.of(
            "job.jar", CounterCluster.writeJobJar(directory, NumberJob.class).toString(),
            "job.class-name", NumberJob.class.getName());
    try (var cluster = new ClusterFixture(directory, 3, settings);
        var producer = cluster.createProducer();
        KeyflowClient client = cluster.createClient()) {
      for (long index = 0; index < ENTRY_COUNT; index++) {
        byte[] event = Long.toString(index * 7_919 % ENTRY_COUNT).getBytes(UTF_8);
        var _ = producer.send(new ProducerRecord<>("events", event));
      }
      StateView<Page<Long>> view = client.getView("numbers", new TypeReference<>() {});
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> view.get("F").getValue().map(Page::size).orElse(0) == ENTRY_COUNT);
      cluster.getAdmin().waitForNewCheckpoint();
      cluster.getAdmin().waitForNewCheckpoint();
      LocalCluster processes = cluster.getProcesses();

      checkStockClients(findOwner(processes));
      assertThat(client.getView("next", Long.class).withParameter("above", "9").get("F").getValue())
          .contains(10L);

      StateView<Page<Long>> descending =
          view.withParameter("order", "desc")
              .withParameter("from", "100")
              .withParameter("limit", "3000");
      Page<Long> page = descending.get("F").getValue().orElseThrow();
      List<Long> numbers = new ArrayList<>(page.items());
      processes.killNode(findOwner(processes).name());
      while (page.nextCursor() != null) {
        page = descending.withCursor(page.nextCursor()).get("F").getValue().orElseThrow();
        numbers.addAll(page.items());
      }
      assertThat(numbers).isEqualTo(LongStream.range(100, ENTRY_COUNT).boxed().toList().reversed());
    }
  }

  private static void checkStockClients(LocalNode owner) throws Exception {
    try (var redis = new Jedis(HostAndPort.from(owner.respAddress()));
        var http = HttpClient.newHttpClient()) {
      assertThat(redis.hget("F", "numbers?from=9&to=12")).contains("\"items\":[9,10,11]");
      assertThatThrownBy(() -> redis.hget("F", "numbers@x")).hasMessageContaining("Invalid cursor");

      String prefix = "http://" + owner.httpAddress() + "/v1/state/";
      assertThat(sendGet(http, prefix + "numbers/F?limit=2&order=desc&to=11").body())
          .contains("\"items\":[10,9]");
      HttpResponse<String> refusal = sendGet(http, prefix + "next/F");
      assertThat(refusal.statusCode()).isEqualTo(400);
      assertThat(refusal.body()).contains("above");
    }
  }

  private static HttpResponse<String> sendGet(HttpClient http, String url) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static LocalNode findOwner(LocalCluster processes) {
    String name = processes.getAdminClient().getJson("/v1/locations/F").get("worker").asString();
    return processes.getNodes(NodeRole.WORKER).stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
