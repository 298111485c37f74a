/**
 * Undo logs, snapshots and restore. All three use the change records that docs/formats/state.md
 * describes, and their size follows the changed bytes, not the event count.
 */
@NullMarked
package io.keyflow.state.log;

import org.jspecify.annotations.NullMarked;
