package io.keyflow.bench.workload;

import org.jspecify.annotations.Nullable;

/** One input record of the parcel job, as it is produced and as answers must return it. */
public record Scan(
    String parcelId,
    long scanId,
    long eventTime,
    String facility,
    String status,
    double lat,
    double lon,
    @Nullable String note) {}
