package io.keyflow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.AsyncMapping;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.View;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.operators.async.AsyncCalls;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.held.HeldEventDescription;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.index.StageIndexes;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.StateSnapshot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Drives one stage's operator synchronously. */
final class StageRunner<O> implements AutoCloseable {
  private final StageNode<O> stage;
  private final ByteWriter inputBatch;
  private final OperatorOutput<O> output;
  private final String jobFingerprint;
  private final Runnable completionListener;
  private StageSchema schema;
  private KeyedOperatorFactory<O> factory;
  private KeyedOperator operator;
  private ViewReader viewReader;
  private long checkpointId;

  StageRunner(
      StageNode<O> stage,
      int stageIndex,
      RecordRouter router,
      String jobFingerprint,
      Runnable completionListener) {
    this.completionListener = completionListener;
    this.stage = stage;
    this.inputBatch = router.getInputBatch(stageIndex);
    this.output = router.createOutput(stage);
    this.jobFingerprint = jobFingerprint;
    createOperator(StageSchema.of(stage));
    restoreSnapshot(schema, null, operator.getIndexes().getDefinitionIds());
    setIndexReadable(true);
  }

  /**
   * Processes the pending input, then advances the watermark, fires due timers and retries held
   * events.
   */
  void runUntilIdle(long watermark, long timeMillis) {
    operator.advanceProcessingTime(timeMillis);
    getHeldEvents()
        .advanceTime(MILLISECONDS.toNanos(timeMillis - JobHarness.START_TIME.toEpochMilli()));
    operator.advanceJobTime(timeMillis);
    getHeldEvents().getAsyncCalls().setInputDueMillis(timeMillis);

    byte[] batch = inputBatch.toByteArray();
    inputBatch.reset();
    operator.processBatch(batch, 0, batch.length);
    operator.advanceWatermark(watermark);
    boolean hasWork = true;
    while (hasWork) {
      hasWork =
          !operator.fireTimers()
              || getHeldEvents().applyNextItem() != HeldEvents.Outcome.IDLE
              || operator.getIndexes().runFillStep()
              || operator.runMaintenance();
    }
  }

  /** Follows {@link #runUntilIdle} once the stage's bounded input has ended. */
  void endEventTime(long endMillis, long timeMillis) {
    operator.endEventTime(endMillis);
    runUntilIdle(Long.MIN_VALUE, timeMillis);
  }

  String getName() {
    return stage.name();
  }

  /** Expires the keys whose TTL has ended by {@code timeMillis}. */
  void expireKeys(long timeMillis) {
    operator.advanceSourceTime(timeMillis);
    if (!stage.indexes().isEmpty()) {
      operator.getIndexes().forceSweep();
      boolean hasWork = true;
      while (hasWork) {
        hasWork = operator.getIndexes().runSweepStep();
      }
    }
  }

  /** Returns the definition IDs of this stage's filled indexes. */
  List<String> listFilledIndexes() {
    return stage.indexes().stream()
        .map(IndexNode::ordinal)
        .filter(this::isIndexFilled)
        .map(operator.getIndexes().getDefinitionIds()::get)
        .toList();
  }

  boolean isIndexFilled(int ordinal) {
    return operator.getIndexes().getUnfilledKeyGroups(ordinal).isEmpty();
  }

  void setIndexReadable(boolean isReadable) {
    operator.getIndexes().setReadable(isReadable);
  }

  long getNextProcessingTimerMillis() {
    return operator.getNextProcessingTimerMillis();
  }

  /**
   * Returns the time of the next timeout or retry of an asynchronous call, or {@code
   * Long.MAX_VALUE}.
   */
  long getNextCallDeadlineMillis() {
    long dueNanos = getHeldEvents().getNextDueNanos();
    return dueNanos != Long.MAX_VALUE && stage.timerFunction() instanceof AsyncMapping
        ? JobHarness.START_TIME.toEpochMilli() + NANOSECONDS.toMillis(dueNanos)
        : Long.MAX_VALUE;
  }

  boolean hasRunningCalls() {
    return getHeldEvents().getAsyncCalls().getRunningCallCount() > 0;
  }

  boolean hasOpenProcessingWindows() {
    return operator.hasOpenProcessingWindows();
  }

  long getNextEventTimerMillis() {
    return operator.getNextEventTimerMillis();
  }

  HeldEvents getHeldEvents() {
    return operator.getHeldEvents();
  }

  List<HeldEventDescription> listFailedItems() {
    return getHeldEvents().listFailedItems("", Integer.MAX_VALUE);
  }

  /** Returns the index of a view in this stage, or -1. */
  int findViewIndex(String viewName) {
    return stage.views().stream().map(View::name).toList().indexOf(viewName);
  }

  Optional<String> readView(int viewIndex, byte[] keyBytes, Map<String, String> parameters) {
    return switch (viewReader.readPage(
        viewIndex, RecordRouter.KEY_GROUP, keyBytes, keyBytes.length, parameters)) {
      case FOUND ->
          Optional.of(new String(viewReader.getJsonArray(), 0, viewReader.getJsonLength(), UTF_8));
      case ABSENT -> Optional.empty();
      case TOO_LARGE -> throw new IllegalStateException("The harness sets no size limit");
      case AWAITS_TABLE -> throw new IllegalStateException("The harness never awaits a table");
      case UNFILLED ->
          throw new IllegalStateException("The index is not filled, since its function has failed");
      case NOT_OWNED, BUSY, COLD -> throw new IllegalStateException("The harness is closed");
    };
  }

  byte[] takeSnapshot() {
    try (StateSnapshot snapshot =
        operator.snapshot(checkpointId + 1, checkpointId, SnapshotMode.FULL)) {
      operator.commit(++checkpointId);
      return snapshot.getBlocks().getFirst().toByteArray();
    }
  }

  /** {@code block} is null for a stage that the checkpoint lacks. */
  void restoreSnapshot(
      StageSchema restoredSchema, byte @Nullable [] block, List<String> filledIndexes) {
    // Equal schemas can differ in the renames that they declare.
    if (!Arrays.equals(encodeSchema(restoredSchema), encodeSchema(schema))) {
      operator.close();
      createOperator(restoredSchema);
    }
    try (DetachedKeyGroup keyGroup = factory.createDetachedKeyGroup(RecordRouter.KEY_GROUP)) {
      if (block != null) {
        keyGroup.applyBlock(checkpointId, block, 0, block.length);
      }
      operator.rollBack(checkpointId);
      operator.dropKeyGroup(RecordRouter.KEY_GROUP);
      operator.adoptKeyGroup(keyGroup);
      getHeldEvents().retryExceptions();
    }
    if (!stage.indexes().isEmpty()) {
      var keyGroups = new BitSet();
      keyGroups.set(RecordRouter.KEY_GROUP);
      StageIndexes indexes = operator.getIndexes();
      indexes.startEpoch(
          keyGroups,
          indexes.getDefinitionIds().stream()
              .map(id -> filledIndexes.contains(id) ? keyGroups : new BitSet())
              .toList());
    }
  }

  @Override
  public void close() {
    operator.close();
  }

  private static byte[] encodeSchema(StageSchema stageSchema) {
    return new JobSchema(List.of(stageSchema)).toBytes();
  }

  private void createOperator(StageSchema newSchema) {
    schema = newSchema;
    factory = new KeyedOperatorFactory<>(stage, newSchema, 0);
    operator = factory.createOperator(output, new CallGuard(), jobFingerprint);
    viewReader = operator.createViewReader();
    getHeldEvents()
        .getAsyncCalls()
        .setHost(new AsyncCalls.Host(1, completionListener, Runnable::run, false));
  }
}
