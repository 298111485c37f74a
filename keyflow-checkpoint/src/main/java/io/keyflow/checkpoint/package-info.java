/**
 * The durable form of checkpoints: object names, manifests and checkpoint objects.
 *
 * <p>The entry points are {@link io.keyflow.checkpoint.CheckpointObjectWriter} and {@link
 * io.keyflow.checkpoint.CheckpointReader}. Methods that use the store block. See
 * docs/formats/checkpoints.md.
 */
@NullMarked
package io.keyflow.checkpoint;

import org.jspecify.annotations.NullMarked;
