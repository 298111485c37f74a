/** Writes savepoints. The procedure blocks, and runs outside the control thread. */
@NullMarked
package io.keyflow.coordinator.savepoint;

import org.jspecify.annotations.NullMarked;
