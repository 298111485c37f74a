package io.keyflow.coordinator.deployment;

import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Loads the job that the log names, on the leader and on each follower, and unloads earlier ones
 * (J1). No recovery waits for it. Confined to the control thread; it outlives terms.
 */
public final class JobFollower {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final LoadedJobs jobs;
  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final Supplier<ClusterMetadata> metadata;
  private final List<Consumer<JobDeployment>> listeners = new CopyOnWriteArrayList<>();
  private volatile JobDeployment currentJob;
  private boolean isLoading;

  public JobFollower(
      LoadedJobs jobs,
      NodeEnvironment environment,
      Scheduler scheduler,
      Supplier<ClusterMetadata> metadata) {
    this.jobs = jobs;
    this.environment = environment;
    this.scheduler = scheduler;
    this.metadata = metadata;
    currentJob = jobs.getConfiguredJob();
  }

  /** Returns the latest job of the log that is loaded. Any thread may call it. */
  public JobDeployment getCurrentJob() {
    return currentJob;
  }

  /** Calls {@code listener} after each change of {@link #getCurrentJob}. Any thread may call it. */
  public void addListener(Consumer<JobDeployment> listener) {
    listeners.add(listener);
  }

  /** Call it after each change of the metadata. */
  public void followLog() {
    JobDescriptor job = metadata.get().getJob();
    Optional<JobDeployment> loaded = jobs.findJob(job);
    if (loaded.isEmpty()) {
      startLoading(job);
    } else if (!loaded.get().fingerprint().equals(currentJob.fingerprint())) {
      currentJob = loaded.get();
      listeners.forEach(listener -> listener.accept(loaded.get()));
    }
    jobs.unloadUnusedJobs(metadata, environment.getBlockingExecutor());
  }

  private void startLoading(JobDescriptor job) {
    if (!isLoading) {
      isLoading = true;
      environment.callBlocking(
          () -> jobs.loadJob(job),
          scheduler,
          _ -> finishLoading(),
          _ -> {
            var _ = scheduler.schedule(RETRY_DELAY, this::finishLoading);
          });
    }
  }

  private void finishLoading() {
    isLoading = false;
    followLog();
  }
}
