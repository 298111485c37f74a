package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReadConditionsTest {
  private static final ValueStateDescriptor<Long> LATEST =
      new ValueStateDescriptor<>("latest", Codecs.LONG);

  @AutoClose
  private final JobHarness harness =
      new JobHarness(
          job ->
              job.readJson("numbers", Long.class)
                  .keyBy(Codecs.LONG, number -> "key" + number)
                  .process("divide", (Long number, KeyedContext<Long> key) -> key.emit(12 / number))
                  .keyBy(Codecs.LONG, _ -> "all")
                  .process(
                      "latest",
                      (Long number, KeyedContext<Void> key) -> key.get(LATEST).set(number))
                  .withState(LATEST)
                  .withView("latest", Codecs.LONG, key -> key.get(LATEST).get()));

  @Test
  void answersAfterAnAppliedRecordButNotAfterAHeldOrFutureOne() {
    assertThatThrownBy(() -> harness.sendRecord("numbers", "0"))
        .hasCauseInstanceOf(ArithmeticException.class);
    String heldPosition = harness.getLastPosition("numbers");
    harness.sendRecord("numbers", "4");

    assertThat(queryAfter(harness.getLastPosition("numbers"))).hasValue("3");
    assertThatIllegalStateException()
        .isThrownBy(() -> queryAfter(heldPosition))
        .withMessageContaining("held in stage 'divide'");
    assertThatIllegalStateException()
        .isThrownBy(() -> queryAfter("numbers:0:2"))
        .withMessageContaining("has not been sent");
  }

  @Test
  void rejectsInvalidConditions() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> queryAfter("other:0:0"))
        .withMessageContaining("[numbers]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> harness.queryJson("latest", "all", Map.of("isolation", "durable")))
        .withMessageContaining("saved or live");
  }

  private Optional<String> queryAfter(String position) {
    return harness.queryJson("latest", "all", Map.of("after", position, "isolation", "saved"));
  }
}
