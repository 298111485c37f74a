package io.keyflow.operators.held;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.graph.AsyncMapping;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.StageOperator;
import io.keyflow.operators.async.CallScheduler;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.state.store.GroupedKey;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the stored events of a {@code mapAsync} stage to their calls. Such a stage stores every
 * event as a held one, and its key {@linkplain HeldKey#isDeferred is deferred} until a call fails.
 *
 * <p>Thread ownership: the keyed task.
 */
final class PendingEvents<O> {
  /** A key takes about 400 bytes of the heap, and an event about 250 in the store. */
  private static final int COUNTED_BYTES_PER_KEY = 1024;

  private static final int MIN_REPORTED_DELAY_SECONDS = 5;

  /** A smaller decrease of the input's time is within the resolution of the lag (Q3). */
  private static final long MIN_CORRECTION_NANOS = 250_000_000;

  private final StageNode<O> stage;
  private final @Nullable AsyncMapping<?, O> mapping;
  private final StageOperator<O> operator;
  private final HeldKeyStorage storage;
  private final HeldEventConverter<O> converter;
  private final CallScheduler<O> calls;

  /** The greatest input time that an event has got since the last rollback or correction. */
  private long maxInputNanos = Long.MIN_VALUE;

  /** The least timestamp of the events that have preceded the input's first confirmed time. */
  private long minUndatedMillis = Long.MAX_VALUE;

  /** {@code firstCallListener} gets each key whose first event can be applied. */
  PendingEvents(
      StageNode<O> stage,
      StageOperator<O> operator,
      HeldKeyStorage storage,
      HeldEventConverter<O> converter,
      Consumer<GroupedKey> firstCallListener) {
    this.stage = stage;
    this.operator = operator;
    this.storage = storage;
    this.converter = converter;
    mapping = stage.timerFunction() instanceof AsyncMapping<?, O> function ? function : null;
    calls =
        new CallScheduler<>(
            mapping == null ? AsyncOptions.DEFAULT : mapping.options(),
            this::startAttempt,
            firstCallListener);
  }

  boolean isStageAsync() {
    return mapping != null;
  }

  CallScheduler<O> getCalls() {
    return calls;
  }

  /** Returns what the keys count towards {@code worker.held-events-size}, beside their entries. */
  long countKeyBytes() {
    return isStageAsync() ? (long) COUNTED_BYTES_PER_KEY * storage.getKeyCount() : 0;
  }

  /**
   * Returns why events have been pending for long, or empty text if none has or a later stage is
   * the cause.
   */
  String describeDelay() {
    long maxArrivalMillis =
        operator.getJobTimeMillis() - SECONDS.toMillis(MIN_REPORTED_DELAY_SECONDS);
    return calls
        .findBacklog()
        .filter(_ -> !operator.getCaller().getOutput().isFull())
        .filter(backlog -> backlog.arrivalJobMillis() <= maxArrivalMillis)
        .map(
            backlog ->
                "Events of stage '%s' have awaited their calls for over %d s, and later stages wait for them. %s"
                    .formatted(stage.name(), MIN_REPORTED_DELAY_SECONDS, describeCause(backlog)))
        .orElse("");
  }

  private String describeCause(CallScheduler.Backlog backlog) {
    if (backlog.failure() != null) {
      return "The latest call has failed: " + HeldKey.describeFailure(backlog.failure());
    }
    return backlog.isAtCapacity()
        ? "The capacity of %d calls per worker is in use. Raise it, add workers or speed up the service."
            .formatted(requireNonNull(mapping).options().getCapacity())
        : "The oldest has the key '%.200s', whose calls are slow or too few for its events."
            .formatted(backlog.key().text());
  }

  /** Stores an event that has arrived. {@code header} is that of its key, and may be a new one. */
  void addEvent(GroupedKey key, HeldKey header, HeldItem.Event event, long readUpToMillis) {
    long dueMillis = calls.getInputDueMillis();
    boolean isUndated =
        dueMillis == Long.MIN_VALUE && event.clocks().sourceTime() == Long.MIN_VALUE;
    if (isUndated) {
      // No source has ever confirmed a time, so only timestamps tell the age of a backlog (Q3).
      if (event.timestamp() > 0) {
        minUndatedMillis = Math.min(minUndatedMillis, event.timestamp());
      }
      storage.limitInputTime(header, Math.min(readUpToMillis, minUndatedMillis));
    }
    // An event without an input time leaves that of its key unchanged.
    HeldItem.Event timedEvent = event.withInputTimes(isUndated ? 0 : readUpToMillis, dueMillis);
    storage.getInputTimes().rememberPresentTime();
    maxInputNanos = Math.max(maxInputNanos, storage.getInputTimes().getPresentNanos());
    storage.storeItem(key, header, timedEvent);
    storage.writeHeader(key, header);
    if (header.failureCount == 0 && !calls.tryExtendRequest(key, header.nextSequence)) {
      requestCalls(
          key,
          header,
          header.getEventCount() == 1
              ? timedEvent
              : requireNonNull(storage.readFirstEvent(key, header)));
    }
  }

  /**
   * Follows a decrease of the input's time. A source learns only from a split's first records that
   * it has a backlog, so the events that have arrived since its start are older than they seemed.
   */
  void correctInputTimes() {
    HeldInputTimes times = storage.getInputTimes();
    if (times.getPresentMillis() > 0
        && times.getPresentNanos() < maxInputNanos
        && maxInputNanos - times.getPresentNanos() >= MIN_CORRECTION_NANOS) {
      maxInputNanos = times.getPresentNanos();
      times.rememberPresentTime();
      storage.limitInputTimes(times.getPresentMillis());
    }
  }

  /** Discards all calls, because the store is rolled back or closed. */
  void discardCalls() {
    calls.discardAllCalls();
    minUndatedMillis = Long.MAX_VALUE;
    maxInputNanos = Long.MIN_VALUE;
  }

  /** Requests the calls of a key that a rollback or a handoff has brought, unless it has failed. */
  void restoreKey(GroupedKey key, HeldKey header) {
    if (isStageAsync() && header.failureCount == 0 && header.getEventCount() > 0) {
      requestCalls(key, header, requireNonNull(storage.readFirstEvent(key, header)));
    }
  }

  /**
   * Returns whether the call of the key's {@code firstEvent} has finished, and otherwise requests
   * it. Later stages no longer wait for the key's earlier events.
   */
  boolean pollFirstCall(GroupedKey key, HeldKey header, HeldItem.Event firstEvent) {
    storage.advanceLimits(key, header, firstEvent);
    requestCalls(key, header, firstEvent);
    return calls.findFinishedCall(key) != null;
  }

  private void requestCalls(GroupedKey key, HeldKey header, HeldItem.Event firstEvent) {
    calls.requestCalls(
        key,
        header.firstSequence,
        header.nextSequence,
        new CallScheduler.Arrival(
            firstEvent.sourceTimestamp(),
            firstEvent.clocks().processingTime(),
            firstEvent.clocks().sourceTime()),
        header.failureCount > 0);
  }

  private CallScheduler.Start<O> startAttempt(
      GroupedKey key,
      long sequence,
      boolean isRetry,
      BiConsumer<@Nullable O, @Nullable Throwable> completionListener) {
    HeldItem.Event event = requireNonNull(storage.readEvent(key, sequence));
    byte[] payload;
    try {
      payload =
          event.convertPayload(converter.getInputSchemas().get(converter.findInputIndex(event)));
    } catch (RuntimeException e) {
      return new CallScheduler.Start<>(null, e);
    }
    CallGuard guard = operator.getCaller().getGuard();
    if (isRetry) {
      guard.markNextCallAsRetry();
    }
    CompletionStage<O> result = null;
    Throwable failure = null;
    try {
      guard.beginCall();
      result = invokeFunction(requireNonNull(mapping), payload);
      var _ = result.whenComplete(completionListener);
    } catch (Throwable e) {
      failure = e;
    }
    return new CallScheduler.Start<>(result, guard.endCall(failure));
  }

  @SuppressWarnings("unchecked") // mapAsync has given the function and the input the same type.
  private <I> CompletionStage<O> invokeFunction(AsyncMapping<I, O> typedMapping, byte[] payload)
      throws Exception {
    var event = (I) stage.inputs().getFirst().codec().decode(new ByteReader(payload));
    return requireNonNull(
        typedMapping.function().startCall(event),
        "The function returned null, expected a CompletionStage");
  }
}
