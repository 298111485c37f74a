package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.testsupport.ExpectedFailure;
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
      harness.restoreCheckpoint(holdArrival(splitSource(true, false)));
      assertThat(harness.getHeldEvents()).hasSize(1);
    }
  }

  @Test
  void staysHeldWhenItsInputBecomesTwoEqualOnes() {
    try (var harness = new JobHarness(splitSource(false, true))) {
      harness.restoreCheckpoint(holdArrival());
      assertThat(harness.getHeldEvents()).hasSize(1);
    }
  }

  @Test
  void keepsItsIndexAmongTwoEqualInputs() {
    assertRoutedToPositiveInput(splitSource(true, true));
  }

  @Test
  @ExpectedFailure(bug = "swapped-equal-inputs", message = "the receiving input")
  void followsItsInputWhenTwoEqualInputsAreSwapped() {
    assertRoutedToPositiveInput(splitSource(false, true));
  }

  private static void assertRoutedToPositiveInput(Job upgradedJob) {
    try (var harness = new JobHarness(upgradedJob)) {
      harness.restoreCheckpoint(holdArrival(splitSource(true, false)));
      assertThat(harness.getOutput("output"))
          .map(OutputRecord::key)
          .as("the receiving input")
          .containsExactly("positive");
    }
  }

  /** Returns a job with one input for the positive quantities of a source, and one for the rest. */
  private static Job splitSource(boolean isFirstPositive, boolean isFixed) {
    return job -> {
      var movements = job.readJson("arrivals", Movement.class);
      movements
          .filter(movement -> (movement.quantity() > 0) == isFirstPositive)
          .keyBy(Movement.class, Movement::item)
          .processWith(
              "stock",
              movements
                  .filter(movement -> (movement.quantity() > 0) != isFirstPositive)
                  .keyBy(Movement.class, Movement::item),
              isFirstPositive
                  ? new InputLabeler("positive", "other", isFixed)
                  : new InputLabeler("other", "positive", isFixed))
          .writeJson("output", String.class, label -> label);
    };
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
