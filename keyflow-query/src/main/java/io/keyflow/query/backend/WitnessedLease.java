package io.keyflow.query.backend;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Clock;
import java.util.List;
import java.util.function.Supplier;

/**
 * A lease that a witness must confirm before each answer (L11). Thread-safe.
 *
 * @param clock the clock of {@code term}
 * @param term returns the lease of the worker's current attempt
 * @param coordinators the RESP addresses of the lease's grantors
 * @param grantRequester has the next grants applied when they arrive, because a query waits for
 *     them
 */
public record WitnessedLease(
    Clock clock, Supplier<LeaseTerm> term, List<Endpoint> coordinators, Runnable grantRequester) {}
