package io.keyflow.coordinator.log;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import java.util.Optional;

/**
 * What is known of a coordinator's cluster outside its own disk. A sole member and a founder of a
 * cluster ask no present member, so only this shows them that their disk is old or empty (C6).
 *
 * <p>Thread ownership: thread-safe. No method blocks.
 */
public interface ClusterRecord {
  ClusterRecord NONE = (_, _, _) -> Optional.empty();

  /** Explains why a member that knows only {@code configuration} must not take part yet. */
  Optional<String> findWaitReason(
      String clusterId, boolean isDiskEmpty, CoordinatorConfiguration configuration);
}
