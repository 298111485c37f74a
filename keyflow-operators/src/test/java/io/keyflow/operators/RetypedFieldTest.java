package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.ValueConverter;
import io.keyflow.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class RetypedFieldTest {
  record Before(int orderCount, long totalCents) {}

  record After(int orderCount, String amount) {}

  @Test
  @ExpectedFailure(bug = "45", message = "Expecting code to raise a throwable")
  void refusesARenameWithAChangeToAnUnrelatedType() {
    assertThatThrownBy(
            () ->
                ValueConverter.create(
                    "totals",
                    Codecs.of(Before.class).getSchema(),
                    Codecs.of(After.class).getSchema()))
        .hasMessageContaining("totals.total_cents");
  }
}
