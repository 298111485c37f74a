/**
 * Off-heap memory: one address range for the process, and the allocator that all stores share.
 *
 * <p>Addresses never influence what a store computes or writes, so that sharing the allocator keeps
 * simulations deterministic.
 */
@NullMarked
package io.keyflow.state.memory;

import org.jspecify.annotations.NullMarked;
