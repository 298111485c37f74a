package io.keyflow.connectors;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorsTest {
  @ParameterizedTest
  @CsvSource({
    "s3a://id:private/value@bucket/job,http://127.0.0.1:1",
    "s3://id:private/value@bucket/job,http://127.0.0.1:1",
    "s3://bucket/job,id:private/value@127.0.0.1:1",
    "s3://bucket/job,http://id:private/value@127.0.0.1:1"
  })
  void refusesCredentialsInAUriWithoutQuotingThem(String uri, String endpoint) {
    var options = Map.of("endpoint", endpoint, "access-key-id", "id", "secret-access-key", "key");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Connectors.createCheckpointStore(uri, options))
        .withMessageNotContaining("private")
        .withNoCause();
  }
}
