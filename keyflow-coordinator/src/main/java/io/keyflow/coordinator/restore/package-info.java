/**
 * The restores that an operator requests. The entry point is {@link
 * io.keyflow.coordinator.restore.RestoreProcedure}, which blocks and runs outside the control
 * thread.
 */
@NullMarked
package io.keyflow.coordinator.restore;

import org.jspecify.annotations.NullMarked;
