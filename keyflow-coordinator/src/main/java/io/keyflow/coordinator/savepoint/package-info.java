/**
 * Savepoints and the restores that an operator requests. These procedures block, and run outside
 * the control thread.
 */
@NullMarked
package io.keyflow.coordinator.savepoint;

import org.jspecify.annotations.NullMarked;
