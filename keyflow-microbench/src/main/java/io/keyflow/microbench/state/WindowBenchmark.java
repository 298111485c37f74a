package io.keyflow.microbench.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ValueState;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.Windows;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.state.SnapshotMode;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * Measures the CPU time of one keyed task for each event of a window or join stage, with its timers
 * and checkpoints, and the greatest size of its state. The input has 100 events per millisecond,
 * which are up to a second out of order. It ends with a final watermark.
 *
 * <p>Arguments: the event count, the number of keys, which get skewed traffic, and names of {@link
 * Scenario}s. With 0 keys, each gets about 15 events and is then replaced.
 */
public final class WindowBenchmark {
  private enum Scenario {
    COUNTER,
    TUMBLING_WITHOUT_MERGER,
    TUMBLING,
    SLIDING_WITHOUT_MERGER,
    SLIDING,
    SESSION,
    PROCESSING_TIME,
    WINDOW_JOIN,
    INTERVAL_JOIN,
    /** Each millisecond has one event, and the watermark waits. All events stay in the state. */
    BUFFERED_JOIN,
    /** The same, but only the last event is a left one, and it matches all others. */
    FAN_OUT_JOIN
  }

  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);
  private static final long START_MILLIS = 1_799_370_000_000L;
  private static final int DISORDER_MILLIS = 1000;
  private static final int EVENTS_PER_MILLI = 100;
  private static final int EVENTS_PER_CHECKPOINT = 250_000;
  private static final int ROUND_COUNT = 4;

  private final Scenario scenario;
  private final int eventCount;
  private final int keyCount;
  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteWriter batch = new ByteWriter();
  private final RecordMetadata metadata = new RecordMetadata();
  private long outputCount;

  private WindowBenchmark(Scenario scenario, int eventCount, int keyCount) {
    this.scenario = scenario;
    this.eventCount = eventCount;
    this.keyCount = keyCount;
  }

  public static void main(String[] arguments) {
    for (int index = 2; index < arguments.length; index++) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        new WindowBenchmark(
                Scenario.valueOf(arguments[index]),
                Integer.parseInt(arguments[0]),
                Integer.parseInt(arguments[1]))
            .runRound();
      }
    }
  }

  private void runRound() {
    var graph = JobBuilder.buildGraph(this::addStage);
    var factory = new KeyedOperatorFactory<>(graph.stages().getFirst(), 1);
    try (KeyedOperator operator =
        factory.createOperator(OperatorDriver.createOutput(() -> outputCount++))) {
      operator.rollBack(0);
      for (int keyGroup = 0; keyGroup < OperatorDriver.KEY_GROUP_COUNT; keyGroup++) {
        operator.adoptKeyGroup(factory.createDetachedKeyGroup(keyGroup));
      }
      long cpuNanos = 0;
      long maxStateBytes = 0;
      long maxTimerCount = 0;
      for (int count = 0; count < eventCount; ) {
        long nowMillis = START_MILLIS + count / EVENTS_PER_MILLI;
        count = generateBatch(count, graph.stages().getFirst().inputs().size());
        cpuNanos -= getCpuNanos();
        operator.processBatch(batch.getArray(), 0, batch.getPosition());
        advanceTime(operator, buffersAllEvents() ? 0 : nowMillis);
        if (count % EVENTS_PER_CHECKPOINT == 0) {
          long checkpointId = count / EVENTS_PER_CHECKPOINT;
          operator.snapshot(checkpointId, checkpointId - 1, SnapshotMode.INCREMENTAL).close();
          operator.commit(checkpointId);
          maxStateBytes = Math.max(maxStateBytes, operator.getStatistics().stateBytes());
          maxTimerCount = Math.max(maxTimerCount, operator.getStatistics().timerCount());
        }
        cpuNanos += getCpuNanos();
      }
      cpuNanos -= getCpuNanos();
      advanceTime(operator, 2 * START_MILLIS);
      cpuNanos += getCpuNanos();
      System.out.printf(
          "%s: %.2f us per event, %d outputs, at most %d MB and %d timers%n",
          scenario,
          cpuNanos / 1e3 / eventCount,
          outputCount,
          maxStateBytes / 1_000_000,
          maxTimerCount);
    }
  }

  private static void advanceTime(KeyedOperator operator, long nowMillis) {
    operator.advanceProcessingTime(nowMillis);
    operator.advanceWatermark(nowMillis - DISORDER_MILLIS - 1);
    boolean isIdle;
    do {
      isIdle = operator.fireTimers();
    } while (!isIdle);
    operator.runMaintenance();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private boolean buffersAllEvents() {
    return scenario == Scenario.BUFFERED_JOIN || scenario == Scenario.FAN_OUT_JOIN;
  }

  /** Returns the index of the next event. */
  private int generateBatch(int firstIndex, int inputCount) {
    batch.reset();
    int endIndex = Math.min(eventCount, firstIndex + OperatorDriver.RECORDS_PER_BATCH);
    for (int index = firstIndex; index < endIndex; index++) {
      long time =
          START_MILLIS
              + (buffersAllEvents()
                  ? index
                  : index / EVENTS_PER_MILLI - random.nextInt(DISORDER_MILLIS));
      long key =
          keyCount == 0
              ? index / 15 + random.nextInt(100)
              : (long) (keyCount * Math.pow(random.nextDouble(), inputCount == 1 ? 3 : 1));
      int inputIndex = random.nextInt(inputCount);
      if (scenario == Scenario.FAN_OUT_JOIN) {
        inputIndex = index == eventCount - 1 ? 0 : 1;
      }
      metadata.set(time, START_MILLIS, 0, index);
      int start = batch.reserve(RecordLayout.HEADER_BYTES);
      int keyLength = batch.writeUtf8(Long.toString(1_000_000_000 + key));
      int payloadStart = batch.getPosition();
      Codecs.LONG.encode(time, batch);
      RecordLayout.writeHeader(
          batch.getArray(),
          start,
          OperatorDriver.getKeyGroup(batch.getArray(), payloadStart - keyLength, keyLength),
          inputIndex,
          keyLength,
          batch.getPosition() - payloadStart,
          metadata);
    }
    return endIndex;
  }

  private Stage<?> addStage(JobBuilder job) {
    KeyedStream<Long> events =
        job.readJson("events", Long.class)
            .withEventTime(EventTime.of(time -> time, ofMillis(DISORDER_MILLIS)))
            .keyBy(Codecs.LONG, String::valueOf);
    Windows tumbling = Windows.ofTumbling(ofSeconds(10));
    Windows sliding = Windows.ofSliding(Duration.ofMinutes(1), ofSeconds(5));
    return switch (scenario) {
      case COUNTER ->
          events
              .process(
                  "stage",
                  (_, context) -> {
                    ValueState<Long> count = context.get(COUNT);
                    count.set(count.getOrDefault(0L) + 1);
                  })
              .withState(COUNT);
      case TUMBLING_WITHOUT_MERGER -> countWithoutMerger(events, tumbling);
      case TUMBLING -> countEvents(events, tumbling);
      case SLIDING_WITHOUT_MERGER -> countWithoutMerger(events, sliding);
      case SLIDING -> countEvents(events, sliding);
      case SESSION -> countEvents(events, Windows.ofSession(ofSeconds(5)));
      case PROCESSING_TIME ->
          countEvents(events, tumbling.withTimeDomain(TimeDomain.PROCESSING_TIME));
      case WINDOW_JOIN -> events.join(events).window(tumbling).apply("stage", Long::sum);
      case INTERVAL_JOIN -> joinEvents(events, ofSeconds(5));
      case BUFFERED_JOIN -> joinEvents(events, ofMillis(2));
      case FAN_OUT_JOIN -> joinEvents(events, Duration.ofDays(1));
    };
  }

  private static Stage<?> countWithoutMerger(KeyedStream<Long> events, Windows windows) {
    return events.aggregateWindows(
        "stage", windows, Codecs.LONG, () -> 0L, (count, _) -> count + 1);
  }

  private static Stage<?> countEvents(KeyedStream<Long> events, Windows windows) {
    return events.aggregateWindows(
        "stage", windows, Codecs.LONG, () -> 0L, (count, _) -> count + 1, Long::sum);
  }

  private static Stage<?> joinEvents(KeyedStream<Long> events, Duration bound) {
    return events.intervalJoin(events).between(bound.negated(), bound).apply("stage", Long::sum);
  }
}
