package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.view.KeyHeldException;
import io.keyflow.state.SnapshotMode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class KeyedOperatorTest {
  private static final ListStateDescriptor<String> EVENTS =
      new ListStateDescriptor<>("events", Codecs.STRING, 2);

  private final TestOperator test =
      new TestOperator(
          new CommandFunction(),
          stage ->
              stage
                  .withState(EVENTS)
                  .withTimeToLive(Duration.ofSeconds(1))
                  .withView(
                      "events", Codecs.listOf(Codecs.STRING), key -> key.get(EVENTS).toList()));

  /** Stores each event, then does what it names. */
  private static final class CommandFunction implements KeyedFunction<String, String> {
    @Override
    public void processEvent(String event, KeyedContext<String> context) {
      context.get(EVENTS).add(event);
      switch (event) {
        case "throw" -> throw new ArithmeticException("failure in user code");
        case "reject" -> context.rejectEvent("not valid");
        case "undeclared" -> context.get(new ValueStateDescriptor<>("other", Codecs.LONG)).clear();
        case "EVENT_TIME", "PROCESSING_TIME" ->
            context.registerTimer(TimeDomain.valueOf(event), context.getTimestamp());
        default -> context.emit(event);
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
      context.emit(context.getKey());
    }
  }

  @AfterEach
  void closeOperator() {
    test.close();
  }

  @Test
  void failedEventChangesNothingAndNamesItsSource() {
    test.sendEvents("clé", 0, "first", "throw", "next");

    assertThat(test.failures)
        .singleElement()
        .satisfies(
            failure -> {
              assertThat(failure).hasMessageContainingAll("'clé'", "failure in user code");
              assertThat(failure.getSplit()).isEqualTo(3);
              assertThat(failure.getSourceOffset()).isEqualTo(1);
            });
    assertThatThrownBy(() -> test.readView("clé"))
        .isInstanceOf(KeyHeldException.class)
        .hasMessageContaining("failure in user code");
    test.rejectFailedItems(false);
    assertThat(test.readView("clé")).isEqualTo("[\"first\",\"next\"]");
  }

  @Test
  void undeclaredStateIsNamed() {
    test.sendEvents("key", 0, "undeclared");

    assertThatThrownBy(() -> test.readView("key"))
        .hasMessageContaining("does not declare state 'other'");
  }

  @Test
  void rejectedEventReachesTheOutputAsJson() {
    test.sendEvents("key", 0, "reject");

    assertThat(test.outputs).containsExactly("rejected key \"reject\": not valid");
  }

  @Test
  void batchStopsWhenTheOutputIsFullAndResumesAtTheSameRecord() {
    List<String> events = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
    byte[] batch = TestOperator.encodeBatch("key", 5, events);
    test.outputCapacity = 40;

    int position = test.operator.processBatch(batch, 0, batch.length);
    assertThat(test.outputs).hasSize(40);
    test.outputCapacity = 100;

    assertThat(test.operator.processBatch(batch, position, batch.length)).isEqualTo(batch.length);
    assertThat(test.outputs).isEqualTo(events.stream().map(event -> event + "@5").toList());
  }

  @Test
  void eventTimersFireOnceInOrderUpToTheWatermark() {
    test.sendEvents("c", 30, "EVENT_TIME");
    test.sendEvents("b", 20, "EVENT_TIME", "EVENT_TIME");
    test.sendEvents("a", 10, "EVENT_TIME");
    test.operator.advanceWatermark(20);

    test.outputCapacity = 1;
    assertThat(test.operator.fireTimers()).isFalse();
    test.outputCapacity = 10;
    assertThat(test.operator.fireTimers()).isTrue();

    assertThat(test.outputs).containsExactly("a@10", "b@20");
  }

  @Test
  void rollbackRestoresAFiredTimer() {
    test.sendEvents("key", 50, "PROCESSING_TIME");
    test.operator.snapshot(1, 0, SnapshotMode.INCREMENTAL).close();
    test.operator.advanceWatermark(7);
    test.operator.advanceProcessingTime(50);
    test.operator.fireTimers();
    assertThat(test.outputs).containsExactly("key@8");
    assertThat(test.operator.getNextProcessingTimerMillis()).isEqualTo(Long.MAX_VALUE);

    assertThat(test.operator.rollBack(1)).isTrue();

    assertThat(test.operator.getNextProcessingTimerMillis()).isEqualTo(50);
  }

  @Test
  void keyExpiresOnSourceTimeOnly() {
    test.sendEvents("key", 5_000, "old");
    test.sendEvents("other", 99_000, "from a wrong clock");
    test.operator.advanceWatermark(99_000);
    test.operator.advanceProcessingTime(99_000);
    test.operator.advanceSourceTime(5_999);
    test.operator.runMaintenance();
    assertThat(test.readView("key")).isEqualTo("[\"old\"]");

    test.operator.advanceSourceTime(6_000);
    assertThat(test.readView("key")).isEqualTo("ABSENT");
    test.sendEvents("key", 0, "new");
    assertThat(test.readView("key")).isEqualTo("[\"new\"]");
  }
}
