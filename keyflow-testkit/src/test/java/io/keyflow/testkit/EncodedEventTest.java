package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.codec.RecordPrefix;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedEventTest {
  record Order(String customer, long amount, List<String> items) {}

  record Payment(String customer, long amount) {}

  record OtherName(String customer, long price) {}

  record OtherType(String customer, double amount) {}

  record Longer(String customer, long amount, List<String> items, int itemCount) {}

  private static final String SMALL_ORDER = "{\"customer\":\"ada\",\"amount\":1,\"items\":[]}";
  private static final String LARGE_ORDER =
      "{\"customer\":\"ada\",\"amount\":900,\"items\":[\"é\"]}";
  private static final RecordPrefix<Order, Payment> PAYMENT =
      RecordPrefix.of(Order.class, Payment.class);
  private static final ValueStateDescriptor<Order> LARGE =
      new ValueStateDescriptor<>("large", Codecs.of(Order.class));
  private static final ListStateDescriptor<Order> RECENT =
      new ListStateDescriptor<>("recent", Codecs.of(Order.class), 2);

  /** Has a codec instance other than that of the events. */
  private static final ValueStateDescriptor<Order> LAST =
      new ValueStateDescriptor<>("last", Codecs.ofGeneric(Order.class));

  @Test
  void storesEventsThatViewsDecode() {
    try (var harness =
        createHarness(
            (order, context) -> {
              context.get(RECENT).addEncoded(order);
              context.get(LAST).setEncoded(order);
              if (order.decode(PAYMENT).equals(new Payment("ada", 900))) {
                context.get(LARGE).setEncoded(order);
              }
            })) {
      harness.sendRecord("orders", SMALL_ORDER);
      harness.sendRecord("orders", LARGE_ORDER);
      harness.sendRecord("orders", SMALL_ORDER);

      assertThat(harness.queryJson("large", "ada")).contains(LARGE_ORDER);
      assertThat(harness.queryJson("last", "ada")).contains(SMALL_ORDER);
      assertThat(harness.queryJson("recent", "ada"))
          .contains("[" + LARGE_ORDER + "," + SMALL_ORDER + "]");
    }
  }

  @Test
  void storesAndRejectsEventAsItArrivedAfterDecodedCopyChanged() {
    try (var harness =
        createHarness(
            (order, context) -> {
              order.decode().items().clear();
              context.get(LARGE).setEncoded(order);
              context.rejectEvent("too large");
            })) {
      harness.sendRecord("orders", LARGE_ORDER);

      assertThat(harness.queryJson("large", "ada")).contains(LARGE_ORDER);
      assertThat(harness.getRejectedRecords())
          .containsExactly(new RejectedRecord(LARGE_ORDER, "too large"));
    }
  }

  @Test
  void failsWhenEventIsUsedAfterItsCall() {
    List<EncodedEvent<Order>> retained = new ArrayList<>();
    try (var harness =
        createHarness(
            (order, context) -> {
              retained.add(order);
              context.get(LARGE).setEncoded(retained.getFirst());
            })) {
      harness.sendRecord("orders", LARGE_ORDER);

      assertThatThrownBy(() -> retained.getFirst().decode())
          .hasMessageContaining("valid only during the call");
      assertThatThrownBy(() -> harness.sendRecord("orders", SMALL_ORDER))
          .rootCause()
          .hasMessageContaining("valid only during the call");
    }
  }

  @Test
  void sharesStateBetweenEncodedAndDecodedInputs() {
    var function =
        new TwoInputKeyedFunction<EncodedEvent<Order>, Order, Void>() {
          @Override
          public void processFirst(EncodedEvent<Order> order, KeyedContext<Void> context) {
            context.get(RECENT).addEncoded(order);
          }

          @Override
          public void processSecond(Order order, KeyedContext<Void> context) {
            context.get(RECENT).add(order);
          }
        };
    try (var harness =
        new JobHarness(
            job ->
                job.readJson("orders", Order.class)
                    .keyBy(Order.class, Order::customer)
                    .withoutDecoding()
                    .processWith(
                        "customers",
                        job.readJson("returns", Order.class).keyBy(Order.class, Order::customer),
                        function)
                    .withState(RECENT)
                    .withView(
                        "recent",
                        Codecs.listOf(Codecs.of(Order.class)),
                        state -> state.get(RECENT).toList()))) {
      harness.sendRecord("orders", LARGE_ORDER);
      harness.sendRecord("returns", SMALL_ORDER);

      assertThat(harness.queryJson("recent", "ada"))
          .contains("[" + LARGE_ORDER + "," + SMALL_ORDER + "]");
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {OtherName.class, OtherType.class, Longer.class, String.class})
  void rejectsTypeThatIsNoPrefix(Class<?> type) {
    assertThatThrownBy(() -> RecordPrefix.of(Order.class, type))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("expected a record with the first fields of record<customer: string");
  }

  private static JobHarness createHarness(KeyedFunction<EncodedEvent<Order>, Void> function) {
    return new JobHarness(
            job ->
                job.readJson("orders", Order.class)
                    .keyBy(Order.class, Order::customer)
                    .withoutDecoding()
                    .process("customers", function)
                    .withState(LARGE, RECENT, LAST)
                    .withView("large", LARGE)
                    .withView("last", LAST)
                    .withView(
                        "recent",
                        Codecs.listOf(Codecs.of(Order.class)),
                        state -> state.get(RECENT).toList()))
        .withRestoreAfterEachRecord();
  }
}
