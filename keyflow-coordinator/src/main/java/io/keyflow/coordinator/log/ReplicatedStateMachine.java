package io.keyflow.coordinator.log;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import java.io.IOException;

/**
 * The state that the log replicates. The log calls one method at a time, from any thread; none
 * blocks.
 */
public interface ReplicatedStateMachine {
  /** Applies a committed command, in log order. {@code entryTerm} is the term of its log entry. */
  void applyCommand(long entryTerm, byte[] command);

  /** Serializes the state after the last applied command. */
  byte[] createSnapshot();

  /** Replaces the state with the result of {@link #createSnapshot}. */
  void restoreSnapshot(byte[] snapshot) throws IOException;

  /** Returns the cluster ID in the state, or empty text. Any thread may call it at any time. */
  String getClusterId();

  /** Returns the feature level in the state, or 0. Any thread may call it at any time. */
  default int getFeatureLevel() {
    return 0;
  }

  /** Returns the coordinators in the state. Any thread may call it at any time. */
  default CoordinatorConfiguration getConfiguration() {
    return CoordinatorConfiguration.getDefaultInstance();
  }
}
