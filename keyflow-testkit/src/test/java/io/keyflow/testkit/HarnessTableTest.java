package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.ReferenceTable;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.metrics.JobGauge;
import org.junit.jupiter.api.Test;

class HarnessTableTest {
  @Test
  void functionsSeeTheRowsThatWereSentAndUpdateMetrics() {
    Job job =
        builder -> {
          ReferenceTable<String> cities = builder.readTable("facilities", String.class);
          JobGauge length = builder.createGauge("length");
          builder
              .readSource("scans", Formats.text())
              .map(
                  code -> {
                    length.set(code.length());
                    return cities.getOrDefault(code, "unknown");
                  })
              .writeJson("cities", String.class, city -> city);
        };
    try (var harness = new JobHarness(job)) {
      harness.sendTextRecord("facilities", TopicRecord.of("YYC", "\"Calgary\""));
      harness.sendRecord("scans", "YYC");
      harness.sendTextRecord("facilities", TopicRecord.ofTombstone("YYC"));
      harness.sendRecord("scans", "YYC");

      assertThat(harness.getOutput("cities"))
          .extracting(OutputRecord::key)
          .containsExactly("Calgary", "unknown");
      assertThat(harness.getMetric("length")).isEqualTo(3);
    }
  }
}
