/** Reads key groups from the checkpoint store, for the current attempt or ahead of the next one. */
@NullMarked
package io.keyflow.worker.restore;

import org.jspecify.annotations.NullMarked;
