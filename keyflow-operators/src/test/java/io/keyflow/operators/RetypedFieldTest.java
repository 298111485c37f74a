package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.ValueConverter;
import org.junit.jupiter.api.Test;

class RetypedFieldTest {
  record Before(int orderCount, long totalCents) {}

  record After(int orderCount, String amount) {}

  @Test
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
