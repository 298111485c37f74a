package io.keyflow.coordinator.source;

import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.status.WaitReason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Runs one {@link SplitDiscovery} for each source of the leader's job, and replaces them after a
 * deployment. There are none while a deployed job is not loaded. Confined to the control thread.
 */
public final class SplitDiscoveries implements LeaderComponent {
  private final LeaderContext context;
  private final CheckpointController checkpoints;
  private final List<SplitDiscovery> discoveries = new ArrayList<>();
  private Optional<String> jobFingerprint = Optional.empty();

  public SplitDiscoveries(LeaderContext context, CheckpointController checkpoints) {
    this.context = context;
    this.checkpoints = checkpoints;
    followJob();
  }

  /** Returns a list that always has the present discoveries. */
  public List<SplitDiscovery> getView() {
    return Collections.unmodifiableList(discoveries);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    followJob();
    discoveries.forEach(SplitDiscovery::advance);
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    discoveries.forEach(discovery -> discovery.collectWaitReasons(reasons));
  }

  @Override
  public void close() {
    discoveries.forEach(SplitDiscovery::close);
    discoveries.clear();
  }

  private void followJob() {
    Optional<JobDeployment> loaded = context.getJobs().findJob(context.getMetadata().getJob());
    if (!jobFingerprint.equals(loaded.map(JobDeployment::fingerprint))) {
      jobFingerprint = loaded.map(JobDeployment::fingerprint);
      close();
      loaded.ifPresent(
          job -> {
            for (String sourceName : new TreeSet<>(job.sources().keySet())) {
              discoveries.add(new SplitDiscovery(context, job, sourceName, checkpoints));
            }
          });
    }
  }
}
