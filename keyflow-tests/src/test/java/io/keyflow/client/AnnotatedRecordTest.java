package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.ConvertWith;
import io.keyflow.api.codec.FieldConverter;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Omittable;
import io.keyflow.testsupport.ExpectedFailure;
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
  @ExpectedFailure(bug = "omittable-wire-type", message = "the absent wire value")
  void readsAnAbsentWireValueOfANullableComponent() {
    var output = new ByteWriter();
    Codecs.of(NullableChange.class).writeJson(new NullableChange(""), new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(NullableChange.class));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition()))
        .as("the absent wire value")
        .isEqualTo(new NullableChange(""));
  }

  @Test
  @ExpectedFailure(bug = "client-refuses-annotated-record", message = "reading the job's record")
  void readsANullComponentThatOnlyJacksonRequires() {
    byte[] json = "{}".getBytes(UTF_8);
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Scan.class));

    assertThatCode(() -> decoder.decodeValue(json, 0, json.length))
        .as("reading the job's record")
        .doesNotThrowAnyException();
  }
}
