package io.keyflow.coordinator.output;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.rejected.ControlObjects;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.OmitRecords;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.protocol.rejected.SinkState;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Publishes one sink's output, one checkpoint at a time and in order, and records each in the log.
 * Failures are retried without limit; the output stays in the store meanwhile.
 *
 * <p>Invariant: every publisher that can commit a checkpoint omits the same records. The omitted
 * records are in the log before a publisher uses them, and a leader uses a new publisher only after
 * a log write, so that a deposed leader cannot fence its successor and publish an older selection.
 *
 * <p>Invariant: the start of a publication is in the log before it can commit. So progress that the
 * log has not started is another log's, and only a started publication needs the sink's progress.
 *
 * <p>Thread ownership: confined to the control thread, except for the {@link SinkWriter}, which one
 * blocking task at a time uses.
 */
final class SinkPublication {
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_FAILURE_RETRY_DELAY = Duration.ofSeconds(8);
  private static final Duration MAX_REFUSAL_RETRY_DELAY = Duration.ofSeconds(30);

  /** What the publications of one term share. */
  record Context(
      NodeEnvironment environment,
      CheckpointStore store,
      SinkResolver resolver,
      RefusedOutput refusedOutput,
      CoordinatorOperations operations,
      Executor controlExecutor) {}

  private record Opening(
      Manifest manifest, boolean isNewPublisher, CompletableFuture<?> prefetch) {}

  private final Context context;
  private final String sinkName;
  private final SinkWriter writer;
  private final ControlObjects objects;

  /** Completes when the latest blocking task has released the writer. */
  private CompletableFuture<Boolean> writerReleased = CompletableFuture.completedFuture(true);

  private boolean isBusy;
  private boolean isClosed;
  private long publishedCheckpointId = -1;
  private long publisherEpoch;

  /** The latest attempt whose output no other sink's has to precede. */
  private long orderedAttempt = -1;

  private Duration retryDelay = Duration.ZERO;
  private long retryTimeNanos = Long.MIN_VALUE;
  private @Nullable WaitReason waitReason;

  SinkPublication(Context context, String sinkName) {
    this.context = context;
    this.sinkName = sinkName;
    this.writer = new SinkWriter(context.store(), context.resolver(), sinkName);
    this.objects = new ControlObjects(context.store(), context.environment().getRandom());
  }

  /** Starts to publish {@code next}, the sink's oldest unpublished checkpoint, if that is due. */
  void advance(@Nullable CompletedCheckpoint next) {
    if (isBusy || isClosed) {
      return;
    }
    if (next == null) {
      clearFailure();
    } else if (next.getCheckpointId() > publishedCheckpointId
        && (context.refusedOutput().takeRetryRequest(sinkName)
            || context.environment().getClock().getElapsedNanos() >= retryTimeNanos)) {
      isBusy = true;
      if (next.getAttempt() == orderedAttempt) {
        openCheckpoint(next);
      } else {
        awaitPredecessors(next);
      }
    }
  }

  private void awaitPredecessors(CompletedCheckpoint next) {
    var predecessors =
        SinkPredecessors.listPredecessors(context.operations().getMetadata(), sinkName, next);
    Runnable proceed =
        () -> {
          orderedAttempt = next.getAttempt();
          openCheckpoint(next);
        };
    if (predecessors.isEmpty()) {
      proceed.run();
      return;
    }
    callWriter(
        next,
        () -> predecessors.describeEarlierOutput(context.store(), next),
        cause ->
            cause.ifPresentOrElse(message -> scheduleRetry(MIN_RETRY_DELAY, message), proceed));
  }

  private void openCheckpoint(CompletedCheckpoint next) {
    callWriter(
        next,
        () -> {
          Manifest manifest =
              new ManifestStore(context.store()).readStoredManifest(next.getManifestName());
          boolean isNewPublisher = writer.openPublisher(manifest);
          return new Opening(
              manifest,
              isNewPublisher,
              writer.prefetchOutput(manifest, context.environment().getBlockingExecutor()));
        },
        opening -> confirmPublisher(next, opening));
  }

  boolean isBusy() {
    return isBusy;
  }

  Optional<WaitReason> getWaitReason() {
    return Optional.ofNullable(waitReason);
  }

  void close() {
    isClosed = true;
    clearFailure();
    var _ = writerReleased.thenRunAsync(writer::close, context.environment().getBlockingExecutor());
  }

  private void confirmPublisher(CompletedCheckpoint checkpoint, Opening opening) {
    if (!opening.isNewPublisher()) {
      preparePublication(checkpoint, opening);
      return;
    }
    raisePublisherEpoch(() -> preparePublication(checkpoint, opening));
  }

