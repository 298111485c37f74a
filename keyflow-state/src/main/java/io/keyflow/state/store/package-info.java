/**
 * The keyed store: one writer and any number of lock-free readers. The entry point is {@link
 * io.keyflow.state.store.KeyedStore}.
 */
@NullMarked
package io.keyflow.state.store;

import org.jspecify.annotations.NullMarked;
