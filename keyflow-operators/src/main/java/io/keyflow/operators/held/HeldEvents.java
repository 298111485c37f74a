package io.keyflow.operators.held;

import io.keyflow.operators.async.AsyncCalls;
import io.keyflow.operators.record.RecordOrigin;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * The held keys of one {@link KeyedOperator}. A key is held from the failure of one of its events
 * or timers until that one, and all that have arrived since, are applied or rejected. A {@code
 * mapAsync} stage also holds each event until its call has finished.
 *
 * <p>Thread ownership: the keyed task's thread. Times in nanoseconds are monotonic.
 */
public interface HeldEvents {
  /** The result of {@link #applyNextItem}. */
  enum Outcome {
    /** Nothing can be done now. */
    IDLE,
    PROGRESS,
    FAILURE
  }

  /**
   * What status and metrics report.
   *
   * @param example names one held key and its cause; empty if there is none
   * @param returnedItemIds the latest items whose abandoned calls have returned, wherever their
   *     keys are now
   * @param countedBytes see {@link #getCountedBytes}
   * @param callDelay says why asynchronous calls are far behind; empty if they are not
   */
  record Summary(
      int keyCount,
      long sizeBytes,
      String example,
      List<String> returnedItemIds,
      long countedBytes,
      String callDelay) {
    public static final Summary NONE = new Summary(0, 0, "", List.of(), 0, "");
  }

  /** The result is valid until the operator's next rollback or change of key groups. */
  AsyncCalls getAsyncCalls();

  /** Sets the time on which retries are scheduled. */
  void advanceTime(long nowNanos);

  /** Applies, rejects or retries one event or timer, if any is due and the output is not full. */
  Outcome applyNextItem();

  /** Postpones the automatic retries, so that failures take a bounded share of the task's time. */
  void deferRetries(long untilNanos);

  /** Returns when {@link #applyNextItem} has work, or {@code Long.MAX_VALUE}. */
  long getNextDueNanos();

  /**
   * Returns the processing time up to which no held or pending item precedes later stages' timers
   * (T1), or {@code Long.MAX_VALUE}. Keys that have failed before {@code minFailureMillis} do not
   * count.
   */
  long getDueLimitMillis(long minFailureMillis);

  /** Returns the same in source time (K6), for all keys. */
  long getSourceTimeLimit();

  /** Returns the greatest watermark that may be forwarded without making held output late. */
  long getWatermarkLimit();

  /**
   * Returns whether keys are held that neither have failed nor await a call. Their events are due
   * at once. They come from a checkpoint of release 0.2.1, or of a job whose stage used {@code
   * mapAsync}.
   */
  boolean hasDeferredKeys();

  /**
   * Sets the time up to which the stage has received all input. {@code wallMillis} is 0 if it is
   * unknown.
   */
  void setReadUpTo(long wallMillis, long timeNanos);

  /** Returns the time up to which no input is held, or {@code Long.MAX_VALUE} if none is. */
  long getReadUpToLimitMillis();

  /** Returns the same for the keys that failed in this process, unaffected by its wall clock. */
  long getLocalReadUpToLimitNanos();

  /** Makes the items that threw an exception due, because a restart may have removed the cause. */
  void retryExceptions();

  /** Schedules retries of the abandoned calls, because they have returned after all. */
  void scheduleAbandonedItems();

  /** Does the same for one item, whose call has returned on a previous owner. */
  void scheduleAbandonedItem(String id);

  long getSizeBytes();

  /** Returns the size that counts towards the limit: also the heap of keys that await calls. */
  long getCountedBytes();

  Summary getSummary();

  /** Returns the failed items with the lowest IDs after {@code afterId}, in order. */
  List<HeldEventDescription> listFailedItems(String afterId, int limit);

  /**
   * Passes the origin and the source offset of every event that has failed, or waits behind a
   * failure, to {@code heldVisitor}, and of the others that await a call to {@code pendingVisitor}.
   * A resubmitted event without a split has an origin of empty names.
   */
  void visitEventOrigins(
      ObjLongConsumer<RecordOrigin> heldVisitor, ObjLongConsumer<RecordOrigin> pendingVisitor);

  /** Passes every held or pending event to {@code visitor}, also one without a split. */
  void visitEvents(Consumer<HeldEventOrigin> visitor);

  /** Returns whether a step of a join is held, so that some record lacks pairs. */
  boolean hasHeldSteps();

  /** Passes both kinds of events to {@code visitor}. */
  default void visitEventOrigins(ObjLongConsumer<RecordOrigin> visitor) {
    visitEventOrigins(visitor, visitor);
  }

  /** Retries the item with {@code id} at once. Returns false if it is not a failed item. */
  boolean retryItem(String id);

  /**
   * Rejects the item with {@code id}, so that its key continues. Returns false if it is not a
   * failed item, or changes an index.
   *
   * @param rejectsLaterFailures whether the key's other held items are rejected too if they fail
   */
  boolean rejectItem(String id, boolean rejectsLaterFailures);

  /**
   * Counts the events that are still rejected if they fail, and one more for each key, which stands
   * for its timers.
   */
  long countUnresolvedItems();
}
