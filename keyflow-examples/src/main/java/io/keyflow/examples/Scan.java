package io.keyflow.examples;

import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.Omittable;

/** One input record. A record that does not match this type is kept as a rejected record. */
public record Scan(
    String parcelId,
    long scanId,
    long eventTime,
    String facility,
    String status,
    JsonNumber lat,
    JsonNumber lon,
    Omittable<String> note) {
  static final long MAX_SCAN_ID = (1L << 53) - 1;

  public Scan {
    if (scanId < 0 || scanId > MAX_SCAN_ID) {
      throw new IllegalArgumentException("scan_id is " + scanId + ", expected 0.." + MAX_SCAN_ID);
    }
  }
}
