package io.keyflow.worker.task.keyed;

import io.keyflow.operators.held.HeldEvents;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.InputOffsets;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Passes the {@link InputOffsets} of one epoch of a keyed task to its readers and to later stages
 * (Q5). Those stages lack the output of held events, which are therefore excepted. Their offsets
 * end before the first event that awaits an asynchronous call.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class OffsetRelay {
  /** Listing more held events would delay the task, so later stages get no new offsets then. */
  private static final long MAX_LISTED_HELD_BYTES = 1 << 20;

  /** Listing the held events takes at most about a twentieth of the task's time. */
  private static final int IDLE_TIME_PER_LISTING_TIME = 20;

  private final KeyedTaskPlan plan;
  private final AppliedOffsets applied;
  private final HeldEvents heldEvents;
  private final Clock clock;
  private InputOffsets inputOffsets = InputOffsets.UNKNOWN;
  private InputOffsets outputOffsets = InputOffsets.UNKNOWN;

  /** Complete once no pair from a step at or before {@code waitingStepMillis} is stored. */
  private @Nullable InputOffsets waitingOffsets;

  private long waitingStepMillis;
  private boolean hasInputChanged;
  private long listedHeldBytes;
  private long nextListingNanos = Long.MIN_VALUE;

  OffsetRelay(KeyedTaskPlan plan, AppliedOffsets applied, HeldEvents heldEvents, Clock clock) {
    this.plan = plan;
    this.applied = applied;
    this.heldEvents = heldEvents;
    this.clock = clock;
    publishOffsets();
  }

  boolean isRequestedByReader() {
    return applied.isRequested();
  }

  /** Requires that all records before {@code offsets} have been applied or are held. */
  void applyOffsets(InputOffsets offsets) {
    if (offsets.isKnown() && !offsets.equals(inputOffsets)) {
      inputOffsets = offsets;
      hasInputChanged = true;
      publishOffsets();
    }
  }

  InputOffsets getOutputOffsets() {
    return outputOffsets;
  }

  /** Returns whether {@link #getOutputOffsets} has changed. */
  boolean updateOutputOffsets() {
    long heldBytes = heldEvents.getSizeBytes();
    if (!inputOffsets.isKnown()
        || (!hasInputChanged && heldBytes == listedHeldBytes)
        || heldBytes > MAX_LISTED_HELD_BYTES
        || (heldBytes > 0 && clock.getElapsedNanos() < nextListingNanos)) {
      return false;
    }
    hasInputChanged = false;
    listedHeldBytes = heldBytes;
    if (heldBytes == 0) {
      outputOffsets = inputOffsets;
      waitingOffsets = null;
    } else {
      excludeStoredEvents();
    }
    return true;
  }

  /** A pair from a join's step can be of any record, so offsets wait for all earlier such pairs. */
  private void excludeStoredEvents() {
    long startNanos = clock.getElapsedNanos();
    var events =
        new StoredEventOffsets(
            plan.epoch().splits(),
            plan.clocks().hasJobTimeMillis() ? plan.clocks().getJobTimeMillis() : Long.MIN_VALUE);
    heldEvents.visitEvents(events::addEvent);
    InputOffsets offsets = events.excludeEvents(inputOffsets);
    LongSummaryStatistics stepMillis = events.getStepJobMillis();
    if (stepMillis.getCount() == 0) {
      outputOffsets = offsets;
      waitingOffsets = null;
    } else if (waitingOffsets == null || stepMillis.getMin() > waitingStepMillis) {
      outputOffsets = waitingOffsets == null ? outputOffsets : waitingOffsets;
      waitingOffsets = offsets;
      waitingStepMillis = stepMillis.getMax();
    }
    long endNanos = clock.getElapsedNanos();
    nextListingNanos = endNanos + IDLE_TIME_PER_LISTING_TIME * (endNanos - startNanos);
  }

  private void publishOffsets() {
    applied.publishSnapshot(
        new AppliedOffsets.Snapshot(
            plan.epoch().attempt().value(), plan.keyGroups(), plan.epoch().splits(), inputOffsets));
  }
}
