/**
 * Maps a key to its key group ({@link io.keyflow.routing.KeyGroups}) and a key group to its worker
 * ({@link io.keyflow.routing.LocationTable}).
 *
 * <p>Shared by nodes and clients. Every class is immutable and performs no I/O.
 */
@NullMarked
package io.keyflow.routing;

import org.jspecify.annotations.NullMarked;
