package io.keyflow.coordinator.log;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The write side of the coordinators' consensus log.
 *
 * <p>The leader appends at least every 100 ms, also when idle. The implementation makes a leader
 * whose appends do not commit step down.
 */
public interface ReplicatedLog {
  /** A larger entry, with its header, makes a Ratis leader step down. */
  int MAX_ENTRY_BYTES = 16 << 20;

  int MAX_COMMAND_BYTES = MAX_ENTRY_BYTES - 1024;

  /**
   * Appends {@code command} on this member, without blocking and without forwarding it to another
   * member. Concurrent appends may commit in any order.
   *
   * @return a future that completes, on any thread, after the entry is committed and applied to the
   *     local {@link ReplicatedStateMachine}. It must complete in bounded time. Failure means that
   *     the outcome is unknown.
   */
  CompletableFuture<Void> appendCommand(byte[] command);

  /**
   * Returns whether this member has a leader and has applied every entry that was committed before
   * it started (C6), and has not stopped applying. Does not block.
   */
  boolean isCaughtUp();

  /** Returns a message for operators while slow disks delay every append. Does not block. */
  default Optional<String> describeSlowDisks() {
    return Optional.empty();
  }
}
