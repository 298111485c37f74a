/**
 * The types through which keyed state is declared, checkpointed and restored. The store itself is
 * in {@code io.keyflow.state.store}. The module starts no thread and performs no I/O.
 */
@NullMarked
package io.keyflow.state;

import org.jspecify.annotations.NullMarked;
