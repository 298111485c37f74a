package io.keyflow.connectors;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UriCredentialsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "file://id:TOP SECRET@host/path",
        "kafka://id:SECRET@host/topic",
        "kafka:id:SECRET@topic",
        "s3:/id:a/SECRET@bucket",
        "s3://id:SECRET@bucket"
      })
  void omitsTheSecretOfAMalformedUriFromTheError(String uri) {
    for (BiFunction<String, Map<String, String>, ?> factory :
        List.<BiFunction<String, Map<String, String>, ?>>of(
            Connectors::createCheckpointStore,
            (sourceUri, options) -> Connectors.createSource(sourceUri, options, false),
            Connectors::createSink)) {
      assertThatThrownBy(() -> factory.apply(uri, Map.of()))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("SECRET")
          .hasNoCause();
    }
  }
}
