/** A worker's local disk, which is only a cache (K12). The entry point is {@link Disk}. */
@NullMarked
package io.keyflow.runtime.disk;

import org.jspecify.annotations.NullMarked;
