package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.OutputTag;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.time.EventTime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SideOutputTest {
  private static final OutputTag<String> ODD = new OutputTag<>("odd", String.class);
  private static final OutputTag<String> EVEN = new OutputTag<String>("even") {};

  private final AtomicBoolean isFailing = new AtomicBoolean();

  @Test
  void sendsEachValueOnlyToItsOwnStreamWithTheCallsTimestamp() {
    Job job =
        builder -> {
          Stage<Long> split = splitNumbers(builder);
          split.writeJson("main", Long.class, _ -> "");
          split.getSideOutput(ODD).map(text -> text + "!").writeJson("odd", String.class, _ -> "");
          split
              .getSideOutput(EVEN)
              .keyBy(Codecs.STRING, text -> text)
              .process(
                  "later",
                  (String _, KeyedContext<Long> context) -> {
                    context.emit(context.getTimestamp());
                    context.emit(context.getWatermark());
                  })
              .writeJson("times", Long.class, _ -> "");
        };
    try (var harness = new JobHarness(job).withRestoreAfterEachRecord()) {
      harness.sendRecord("numbers", "11");
      harness.sendRecord("numbers", "20");

      assertThat(readValues(harness, "main")).containsExactly("11", "20");
      assertThat(readValues(harness, "odd")).containsExactly("\"n11!\"");
      assertThat(readValues(harness, "times")).containsExactly("20", "10");
    }
  }

  @Test
  void joinWritesToASideOutput() {
    Job job =
        builder -> {
          var numbers = splitNumbers(builder).keyBy(Codecs.LONG, _ -> "key");
          numbers
              .intervalJoin(numbers)
              .between(Duration.ZERO, Duration.ZERO)
              .process("pairs", (left, right, context) -> context.output(ODD, left + "=" + right))
              .getSideOutput(ODD)
              .writeJson("out", String.class, _ -> "");
        };
    try (var harness = new JobHarness(job)) {
      harness.sendRecord("numbers", "1");

      assertThat(readValues(harness, "out")).containsExactly("\"1=1\"");
    }
  }

  @Test
  void keepsNoSideOutputOfAFailedCall() {
    try (var harness =
        new JobHarness(
            builder ->
                splitNumbers(builder).getSideOutput(ODD).writeJson("odd", String.class, _ -> ""))) {
      isFailing.set(true);
      assertThatThrownBy(() -> harness.sendRecord("numbers", "1")).hasMessageContaining("split");
      assertThat(harness.getOutput("odd")).isEmpty();

      isFailing.set(false);
      harness.retryHeldEvents();
      harness.sendRecord("numbers", "2");

      assertThat(readValues(harness, "odd")).containsExactly("\"n1\"");
    }
  }

  @Test
  void failsTheCallIfTwoTypesShareATagName() {
    Job job =
        builder ->
            splitNumbers(builder)
                .getSideOutput(new OutputTag<>("odd", long.class))
                .writeJson("odd", Long.class, _ -> "");
    try (var harness = new JobHarness(job)) {
      assertThatThrownBy(() -> harness.sendRecord("numbers", "1"))
          .hasStackTraceContaining("'odd' is a java.lang.String, expected a java.lang.Long");
    }
  }

  @Test
  void heldEventFollowsItsTagWhenAnUpgradeSwapsTheInputs() {
    try (var before = new JobHarness(createTwoInputJob(ODD, EVEN, true));
        var after = new JobHarness(createTwoInputJob(EVEN, ODD, false))) {
      assertThatThrownBy(() -> before.sendRecord("numbers", "1")).hasMessageContaining("both");

      after.restoreCheckpoint(before.takeCheckpoint());

      assertThat(readValues(after, "out")).containsExactly("\"odd n1\"");
    }
  }

  private Job createTwoInputJob(OutputTag<String> first, OutputTag<String> second, boolean fails) {
    return builder -> {
      Stage<Long> split = splitNumbers(builder);
      split
          .getSideOutput(first)
          .keyBy(Codecs.STRING, text -> text)
          .processWith(
              "both",
              split.getSideOutput(second).keyBy(Codecs.STRING, text -> text),
              new TwoInputKeyedFunction<String, String, String>() {
                @Override
                public void processFirst(String text, KeyedContext<String> context) {
                  failIf(fails);
                  context.emit(first.getName() + " " + text);
                }

                @Override
                public void processSecond(String text, KeyedContext<String> context) {
                  context.emit(second.getName() + " " + text);
                }
              })
          .writeJson("out", String.class, _ -> "");
    };
  }

  private Stage<Long> splitNumbers(JobBuilder builder) {
    return builder
        .readJson("numbers", Long.class)
        .withEventTime(EventTime.of(Long::longValue, Duration.ZERO))
        .keyBy(Codecs.LONG, _ -> "key")
        .process(
            "split",
            (Long number, KeyedContext<Long> context) -> {
              context.emit(number);
              context.output(number % 2 == 0 ? EVEN : ODD, "n" + number);
              failIf(isFailing.get());
            });
  }

  private static void failIf(boolean condition) {
    if (condition) {
      throw new IllegalStateException("Injected failure");
    }
  }

  private static List<String> readValues(JobHarness harness, String sinkName) {
    return harness.getOutput(sinkName).stream().map(OutputRecord::value).toList();
  }
}
