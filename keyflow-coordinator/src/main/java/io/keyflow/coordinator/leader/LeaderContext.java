package io.keyflow.coordinator.leader;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.metadata.BackupCoverage;
import io.keyflow.coordinator.metadata.LogEntries;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all components of one leadership term share.
 *
 * <p>Thread ownership: confined to the control thread. Invariant: {@link #getMetadata} changes only
 * between steps.
 */
public final class LeaderContext {
  private final long term;
  private final CoordinatorConfig config;
  private final LoadedJobs jobs;
  private final NodeEnvironment environment;
  private final ReplicatedLog log;
  private final ControlLoop loop;
  private ClusterMetadata metadata = ClusterMetadata.getDefaultInstance();
  private @Nullable BackupCoverage backupCoverage;
  private @Nullable OversizedCommandException oversizedCommand;
  private long oversizedCommandNanos;
  private StoreAccess storeAccess = StoreAccess.UNVERIFIED;
  private long storeRenewalNanos = Long.MIN_VALUE;
  private boolean isReplaced;

  public LeaderContext(
      long term,
      CoordinatorConfig config,
      LoadedJobs jobs,
      NodeEnvironment environment,
      ReplicatedLog log,
      Scheduler scheduler) {
    this.term = term;
    this.config = config;
    this.jobs = jobs;
    this.environment = environment;
    this.log = log;
    this.loop = new ControlLoop(scheduler, environment.getClock());
  }

  public long getTerm() {
    return term;
  }

  public CoordinatorConfig getConfig() {
    return config;
  }

  public LoadedJobs getJobs() {
    return jobs;
  }

  public CheckpointStore getStore() {
    return jobs.getConfiguredJob().store();
  }

  public ClusterLocation getLocation() {
    return jobs.getConfiguredJob().location();
  }

  public NodeEnvironment getEnvironment() {
    return environment;
  }

  public ControlLoop getLoop() {
    return loop;
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  @SuppressWarnings("ReferenceEquality") // A log entry keeps the messages that it does not change.
  public void setMetadata(ClusterMetadata metadata) {
    if (metadata.getReplicatedCheckpoint() != this.metadata.getReplicatedCheckpoint()
        || metadata.getAttempt() != this.metadata.getAttempt()) {
      backupCoverage = null;
    }
    this.metadata = metadata;
  }

  /** Returns that of the replicated checkpoint, even if no recovery could use it. */
  public BackupCoverage getBackupCoverage() {
    if (backupCoverage == null) {
      backupCoverage = new BackupCoverage(metadata);
    }
    return backupCoverage;
  }

  /** Returns whether the cluster may write to its store, its sinks and its consumer group (C8). */
  public boolean isStoreOwner() {
    return storeAccess == StoreAccess.OWNED || storeAccess == StoreAccess.OWNED_BUT_UNREACHABLE;
  }

  public StoreAccess getStoreAccess() {
    return storeAccess;
  }

  public void recordStoreRenewal() {
    storeRenewalNanos = getNowNanos();
  }

  /** Returns whether the store is owned, and has replied after {@code startNanos}. */
  public boolean hasReachedStoreSince(long startNanos) {
    return storeAccess == StoreAccess.OWNED && storeRenewalNanos > startNanos;
  }

  public void setStoreAccess(StoreAccess storeAccess) {
    this.storeAccess = storeAccess;
  }

  /** Returns whether a successor has taken the store over, so that the job must stop (C8). */
  public boolean isReplaced() {
    return isReplaced;
  }

  public void setReplaced(boolean isReplaced) {
    this.isReplaced = isReplaced;
  }

  public AttemptId getAttemptNumber() {
    return new AttemptId(metadata.getAttempt().getNumber());
  }

  public OwnershipEpoch getEpoch() {
    return MetadataQueries.getEpoch(metadata);
  }

  public Assignment getAssignment() {
    return metadata.getAttempt().getAssignment();
  }

  public long getNowNanos() {
    return environment.getClock().getElapsedNanos();
  }

  public long getWallMillis() {
    return environment.getClock().getWallMillis();
  }

  public long getMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getNowNanos() - startNanos);
  }

  /** Appends an event, with this term added to {@code fields}, to the node's event log. */
  public void recordEvent(String type, Map<String, ? extends Object> fields) {
    Map<String, Object> allFields = new TreeMap<>(fields);
    allFields.put("term", term);
    environment.getEventLog().recordEvent(type, allFields);
  }

  /**
   * Runs {@code call} on the blocking executor, then one callback on the control thread if the term
   * continues.
   */
  public <T> void callBlocking(
      Callable<T> call, Consumer<T> onResult, Consumer<Exception> onFailure) {
    environment.callBlocking(call, loop, onResult, onFailure);
  }

  CompletableFuture<Void> appendCommand(MetadataCommand.Builder command) {
    byte[] entry =
        LogEntries.encodeCommand(command.setTerm(term).build(), FeatureLevels.getLevel(metadata));
    if (entry.length <= ReplicatedLog.MAX_COMMAND_BYTES) {
      return log.appendCommand(entry);
    }
    oversizedCommand = new OversizedCommandException(command.getBodyCase().name(), entry.length);
    oversizedCommandNanos = getNowNanos();
    return CompletableFuture.failedFuture(oversizedCommand);
  }

  /** Describes a command that the log cannot take, as long as its component repeats it. */
  Optional<String> describeOversizedCommand() {
    return Optional.ofNullable(oversizedCommand)
        .filter(
            _ ->
                getMillisSince(oversizedCommandNanos)
                    < 3 * OversizedCommandException.RETRY_DELAY.toMillis())
        .map(Throwable::getMessage);
  }

  Optional<String> describeSlowDisks() {
    return log.describeSlowDisks();
  }
}
