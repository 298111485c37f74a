/**
 * Creates, completes, imports and deletes checkpoints. The entry point is {@link
 * CheckpointController}.
 */
@NullMarked
package io.keyflow.coordinator.checkpoint;

import org.jspecify.annotations.NullMarked;
