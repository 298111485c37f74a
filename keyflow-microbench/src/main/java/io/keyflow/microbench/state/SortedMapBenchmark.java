package io.keyflow.microbench.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.SnapshotMode;
import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Times the events and the pages of one key's sorted map, whose keys are an instant and an ID. Each
 * event adds an entry and removes the one that was added {@code size} events earlier.
 */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(
    value = 3,
    jvmArgsAppend = {
      "--enable-native-access=ALL-UNNAMED",
      "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
      "--add-opens=java.base/java.lang=ALL-UNNAMED",
      "-XX:+UseSerialGC",
      "-Xmn16m"
    })
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@SuppressWarnings("NullAway.Init")
public class SortedMapBenchmark {
  /** The key of an entry. */
  public record Arrival(Instant time, String parcelId) {}

  /** The queries, and a thread that writes to the same key at a fixed rate. */
  @State(Scope.Benchmark)
  public static class Traffic {
    @Param({"50", "1000"})
    public String limit;

    @Param({"0", "100000"})
    public int writesPerSecond;

    private volatile boolean isWriting;
    private Thread writer;

    @Setup(Level.Iteration)
    public void startWriter(SortedMapBenchmark benchmark) {
      isWriting = writesPerSecond > 0;
      writer = Thread.ofPlatform().start(() -> writeEvents(benchmark));
    }

    @TearDown(Level.Iteration)
    public void stopWriter() throws InterruptedException {
      isWriting = false;
      writer.join();
    }

    private void writeEvents(SortedMapBenchmark benchmark) {
      long startNanos = System.nanoTime();
      long busyNanos = 0;
      long count = 0;
      while (isWriting) {
        long nowNanos = System.nanoTime();
        if (nowNanos - startNanos >= count * 1_000_000_000 / writesPerSecond) {
          benchmark.applyEvent();
          busyNanos += System.nanoTime() - nowNanos;
          count++;
        }
      }
      if (count > 0) {
        System.out.printf("(%d events of %d ns) ", count, busyNanos / count);
      }
    }
  }

  private static final SortedMapStateDescriptor<Arrival, String> PARCELS =
      new SortedMapStateDescriptor<>("parcels", Codecs.of(Arrival.class), Codecs.STRING);
  private static final byte[] KEY = "YYC-SORT-1".getBytes(UTF_8);
  private static final long START_MILLIS = 1_799_370_000_000L;
  private static final int EVENTS_PER_CHECKPOINT = 100_000;

  @Param({"1000", "1000000"})
  public int size;

  /** Whether events change the two ends of the map, as in a queue, or random positions. */
  @Param({"true", "false"})
  public boolean isQueue;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteWriter batch = new ByteWriter();
  private final RecordMetadata metadata = new RecordMetadata();
  private KeyedOperator operator;
  private ViewReader reader;
  private long eventCount;

  @Setup
  public void preloadState() {
    var graph =
        JobBuilder.buildGraph(
            job ->
                job.readJson("events", Long.class)
                    .keyBy(Codecs.LONG, String::valueOf)
                    .process("facilities", this::replaceParcel)
                    .withState(PARCELS)
                    .withPagedView("parcels", PARCELS, 50));
    var factory = new KeyedOperatorFactory<>(graph.stages().getFirst(), 1);
    operator = factory.createOperator(OperatorDriver.createOutput());
    operator.rollBack(0);
    operator.adoptKeyGroup(factory.createDetachedKeyGroup(0));
    reader = operator.createViewReader();
    while (eventCount < 2L * size) {
      applyEvent();
    }
  }

  @TearDown
  public void freeState() {
    operator.close();
  }

  /** Includes the event's share of the incremental checkpoints. */
  @Benchmark
  public void applyEvent() {
    metadata.set(START_MILLIS, START_MILLIS, 0, 0);
    batch.setPosition(0);
    int start = batch.reserve(RecordLayout.HEADER_BYTES);
    batch.writeBytes(KEY);
    int payloadStart = batch.getPosition();
    Codecs.LONG.encode(eventCount++, batch);
    RecordLayout.writeHeader(
        batch.getArray(), start, 0, 0, KEY.length, batch.getPosition() - payloadStart, metadata);
    operator.processBatch(batch.getArray(), 0, batch.getPosition());
    if (eventCount % EVENTS_PER_CHECKPOINT == 0) {
      long checkpointId = eventCount / EVENTS_PER_CHECKPOINT;
      operator.snapshot(checkpointId, checkpointId - 1, SnapshotMode.INCREMENTAL).close();
      operator.commit(checkpointId);
    }
  }

  /** In a queue, every event changes this page. */
  @Benchmark
  public int readFirstPage(Traffic traffic) {
    return readPage(Map.of("limit", traffic.limit));
  }

  @Benchmark
  public int readRandomPage(Traffic traffic) {
    // A stale count only selects another page.
    Instant time = getTime(eventCount - 1 - random.nextInt(size));
    return readPage(Map.of("limit", traffic.limit, "from", time.toString()));
  }

  /** Gives the writer's time for an event without a reader. */
  @Benchmark
  public void waitForWriter(Traffic unusedTraffic) throws InterruptedException {
    Thread.sleep(10);
  }

  private int readPage(Map<String, String> parameters) {
    ViewReader.Result result = reader.readPage(0, 0, KEY, KEY.length, parameters);
    if (result != ViewReader.Result.FOUND) {
      throw new IllegalStateException("The read's result is %s, expected FOUND".formatted(result));
    }
    return reader.getJsonLength();
  }

  private void replaceParcel(long event, KeyedContext<Void> facility) {
    SortedMapState<Arrival, String> parcels = facility.get(PARCELS);
    parcels.put(createArrival(event), "OUT_FOR_DELIVERY");
    if (event >= size) {
      parcels.remove(createArrival(event - size));
    }
  }

  private Arrival createArrival(long event) {
    return new Arrival(getTime(event), "1Z999AA1" + (1_000_000_000 + event));
  }

  private Instant getTime(long event) {
    return Instant.ofEpochMilli(
        START_MILLIS + (isQueue ? event * 10 : (event * 0x9E3779B97F4A7C15L) >>> 36));
  }
}
