package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Test;

class FetchTemplateTest {
  @Test
  void equalsTheLibrarysEncodingInEveryVersion() {
    for (short version : ApiKeys.FETCH.allVersions()) {
      FetchTemplate.Encoder encoder =
          (waitMillis, offset) -> encodeFetch(version, waitMillis, offset);
      var template = new FetchTemplate(encoder);

      for (long offset : new long[] {1L << 40, 7}) {
        assertThat(template.fillRequest(29, offset)).isEqualTo(encoder.encodeFetch(29, offset));
      }
    }
  }

  private static EncodedRequest encodeFetch(short version, int waitMillis, long offset) {
    var data = new FetchRequest.PartitionData(new Uuid(1, 2), offset, -1, 1024, Optional.of(3));
    return EncodedRequest.encodeRequest(
        FetchRequest.Builder.forConsumer(
                version, waitMillis, 1, Map.of(new TopicPartition("scans", 5), data))
            .build(version),
        "client");
  }
}
