package io.keyflow.state.cold;

import java.util.List;

/**
 * The records that a read lacks: that of a cold key, or the chunks of a list's prefix.
 *
 * @param sizeBytes an estimate of the heap that they take once they are parsed
 */
public record MissingRecords(List<ColdAddress> addresses, long sizeBytes) {}
