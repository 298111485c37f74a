package io.keyflow.examples;

/** The first fields of a {@link StoredScan}, which order scans: by event time, then by scan ID. */
record ScanOrder(long scanId, long eventTime) {
  boolean isAfter(long otherEventTime, long otherScanId) {
    return eventTime != otherEventTime ? eventTime > otherEventTime : scanId > otherScanId;
  }
}
