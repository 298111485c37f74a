package io.keyflow.microbench.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** The keys that benchmarks/time_queries.py produces, and the check of their answers. */
final class ParcelKeys {
  private static final long FIRST_NUMBER = 100_000_000_000L;
  private static final String KEY_PREFIX = "1Z999A";
  private static final long FIRST_SCAN_ID = 81_985_500_000_000L;
  private static final int SCANS_PER_PARCEL = 32;
  private static final String SCAN_ID_FIELD = "\"scan_id\":";

  /** Enough for the first scan ID of either view. */
  private static final int CHECKED_BYTES = 256;

  private ParcelKeys() {}

  static String formatKey(int parcelIndex) {
    return "1Z999A" + (FIRST_NUMBER + parcelIndex);
  }

  /**
   * Fails unless the envelope at {@code offset} names {@code key} and starts with one of its scans.
   */
  static void checkAnswer(String key, byte[] bytes, int offset, int length) {
    var start = new String(bytes, offset, Math.min(length, CHECKED_BYTES), ISO_8859_1);
    if (!start.startsWith(key, "{\"key\":\"".length()) || !hasScanOfParcel(start, key)) {
      throw new IllegalStateException("Expected a value for " + key + ", but received " + start);
    }
  }

  /** The scan ID comes from state, whereas the key and the parcel ID only repeat the request. */
  private static boolean hasScanOfParcel(String answer, String key) {
    int fieldIndex = answer.indexOf(SCAN_ID_FIELD);
    if (fieldIndex < 0) {
      return false;
    }
    long scanId =
        Long.parseLong(
            answer, fieldIndex + SCAN_ID_FIELD.length(), answer.indexOf(',', fieldIndex), 10);
    long parcelIndex = Long.parseLong(key, KEY_PREFIX.length(), key.length(), 10) - FIRST_NUMBER;
    return Math.floorDiv(scanId - FIRST_SCAN_ID, SCANS_PER_PARCEL) == parcelIndex;
  }
}
