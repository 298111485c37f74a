package io.keyflow.operators;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.UndoSpill;
import io.keyflow.state.store.KeyedStore;
import io.keyflow.state.store.StoreFactory;
import org.jspecify.annotations.Nullable;

/** Creates one worker's operators and detached key groups for one stage. Thread-safe. */
public final class KeyedOperatorFactory<O> {
  private final StageNode<O> stage;
  private final StageSchema schema;
  private final StateSlots slots;
  private final StoreFactory stores;
  private @Nullable UndoSpill undoSpill;

  /** Creates the factory of a stage that has no earlier job. */
  public KeyedOperatorFactory(StageNode<O> stage, long hashSeed) {
    this(stage, StageSchema.of(stage), hashSeed);
  }

  /**
   * Creates a factory. {@code hashSeed} should be random, so that input cannot force collisions.
   *
   * @param schema the stage's part of {@link io.keyflow.api.evolution.JobComparison#schema}
   */
  public KeyedOperatorFactory(StageNode<O> stage, StageSchema schema, long hashSeed) {
    this(
        stage,
        schema,
        new StoreFactory(StateLayouts.createLayout(schema, stage.timeToLive()), hashSeed));
  }

  private KeyedOperatorFactory(StageNode<O> stage, StageSchema schema, StoreFactory stores) {
    this.stage = stage;
    this.schema = schema;
    this.stores = stores;
    slots = new StateSlots(stage, schema);
  }

  /** Creates the factory of the stage in a later job. Neither factory refers to the other. */
  public <P> KeyedOperatorFactory<P> createSuccessor(
      StageNode<P> nextStage, StageSchema nextSchema) {
    return new KeyedOperatorFactory<>(
        nextStage,
        nextSchema,
        stores.createSuccessor(StateLayouts.createLayout(nextSchema, nextStage.timeToLive())));
  }

  /**
   * Returns whether the operators and copies of a predecessor are valid in this factory. Otherwise
   * they belong to a dropped stage or to another history, and must be closed.
   */
  public boolean canTakeOver(KeyedOperatorFactory<?> previous) {
    return schema.continues(previous.schema);
  }

  /**
   * Creates an operator with the key groups, undo log, deltas and watches of {@code previous}, in
   * time that does not depend on their size (J3). It requires {@link #canTakeOver}. Afterwards,
   * {@code previous} may only be closed, which has no effect, and its readers own no key group.
   */
  public KeyedOperator takeOver(
      KeyedOperator previous, OperatorOutput<O> output, CallGuard guard, String jobFingerprint) {
    KeyedStore store = stores.takeOver(((StageOperator<?>) previous).releaseStore());
    return new StageOperator<>(stage, schema, slots, store, output, guard, jobFingerprint);
  }

  /**
   * Returns a loader that continues the copies and the kept deltas of {@code previous}. It requires
   * {@link #canTakeOver}. This factory's operators adopt those copies as they are.
   */
  public CopyLoader takeOver(CopyLoader previous) {
    return stores.takeOver(previous);
  }

  /** Applies to the operators that are created afterwards. */
  public void setUndoSpill(UndoSpill spill) {
    undoSpill = spill;
  }

  public StageNode<O> getStage() {
    return stage;
  }

  /** Creates an operator without key groups, whose calls nobody supervises. */
  public KeyedOperator createOperator(OperatorOutput<O> output) {
    return createOperator(output, new CallGuard(), "");
  }

  /**
   * Creates an operator without key groups.
   *
   * @param jobFingerprint identifies the job's code; a call that timed out in another is retried
   */
  public KeyedOperator createOperator(
      OperatorOutput<O> output, CallGuard guard, String jobFingerprint) {
    KeyedStore store = stores.createStore();
    if (undoSpill != null) {
      store.setUndoSpill(undoSpill);
    }
    return new StageOperator<>(stage, schema, slots, store, output, guard, jobFingerprint);
  }

  /**
   * Exercises rollback and restore for about a second, without user code, on the calling thread.
   */
  public void warmUpRecovery() {
    stores.warmUpRecovery();
  }

  /** Creates an empty key group that any operator of this factory can adopt. */
  public DetachedKeyGroup createDetachedKeyGroup(int keyGroup) {
    return stores.createDetachedKeyGroup(keyGroup);
  }

  /** Begins an empty key group of a savepoint, whose hot keys take at most {@code maxHotBytes}. */
  public KeyGroupBuilder createKeyGroupBuilder(
      int keyGroup, long maxHotBytes, KeyGroupBuilder.SegmentSink segments) {
    return new KeyGroupBuilder(stores, slots, keyGroup, maxHotBytes, segments);
  }

  /** Returns a loader of backup copies that any operator of this factory can adopt. */
  public CopyLoader createCopyLoader() {
    return stores.createCopyLoader();
  }

  public StageSchema getSchema() {
    return schema;
  }
}
