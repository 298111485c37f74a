package io.keyflow.microbench;

import io.keyflow.client.Answer;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.StateView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/**
 * Times the synchronous Java client against a running cluster. Pass {@code -p seeds=HOST:PORT -p
 * keyFile=FILE}, where the file has one existing key per line.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup method.
public class ClientBenchmark {
  @Param("127.0.0.1:7000")
  public String seeds;

  @Param("keys.txt")
  public String keyFile;

  @Param({"location", "history"})
  public String viewName;

  /** 1 uses {@code get}; more use {@code getAll}. */
  @Param({"1", "100", "1000", "10000"})
  public int keyCount;

  @Param({"false", "true"})
  public boolean decodeValues;

  private KeyflowClient client;
  private StateView<Object> view;
  private List<String> keys;

  @Setup
  public void openClient() throws IOException {
    keys = Files.readAllLines(Path.of(keyFile));
    client = KeyflowClient.builder(seeds).build();
    view = client.getView(viewName, Object.class);
  }

  @TearDown
  public void closeClient() {
    client.close();
  }

  @Benchmark
  public void readKeys(Blackhole blackhole) {
    int start = ThreadLocalRandom.current().nextInt(keys.size() - keyCount + 1);
    List<Answer<Object>> answers =
        keyCount == 1
            ? List.of(view.get(keys.get(start)))
            : view.getAll(keys.subList(start, start + keyCount));
    answers.forEach(
        answer -> blackhole.consume(decodeValues ? answer.getValue().orElseThrow() : answer));
  }
}
