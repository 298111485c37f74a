/** Composes the components of one leadership term. The entry point is {@link LeaderSession}. */
@NullMarked
package io.keyflow.coordinator.session;

import org.jspecify.annotations.NullMarked;
