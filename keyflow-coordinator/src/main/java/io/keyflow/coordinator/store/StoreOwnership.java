package io.keyflow.coordinator.store;

import io.keyflow.coordinator.checkpoint.CounterFloors;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.operation.Takeover;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster's claim to its checkpoint store, and sets {@link LeaderContext#isStoreOwner}
 * (C8). Only a conflict or a pause of this process ends the ownership; an outage of the store does
 * not.
 */
public final class StoreOwnership implements LeaderComponent {
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

  private static final Duration MIN_REPORTED_DELAY = Duration.ofSeconds(5);

  private record Request(boolean isTakeover, Takeover changes, CompletableFuture<Void> result) {}

  private final LeaderContext context;
  private final StoreClaim claim;
  private final BlockingCaller caller;
  private final CommandWriter writer;
  private Optional<WaitReason> conflict = Optional.empty();
  private @Nullable Request request;
  private Optional<IOException> writeFailure = Optional.empty();
  private Takeover takeover = Takeover.NO_CHANGES;
  private boolean isClaimed;
  private long nextRenewalNanos;
  private long lastStepNanos;
  private int pauseCount;

  public StoreOwnership(LeaderContext context) {
    this.context = context;
    this.claim =
        new StoreClaim(
            context.getStore(),
            context.getLocation(),
            context.getTerm(),
            context.getEnvironment().getRandom().nextLong());
    this.caller = new BlockingCaller(context);
    this.writer = new CommandWriter(context);
    this.lastStepNanos = context.getNowNanos();
  }

  /** See {@link io.keyflow.coordinator.operation.CoordinatorOperations#claimStore}. */
  public CompletableFuture<Void> claimStore(boolean isTakeover, Takeover changes) {
    if (request != null && !request.result().isDone()) {
      throw new OperationException(
          OperationException.Reason.REJECTED, "Another restore is in progress");
    }
    request = new Request(isTakeover, changes, new CompletableFuture<>());
    context.getLoop().requestStep();
    return request.result();
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.OBSERVE;
  }

  @Override
  public void advance() {
    if (context.getMillisSince(lastStepNanos) > RENEWAL_INTERVAL.toMillis()) {
      // Another cluster can have taken this one for stopped.
      pauseCount++;
      isClaimed = false;
      nextRenewalNanos = 0;
    }
    lastStepNanos = context.getNowNanos();
    ClusterMetadata metadata = context.getMetadata();
    if (isClaimed && !isClaimLogged(metadata)) {
      writer.proposeCommand(createLocationCommand(metadata), () -> takeover = Takeover.NO_CHANGES);
    } else if (!metadata.getClusterId().isEmpty()
        && (request != null || context.getLoop().hasReached(nextRenewalNanos))) {
      startRenewal(metadata);
    }
    context.setStoreAccess(computeAccess(metadata));
  }

  private boolean isClaimLogged(ClusterMetadata metadata) {
    return metadata.getLocation().equals(claim.getLocation(metadata))
        && takeover.equals(Takeover.NO_CHANGES);
  }

  /** A log that has moved can be an older copy, whose original has used further numbers (C1). */
  private MetadataCommand.Builder createLocationCommand(ClusterMetadata metadata) {
    MetadataCommand.Builder command = MetadataCommand.newBuilder();
    ClusterLocation location = claim.getLocation(metadata);
    if (!claim.isRelocated(metadata) && takeover.equals(Takeover.NO_CHANGES)) {
      return command.setLocation(location);
    }
    long maxPublishedId = takeover.publishedIdsBySink().values().stream().reduce(0L, Math::max);
    CounterFloors floors =
        claim.isRelocated(metadata)
            ? CounterFloors.exceedLog(metadata, maxPublishedId, context.getWallMillis())
            : CounterFloors.NONE;
    command
        .getRelocateClusterBuilder()
        .setLocation(location)
        .setDiscardedCheckpointId(takeover.discardedCheckpointId())
        .putAllSinkProgress(takeover.publishedIdsBySink())
        .setMinCheckpointId(floors.checkpointId())
        .setMinAttempt(floors.attempt());
    return command;
  }

  private StoreAccess computeAccess(ClusterMetadata metadata) {
    if (!isClaimed || !isClaimLogged(metadata)) {
      return conflict.isPresent() ? StoreAccess.CONFLICT : StoreAccess.UNVERIFIED;
    }
    boolean isRenewalLate = context.getMillisSince(nextRenewalNanos) > RENEWAL_INTERVAL.toMillis();
    return isRenewalLate ? StoreAccess.OWNED_BUT_UNREACHABLE : StoreAccess.OWNED;
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    conflict.ifPresent(reasons::add);
    caller
        .getFailure()
        .or(() -> writeFailure)
        .or(this::describeLateRenewal)
        .ifPresent(
            failure ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.STORE_UNAVAILABLE,
                        "Cannot %s of checkpoint.uri %s: %s"
                            .formatted(
                                isClaimed ? "renew the ownership" : "check the owner",
                                context.getLocation().getStore(),
                                failure))));
  }

  private Optional<Exception> describeLateRenewal() {
    long delayMillis = context.getMillisSince(nextRenewalNanos);
    return context.getStoreAccess() == StoreAccess.OWNED_BUT_UNREACHABLE
            && delayMillis >= MIN_REPORTED_DELAY.toMillis()
        ? Optional.of(
            new TimeoutException("the store has not replied for %d ms".formatted(delayMillis)))
        : Optional.empty();
  }

  private void startRenewal(ClusterMetadata metadata) {
    if (request != null && request.result().isDone()) {
      request = null;
    }
    Request served = request;
    int startPauseCount = pauseCount;
    caller.startCall(
        () -> renewClaim(metadata, served),
        result -> {
          if (startPauseCount == pauseCount) {
            finishRenewal(result, served);
          }
        });
  }

  /** Blocks. A request is not retried, because the check that has approved it would be outdated. */
  private Optional<WaitReason> renewClaim(ClusterMetadata metadata, @Nullable Request served)
      throws IOException {
    try {
      return claim.renewClaim(metadata, served != null && served.isTakeover());
    } catch (IOException | RuntimeException e) {
      if (served != null) {
        var failure =
            new OperationException(
                OperationException.Reason.REJECTED,
                "Cannot check the owner of checkpoint.uri: " + Failures.describeFailure(e));
        context.getLoop().execute(() -> served.result().completeExceptionally(failure));
      }
      throw e;
    }
  }

  private void finishRenewal(Optional<WaitReason> result, @Nullable Request served) {
    conflict = result;
    context.setReplaced(claim.isReplaced());
    writeFailure = claim.getWriteFailure();
    isClaimed = result.isEmpty();
    context.recordStoreRenewal();
    RandomGenerator random = context.getEnvironment().getRandom();
    // Two claimants that have both withdrawn must not collide again.
    nextRenewalNanos =
        context.getNowNanos()
            + (isClaimed
                ? RENEWAL_INTERVAL.toNanos()
                : random.nextLong(2 * RENEWAL_INTERVAL.toNanos()));
    if (served != null) {
      if (isClaimed && served.isTakeover()) {
        takeover = served.changes();
      }
      finishRequest(served);
    }
  }

  @SuppressWarnings("NullAway") // Null is the only value of a CompletableFuture<Void>.
  private void finishRequest(Request served) {
    request = null;
    conflict.ifPresentOrElse(
        reason ->
            served
                .result()
                .completeExceptionally(
                    new OperationException(OperationException.Reason.REJECTED, reason.message())),
        () -> served.result().complete(null));
  }
}
