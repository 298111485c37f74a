package io.keyflow.client.router;

import java.util.random.RandomGenerator;

/** Everything nondeterministic that a {@link QueryRouter} uses. */
public record RouterEnvironment(QueryTransport transport, Timers timers, RandomGenerator random) {}
