/**
 * The in-memory structure of one key group. The entry point is {@link
 * io.keyflow.state.table.KeyGroup}.
 *
 * <p>A key has one root entry, which holds its values and lists. Each map entry and each timer is
 * an entry of its own in the same index, so logging, compaction and restore treat all three alike.
 */
@NullMarked
package io.keyflow.state.table;

import org.jspecify.annotations.NullMarked;
