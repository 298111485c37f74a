/** Detects members that heartbeat but delay the job, and delays the return of removed workers. */
@NullMarked
package io.keyflow.coordinator.health;

import org.jspecify.annotations.NullMarked;
