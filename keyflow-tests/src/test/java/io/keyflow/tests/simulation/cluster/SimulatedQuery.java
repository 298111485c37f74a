package io.keyflow.tests.simulation.cluster;

import java.util.OptionalLong;

/**
 * A query in transit.
 *
 * @param activatedAttempt the latest attempt that had a lease when the query was sent
 */
record SimulatedQuery(
    Object connectionId,
    String view,
    String key,
    long activatedAttempt,
    long sendMillis,
    OptionalLong clientReadingNanos) {}
