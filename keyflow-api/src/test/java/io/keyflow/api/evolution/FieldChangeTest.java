package io.keyflow.api.evolution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.ConvertWith;
import io.keyflow.api.codec.FieldConverter;
import io.keyflow.api.codec.Schema;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of fields that would discard or damage stored values. */
class FieldChangeTest {
  record Totals(int orderCount, long totalCents) {}

  record Moved(String currency, int orderCount, long amountCents) {}

  record Money(long cents) {}

  record Nested(int orderCount, @Nullable Money total) {}

  record Narrowed(int amountCents, int orderCount) {}

  static final class CurrencyCode implements FieldConverter<String, Currency> {
    @Override
    public Currency fromWire(String code) {
      return Currency.getInstance(code);
    }

    @Override
    public String toWire(Currency currency) {
      return currency.getCurrencyCode();
    }
  }

  record RequiredCurrency(
      int orderCount, long totalCents, @ConvertWith(CurrencyCode.class) Currency currency) {}

  record OptionalCurrency(
      int orderCount,
      long totalCents,
      @ConvertWith(CurrencyCode.class) @Nullable Currency currency) {}

  @ParameterizedTest
  @ValueSource(classes = {Moved.class, Nested.class, Narrowed.class})
  void refusesARenameWhereverTheFieldMoves(Class<?> type) {
    assertThatThrownBy(() -> createConverter(type))
        .hasMessageContainingAll("totals.total_cents", "suggests a rename");
  }

  @Test
  void refusesAnAddedConvertedFieldUnlessItIsOptional() {
    assertThatThrownBy(() -> createConverter(RequiredCurrency.class))
        .hasMessageContainingAll("totals.currency", "Make it @Nullable");
    assertThat(createConverter(OptionalCurrency.class)).isNotNull();
  }

  @Test
  void findsAConvertedFieldEqualToItsStoredSchema() {
    Schema schema = Codecs.of(RequiredCurrency.class).getSchema();
    assertThat(JobSchema.decodeSchema(JobSchema.encodeSchema(schema))).isEqualTo(schema);
  }

  static final class CountryCode implements FieldConverter<String, Currency> {
    @Override
    public Currency fromWire(String code) {
      return Currency.getInstance(Locale.of("", code));
    }

    @Override
    public String toWire(Currency currency) {
      return currency.getCurrencyCode().substring(0, 2);
    }
  }

  record OtherConverter(
      int orderCount, long totalCents, @ConvertWith(CountryCode.class) Currency currency) {}

  record OnlyOtherConverter(@ConvertWith(CountryCode.class) @Nullable Currency currency) {}

  @ParameterizedTest
  @ValueSource(classes = {OtherConverter.class, OnlyOtherConverter.class})
  void refusesAnotherConverterWithTheSameWireType(Class<?> type) {
    Schema stored =
        JobSchema.decodeSchema(
            JobSchema.encodeSchema(Codecs.of(RequiredCurrency.class).getSchema()));
    assertThatThrownBy(() -> ValueConverter.create("totals", stored, Codecs.of(type).getSchema()))
        .hasMessageContaining("totals.currency: converter CurrencyCode became CountryCode");
  }

  @Test
  void refusesARenamedContainerWhoseElementHasARenamedField() {
    record Before(Map<String, List<Totals>> totals) {}
    record After(Map<String, List<Moved>> amounts) {}

    assertThatThrownBy(
            () ->
                ValueConverter.create(
                    "state",
                    Codecs.of(Before.class).getSchema(),
                    Codecs.of(After.class).getSchema()))
        .hasMessageContainingAll("state.totals", "suggests a rename");
  }

  @Test
  void convertsAnEventAfterARemovalOnlyWithUnrelatedOptionalAdditions() {
    record Unrelated(int orderCount, @Nullable String note) {}
    record Required(int orderCount, String note) {}
    record Similar(int orderCount, @Nullable Integer amountCents) {}
    Schema stored = Codecs.of(Totals.class).getSchema();

    assertThat(
            ValueConverter.createForEvent("event", stored, Codecs.of(Unrelated.class).getSchema()))
        .isNotNull();
    for (Class<?> type : List.of(Required.class, Similar.class)) {
      assertThatThrownBy(
              () -> ValueConverter.createForEvent("event", stored, Codecs.of(type).getSchema()))
          .hasMessageContaining("suggests a rename");
    }
  }

  sealed interface StatusBefore {
    record Shipped(String city, String carrier) implements StatusBefore {}
  }

  sealed interface StatusAfter {
    record Shipped(String city) implements StatusAfter {}
  }

  @Test
  void refusesAMoveIntoAContainerOrOutOfASealedInterface() {
    record Inside(Map<String, List<StatusBefore>> statuses) {}
    record Outside(String carrier, Map<String, List<StatusAfter>> statuses) {}
    Schema inside = Codecs.of(Inside.class).getSchema();
    Schema outside = Codecs.of(Outside.class).getSchema();

    assertThatThrownBy(() -> ValueConverter.create("state", inside, outside))
        .hasMessageContainingAll("state.statuses.Shipped.carrier", "suggests a rename");
    assertThatThrownBy(() -> ValueConverter.create("state", outside, inside))
        .hasMessageContainingAll("state.carrier", "suggests a rename");
  }

  private static ValueConverter createConverter(Class<?> type) {
    return ValueConverter.create(
        "totals", Codecs.of(Totals.class).getSchema(), Codecs.of(type).getSchema());
  }
}
