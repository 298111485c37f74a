package io.keyflow.operators;

import io.keyflow.api.evolution.StageMigration;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.store.StoreFactory;
import java.util.function.IntFunction;

/** Creates one worker's operators and detached key groups for one stage. Thread-safe. */
public final class KeyedOperatorFactory<O> {
  private final StageNode<O> stage;
  private final StoreFactory stores;

  /**
   * Creates a factory. {@code hashSeed} should be random, so that input cannot force collisions.
   */
  public KeyedOperatorFactory(StageNode<O> stage, long hashSeed) {
    this.stage = stage;
    this.stores = new StoreFactory(StateLayouts.createLayout(stage), hashSeed);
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
    return new StageOperator<>(stage, stores.createStore(), output, guard, jobFingerprint);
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

  /** Returns a loader of backup copies that any operator of this factory can adopt. */
  public CopyLoader createCopyLoader() {
    return stores.createCopyLoader();
  }

  /**
   * Returns a thread-safe replacement for {@link #createDetachedKeyGroup} for blocks that were
   * written with {@code storedSchema}. The next snapshot of a converted key group is
   * self-contained, so a checkpoint never mixes two schemas.
   *
   * @throws io.keyflow.api.evolution.IncompatibleSchemaException if the state cannot be converted
   */
  public IntFunction<DetachedKeyGroup> planRestore(StageSchema storedSchema) {
    StageMigration migration = StageMigration.plan(storedSchema, StageSchema.of(stage));
    if (migration.isIdentity()) {
      return this::createDetachedKeyGroup;
    }
    return stores.planMigration(StateLayouts.createLayout(storedSchema), migration);
  }
}
