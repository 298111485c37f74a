/**
 * Decides when an attempt starts and with which workers. The entry point is {@link
 * AttemptController}.
 */
@NullMarked
package io.keyflow.coordinator.attempt;

import org.jspecify.annotations.NullMarked;
