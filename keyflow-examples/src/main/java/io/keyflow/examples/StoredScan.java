package io.keyflow.examples;

import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.Omittable;

/** A scan without its parcel ID, which is the key and need not be sent twice or stored 33 times. */
record StoredScan(
    long scanId,
    long eventTime,
    String facility,
    String status,
    JsonNumber lat,
    JsonNumber lon,
    Omittable<String> note) {
  static StoredScan from(Scan scan) {
    return new StoredScan(
        scan.scanId(),
        scan.eventTime(),
        scan.facility(),
        scan.status(),
        scan.lat(),
        scan.lon(),
        scan.note());
  }

  Scan toScan(String parcelId) {
    return new Scan(parcelId, scanId, eventTime, facility, status, lat, lon, note);
  }

  ScanOrder getOrder() {
    return new ScanOrder(scanId, eventTime);
  }
}
