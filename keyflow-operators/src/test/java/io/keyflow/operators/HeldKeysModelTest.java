package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.StateSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Calls fail at random after all their writes, between checkpoints, rollbacks and restores. Each
 * key must end with the state and the output sequence that it has without any failure.
 */
class HeldKeysModelTest {
  private static final List<String> KEYS = List.of("", "a", "é", "key-3", "key-4");
  private static final ListStateDescriptor<String> HISTORY =
      new ListStateDescriptor<>("history", Codecs.STRING, 1000);
  private static final MapStateDescriptor<Long, Long> COUNTS =
      new MapStateDescriptor<>("counts", Codecs.LONG, Codecs.LONG);

  /** An event is a number that selects a timer to register and one to delete. */
  private record HistoryFunction(BooleanSupplier fails) implements KeyedFunction<String, String> {
    @Override
    public void processEvent(String event, KeyedContext<String> context) {
      long number = Long.parseLong(event);
      context.registerTimer(TimeDomain.EVENT_TIME, context.getTimestamp() + number % 20);
      context.deleteTimer(TimeDomain.EVENT_TIME, context.getTimestamp() + number % 17);
      if (context.getTimestamp() <= context.getWatermark()) {
        context.rejectEvent("late");
      }
      recordCall("event %s at watermark %d".formatted(event, context.getWatermark()), context);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
      if (timestamp % 3 == 0) {
        context.registerTimer(domain, timestamp + 4);
      }
      recordCall("timer " + timestamp, context);
    }

    private void recordCall(String description, KeyedContext<String> context) {
      context.get(HISTORY).add(description);
      context.get(COUNTS).put(context.getTimestamp() % 7, (long) context.get(HISTORY).size());
      context.emit("emitted " + context.getKey() + " " + description);
      if (fails.getAsBoolean()) {
        throw new StackOverflowError();
      }
    }
  }

  private final List<byte[]> blocks = new ArrayList<>();
  private double failureProbability = 0.15;
  private long checkpointId;

  static IntStream listSeeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyKeyEndsAsWithoutFailures(int seed) {
    var random = new Random(seed);
    List<Consumer<TestOperator>> inputs = createInputs(random);
    try (TestOperator oracle = createOperator(() -> false);
        TestOperator test = createOperator(() -> random.nextDouble() < failureProbability)) {
      inputs.forEach(input -> input.accept(oracle));

      runWithFaults(test, inputs, random);
      assertThat(test.failures).isNotEmpty();
      failureProbability = 0;
      test.retryFailedItems();

      assertThat(test.operator.getHeldEvents().getSummary()).isEqualTo(HeldEvents.Summary.NONE);
      assertThat(test.operator.getHeldEvents().getWatermarkLimit()).isEqualTo(Long.MAX_VALUE);
      assertThat(groupByKey(test.outputs)).isEqualTo(groupByKey(oracle.outputs));
      KEYS.forEach(key -> assertThat(test.readView(key)).isEqualTo(oracle.readView(key)));
      assertThat(test.operator.getStatistics().timerCount())
          .isEqualTo(oracle.operator.getStatistics().timerCount());
    }
  }

  private void runWithFaults(
      TestOperator test, List<Consumer<TestOperator>> inputs, Random random) {
    int savedIndex = 0;
    int savedOutputCount = 0;
    for (int index = 0; index < inputs.size(); ) {
      inputs.get(index++).accept(test);
      switch (random.nextInt(40)) {
        case 0, 1, 2 -> {
          takeCheckpoint(test);
          savedIndex = index;
          savedOutputCount = test.outputs.size();
        }
        case 3 -> {
          recoverState(test, random.nextBoolean());
          test.outputs.subList(savedOutputCount, test.outputs.size()).clear();
          index = savedIndex;
          test.operator.advanceWatermark(index == 0 ? Long.MIN_VALUE : (index - 1) / 4 * 4L);
        }
        case 4, 5, 6, 7, 8, 9 -> {
          HeldEvents held = test.operator.getHeldEvents();
          test.listFailedItems().forEach(item -> held.retryItem(item.id()));
          IntStream.range(0, random.nextInt(30)).forEach(_ -> held.applyNextItem());
          test.operator.fireTimers();
        }
        default -> {}
      }
    }
  }

  private void takeCheckpoint(TestOperator test) {
    try (StateSnapshot snapshot =
        test.operator.snapshot(checkpointId + 1, checkpointId, SnapshotMode.INCREMENTAL)) {
      snapshot.getBlocks().forEach(block -> blocks.add(block.toByteArray()));
    }
    test.operator.commit(++checkpointId);
  }

  private void recoverState(TestOperator test, boolean restoresBlocks) {
    assertThat(test.operator.rollBack(checkpointId)).isTrue();
    if (restoresBlocks) {
      DetachedKeyGroup restored = test.factory.createDetachedKeyGroup(0);
      blocks.forEach(block -> restored.applyBlock(checkpointId, block, 0, block.length));
      test.operator.adoptKeyGroup(restored);
    }
  }

  /** Input {@code index} raises the watermark to the preceding multiple of 4, and adds an event. */
  private static List<Consumer<TestOperator>> createInputs(Random random) {
    List<Consumer<TestOperator>> inputs = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      long watermark = index / 4 * 4L;
      String key = KEYS.get(random.nextInt(KEYS.size()));
      long timestamp = index + random.nextInt(15) - 5L;
      String event = String.valueOf(random.nextInt(1000));
      inputs.add(
          test -> {
            test.operator.advanceWatermark(watermark);
            test.operator.fireTimers();
            test.sendEvents(key, timestamp, event);
            test.operator.fireTimers();
          });
    }
    return inputs;
  }

  private static TestOperator createOperator(BooleanSupplier fails) {
    return new TestOperator(
        new HistoryFunction(fails),
        stage ->
            stage
                .withState(HISTORY, COUNTS)
                .withView(
                    "all",
                    Codecs.STRING,
                    key ->
                        key.get(HISTORY).toList() + " " + new TreeMap<>(key.get(COUNTS).toMap())));
  }

  private static Map<String, List<String>> groupByKey(List<String> outputs) {
    Map<String, List<String>> outputsByKey = new TreeMap<>();
    for (String output : outputs) {
      outputsByKey.computeIfAbsent(output.split(" ", -1)[1], _ -> new ArrayList<>()).add(output);
    }
    return outputsByKey;
  }
}
