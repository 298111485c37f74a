package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.operators.record.InputMatcher;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A held event keeps its input across an upgrade that changes the inputs of its stage. */
class HeldEventInputTest {
  record Movement(String item, long quantity) {}

  private record InputLabeler(String firstLabel, String secondLabel, boolean isFixed)
      implements TwoInputKeyedFunction<Movement, Movement, String> {
    @Override
    public void processFirst(Movement event, KeyedContext<String> context) {
      if (!isFixed) {
        throw new IllegalStateException("not fixed");
      }
      context.emit(firstLabel);
    }

    @Override
    public void processSecond(Movement event, KeyedContext<String> context) {
      context.emit(secondLabel);
    }
  }

  @Test
  void followsItsInputWhenTwoInputsOfOneTypeAreSwapped() {
    try (var harness = new JobHarness(defineJob("departures", "arrivals", true))) {
      harness.restoreCheckpoint(holdArrival());
      assertThat(harness.getOutput("output")).map(OutputRecord::key).containsExactly("arrivals");
    }
  }

  @Test
  void followsItsInputWhenThatIsAlsoRenamed() {
    try (var harness = new JobHarness(defineJob("departures", "receipts", true))) {
      harness.restoreCheckpoint(holdArrival());
      assertThat(harness.getOutput("output")).map(OutputRecord::key).containsExactly("receipts");
    }
  }

  @Test
  void staysHeldWhenItsInputIsRemoved() {
    Job job = builder -> readMovements(builder, "departures").process("stock", (_, _) -> {});
    try (var harness = new JobHarness(job)) {
      harness.restoreCheckpoint(holdArrival());
      assertThat(harness.getHeldEvents())
          .singleElement()
          .extracting(HeldEvent::cause)
          .asString()
          .contains("input 0 (arrivals)");
    }
  }

  @Test
  void staysHeldWhenOneOfTwoEqualInputsIsRemoved() {
    Job job = builder -> readMovements(builder, "arrivals").process("stock", (_, _) -> {});
    try (var harness = new JobHarness(job)) {
      harness.restoreCheckpoint(holdArrival(splitSource(true, false, null, null)));
      assertThat(harness.getHeldEvents()).hasSize(1);
    }
  }

  @Test
  void staysHeldWhenItsInputBecomesTwoEqualOnes() {
    try (var harness = new JobHarness(splitSource(false, true, null, null))) {
      harness.restoreCheckpoint(holdArrival());
      assertThat(harness.getHeldEvents()).hasSize(1);
    }
  }

  @Test
  void keepsItsIndexAmongTwoEqualInputsOfTheSameJob() {
    var isFixed = new AtomicBoolean();
    Job job = builder -> splitSource(true, isFixed.get(), null, null).define(builder);
    HarnessCheckpoint checkpoint = holdArrival(job);
    isFixed.set(true);

    assertRoutedToPositiveInput(checkpoint, job);
  }

  @Test
  void staysHeldUntilAnUpgradeOfTwoEqualInputsNamesItsInput() {
    HarnessCheckpoint checkpoint;
    try (var harness = new JobHarness(splitSource(false, true, null, null))) {
      harness.restoreCheckpoint(holdArrival(splitSource(true, false, null, null)));
      assertThat(harness.getOutput("output")).isEmpty();
      assertThat(harness.getHeldEvents())
          .singleElement()
          .extracting(HeldEvent::cause)
          .asString()
          .contains("withInputName(\"input-0\")");
      checkpoint = harness.takeCheckpoint();
    }

    assertRoutedToPositiveInput(checkpoint, splitSource(false, true, "input-1", "input-0"));
  }

  @Test
  void followsItsNameWhenTwoEqualInputsAreSwapped() {
    assertRoutedToPositiveInput(
        holdArrival(splitSource(true, false, "positive", "other")),
        splitSource(false, true, "other", "positive"));
    assertRoutedToPositiveInput(
        holdArrival(splitSource(true, false, null, "other")),
        splitSource(false, true, "other", null));
  }

  @Test
  void matchesNoInputIfVersion020StoredTheEventOfARemovedEqualInput() {
    Job job = builder -> readMovements(builder, "arrivals").process("stock", (_, _) -> {});
    var matcher = new InputMatcher(JobBuilder.buildGraph(job, Map.of()).stages().getFirst(), "");

    assertThatThrownBy(
            () ->
                matcher.findInputIndex(
                    0, List.of(), "arrivals", Codecs.of(Movement.class).getSchema()))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("withInputName(\"input-0\")");
  }

  @Test
  void matchesTheInputThatClaimsAnEventOfVersion020() {
    Job job = splitSource(false, true, "input-1", "input-0");
    var matcher = new InputMatcher(JobBuilder.buildGraph(job, Map.of()).stages().getFirst(), "");

    assertThat(matcher.findInputIndex(0, List.of(), "arrivals", null)).isEqualTo(1);
  }

  private static void assertRoutedToPositiveInput(HarnessCheckpoint checkpoint, Job upgradedJob) {
    try (var harness = new JobHarness(upgradedJob)) {
      harness.restoreCheckpoint(checkpoint);
      harness.retryHeldEvents();
      assertThat(harness.getOutput("output"))
          .map(OutputRecord::key)
          .as("the receiving input")
          .containsExactly("positive");
    }
  }

  /** Returns a job with one input for the positive quantities of a source, and one for the rest. */
  private static Job splitSource(
      boolean isFirstPositive,
      boolean isFixed,
      @Nullable String firstName,
      @Nullable String secondName) {
    return job -> {
      var movements = job.readJson("arrivals", Movement.class);
      selectMovements(movements, isFirstPositive, firstName)
          .processWith(
              "stock",
              selectMovements(movements, !isFirstPositive, secondName),
              isFirstPositive
                  ? new InputLabeler("positive", "other", isFixed)
                  : new InputLabeler("other", "positive", isFixed))
          .writeJson("output", String.class, label -> label);
    };
  }

  private static KeyedStream<Movement> selectMovements(
      EventStream<Movement> movements, boolean isPositive, @Nullable String inputName) {
    KeyedStream<Movement> selected =
        movements
            .filter(movement -> (movement.quantity() > 0) == isPositive)
            .keyBy(Movement.class, Movement::item);
    return inputName == null ? selected : selected.withInputName(inputName);
  }

  private static HarnessCheckpoint holdArrival() {
    return holdArrival(defineJob("arrivals", "departures", false));
  }

  private static HarnessCheckpoint holdArrival(Job job) {
    try (var harness = new JobHarness(job)) {
      assertThatThrownBy(() -> harness.sendRecord("arrivals", "{\"item\":\"a\",\"quantity\":1}"))
          .hasMessageContaining("not fixed");
      return harness.takeCheckpoint();
    }
  }

  private static Job defineJob(String firstSource, String secondSource, boolean isFixed) {
    return job ->
        readMovements(job, firstSource)
            .processWith(
                "stock",
                readMovements(job, secondSource),
                new InputLabeler(firstSource, secondSource, isFixed))
            .writeJson("output", String.class, label -> label);
  }

  private static KeyedStream<Movement> readMovements(JobBuilder job, String sourceName) {
    return job.readJson(sourceName, Movement.class).keyBy(Movement.class, Movement::item);
  }
}