  /** Runs {@code onCommitted} only if this coordinator has still led after this call. */
  private void raisePublisherEpoch(Runnable onCommitted) {
    long epoch = getSinkState().getPublisherEpoch() + 1;
    publisherEpoch = epoch;
    commitCommand(
        OutputCommand.newBuilder().setPublisherEpoch(epoch),
        sink -> sink.getPublisherEpoch() >= epoch,
        onCommitted);
  }

  private void preparePublication(CompletedCheckpoint checkpoint, Opening opening) {
    Manifest manifest = opening.manifest();
    long checkpointId = checkpoint.getCheckpointId();
    long startedId = getSinkState().getStartedCheckpointId();
    // Release 0.2.0 logged no start, but it logged the epoch of each publisher before using it.
    boolean mayBePublished =
        startedId >= checkpointId
            || (startedId == 0
                && publisherEpoch > 1
                && StartMarker.predatesRecordedStarts(manifest));
    callWriter(
        checkpoint,
        () -> writer.preparePublication(checkpointId, mayBePublished),
        lastPublishedId -> {
          if (lastPublishedId >= checkpointId && !isOwnProgress(lastPublishedId)) {
            reportOldLog(checkpointId, lastPublishedId);
          } else {
            commitCommand(
                OutputCommand.newBuilder().setStartedCheckpointId(checkpointId),
                sink -> sink.getStartedCheckpointId() >= checkpointId,
                () -> {
                  var _ =
                      opening
                          .prefetch()
                          .whenCompleteAsync(
                              (_, _) -> publishOutput(checkpoint, manifest),
                              context.controlExecutor());
                });
          }
        });
  }

  /** Release 0.2.0 logged no start, so it can have published any retained checkpoint. */
  private boolean isOwnProgress(long lastPublishedId) {
    SinkState state = getSinkState();
    if (state.getStartedCheckpointId() > 0 || state.getProgressUnverified()) {
      return lastPublishedId <= state.getStartedCheckpointId();
    }
    return context.operations().getMetadata().getCheckpointsList().stream()
        .anyMatch(checkpoint -> checkpoint.getCheckpointId() == lastPublishedId);
  }

  private void publishOutput(CompletedCheckpoint checkpoint, Manifest manifest) {
    SinkState state = getSinkState();
    long checkpointId = checkpoint.getCheckpointId();
    callWriter(
        checkpoint,
        () -> {
          OwnerCheck.checkOwner(context.store(), context.operations().getMetadata());
          if (!manifest.getSinksWithProgressList().contains(sinkName)) {
            new StartMarker(context.store(), manifest.getClusterId(), sinkName).writeIfAbsent();
          }
          return writer.publishOutput(manifest, readOmittedRecords(state, checkpointId));
        },
        outcome ->
            outcome.ifPresentOrElse(
                refusal -> handleRefusal(checkpoint, manifest, refusal),
                () -> storeOmittedRecords(checkpoint, manifest, state)));
  }

  /**
   * A sink also confirms a checkpoint that a successor has published with further omissions, so a
   * log write first proves that {@code state} has the published selection.
   */
  private void storeOmittedRecords(
      CompletedCheckpoint checkpoint, Manifest manifest, SinkState state) {
    long checkpointId = checkpoint.getCheckpointId();
    if (state.getRefusalCheckpointId() != checkpointId) {
      recordPublication(checkpointId);
      return;
    }
    raisePublisherEpoch(
        () ->
            callWriter(
                checkpoint,
                () -> {
                  writer.storeOmittedRecords(manifest, readOmittedRecords(state, checkpointId));
                  return checkpointId;
                },
                this::recordPublication));
  }

  private void reportOldLog(long checkpointId, long lastPublishedId) {
    String message =
        ("Sink '%s' would skip checkpoint %d, because it has output of checkpoint %d that the coordinators' log lacks: the log is an old copy."
                + " Stop all nodes, restore the store from its backup again, remove the coordinators' raft directories, start the nodes and run `keyflow restore --take-over %s`.")
            .formatted(
                sinkName,
                checkpointId,
                lastPublishedId,
                context.operations().getMetadata().getClusterId());
    commitCommand(
        OutputCommand.newBuilder().setProgressUnverified(true),
        SinkState::getProgressUnverified,
        () -> scheduleRetry(MAX_FAILURE_RETRY_DELAY, message));
  }

  private void recordPublication(long checkpointId) {
    commitCommand(
        OutputCommand.newBuilder().setPublishedCheckpointId(checkpointId),
        sink -> sink.getPublishedCheckpointId() >= checkpointId,
        () -> {
          isBusy = false;
          publishedCheckpointId = checkpointId;
          clearFailure();
          ClusterMetadata metadata = context.operations().getMetadata();
          advance(
              metadata.getCheckpointsList().stream()
                  .filter(next -> OutputQueries.listWaitingSinks(metadata, next).contains(sinkName))
                  .findFirst()
                  .orElse(null));
        });
  }

