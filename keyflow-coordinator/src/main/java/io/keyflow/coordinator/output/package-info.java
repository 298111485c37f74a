/**
 * Publishes the write-ahead output of completed checkpoints. The entry point is {@link
 * io.keyflow.coordinator.output.OutputPublisher}.
 */
@NullMarked
package io.keyflow.coordinator.output;

import org.jspecify.annotations.NullMarked;
