package io.keyflow.operators;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.store.SegmentBuild;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call that reads a list whose old part is in a segment has its effects once (K8, K14). */
class LongListTest {
  private static final String KEY = "key";
  private static final int LENGTH = 4000;
  private static final ListStateDescriptor<String> EVENTS =
      new ListStateDescriptor<>("events", Codecs.STRING, 100_000);

  private final Set<ColdAddress> requests = new LinkedHashSet<>();

  @AutoClose
  private final TestOperator test =
      new TestOperator(new ListFunction(), stage -> stage.withState(EVENTS));

  private byte[] segment = {};
  private boolean isFixed;
  private int readCount;

  private final class ListFunction implements KeyedFunction<String, String> {
    @Override
    public void processEvent(String event, KeyedContext<String> context) {
      context.get(EVENTS).add(event);
      switch (event) {
        case "read" -> emitLength(context);
        case "catch" -> {
          try {
            emitLength(context);
          } catch (RuntimeException _) {
            context.emit("caught");
          }
        }
        case "timer" -> context.registerTimer(TimeDomain.EVENT_TIME, 5);
        case "fail" -> {
          if (!isFixed) {
            throw new IllegalStateException("not fixed");
          }
        }
        default -> {}
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
      emitLength(context);
    }

    private void emitLength(KeyedContext<String> context) {
      readCount++;
      context.emit("reading");
      context.emit("length " + context.get(EVENTS).toList().size());
    }
  }

  @BeforeEach
  void spillList() {
    test.operator.setColdKeyListener(requests::add);
    test.sendEvents(KEY, 0, Collections.nCopies(LENGTH, "x".repeat(100)).toArray(String[]::new));
    SegmentBuild build = test.operator.getColdKeys().beginSegment(new SegmentId(0, 1), 0);
    build.addOldestKeys(Long.MAX_VALUE, Long.MAX_VALUE);
    assertThat(build.continueCopy()).isFalse();
    segment = requireNonNull(build.finishCopy());
    assertThat(build.continueInstall()).isFalse();
  }

  @Test
  void appendsWithoutALoad() {
    test.sendEvents(KEY, 0, "a", "b");

    assertThat(requests).isEmpty();
    assertThat(test.operator.getColdKeys().getHotBytes(0)).isLessThan(1000);
  }

  @Test
  void repeatsAnEventOnceAfterAllChunksHaveArrived() {
    byte[] batch = TestOperator.encodeBatch(KEY, 0, List.of("read"));

    assertThat(test.operator.processBatch(batch, 0, batch.length)).isZero();
    assertThat(test.operator.processBatch(batch, 0, batch.length)).isZero();
    assertThat(requests).hasSize(4);
    loadRequestedRecords();
    test.sendEvents(KEY, 0, "read");

    assertThat(test.outputs).containsExactly("reading@0", "length 4001@0");
    assertThat(readCount).isEqualTo(2);
    assertThat(test.failures).isEmpty();
  }

  @Test
  void discardsACallThatCatchesTheException() {
    byte[] batch = TestOperator.encodeBatch(KEY, 0, List.of("catch"));

    assertThat(test.operator.processBatch(batch, 0, batch.length)).isZero();
    loadRequestedRecords();
    test.sendEvents(KEY, 0, "catch");

    assertThat(test.outputs).containsExactly("reading@0", "length 4001@0");
  }

  @Test
  void repeatsATimerBeforeTheNextEventOfItsKey() {
    test.sendEvents(KEY, 0, "timer");
    test.operator.advanceWatermark(5);
    byte[] batch = TestOperator.encodeBatch(KEY, 9, List.of("later"));

    assertThat(test.operator.processBatch(batch, 0, batch.length)).isZero();
    assertThat(test.operator.fireTimers()).isFalse();
    loadRequestedRecords();
    test.sendEvents(KEY, 9, "later");

    assertThat(test.outputs).containsExactly("reading@5", "length 4001@5");
    assertThat(test.operator.fireTimers()).isTrue();
  }

  @Test
  void repeatsAHeldEventWithoutAFailure() {
    test.sendEvents(KEY, 0, "fail", "read");
    isFixed = true;

    test.retryFailedItems();
    assertThat(test.outputs).isEmpty();
    loadRequestedRecords();
    test.operator.getHeldEvents().advanceTime(10_000_000);
    test.applyDueItems();

    assertThat(test.outputs).containsExactly("reading@0", "length 4002@0");
    assertThat(test.failures).hasSize(1);
    assertThat(test.operator.getHeldEvents().getSizeBytes()).isZero();
  }

  private void loadRequestedRecords() {
    for (ColdAddress address : requests) {
      byte[] bytes =
          Arrays.copyOfRange(segment, address.offset(), address.offset() + address.length());
      assertThat(test.operator.getColdKeys().loadKey(ColdRecord.parse(address, bytes))).isTrue();
    }
  }
}
