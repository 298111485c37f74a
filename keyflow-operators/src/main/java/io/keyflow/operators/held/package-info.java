/**
 * Holds the events and timers of keys whose call has failed (K8), and the events that await an
 * asynchronous call (K16). The entry point is {@link HeldKeys}.
 */
@NullMarked
package io.keyflow.operators.held;

import org.jspecify.annotations.NullMarked;
