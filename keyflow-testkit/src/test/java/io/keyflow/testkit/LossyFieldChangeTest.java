package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.RenamedFrom;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Changes of a state's type that would misplace its values, or make them unreadable. */
class LossyFieldChangeTest {
  record BothPrices(long price, long correctedPrice) {}

  record CorrectedPrice(long correctedPrice) {}

  record RenamedPrice(@RenamedFrom("corrected_price") long price) {}

  record Net(@RenamedFrom("total") long net) {}

  record NetCents(long total, @RenamedFrom("net") long netCents) {}

  record Prices(List<Optional<BothPrices>> items) {}

  record RenamedPrices(List<Optional<RenamedPrice>> items) {}

  record PriceSet(Optional<Set<BothPrices>> prices) {}

  record ReducedSet(@RenamedFrom("prices") Optional<Set<CorrectedPrice>> amounts) {}

  record ReducedList(Optional<List<CorrectedPrice>> prices) {}

  @Test
  void refusesARenameOntoAStoredField() {
    assertThat(compareTypes(BothPrices.class, RenamedPrice.class).describeRefusal())
        .contains("s/state.price", "the stored field 'price' also has values");
    assertThat(compareTypes(Prices.class, RenamedPrices.class).describeRefusal())
        .contains("s/state.items.price", "is ambiguous");
  }

  @Test
  void refusesARenameWhoseValuesAnAddedFieldWouldTake() {
    assertThat(compareTypes(Net.class, NetCents.class).describeRefusal())
        .contains("s/state.net_cents", "field 'total' has an earlier name");
  }

  @Test
  void acceptsARenameOntoAFieldThatAnEarlierJobRemoved() {
    JobSchema first = createSchema(BothPrices.class);
    JobSchema second = compareSchemas(first, createSchema(CorrectedPrice.class)).requireSchema();
    JobSchema third = compareSchemas(second, createSchema(RenamedPrice.class)).requireSchema();

    assertThat(compareSchemas(first, third).describeRefusal()).isEmpty();
  }

  @Test
  void refusesToRemoveAFieldOfTheElementsOfASet() {
    assertThat(compareTypes(PriceSet.class, ReducedSet.class).describeRefusal())
        .contains("s/state.amounts", "can make elements equal");
    assertThat(compareTypes(PriceSet.class, ReducedList.class).describeRefusal()).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "schema-change-loses-values", message = "the removal is refused")
  void removingAFieldNeedsAConfirmation() {
    assertThat(compareTypes(BothPrices.class, CorrectedPrice.class).isRefused())
        .as("the removal is refused")
        .isTrue();
  }

  private static JobComparison compareTypes(Class<?> stored, Class<?> declared) {
    return compareSchemas(createSchema(stored), createSchema(declared));
  }

  private static JobComparison compareSchemas(JobSchema stored, JobSchema declared) {
    return JobComparison.compare(
        JobSchema.fromBytes(stored.toBytes()), declared, Removals.NONE, Set.of());
  }

  private static JobSchema createSchema(Class<?> type) {
    StateSchema state = StateSchema.of(new ValueStateDescriptor<>("state", Codecs.of(type)));
    return new JobSchema(List.of(new StageSchema("s", List.of(state))));
  }
}
