package io.keyflow.query.backend;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Clock;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A lease that a witness must confirm before each answer (L11). Thread-safe.
 *
 * @param clock the clock of {@code term}
 * @param term returns the lease of the worker's current attempt
 * @param voters returns the RESP addresses of the coordinators whose grants count, as the same
 *     instance until they change
 * @param areVotersCurrent returns false while the lease has a newer configuration than {@code
 *     voters} (L8)
 * @param grantRequester has the next grants applied when they arrive, because a query waits for
 *     them
 */
public record WitnessedLease(
    Clock clock,
    Supplier<LeaseTerm> term,
    Supplier<List<Endpoint>> voters,
    BooleanSupplier areVotersCurrent,
    Runnable grantRequester) {
  /** Creates a lease whose voters never change. */
  public WitnessedLease(
      Clock clock, Supplier<LeaseTerm> term, List<Endpoint> voters, Runnable grantRequester) {
    this(clock, term, () -> voters, () -> true, grantRequester);
  }
}
