package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.CallAbandonedError;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.held.HeldEventDescription;
import io.keyflow.operators.record.OperatorOutput;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Records and retries proceed while timers are due, each after those of its own key. */
class DueTimersTest {
  /** Each event registers a timer. That of the key "loop" registers itself again. */
  private record TimerSetter() implements KeyedFunction<String, String> {
    @Override
    public void processEvent(String event, KeyedContext<String> context) {
      context.emit(event);
      context.registerTimer(TimeDomain.EVENT_TIME, context.getTimestamp());
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
      if (context.getKey().equals("loop")) {
        context.registerTimer(domain, timestamp);
      } else {
        context.emit("timer-" + context.getKey());
      }
    }
  }

  @Test
  void firesOnlyTheDueTimersOfItsKeyBeforeARecord() {
    try (var test = new TestOperator(new TimerSetter(), _ -> {})) {
      for (int timestamp = 300; timestamp > 0; timestamp--) {
        test.sendEvents("key" + timestamp % 100, timestamp, "first");
      }
      test.outputs.clear();
      test.operator.advanceWatermark(200);
      test.sendEvents("key7", 500, "second");
      assertThat(test.outputs).containsExactly("timer-key7@7", "timer-key7@107", "second@500");
    }
  }

  @Test
  void firesATimerThatIsDueAtItsRegistrationBeforeTheNextRecordOfTheBatch() {
    try (var test = new TestOperator(new TimerSetter(), _ -> {})) {
      test.operator.advanceWatermark(200);

      test.sendEvents("key", 100, "first", "second", "third");

      assertThat(test.outputs)
          .containsExactly(
              "first@100", "timer-key@100", "second@100", "timer-key@100", "third@100");
    }
  }

  @Test
  void holdsAKeyWhoseTimerKeepsRegisteringItself() {
    try (var test = new TestOperator(new TimerSetter(), _ -> {})) {
      test.sendEvents("loop", 1, "event");
      test.sendEvents("other", 2, "event");
      test.operator.advanceWatermark(2);
      assertThat(IntStream.range(0, 1000).anyMatch(_ -> test.operator.fireTimers())).isTrue();
      assertThat(test.outputs).contains("timer-other@2");

      test.retryFailedItems();
      assertThat(test.listFailedItems())
          .singleElement()
          .extracting(HeldEventDescription::key, HeldEventDescription::failureCount)
          .containsExactly("loop", 2);

      test.rejectFailedItems(false);
      assertThat(test.listFailedItems()).isEmpty();
      assertThat(test.operator.fireTimers()).isTrue();
    }
  }

  @Test
  void keepsARecordWhoseKeysTimerIsAbandonedBeforeIt() {
    var guard = new CallGuard();
    guard.bindThread();
    var function =
        new KeyedFunction<String, String>() {
          @Override
          public void processEvent(String event, KeyedContext<String> context) {
            context.registerTimer(TimeDomain.EVENT_TIME, 1);
          }

          @Override
          public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
            Duration second = Duration.ofSeconds(1);
            IntStream.range(1, 9)
                .forEach(index -> guard.supervise(index * second.toNanos(), second, second));
          }
        };
    try (var test = new TestOperator(function, _ -> {});
        KeyedOperator operator = test.factory.createOperator(test, guard, "")) {
      operator.rollBack(0);
      operator.adoptKeyGroup(test.factory.createDetachedKeyGroup(0));
      byte[] batch = TestOperator.encodeBatch("key", 0, List.of("a", "b"));
      int secondStart = operator.processBatch(batch, 0, batch.length / 2);
      operator.advanceWatermark(1);
      assertThatThrownBy(() -> operator.processBatch(batch, secondStart, batch.length))
          .isInstanceOf(CallAbandonedError.class);

      assertThat(
              operator.recoverFromAbandonedCall(guard.getAbandonedCallFailure(), new CallGuard()))
          .isEqualTo(secondStart);
      assertThat(operator.getHeldEvents().listFailedItems("", 9))
          .map(HeldEventDescription::valueJson)
          .containsExactly(OperatorOutput.describeTimer(TimeDomain.EVENT_TIME, 1));
    }
  }
}
