package io.keyflow.tests.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.coordinator.deployment.DeploymentRequest;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.tests.simulation.workload.AuditStage;
import io.keyflow.tests.simulation.workload.JobRevision;
import io.keyflow.tests.simulation.workload.JobRevision.Audit;
import io.keyflow.tests.simulation.workload.JobRevision.Defect;
import io.keyflow.testsupport.runtime.EventQueue;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Runs {@code keyflow deploy}: it repeats its request with each leader until it has an outcome. */
public final class SimulatedDeployer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final SimulatedCluster cluster;
  private int lastNumber;

  public SimulatedDeployer(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Deploys any revision without a defect. */
  public CompletableFuture<DeploymentStatus> deployRandomJob() {
    EventQueue events = cluster.getEvents();
    return deployJob(
        events.drawElement(List.of(Audit.values())), events.drawBoolean(0.5), Defect.NONE);
  }

  /** The result has a final phase. The request confirms each removal that the revision makes. */
  public CompletableFuture<DeploymentStatus> deployJob(
      Audit audit, boolean hasWideState, Defect defect) {
    return deployRevision(new JobRevision(++lastNumber, audit, hasWideState, false, defect));
  }

  /** Deploys the configured job with one more source. */
  public CompletableFuture<DeploymentStatus> deployJobWithHistory() {
    return deployRevision(new JobRevision(++lastNumber, Audit.NONE, false, true, Defect.NONE));
  }

  private CompletableFuture<DeploymentStatus> deployRevision(JobRevision revision) {
    boolean removesAudit =
        revision.audit() == Audit.NONE
            && JobRevision.of(cluster.getMetadata().getJob()).audit() != Audit.NONE;
    cluster.getEvents().writeTrace("DEPLOY " + revision);
    var result = new CompletableFuture<DeploymentStatus>();
    sendRequest(
        new DeploymentRequest(
            "revision-" + revision.number(),
            null,
            null,
            revision.toParameters(),
            Set.of(),
            Map.of(),
            Map.of(),
            removesAudit ? Set.of(AuditStage.NAME) : Set.of(),
            Set.of(),
            false,
            false,
            false),
        result);
    return result;
  }

  private void sendRequest(DeploymentRequest request, CompletableFuture<DeploymentStatus> result) {
    if (!result.isDone()) {
      var _ =
          cluster
              .getLeader()
              .getCoordinator()
              .deployJob(request, _ -> new ByteArrayInputStream(request.id().getBytes(UTF_8)))
              .thenAccept(
                  status -> {
                    if (status.phase().isFinal()) {
                      result.complete(status);
                    }
                  });
      cluster.getEvents().schedule(POLL_INTERVAL, () -> sendRequest(request, result));
    }
  }
}
