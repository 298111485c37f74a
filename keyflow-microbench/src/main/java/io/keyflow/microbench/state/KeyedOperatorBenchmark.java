package io.keyflow.microbench.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.SnapshotMode;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Times one event and one query on preloaded state. Batch generation and snapshots are untimed. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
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
public class KeyedOperatorBenchmark {
  @Param public Workload workload = Workload.PARCELS;

  @Param({"15000", "750000"})
  public int itemCount;

  /** The changes of the schema since the state was preloaded. Must be even. */
  @Param("0")
  public int conversionCount;

  @SuppressWarnings("NullAway.Init")
  private OperatorDriver driver;

  @SuppressWarnings("NullAway.Init")
  private ViewReader reader;

  /** Generates a batch before each invocation, and takes the checkpoints. */
  @State(Scope.Thread)
  public static class NextBatch {
    private long recordCount;

    @Setup(Level.Invocation)
    public void generateBatch(KeyedOperatorBenchmark benchmark) {
      if (recordCount % OperatorDriver.RECORDS_PER_CHECKPOINT == 0) {
        long baseId = recordCount / OperatorDriver.RECORDS_PER_CHECKPOINT;
        benchmark
            .driver
            .getOperator()
            .snapshot(baseId + 1, baseId, SnapshotMode.INCREMENTAL)
            .close();
        benchmark.driver.getOperator().commit(baseId + 1);
      }
      recordCount += OperatorDriver.RECORDS_PER_BATCH;
      benchmark.driver.generateBatch(false);
    }
  }

  @Setup
  public void preloadState() {
    driver = new OperatorDriver(workload, itemCount);
    driver.preloadItems();
    driver.changeSchema(conversionCount);
    reader = driver.getOperator().createViewReader();
  }

  @TearDown
  public void freeState() {
    driver.close();
  }

  @Benchmark
  @OperationsPerInvocation(OperatorDriver.RECORDS_PER_BATCH)
  public void applyEvent(NextBatch unusedBatch) {
    driver.applyBatch();
  }

  @Benchmark
  public ViewReader.Result readDefaultView() {
    byte[] key = workload.getKey(driver.sampleItem()).getBytes(UTF_8);
    return reader.readView(0, OperatorDriver.getKeyGroup(key, 0, key.length), key, 0, key.length);
  }
}
