package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.bench.Json;
import io.keyflow.client.KeyflowClient;
import io.keyflow.tests.query.StockClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * Reads some keys of {@link CounterTraffic} in turn through one client, on its own thread. It fails
 * if a read fails, the attempt changes, or a key's version or count decreases.
 */
final class CounterReader implements AutoCloseable {
  interface EnvelopeReader {
    JsonNode readEnvelope(String key) throws Exception;
  }

  private static final int KEY_COUNT = 25;

  private final String name;
  private final EnvelopeReader client;
  private final long[] versions = new long[KEY_COUNT];
  private final long[] counts = new long[KEY_COUNT];
  private CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
  private volatile long minCount = -1;
  private volatile boolean isClosed;

  CounterReader(String name, EnvelopeReader client) {
    this.name = name;
    this.client = client;
  }

  static CounterReader create(KeyflowClient client) {
    return new CounterReader(
        "the current client",
        key -> Json.MAPPER.readTree(client.getRawView("counter").get(key).getEnvelope()));
  }

  /** Retries errors, as docs/stock-clients.md advises. */
  static CounterReader withRetries(StockClient client) {
    return new CounterReader(
        client.name(),
        key ->
            await(client.name() + " reads " + key)
                .atMost(CounterCluster.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .ignoreExceptionsInstanceOf(Exception.class)
                .until(
                    () -> Json.MAPPER.readTree(client.reader().readKey(key)), JsonNode::isObject));
  }

  void start(long expectedAttempt) {
    result =
        CompletableFuture.runAsync(
            () -> readUntilClosed(expectedAttempt),
            task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Waits until the client has read a count of at least {@code count} for every key. */
  void waitForCount(long count) {
    await(name + " reads the count " + count)
        .atMost(CounterCluster.TIMEOUT)
        .until(() -> minCount >= count || result.isDone());
    result.getNow(null);
  }

  private void readUntilClosed(long expectedAttempt) {
    try {
      while (!isClosed) {
        for (int key = 0; key < counts.length && !isClosed; key++) {
          verifyEnvelope(key, client.readEnvelope(Integer.toString(key)), expectedAttempt);
          Thread.sleep(1);
        }
        minCount = Arrays.stream(counts).min().orElseThrow();
      }
    } catch (Exception exception) {
      throw new AssertionError("A read of %s failed".formatted(name), exception);
    }
  }

  private void verifyEnvelope(int key, JsonNode envelope, long expectedAttempt) {
    long version = envelope.required("version").asLong();
    long count = envelope.at("/value/count").asLong(0);
    assertThat(envelope.required("attempt").asLong())
        .as("%s: %s", name, envelope)
        .isEqualTo(expectedAttempt);
    assertThat(version).as("%s: %s", name, envelope).isGreaterThanOrEqualTo(versions[key]);
    assertThat(count).as("%s: %s", name, envelope).isGreaterThanOrEqualTo(counts[key]);
    versions[key] = version;
    counts[key] = count;
  }

  @Override
  public void close() {
    isClosed = true;
    result.join();
  }
}
