package io.keyflow.bench.check;

import io.keyflow.bench.Json;
import io.keyflow.bench.workload.Scan;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectReader;

/** An answer for the view {@code location}. {@code value} is null for an absent key. */
public record LocationAnswer(String key, long attempt, long version, @Nullable Location value) {
  private static final ObjectReader READER = Json.MAPPER.readerFor(LocationAnswer.class);

  /** The value of the view {@code location}. */
  public record Location(int scanCount, long scanChecksum, Scan latest) {}

  public static LocationAnswer parseJson(byte[] json) {
    LocationAnswer answer = CompactAnswerParser.tryParse(json);
    return answer != null ? answer : READER.readValue(json);
  }

  public int getScanCount() {
    return value == null ? 0 : value.scanCount();
  }

  long getScanChecksum() {
    return value == null ? 0 : value.scanChecksum();
  }
}
