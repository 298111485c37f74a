package io.keyflow.coordinator.membership;

import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.routing.Endpoint;
import java.util.Optional;

/** Decides whether a worker may join the cluster. */
final class Admission {
  private Admission() {}

  /**
   * Returns why the worker is rejected, if it is. A worker that runs the leader's job instead of
   * the cluster's is admitted, because it stands by for an upgrade. It can load a deployed job,
   * whichever it has (J1).
   */
  static Optional<String> findRejectionCause(
      Hello hello, ClusterMetadata metadata, String leaderFingerprint) {
    if (hello.getProtocolVersion() != ProtocolVersions.WIRE_PROTOCOL) {
      return Optional.of(
          "The worker's protocol version is %d, expected %d. Versions before 0.3.0 do not mix with later ones: start it with the version that the coordinators run."
              .formatted(hello.getProtocolVersion(), ProtocolVersions.WIRE_PROTOCOL));
    }
    Optional<String> levelMismatch =
        FeatureLevels.findMismatch(hello.getVersion(), FeatureLevels.getLevelNumber(metadata));
    if (levelMismatch.isPresent()) {
      return levelMismatch;
    }
    if (!hello.getClusterId().isEmpty() && !hello.getClusterId().equals(metadata.getClusterId())) {
      return Optional.of(
          "The worker belongs to cluster %s, expected %s. Check cluster.coordinators and restart the worker."
              .formatted(hello.getClusterId(), metadata.getClusterId()));
    }
    String fingerprint = hello.getJobFingerprint();
    if (!metadata.getJob().hasCode()
        && !fingerprint.equals(metadata.getJob().getFingerprint())
        && !fingerprint.equals(leaderFingerprint)) {
      return Optional.of(
          ("The worker's job fingerprint is %s, expected %s. Give it the coordinators' job jar, job settings and sources;"
                  + " to change the job, use `keyflow deploy`.")
              .formatted(fingerprint, leaderFingerprint));
    }
    try {
      var _ = new Endpoint(hello.getWorker().getHost(), hello.getWorker().getPort());
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of("The worker's advertised address is unusable: " + e.getMessage());
    }
  }
}
