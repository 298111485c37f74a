package io.keyflow.coordinator.operation;

import io.keyflow.protocol.metadata.CompletedCheckpoint;

/**
 * A completed checkpoint that retention keeps until {@link #close} is called, from any thread. A
 * pin ends with the leader's term, after which a reader can find an object missing and must fail.
 */
public record PinnedCheckpoint(CompletedCheckpoint checkpoint, Runnable releaseAction)
    implements AutoCloseable {
  @Override
  public void close() {
    releaseAction.run();
  }
}
