package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.keyflow.testsupport.ExpectedFailure;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AnnotatedRecordTest {
  record Scan(@JsonProperty(required = true) @Nullable String note) {}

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
