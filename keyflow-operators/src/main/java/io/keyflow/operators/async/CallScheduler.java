package io.keyflow.operators.async;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.AsyncOptions;
import io.keyflow.operators.call.FunctionCaller;
import io.keyflow.state.store.GroupedKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts, times out and retries the calls for the stored events of one task, which a key and a
 * sequence number identify. The key with the oldest event gets free capacity first.
 *
 * <p>Invariants: a call occupies capacity until it is removed or discarded. A completion has an
 * effect only while its attempt is running. The calls behind the first of their key, and those of
 * held keys, each leave capacity for other keys.
 *
 * <p>Thread ownership: the keyed task. Other threads only add to {@link #completions}.
 */
public final class CallScheduler<O> implements AsyncCalls {
  /** The times of an event's arrival: its job time, and the limits that it sets while pending. */
  public record Arrival(long jobMillis, long dueMillis, long sourceTime) {}

  /** An attempt that has the {@code stage} of its result, or else a {@code failure}. */
  public record Start<O>(@Nullable CompletionStage<O> stage, @Nullable Throwable failure) {}

  /**
   * The key of the oldest pending event, and what may delay it.
   *
   * @param failure that of the latest attempt, or null if that has succeeded
   */
  public record Backlog(
      GroupedKey key, long arrivalJobMillis, boolean isAtCapacity, @Nullable Throwable failure) {}

  /** Invokes the job's function. */
  @FunctionalInterface
  public interface Starter<O> {
    Start<O> startAttempt(
        GroupedKey key,
        long sequence,
        boolean isRetry,
        BiConsumer<@Nullable O, @Nullable Throwable> completionListener);
  }

  private record Completion<O>(
      AsyncCall<O> call, int attemptNumber, @Nullable O result, @Nullable Throwable failure) {}

  private static final Comparator<KeyCalls<?>> WAITING_ORDER =
      Comparator.<KeyCalls<?>>comparingLong(keyCalls -> keyCalls.waitingSinceMillis)
          .thenComparingLong(keyCalls -> keyCalls.waitingNumber);

  private final AsyncOptions options;
  private final Starter<O> starter;
  private final Consumer<GroupedKey> firstCallListener;
  private final Map<GroupedKey, KeyCalls<O>> callsByKey = new LinkedHashMap<>();
  private final NavigableSet<KeyCalls<O>> waitingKeys = new TreeSet<>(WAITING_ORDER);
  private final NavigableSet<KeyCalls<O>> waitingHeldKeys = new TreeSet<>(WAITING_ORDER);
  private final NavigableSet<AsyncCall<O>> callsByDeadline =
      new TreeSet<>(
          comparingLong((AsyncCall<O> call) -> call.deadlineNanos)
              .thenComparingLong(call -> call.number));
  private final Queue<Completion<O>> completions = new ConcurrentLinkedQueue<>();
  private final TimeMultiset dueLimits = new TimeMultiset();
  private final TimeMultiset sourceTimeLimits = new TimeMultiset();
  private final List<Future<?>> obsoleteFutures = new ArrayList<>();

  private Host host = Host.STANDALONE;
  private int capacity;
  private boolean isPaused;
  private long inputDueMillis = Long.MIN_VALUE;
  private long nextNumber;
  private int callCount;
  private int runningCallCount;
  private int heldCallCount;

  /** The calls that are not the first of their key. */
  private int followingCallCount;

  private int markedKeyCount;
  private @Nullable AsyncCall<O> startingCall;
  private @Nullable Throwable recentFailure;

  /** The key whose held event has just been removed, until the request for its later events. */
  private @Nullable GroupedKey resumedKey;

  /** {@code firstCallListener} gets each key whose first call has finished. */
  public CallScheduler(
      AsyncOptions options, Starter<O> starter, Consumer<GroupedKey> firstCallListener) {
    this.options = options;
    this.starter = starter;
    this.firstCallListener = firstCallListener;
    capacity = options.getCapacity();
  }

  @Override
  public void setHost(Host newHost) {
    host = newHost;
    capacity = Math.max(1, options.getCapacity() / newHost.taskCount());
  }

  public boolean discardsEvents() {
    return host.discardsEvents();
  }

  @Override
  public void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
  }

  @Override
  public void setInputDueMillis(long dueMillis) {
    inputDueMillis = dueMillis;
  }

  public long getInputDueMillis() {
    return inputDueMillis;
  }

  /** Returns the time up to which no input is pending (T1), or {@code Long.MAX_VALUE}. */
  public long getDueLimitMillis() {
    return dueLimits.getMinimum();
  }

  /** Returns the same in source time (K6). */
  public long getSourceTimeLimit() {
    return sourceTimeLimits.getMinimum();
  }

  @Override
  public void markPendingEvents() {
    markedKeyCount = 0;
    for (KeyCalls<O> keyCalls : callsByKey.values()) {
      if (!keyCalls.isHeld) {
        keyCalls.markedEndSequence = keyCalls.endSequence;
        markedKeyCount++;
      }
    }
  }

  @Override
  public boolean hasMarkedEvents() {
    return markedKeyCount > 0;
  }

  @Override
  public int getRunningCallCount() {
    return runningCallCount;
  }

  /**
   * Describes the oldest pending event, in time proportional to the capacity. Empty while paused.
   */
  public Optional<Backlog> findBacklog() {
    if (isPaused) {
      return Optional.empty();
    }
    return Stream.concat(
            Stream.ofNullable(waitingKeys.isEmpty() ? null : waitingKeys.first()),
            callsByDeadline.stream().map(call -> call.keyCalls))
        .filter(keyCalls -> !keyCalls.isHeld)
        .min(comparingLong(keyCalls -> keyCalls.firstArrival.jobMillis()))
        .map(
            oldest ->
                new Backlog(
                    oldest.key,
                    oldest.firstArrival.jobMillis(),
                    callCount >= capacity || !waitingKeys.isEmpty(),
                    recentFailure));
  }

  /** A key with a lasting backlog is never removed, so it becomes the first of the map. */
  @Override
  public boolean isSaturated() {
    if (isPaused || callsByKey.isEmpty()) {
      return false;
    }
    KeyCalls<O> oldest = callsByKey.values().iterator().next();
    return !waitingKeys.isEmpty()
        || (!oldest.isHeld && oldest.getNextSequence() < oldest.endSequence);
  }

  /** Returns the keys that have a call or await one. */
  public List<GroupedKey> listKeys() {
    return List.copyOf(callsByKey.keySet());
  }

  /**
   * Requests the calls that the events from {@code firstSequence} to before {@code endSequence}
   * lack. If the first {@code isHeld}, only that one is attempted, and only once.
   */
  public void requestCalls(
      GroupedKey key, long firstSequence, long endSequence, Arrival firstArrival, boolean isHeld) {
    KeyCalls<O> keyCalls = callsByKey.get(key);
    if (keyCalls == null) {
      keyCalls = new KeyCalls<>(key, isHeld, firstSequence, firstArrival);
      keyCalls.delayedEndSequence = key.equals(resumedKey) ? endSequence : 0;
      resumedKey = null;
      callsByKey.put(key, keyCalls);
      addLimits(keyCalls);
    } else if (!keyCalls.firstArrival.equals(firstArrival)) {
      removeLimits(keyCalls);
      keyCalls.firstArrival = firstArrival;
      addLimits(keyCalls);
    }
    keyCalls.endSequence = isHeld ? firstSequence + 1 : endSequence;
    enqueueIfStartable(keyCalls);
  }

  /** Extends the key's request to {@code endSequence}. Returns false if it has none. */
  public boolean tryExtendRequest(GroupedKey key, long endSequence) {
    KeyCalls<O> keyCalls = callsByKey.get(key);
    if (keyCalls != null) {
      keyCalls.endSequence = endSequence;
      enqueueIfStartable(keyCalls);
    }
    return keyCalls != null;
  }

  /** Returns the call of the key's first event if it has finished. */
  public @Nullable AsyncCall<O> findFinishedCall(GroupedKey key) {
    KeyCalls<O> keyCalls = callsByKey.get(key);
    AsyncCall<O> call = keyCalls == null ? null : keyCalls.calls.peekFirst();
    return call != null && call.isFinished() ? call : null;
  }

  /** Forgets the key's first event, which has been applied or rejected. */
  public void removeFirstEvent(GroupedKey key) {
    KeyCalls<O> keyCalls = callsByKey.get(key);
    if (keyCalls == null) {
      return;
    }
    if (keyCalls.firstSequence + 1 == keyCalls.endSequence) {
      resumedKey = keyCalls.isHeld ? key : null;
      discardCalls(key);
      return;
    }
    if (!keyCalls.calls.isEmpty()) {
      releaseFirstCall(keyCalls);
    }
    markedKeyCount -= ++keyCalls.firstSequence == keyCalls.markedEndSequence ? 1 : 0;
  }

  /** Cancels the key's calls, and forgets its request. */
  public void discardCalls(GroupedKey key) {
    KeyCalls<O> keyCalls = callsByKey.remove(key);
    if (keyCalls == null) {
      return;
    }
    while (!keyCalls.calls.isEmpty()) {
      releaseFirstCall(keyCalls);
    }
    if (keyCalls.isWaiting) {
      getQueue(keyCalls).remove(keyCalls);
    }
    removeLimits(keyCalls);
    markedKeyCount -= keyCalls.hasMarkedEvents() ? 1 : 0;
  }

  /** Like {@link #discardCalls}, for every key of {@code keyGroups}. */
  public void discardKeyGroups(BitSet keyGroups) {
    discardKeys(key -> keyGroups.get(key.keyGroup()));
  }

  public void discardAllCalls() {
    discardKeys(_ -> true);
    completions.clear();
  }

  /** Returns when {@link #runStep} has work, or {@code Long.MAX_VALUE}. */
  public long getNextDueNanos() {
    if (!completions.isEmpty() || findNextKey() != null || !obsoleteFutures.isEmpty()) {
      return 0;
    }
    return callsByDeadline.isEmpty() ? Long.MAX_VALUE : callsByDeadline.first().deadlineNanos;
  }

  /** Handles one completion, deadline or start. Returns false if there is none. */
  public boolean runStep(long nowNanos) {
    Completion<O> completion = completions.poll();
    if (completion != null) {
      applyCompletion(completion, nowNanos);
      return true;
    }
    AsyncCall<O> overdue =
        !callsByDeadline.isEmpty() && callsByDeadline.first().deadlineNanos <= nowNanos
            ? callsByDeadline.first()
            : null;
    if (overdue != null && overdue.stage != null) {
      stopAttempt(overdue);
      failAttempt(overdue, createTimeout(), nowNanos);
      return true;
    }
    // The service gets these cancellations before the calls that replace them.
    boolean hasCancelled = cancelObsoleteFutures();
    if (overdue != null) {
      callsByDeadline.remove(overdue);
      startAttempt(overdue, nowNanos);
      return true;
    }
    KeyCalls<O> keyCalls = findNextKey();
    if (keyCalls != null) {
      startNextCall(keyCalls, nowNanos);
    }
    return keyCalls != null || hasCancelled;
  }

  /** Finishes the call whose function has not returned. Returns false if there is none. */
  public boolean failStartingCall(Throwable failure) {
    AsyncCall<O> call = startingCall;
    if (call != null) {
      startingCall = null;
      finishCall(call, null, failure);
    }
    return call != null;
  }

  private void discardKeys(Predicate<GroupedKey> isDiscarded) {
    listKeys().stream().filter(isDiscarded).forEach(this::discardCalls);
    cancelObsoleteFutures();
  }

  private @Nullable KeyCalls<O> findNextKey() {
    if (callCount >= capacity) {
      return null;
    }
    if (!waitingHeldKeys.isEmpty() && (heldCallCount == 0 || heldCallCount < capacity / 2)) {
      return waitingHeldKeys.first();
    }
    KeyCalls<O> oldest = waitingKeys.isEmpty() ? null : waitingKeys.first();
    return oldest != null && (!isPaused || oldest.getNextSequence() < oldest.delayedEndSequence)
        ? oldest
        : null;
  }

  /**
   * A key gets another following call only while it has fewer than the following calls of all keys
   * leave free. So n busy keys take n / (n + 1) of the capacity, however slow their calls are.
   */
  private boolean mayStartCall(KeyCalls<O> keyCalls) {
    int keyCallCount = keyCalls.calls.size();
    return keyCalls.getNextSequence() < keyCalls.endSequence
        && (keyCallCount == 0
            || (keyCallCount < options.getMaxCallsPerKey()
                && keyCallCount < capacity - followingCallCount
                && keyCalls.calls.getLast().failure == null));
  }

  private void enqueueIfStartable(KeyCalls<O> keyCalls) {
    if (!keyCalls.isWaiting && mayStartCall(keyCalls)) {
      keyCalls.isWaiting = true;
      keyCalls.waitingSinceMillis = keyCalls.isHeld ? 0 : keyCalls.firstArrival.jobMillis();
      keyCalls.waitingNumber = nextNumber++;
      getQueue(keyCalls).add(keyCalls);
    }
  }

  private NavigableSet<KeyCalls<O>> getQueue(KeyCalls<O> keyCalls) {
    return keyCalls.isHeld ? waitingHeldKeys : waitingKeys;
  }

  private void startNextCall(KeyCalls<O> keyCalls, long nowNanos) {
    getQueue(keyCalls).remove(keyCalls);
    keyCalls.isWaiting = false;
    if (!mayStartCall(keyCalls)) {
      return; // The removal of its first call is followed by another request.
    }
    var call = new AsyncCall<>(keyCalls, keyCalls.getNextSequence(), nextNumber++);
    followingCallCount += keyCalls.calls.isEmpty() ? 0 : 1;
    heldCallCount += keyCalls.isHeld ? 1 : 0;
    callCount++;
    keyCalls.calls.addLast(call);
    startAttempt(call, nowNanos);
    enqueueIfStartable(keyCalls);
  }

  private void startAttempt(AsyncCall<O> call, long nowNanos) {
    int attemptNumber = ++call.attemptCount;
    Queue<Completion<O>> queue = completions;
    Runnable completionListener = host.completionListener();
    startingCall = call;
    Start<O> start =
        starter.startAttempt(
            call.keyCalls.key,
            call.sequence,
            attemptNumber > 1 || call.keyCalls.isHeld,
            (result, failure) -> {
              queue.add(new Completion<>(call, attemptNumber, result, failure));
              completionListener.run();
            });
    startingCall = null;
    if (start.failure() != null) {
      failAttempt(call, start.failure(), nowNanos);
    } else {
      call.stage = requireNonNull(start.stage());
      runningCallCount++;
      setDeadline(call, nowNanos + options.getTimeout().toNanos());
    }
  }

  private void applyCompletion(Completion<O> completion, long nowNanos) {
    AsyncCall<O> call = completion.call();
    if (call.stage == null || call.attemptCount != completion.attemptNumber()) {
      return;
    }
    call.stage = null;
    runningCallCount--;
    callsByDeadline.remove(call);
    if (completion.failure() != null) {
      failAttempt(call, unwrapFailure(completion.failure()), nowNanos);
    } else if (completion.result() == null) {
      finishCall(
          call,
          null,
          new NullPointerException(
              "The call completed with null. To emit nothing, complete it with a value that a later filter removes"));
    } else {
      recentFailure = null;
      finishCall(call, completion.result(), null);
    }
  }

  /** Repeating a function that blocks or exhausts the heap would stall the task's other keys. */
  private void failAttempt(AsyncCall<O> call, Throwable failure, long nowNanos) {
    recentFailure = failure;
    if (call.keyCalls.isHeld
        || call.attemptCount > options.getMaxRetryCount()
        || FunctionCaller.needsReplacementAfter(failure)) {
      finishCall(call, null, failure);
    } else {
      setDeadline(call, nowNanos + options.computeBackoff(call.attemptCount).toNanos());
    }
  }

  private void finishCall(AsyncCall<O> call, @Nullable O result, @Nullable Throwable failure) {
    call.result = result;
    call.failure = failure;
    if (call.sequence == call.keyCalls.firstSequence) {
      firstCallListener.accept(call.keyCalls.key);
    }
  }

  private void setDeadline(AsyncCall<O> call, long deadlineNanos) {
    call.deadlineNanos = deadlineNanos;
    callsByDeadline.add(call);
  }

  private void stopAttempt(AsyncCall<O> call) {
    callsByDeadline.remove(call);
    if (call.stage instanceof Future<?> future) {
      obsoleteFutures.add(future);
    }
    runningCallCount -= call.stage == null ? 0 : 1;
    call.stage = null;
  }

  private void releaseFirstCall(KeyCalls<O> keyCalls) {
    AsyncCall<O> call = keyCalls.calls.removeFirst();
    if (!call.isFinished()) {
      stopAttempt(call);
    }
    followingCallCount -= keyCalls.calls.isEmpty() ? 0 : 1;
    heldCallCount -= keyCalls.isHeld ? 1 : 0;
    callCount--;
  }

  private boolean cancelObsoleteFutures() {
    if (obsoleteFutures.isEmpty()) {
      return false;
    }
    List<Future<?>> futures = List.copyOf(obsoleteFutures);
    obsoleteFutures.clear();
    host.cancellationExecutor().execute(() -> futures.forEach(CallScheduler::cancelFuture));
    return true;
  }

  private static void cancelFuture(Future<?> future) {
    try {
      future.cancel(true);
    } catch (RuntimeException | LinkageError | StackOverflowError _) {
      // A minimal stage refuses cancellation. The completion of the future is ignored anyway.
    }
  }

  private void addLimits(KeyCalls<O> keyCalls) {
    if (!keyCalls.isHeld) {
      dueLimits.addTime(keyCalls.firstArrival.dueMillis());
      sourceTimeLimits.addTime(keyCalls.firstArrival.sourceTime());
    }
  }

  private void removeLimits(KeyCalls<O> keyCalls) {
    if (!keyCalls.isHeld) {
      dueLimits.removeTime(keyCalls.firstArrival.dueMillis());
      sourceTimeLimits.removeTime(keyCalls.firstArrival.sourceTime());
    }
  }

  private TimeoutException createTimeout() {
    return new TimeoutException(
        "The call did not complete within its timeout of %d ms"
            .formatted(options.getTimeout().toMillis()));
  }

  /** The methods of a subclass are the job's code, so only the exact class is unwrapped. */
  private static Throwable unwrapFailure(Throwable failure) {
    return failure.getClass() == CompletionException.class && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
