package io.keyflow.operators.async;

import io.keyflow.state.store.GroupedKey;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One key's events that need a call: those from {@link #firstSequence} to before {@link
 * #endSequence}. The first of them have the {@link #calls}.
 *
 * <p>Thread ownership: the keyed task.
 */
final class KeyCalls<O> {
  final GroupedKey key;

  /** Whether the only event has failed before, and is held. */
  final boolean isHeld;

  final Deque<AsyncCall<O>> calls = new ArrayDeque<>(1);
  CallScheduler.Arrival firstArrival;
  long firstSequence;
  long endSequence;

  /** The events before this sequence number are marked. */
  long markedEndSequence;

  /**
   * The events before this sequence number have waited behind a held one, and wait for no pause.
   */
  long delayedEndSequence;

  /** Whether a queue of the scheduler has this key, at the position of the next two fields. */
  boolean isWaiting;

  long waitingSinceMillis;
  long waitingNumber;

  KeyCalls(GroupedKey key, boolean isHeld, long firstSequence, CallScheduler.Arrival firstArrival) {
    this.key = key;
    this.isHeld = isHeld;
    this.firstSequence = firstSequence;
    this.firstArrival = firstArrival;
  }

  long getNextSequence() {
    return firstSequence + calls.size();
  }

  boolean hasMarkedEvents() {
    return firstSequence < markedEndSequence;
  }
}
