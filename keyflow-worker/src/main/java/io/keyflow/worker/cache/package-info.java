/**
 * Keeps a worker's own blocks of the saved checkpoints on its disk, so that a restore rarely needs
 * the store (K12). The entry point is {@link io.keyflow.worker.cache.CheckpointCache}. The undo
 * records that exceed their memory are there too.
 */
@NullMarked
package io.keyflow.worker.cache;

import org.jspecify.annotations.NullMarked;
