package io.keyflow.api.codec;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings({"UnusedVariable", "NullableOptional"})
class NestedOptionalsTest {
  record NullableOmittable(@Nullable Omittable<String> value) {}

  record NullableOptional(@Nullable Optional<String> value) {}

  record OmittableOptional(Omittable<Optional<String>> value) {}

  record Elements(Map<String, List<Optional<Optional<String>>>> value) {}

  record ThreeLevels(Optional<Optional<Optional<String>>> value) {}

  record Box<T>(@Nullable T value) {}

  record Generic(Box<Optional<String>> box) {}

  sealed interface Event {}

  record Changed(Optional<Omittable<String>> value) implements Event {}

  static final class NestedText implements FieldConverter<Optional<Optional<String>>, String> {
    @Override
    public String fromWire(Optional<Optional<String>> text) {
      return text.flatMap(inner -> inner).orElse("");
    }

    @Override
    public Optional<Optional<String>> toWire(String text) {
      return Optional.of(Optional.of(text));
    }
  }

  record Converted(@ConvertWith(NestedText.class) String value) {}

  record Distinct(
      Optional<Optional<String>> patch,
      Omittable<@Nullable String> note,
      Optional<List<Optional<String>>> notes) {}

  @ParameterizedTest
  @ValueSource(
      classes = {
        NullableOmittable.class,
        NullableOptional.class,
        OmittableOptional.class,
        Elements.class,
        ThreeLevels.class,
        Generic.class,
        Event.class,
        Converted.class
      })
  void namesTheComponentWhoseEmptyValuesShareAJsonForm(Class<?> type) {
    Codec<?> codec = Codecs.of(type);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> NestedOptionals.checkJsonType(codec, "View 'v'"))
        .withMessageContainingAll("View 'v'", ".value apart");
  }

  @Test
  void acceptsTwoEmptyValuesOnlyIfAFieldCanBeOmitted() {
    Codec<?> codec = Codecs.of(Distinct.class);

    assertThatCode(() -> NestedOptionals.checkJsonType(codec, "JSON")).doesNotThrowAnyException();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> NestedOptionals.checkFixedRecordType(codec, "Avro"))
        .withMessageContaining("Distinct.patch");
  }
}
