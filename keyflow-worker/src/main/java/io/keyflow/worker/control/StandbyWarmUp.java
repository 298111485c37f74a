package io.keyflow.worker.control;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.assignment.LocationTables;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.Registry;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.dataflow.DataflowPlan;
import io.keyflow.worker.serving.WarmUpServing;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a new worker's event and query paths before its first key groups arrive. Interpreted
 * code cannot keep up with either.
 *
 * <p>Once the job serves, a new standby processes a member's share of the splits on empty state and
 * discards the results. It gets key groups only afterwards, unless it must replace another worker.
 *
 * <p>Thread ownership: the control thread.
 */
final class StandbyWarmUp {

  private static final Duration KEY_SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** The JVM compiles a method after so many calls, however long a busy machine takes for them. */
  private static final long MIN_QUERY_COUNT = 10_000;

  private static final int MAX_EXTENSION_COUNT = 12;

  /** One extension takes this part of {@code worker.warm-up-duration}. */
  private static final int EXTENSIONS_PER_DURATION = 4;

  private final Clock clock;

  private final Scheduler scheduler;
  private final ControlSettings settings;
  private final Dataflow dataflow;
  private boolean isNeeded;
  private boolean isBlocked;
  private Scheduler.Cancellable endTimer = () -> {};
  private OwnershipEpoch epoch = OwnershipEpoch.NONE;
  private InputPosition input = InputPosition.getDefaultInstance();
  private Consumer<WarmUpServing> queryStarter = _ -> {};

  /** Not null while the warm-up runs. */
  private @Nullable WarmUpServing serving;

  StandbyWarmUp(Clock clock, Scheduler scheduler, ControlSettings settings, Dataflow dataflow) {
    this.clock = clock;

    this.scheduler = scheduler;
    this.settings = settings;
    this.dataflow = dataflow;
    isNeeded = settings.warmUpDuration().isPositive();
  }

  /** {@code starter} must not block. */
  void setQueryStarter(Consumer<WarmUpServing> starter) {
    queryStarter = starter;
  }

  boolean isPending() {
    return isNeeded || serving != null;
  }

  /** Records that an attempt has replaced whatever the dataflow was running. */
  void onAttemptStarted(AttemptProgress progress, InputPosition planInput) {
    input = planInput;
    stopServing();
    isNeeded &= progress.workerIndex < 0;
  }

  /** Starts the warm-up, unless this process has had one or has been a member. */
  void startIfNeeded(AttemptProgress progress, Runnable onFinished) {
    if (!isNeeded || isBlocked || progress.assignment.getWorkersCount() == 0) {
      return;
    }
    isNeeded = false;
    epoch = progress.epoch;
    DataflowPlan plan = createPlan(progress);
    dataflow.startWarmUp(plan);
    serving =
        new WarmUpServing(
            clock,
            dataflow,
            LocationTables.createTable(
                "warm-up", epoch.value(), plan.assignment(), Registry.getDefaultInstance()),
            settings
                .warmUpDuration()
                .multipliedBy(1 + MAX_EXTENSION_COUNT / EXTENSIONS_PER_DURATION));
    queryStarter.accept(serving);
    refreshKeySamples();
    endTimer = scheduler.schedule(settings.warmUpDuration(), () -> endIfWarm(0, 0, onFinished));
  }

  /** Extends the warm-up while its queries continue, and are too few to compile their path. */
  private void endIfWarm(int extensionCount, long previousQueryCount, Runnable onFinished) {
    long queryCount = serving == null ? 0 : serving.getQueryCount();
    if (queryCount > previousQueryCount
        && queryCount < MIN_QUERY_COUNT
        && extensionCount < MAX_EXTENSION_COUNT) {
      endTimer =
          scheduler.schedule(
              settings.warmUpDuration().dividedBy(EXTENSIONS_PER_DURATION),
              () -> endIfWarm(extensionCount + 1, queryCount, onFinished));
    } else {
      cancelWarmUp();
      onFinished.run();
    }
  }

  /** Delays the warm-up while the worker lacks the job of the log. */
  void setBlocked(boolean blocked) {
    isBlocked = blocked;
  }

  /** Ends a warm-up in progress, because the job changes. It then starts again. */
  void restartWarmUp() {
    if (serving != null) {
      endTimer.cancel();
      cancelWarmUp();
      isNeeded = true;
    }
  }

  /** Ends the warm-up, or keeps it from starting. */
  void cancelWarmUp() {
    isNeeded = false;
    if (serving != null) {
      stopServing();
      dataflow.stopWarmUp(epoch);
    }
  }

  private void refreshKeySamples() {
    if (serving != null) {
      serving.refreshKeySamples();
      scheduler.schedule(KEY_SAMPLE_INTERVAL, this::refreshKeySamples);
    }
  }

  private void stopServing() {
    if (serving != null) {
      serving.stopServing();
      serving = null;
    }
  }

  private DataflowPlan createPlan(AttemptProgress progress) {
    var keyGroups = new BitSet();
    progress
        .assignment
        .getWorkersList()
        .forEach(member -> keyGroups.or(KeyGroupSets.decode(member.getKeyGroups())));
    Assignment assignment =
        Assignment.newBuilder()
            .addWorkers(
                WorkerAssignment.newBuilder()
                    .setWorker(settings.descriptor())
                    .setKeyGroups(KeyGroupSets.encode(keyGroups))
                    .addAllSplits(
                        input.getSplitsList().stream().map(SplitPosition::getId).toList()))
            .build();
    // No attempt restores NONE, so the warm-up's state can never be rolled back into one.
    return new DataflowPlan(
        progress.attempt, progress.epoch, assignment, CheckpointId.NONE, input, 0);
  }
}
