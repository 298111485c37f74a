package io.keyflow.microbench.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** The keys that benchmarks/time_queries.py produces, and the check of their answers. */
final class ParcelKeys {
  private static final long FIRST_NUMBER = 100_000_000_000L;

  /** Longer than the envelope of an absent key. */
  private static final int MIN_ANSWER_BYTES = 200;

  private ParcelKeys() {}

  static String formatKey(int parcelIndex) {
    return "1Z999A" + (FIRST_NUMBER + parcelIndex);
  }

  /** Fails unless the bytes at {@code offset} are an envelope with a value for {@code key}. */
  static void checkAnswer(String key, byte[] bytes, int offset, int length) {
    var start = new String(bytes, offset, Math.min(length, MIN_ANSWER_BYTES), ISO_8859_1);
    if (length < MIN_ANSWER_BYTES || !start.startsWith(key, "{\"key\":\"".length())) {
      throw new IllegalStateException("Expected a value for " + key + ", but received " + start);
    }
  }
}
