package io.keyflow.operators.index;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.StageOperator;
import io.keyflow.state.store.KeyedStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One operator's part in indexes. In a primary stage, it fills them and sweeps the expired keys. In
 * a generated stage, it tells readers whether the index is filled.
 *
 * <p>Thread ownership: the keyed task, except for {@link #isReadable}.
 */
public final class StageIndexes {
  private final StageNode<?> stage;
  private final StageOperator<?> operator;
  private final KeyedStore store;
  private final List<String> definitionIds;
  private List<IndexFill> fills = List.of();
  private ExpirySweep sweep;
  private volatile boolean isReadable;

  /**
   * The key groups that have left before the fill ended, and get none of its entries. Immutable.
   */
  private volatile BitSet retiredUnfilledKeyGroups = new BitSet();

  public StageIndexes(
      StageNode<?> stage,
      StageSchema schema,
      StageOperator<?> operator,
      KeyedStore store,
      String jobFingerprint) {
    this.stage = stage;
    this.operator = operator;
    this.store = store;
    IndexNode<?, ?> served = stage.servedIndex();
    definitionIds =
        (served == null ? stage.indexes() : List.of(served))
            .stream().map(index -> createDefinitionId(index, schema, jobFingerprint)).toList();
    isReadable = served == null;

    sweep = new ExpirySweep(operator, store, new BitSet());
  }

  /**
   * Returns an ID for each index of a primary stage, or for the index of a generated stage. What
   * was filled under one ID is valid in exactly the jobs that have the same ID.
   */
  public List<String> getDefinitionIds() {
    return definitionIds;
  }

  /** Returns the index if this is its generated stage. */
  public @Nullable IndexNode<?, ?> getServedIndex() {
    return stage.servedIndex();
  }

  /** Returns false while the index of a generated stage may lack keys. Any thread may call this. */
  public boolean isReadable() {
    return isReadable;
  }

  /** Like {@link #isReadable()}, for a key group that may have left in a handoff. */
  public boolean isReadable(int keyGroup) {
    return isReadable && !retiredUnfilledKeyGroups.get(keyGroup);
  }

  /** Keeps a key group that leaves in a handoff unreadable, if it is now. */
  public void retireKeyGroup(int keyGroup) {
    if (!isReadable) {
      var retired = (BitSet) retiredUnfilledKeyGroups.clone();
      retired.set(keyGroup);
      retiredUnfilledKeyGroups = retired;
    }
  }

  /** Begins an epoch of a generated stage, in which {@code keyGroups} follow the input. */
  public void startServedEpoch(BitSet keyGroups, boolean isFilled) {
    setReadable(isFilled);
    var retired = (BitSet) retiredUnfilledKeyGroups.clone();
    retired.andNot(keyGroups);
    retiredUnfilledKeyGroups = retired;
  }

  /**
   * A saved checkpoint with an unfilled index lacks even the keys that have not changed since (Q6).
   */
  public void setReadable(boolean newIsReadable) {
    if (newIsReadable && !isReadable) {
      store.getSaveTracker().recordChangeOfAllKeys();
    }
    isReadable = newIsReadable;
  }

  /** Follows a rollback, which may have undone a fill that is not saved. */
  public void recordRollback() {
    if (stage.servedIndex() != null && !store.getSaveTracker().isChangeOfAllKeysSaved()) {
      isReadable = false;
    }
  }

  /**
   * Must precede the steps of a primary stage whenever its key groups may have been replaced.
   *
   * @param filledKeyGroups for each index, those that need no fill
   */
  public void startEpoch(BitSet keyGroups, List<BitSet> filledKeyGroups) {
    fills = new ArrayList<>();
    for (IndexNode<?, ?> index : stage.indexes()) {
      var unfilled = (BitSet) keyGroups.clone();
      unfilled.andNot(filledKeyGroups.get(index.ordinal()));
      fills.add(new IndexFill(stage.name(), index, operator, store, unfilled));
    }
    sweep = new ExpirySweep(operator, store, keyGroups);
  }

  /** Returns a view that the steps change. */
  public BitSet getUnfilledKeyGroups(int ordinal) {
    return fills.get(ordinal).getUnfilledKeyGroups();
  }

  /** Returns why a fill has stopped, if any has. */
  public Optional<String> findFillFailure() {
    return fills.stream().flatMap(fill -> Stream.ofNullable(fill.getFailureMessage())).findFirst();
  }

  /**
   * Advances each fill by one key, unless the output is full, and returns false if none has. In
   * step with each other, the fills share the loads of cold keys.
   */
  public boolean runFillStep() {
    if (operator.getCaller().getOutput().isFull()) {
      return false;
    }
    boolean hasAdvanced = false;
    for (IndexFill fill : fills) {
      hasAdvanced |= fill.runStep(operator.getProcessingTime());
    }
    return hasAdvanced;
  }

  /** Removes one expired key, unless the output is full. Returns false if it did nothing. */
  public boolean runSweepStep() {
    return !operator.getCaller().getOutput().isFull()
        && sweep.runStep(operator.getProcessingTime());
  }

  /** Makes the next steps remove all expired keys, however long that takes. */
  public void forceSweep() {
    sweep.forceRound();
  }

  /** Completes the abandoned call of a fill as failed. Returns false if none is in progress. */
  public boolean failCallInProgress(String key, Throwable failure) {
    return fills.stream().anyMatch(fill -> fill.failCallInProgress(key, failure));
  }

  /** The generation and the slot tell an index from a dropped one of the same name. */
  private static String createDefinitionId(
      IndexNode<?, ?> index, StageSchema schema, String jobFingerprint) {
    return "%s/%d/%d/%s"
        .formatted(
            index.name(),
            schema.generation(),
            schema.findSlot(index.createEntryState().name()),
            index.version().isPresent() ? "version " + index.version().getAsInt() : jobFingerprint);
  }
}
