package io.keyflow.bench.load;

import io.keyflow.bench.Json;
import io.keyflow.bench.workload.Scan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An answer for the view {@code history}. {@code value} is null for an absent key. */
record HistoryAnswer(@Nullable List<Scan> value) {
  static List<Scan> parseScans(byte[] envelope) {
    return Objects.requireNonNullElse(
        Json.MAPPER.readValue(envelope, HistoryAnswer.class).value(), List.of());
  }
}
