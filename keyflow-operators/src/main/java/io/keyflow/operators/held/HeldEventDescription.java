package io.keyflow.operators.held;

import io.keyflow.operators.record.RecordOrigin;
import org.jspecify.annotations.Nullable;

/**
 * The failed event or timer of a held key.
 *
 * @param id equal in every attempt in which the same event fails
 * @param origin null for a timer, and for an event that derives from one
 * @param valueJson the event, or the timer's domain and timestamp
 * @param heldCount the key's held events and timers, this one included
 */
public record HeldEventDescription(
    String id,
    String stage,
    String key,
    @Nullable RecordOrigin origin,
    long sourceOffset,
    String cause,
    String valueJson,
    long firstFailureMillis,
    int failureCount,
    long heldCount) {}
