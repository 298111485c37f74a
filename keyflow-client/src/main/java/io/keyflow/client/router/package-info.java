/**
 * Internal: routing, retries and attempt tracking as deterministic state machines. The entry point
 * is {@link io.keyflow.client.router.QueryRouter}. Callers supply time, randomness and I/O.
 */
@NullMarked
package io.keyflow.client.router;

import org.jspecify.annotations.NullMarked;
