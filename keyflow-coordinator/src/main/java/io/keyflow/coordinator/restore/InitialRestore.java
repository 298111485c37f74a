package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Restores {@code checkpoint.initial-savepoint} into a cluster that has no checkpoint yet, retrying
 * until it succeeds, in addition to running another leader service.
 *
 * <p>Thread ownership: confined to the control thread, except for {@link #restoreIfNew}.
 */
public final class InitialRestore implements LeaderService {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final LeaderService delegate;
  private final String uri;
  private final RestoreProcedure restores;
  private final CheckpointStore store;
  private final NodeEnvironment environment;
  private final Executor controlExecutor;
  private long nextStartNanos;
  private @Nullable WaitReason waitReason;

  public InitialRestore(
      LeaderService delegate,
      String uri,
      RestoreProcedure restores,
      CheckpointStore store,
      NodeEnvironment environment,
      Executor controlExecutor) {
    this.delegate = delegate;
    this.uri = uri;
    this.restores = restores;
    this.store = store;
    this.environment = environment;
    this.controlExecutor = controlExecutor;
  }

  @Override
  public void advance(ClusterMetadata metadata) {
    delegate.advance(metadata);
    if (metadata.getCheckpointsCount() > 0) {
      waitReason = null;
    } else if (environment.getClock().getElapsedNanos() >= nextStartNanos) {
      nextStartNanos = Long.MAX_VALUE;
      environment.callBlocking(
          () -> restoreIfNew(metadata), controlExecutor, _ -> {}, this::scheduleRetry);
    }
  }

  @Override
  public List<WaitReason> getWaitReasons() {
    return waitReason == null ? delegate.getWaitReasons() : List.of(waitReason);
  }

  @Override
  public void close() {
    delegate.close();
  }

  /** Coordinators that have lost their log must not return to an outdated savepoint (C7). */
  private RestoreResult restoreIfNew(ClusterMetadata metadata) throws IOException {
    String clusterId = metadata.getClusterId();
    for (CheckpointStore.ObjectInfo object : store.listAllObjects(ObjectNames.ROOT_PREFIX)) {
      if (!object.name().startsWith(ObjectNames.getClusterPrefix(clusterId))) {
        throw new RestoreException(
            WaitReason.Code.STORE_NOT_EMPTY, "checkpoint.uri already contains " + object.name());
      }
    }
    return restores.restoreState(
        metadata,
        new RestoreRequest(uri, null, false, false, false, null),
        new OperationProgress());
  }

  private void scheduleRetry(Exception failure) {
    nextStartNanos = environment.getClock().getElapsedNanos() + RETRY_DELAY.toNanos();
    waitReason =
        new WaitReason(
            selectCode(failure),
            "Cannot restore checkpoint.initial-savepoint %s: %s"
                .formatted(uri, Failures.describeFailure(failure)));
  }

  private static WaitReason.Code selectCode(Exception failure) {
    if (failure instanceof RestoreException known) {
      return known.getCode();
    }
    // The state is copied without being decoded, so no other exception is caused by its content.
    return failure instanceof IOException && CorruptCheckpointException.isDataFailure(failure)
        ? WaitReason.Code.CHECKPOINT_UNREADABLE
        : WaitReason.Code.STORE_UNAVAILABLE;
  }
}
