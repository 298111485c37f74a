package io.keyflow.operators;

import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.index.StageIndexes;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.StateStatistics;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.KeyedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One stage's user function and state for the key groups of one keyed task. {@link
 * KeyedOperatorFactory} creates it, with no key groups.
 *
 * <p>Each attempt starts with {@link #rollBack}, then {@link #dropKeyGroup} and {@link
 * #adoptKeyGroup} as the assignment requires, then the restored watermark and source time.
 *
 * <p>Thread ownership: the keyed task's thread, except for {@link #createViewReader}. No method
 * blocks or reads a clock.
 */
public interface KeyedOperator extends AutoCloseable {
  /**
   * Applies the records in {@code batch[start, end)} (see {@link RecordLayout}) in order, until the
   * output is full. The due timers of a record's key fire before it. A record that fails, or whose
   * key is held, goes to {@link #getHeldEvents}. A cold key ends the call before its record.
   *
   * @return the index of the first record that was not applied, or {@code end}
   */
  int processBatch(byte[] batch, int start, int end);

  HeldEvents getHeldEvents();

  StageIndexes getIndexes();

  /** Returns the part of the store that loads and offloads keys. */
  ColdKeys getColdKeys();

  /**
   * Sets what receives the address of a cold key at which a record or a timer has stopped. The call
   * makes progress again after {@link ColdKeys#loadKey} (K11).
   */
  void setColdKeyListener(Consumer<ColdAddress> listener);

  /**
   * Passes the cold keys of the records in {@code batch[start, end)} to {@code visitor}.
   *
   * @return the index of the first record for which {@code visitor} returned false, or {@code end}
   */
  int visitColdKeys(byte[] batch, int start, int end, Predicate<ColdAddress> visitor);

  /** Returns the cold keys among the first {@code maxCount} due timers of each time domain. */
  List<ColdAddress> listColdTimerKeys(int maxCount);

  /** Returns the checkpoint of the last barrier or rollback. */
  long getLastCheckpointId();

  /**
   * Completes an abandoned call as a failed one, on the thread that takes over.
   *
   * @return what the interrupted {@link #processBatch} would have returned after that record, or -1
   *     if the call was not in a batch
   */
  int recoverFromAbandonedCall(CallTimeoutException failure, CallGuard newGuard);

  /** Raises the event-time watermark. {@link #fireTimers} then fires the timers at or below it. */
  void advanceWatermark(long watermarkMillis);

  /**
   * Makes the watermark final, after bounded input whose greatest event time is {@code endMillis}.
   */
  void endEventTime(long endMillis);

  /** Raises the time on which TTL runs (K6). */
  void advanceSourceTime(long sourceTimeMillis);

  /** See {@link KeyedStore#expireKeysUpTo}. */
  void expireKeysUpTo(long timestamp);

  /** See {@link KeyedStore#limitExpiry}. */
  void limitExpiry(int keyGroup, long timestamp);

  /** Sets the job time, from which the TTL of writes runs (K6). */
  void advanceJobTime(long jobTimeMillis);

  /**
   * Sets the processing time that the job's code sees, and the time up to which its timers are due
   * (T1).
   */
  void advanceProcessingTime(long timeMillis, long dueMillis);

  default void advanceProcessingTime(long timeMillis) {
    advanceProcessingTime(timeMillis, timeMillis);
  }

  /**
   * Fires a bounded number of due timers, until the output is full or a timer's key is cold. Costs
   * two comparisons when none is due.
   *
   * @return true if no due timer remains. Only then may the task forward the watermark
   */
  boolean fireTimers();

  /** Like {@link #fireTimers()}, for at most {@code maxCount} timers. */
  boolean fireTimers(int maxCount);

  /** Returns the timestamp of the earliest event-time timer, or {@code Long.MAX_VALUE}. */
  long getNextEventTimerMillis();

  /**
   * Returns whether a processing-time window may still close. Its result precedes the end of
   * bounded input (K15).
   */
  boolean hasOpenProcessingWindows();

  /**
   * Sets the least timestamp of the output of processing-time timers, because later stages may have
   * passed this one's watermark.
   */
  void setMinTimerOutputMillis(long timestamp);

  /** Returns a time before which no processing-time timer is due, or {@code Long.MAX_VALUE}. */
  long getNextProcessingTimerMillis();

  /**
   * Does a few milliseconds at most of snapshot encoding, expiry, compaction and pre-faulting. Call
   * it once in every duty cycle, also under load.
   *
   * @return true if more work remains, so that the task should call again before it parks
   */
  boolean runMaintenance();

  /**
   * Captures the state at a barrier. A stored snapshot implies {@link #commit} of its base, and
   * that no uploaded checkpoint between the two will become durable, so an abort needs no call of
   * its own.
   *
   * @param receiver gets the snapshot on the task's thread: from {@link #runMaintenance}, which
   *     encodes it in steps, or from an earlier call that needs it finished. It gets nothing if a
   *     rollback to an earlier checkpoint interrupts the snapshot
   */
  void startSnapshot(SnapshotRequest request, Consumer<BarrierSnapshot> receiver);

  /** Encodes the rest of the snapshot in progress, if any, and passes it to its receiver. */
  void finishSnapshot();

  /** Starts and finishes a stored snapshot, for a caller that has no events waiting. */
  default StateSnapshot snapshot(long checkpointId, long baseCheckpointId, SnapshotMode mode) {
    var received = new ArrayList<StateSnapshot>();
    startSnapshot(
        SnapshotRequest.withoutChanges(checkpointId, baseCheckpointId, mode),
        snapshot -> received.add(snapshot.stored()));
    finishSnapshot();
    return received.getFirst();
  }

  /** See {@link KeyedStore#completeCheckpoint}. */
  void commit(long durableCheckpointId);

  /** See {@link KeyedStore#completeSnapshot}. */
  void completeSnapshot(long checkpointId);

  /**
   * Returns every key group to completed checkpoint {@code checkpointId} (see {@link
   * KeyedStore#rollBack}), and resets the watermark and the source time to {@code Long.MIN_VALUE}.
   *
   * @return false if that is not possible in memory. All key groups have then been dropped, and the
   *     caller restores them from the checkpoint store
   */
  boolean rollBack(long checkpointId, long durableCheckpointId);

  /** Makes {@link ViewReader#isRolledBack} hold for every key of the present key groups. */
  void markAllKeysRolledBack();

  /** Ends {@link ViewReader#isRolledBack} for the rollbacks and adoptions so far (R4). */
  void finishReplay();

  /** Returns to a checkpoint that is durable. */
  default boolean rollBack(long durableCheckpointId) {
    return rollBack(durableCheckpointId, durableCheckpointId);
  }

  /**
   * Takes over a key group that holds the checkpoint of the last {@link #rollBack}. It takes
   * constant time, unless its schema must be converted.
   */
  void adoptKeyGroup(DetachedKeyGroup keyGroup);

  boolean isSnapshotInProgress();

  /** See {@link KeyedStore#retireKeyGroup}. */
  void retireKeyGroup(int keyGroup, long barrierCheckpointId);

  /** See {@link KeyedStore#freeRetiredKeyGroups}. */
  void freeRetiredKeyGroups();

  /** See {@link KeyedStore#adoptCopy}. */
  void adoptCopy(DetachedKeyGroup copy, long checkpointId);

  /** Frees a key group, if the operator has it. */
  void dropKeyGroup(int keyGroup);

  boolean hasKeyGroup(int keyGroup);

  /** Returns the size of the state, in time proportional to the number of key groups. */
  StateStatistics getStatistics();

  /** Returns one key group's part of {@link StateStatistics#stateBytes}. */
  long getStateBytes(int keyGroup);

  /** Creates a reader for one query thread. Any thread may call this. It outlives attempts. */
  ViewReader createViewReader();

  /** Frees all state. Readers then report {@link ViewReader.Result#NOT_OWNED}. */
  @Override
  void close();
}
