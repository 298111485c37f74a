package io.keyflow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.server.Json;
import org.junit.jupiter.api.Test;

class HistoryCommandTest {
  @Test
  void showsGapsUnknownValuesAndKeysAsText() {
    String history =
        """
        {"samples": [
          {"start_time_ms": 0, "end_time_ms": 5000, "lag_ms": 9000, "records_per_second": 20.4,
           "queries_per_second": 0, "worker_count": 3, "bottleneck": "stage:a",
           "hot_keys": [{"stage": "a", "key": "x\\n\\u001b", "truncated": true, "records_per_second": 9}]},
          {"start_time_ms": 65000, "end_time_ms": 70000, "lag_ms": null, "records_per_second": null,
           "queries_per_second": null, "worker_count": 0, "bottleneck": null, "hot_keys": []}],
         "incidents": [
          {"kind": "OVERLOAD", "start_time_ms": 1000, "end_time_ms": 13000, "cause": "Slow."},
          {"kind": "WORKER_LOST", "start_time_ms": 66000, "end_time_ms": null, "cause": "Gone."}]}
        """;

    assertThat(HistoryCommand.formatHistory(Json.MAPPER.readTree(history)).replaceAll(" +", " "))
        .isEqualTo(
            """
            TIME LAG_MS INPUT/S QUERIES/S WORKERS BOTTLENECK BUSIEST_KEY
            1970-01-01T00:00:00Z 9000 20 0 3 stage:a 'x\\n\\u001b' (truncated) in a (9/s)
            1970-01-01T00:00:05Z - - - - no data for 60 s
            1970-01-01T00:01:05Z - - - 0 -

            1970-01-01T00:00:01Z OVERLOAD (12 s): Slow.
            1970-01-01T00:01:06Z WORKER_LOST (open): Gone.
            """);
  }
}
