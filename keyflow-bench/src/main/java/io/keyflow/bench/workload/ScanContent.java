package io.keyflow.bench.workload;

/**
 * Supplies the strings and coordinates of scans, both as objects for the oracle and as JSON for the
 * producer. Implementations are immutable.
 */
public interface ScanContent {
  /** Returns an ID that no other {@code parcelIndex} has. */
  String getParcelId(int parcelIndex);

  /** Returns the scan whose remaining fields {@code partition} and {@code randomBits} select. */
  Scan createScan(int parcelIndex, long scanId, long eventTime, int partition, long randomBits);

  /** Appends the parcel's ID as a JSON string. */
  void appendParcelId(int parcelIndex, JsonBuffer output);

  /** Appends the fields that follow {@code event_time}, from the comma to the closing brace. */
  void appendRemainingFields(int partition, long randomBits, JsonBuffer output);
}