  private void handleRefusal(CompletedCheckpoint checkpoint, Manifest manifest, Refusal refusal) {
    SinkState state = getSinkState();
    long checkpointId = checkpoint.getCheckpointId();
    if (checkpointId > state.getSetAsideCheckpointId()) {
      context.refusedOutput().reportRefusal(sinkName, refusal);
      scheduleRetry(MAX_REFUSAL_RETRY_DELAY, describeRefusal(refusal));
      return;
    }
    callWriter(
        checkpoint,
        () -> {
          SortedMap<Long, String> omitted = readOmittedRecords(state, checkpointId);
          omitted.putAll(refusal.causesByIndex());
          return objects.writeRefusals(manifest.getClusterId(), checkpointId, sinkName, omitted);
        },
        name ->
            commitCommand(
                OutputCommand.newBuilder()
                    .setOmitRecords(
                        OmitRecords.newBuilder()
                            .setPublisherEpoch(publisherEpoch)
                            .setCheckpointId(checkpointId)
                            .setRefusalObjectName(name)),
                sink ->
                    sink.getRefusalObjectName().equals(name)
                        || sink.getPublisherEpoch() != publisherEpoch,
                () -> publishOutput(checkpoint, manifest)));
  }

  private SortedMap<Long, String> readOmittedRecords(SinkState state, long checkpointId)
      throws IOException {
    return state.getRefusalCheckpointId() == checkpointId
        ? objects.readRefusals(state.getRefusalObjectName())
        : new TreeMap<>();
  }

  private String describeRefusal(Refusal refusal) {
    JsonNode first = refusal.previews().getFirst();
    JsonNode key = first.has("key_base64") ? first.path("key_base64") : first.path("key");
    return "Sink '%s' refuses at least %d of its records of checkpoint %d, and its other output waits. The first has %s and %d bytes: %s. Correct the sink, or run `keyflow rejected set-aside --sink '%s'` to continue without them."
        .formatted(
            sinkName,
            refusal.causesByIndex().size(),
            refusal.checkpointId(),
            key.isString() ? "the key " + key : "a null key",
            first.path("size_bytes").asLong(),
            first.path("cause").asString().replaceFirst("\\.$", ""),
            sinkName);
  }

  /** Runs {@code call} on a blocking thread. After an exception the publisher is closed. */
  private <T> void callWriter(
      CompletedCheckpoint checkpoint, Callable<T> call, Consumer<T> onResult) {
    if (isClosed) {
      return;
    }
    var released = new CompletableFuture<Boolean>();
    writerReleased = released;
    context
        .environment()
        .callBlocking(
            () -> {
              try {
                return call.call();
              } catch (Exception e) {
                writer.close();
                throw e;
              } finally {
                released.complete(true);
              }
            },
            context.controlExecutor(),
            onResult,
            failure ->
                scheduleRetry(
                    MAX_FAILURE_RETRY_DELAY,
                    "Cannot publish checkpoint %d to sink '%s', and will retry: %s"
                        .formatted(
                            checkpoint.getCheckpointId(),
                            sinkName,
                            Failures.describeFailure(failure))));
  }

  /** The write fails only when the term ends. */
  private void commitCommand(
      OutputCommand.Builder command, Predicate<SinkState> hasEffect, Runnable onCommitted) {
    var _ =
        context
            .operations()
            .updateOutput(
                command.setSink(sinkName).build(),
                metadata -> hasEffect.test(OutputQueries.getSinkState(metadata, sinkName)))
            .thenRunAsync(onCommitted, context.controlExecutor());
  }

  private void scheduleRetry(Duration maxDelay, String message) {
    isBusy = false;
    retryDelay =
        Duration.ofNanos(
            Math.clamp(2 * retryDelay.toNanos(), MIN_RETRY_DELAY.toNanos(), maxDelay.toNanos()));
    retryTimeNanos = context.environment().getClock().getElapsedNanos() + retryDelay.toNanos();
    waitReason = new WaitReason(WaitReason.Code.SINK_UNAVAILABLE, message);
  }

  private void clearFailure() {
    retryDelay = Duration.ZERO;
    retryTimeNanos = Long.MIN_VALUE;
    waitReason = null;
    context.refusedOutput().clearRefusal(sinkName);
  }

  private SinkState getSinkState() {
    return OutputQueries.getSinkState(context.operations().getMetadata(), sinkName);
  }
}
