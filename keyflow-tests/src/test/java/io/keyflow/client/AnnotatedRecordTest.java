package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.ConvertWith;
import io.keyflow.api.codec.FieldConverter;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Omittable;
import io.keyflow.testsupport.ExpectedFailure;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnnotatedRecordTest {
  record Scan(@JsonProperty(required = true) @Nullable String note) {}

  static final class OmittedText implements FieldConverter<Omittable<String>, String> {
    @Override
    public String fromWire(Omittable<String> text) {
      return text.isPresent() ? "present" : "";
    }

    @Override
    public Omittable<String> toWire(String text) {
      return text.isEmpty() ? Omittable.absent() : Omittable.of(text);
    }
  }

  record Change(@ConvertWith(OmittedText.class) String note) {}

  record NullableChange(@ConvertWith(OmittedText.class) @Nullable String note) {}

  record Changes(
      @ConvertWith(OmittedText.class) String first,
      int count,
      @ConvertWith(OmittedText.class) String last) {}

  @Test
  void readsAnAbsentWireValue() {
    var output = new ByteWriter();
    Codecs.of(Change.class).writeJson(new Change(""), new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Change.class));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition()))
        .as("the absent wire value")
        .isEqualTo(new Change(""));
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "present, ''", "'', present", "present, present"})
  void jobAndClientReadEachCombinationOfAbsentWireValues(String first, String last) {
    var expected = new Changes(first, 1, last);
    var output = new ByteWriter();
    Codecs.of(Changes.class).writeJson(expected, new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Changes.class));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition())).isEqualTo(expected);
    assertThat(
            new JsonReader()
                .readDocument(Codecs.of(Changes.class), output.getArray(), 0, output.getPosition()))
        .isEqualTo(expected);
  }

  @Test
  void readsAnAbsentWireValueOfANullableComponent() {
    var output = new ByteWriter();
    Codecs.of(NullableChange.class).writeJson(new NullableChange(""), new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(NullableChange.class));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition()))
        .as("the absent wire value")
        .isEqualTo(new NullableChange(""));
  }

  @Test
  void readsANullComponentThatOnlyJacksonRequires() {
    byte[] json = "{}".getBytes(UTF_8);
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Scan.class));

    assertThatCode(() -> decoder.decodeValue(json, 0, json.length))
        .as("reading the job's record")
        .doesNotThrowAnyException();
  }

  static final class OptionalText implements FieldConverter<Optional<String>, String> {
    @Override
    public String fromWire(Optional<String> text) {
      return text.orElse("");
    }

    @Override
    public Optional<String> toWire(String text) {
      return text.isEmpty() ? Optional.empty() : Optional.of(text);
    }
  }

  static final class PatchText implements FieldConverter<Omittable<String>, String> {
    @Override
    public String fromWire(Omittable<String> text) {
      return text.isPresent() ? Objects.requireNonNullElse(text.value(), "cleared") : "unchanged";
    }

    @Override
    public Omittable<String> toWire(String text) {
      return text.equals("unchanged")
          ? Omittable.absent()
          : Omittable.of(text.equals("cleared") ? null : text);
    }
  }

  record Patch(
      @ConvertWith(OptionalText.class) @Nullable String optional,
      @ConvertWith(OmittedText.class) @Nullable String omitted,
      @ConvertWith(PatchText.class) @Nullable String patched) {}

  record NullableOmittable(@Nullable Omittable<String> note, int count) {}

  record OmittableElements(List<Omittable<String>> notes) {}

  @Test
  void readsEachEmptyWireValueOfNullableComponents() {
    for (String optional : Arrays.asList(null, "", "a")) {
      for (String omitted : Arrays.asList(null, "", "present")) {
        for (String patched : Arrays.asList(null, "cleared", "a")) {
          assertRoundTrip(Patch.class, new Patch(optional, omitted, patched));
        }
      }
    }
  }

  @Test
  void omitsAnAbsentValueOfANullableOmittable() {
    assertRoundTrip(NullableOmittable.class, new NullableOmittable(Omittable.absent(), 1));
    assertRoundTrip(NullableOmittable.class, new NullableOmittable(Omittable.of(null), 1));
  }

  @Test
  void refusesToWriteAnAbsentValueThatWouldBeReadAsNull() {
    assertThatThrownBy(() -> assertRoundTrip(Patch.class, new Patch(null, null, "unchanged")))
        .hasMessageContaining("Omittable.absent() has no JSON form");
    assertThatThrownBy(
            () ->
                assertRoundTrip(
                    OmittableElements.class, new OmittableElements(List.of(Omittable.absent()))))
        .hasMessageContaining("Omittable.absent() has no JSON form");
  }

  record Defaulted(String id, @Nullable String note) {
    Defaulted(@JsonProperty("id") String id) {
      this(id, "default note");
    }
  }

  @Test
  @ExpectedFailure(bug = "creator-defaults-empty-component", message = "default note")
  void keepsAnEmptyComponentThatACreatorOmits() {
    assertRoundTrip(Defaulted.class, new Defaulted("a", null));
  }

  private static <T> void assertRoundTrip(Class<T> type, T expected) {
    var output = new ByteWriter();
    Codecs.of(type).writeJson(expected, new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(type));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition())).isEqualTo(expected);
  }
}
