package io.keyflow.tests.simulation.workload;

import io.keyflow.api.AsyncOptions;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

/**
 * The service of the job's {@code mapAsync} stage. It replies with each request's event, after a
 * random delay, and sometimes fails, replies after the timeout or never replies.
 */
public final class CallService {
  private static final int MAX_RETRY_COUNT = 2;

  /** Three tasks of a worker have a capacity of 4 each, which a replay exhausts. */
  static final AsyncOptions OPTIONS =
      AsyncOptions.DEFAULT
          .withCapacity(12)
          .withTimeout(Duration.ofMillis(600))
          .withRetries(MAX_RETRY_COUNT, Duration.ofMillis(20));

  private record Request(long incarnation, InputEvent event) {}

  private final EventQueue events;
  private final FaultPeriod outage;
  private final FaultPeriod silence;
  private final FaultPeriod blocking;
  private final Map<Request, Integer> attemptCounts = new HashMap<>();
  private final Set<String> possiblyHeldKeys = new HashSet<>();
  private Consumer<InputEvent> lastAttemptListener = _ -> {};
  private double faultProbability;
  private long maxDelayMillis = 80;
  private long callCount;
  private Duration nextBlockingDuration = Duration.ZERO;

  CallService(EventQueue events) {
    this.events = events;
    outage = new FaultPeriod(events);
    silence = new FaultPeriod(events);
    blocking = new FaultPeriod(events);
  }

  /** While it is active, every call fails. */
  public FaultPeriod getOutage() {
    return outage;
  }

  /** While it is active, no call gets a reply. */
  public FaultPeriod getSilence() {
    return silence;
  }

  /** Makes the next call block its thread for {@code duration}, whatever interrupts it. */
  public void blockNextCall(Duration duration) {
    nextBlockingDuration = duration;
  }

  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  public void setMaxDelay(Duration delay) {
    maxDelayMillis = delay.toMillis();
  }

  /** {@code listener} gets each event whose key is held if the starting attempt fails. */
  public void setLastAttemptListener(Consumer<InputEvent> listener) {
    lastAttemptListener = listener;
  }

  /** Returns the number of calls beyond the first of each event. */
  public long countRepeatedCalls() {
    return callCount - attemptCounts.keySet().stream().map(Request::event).distinct().count();
  }

  /** Returns whether one worker has made two calls for an event. */
  public boolean hasWorkerRepeatedCall() {
    return callCount > attemptCounts.size();
  }

  /** Returns whether a worker has ever used up the retries for an event of {@code key}. */
  public boolean mayHoldKey(String key) {
    return possiblyHeldKeys.contains(key);
  }

  /** Starts a call of worker {@code incarnation}, whose result is {@code reply}. */
  public CompletionStage<OutputEvent> startCall(long incarnation, OutputEvent reply) {
    callCount++;
    InputEvent event = reply.event();
    if (attemptCounts.merge(new Request(incarnation, event), 1, Integer::sum) > MAX_RETRY_COUNT) {
      recordLastAttempt(event);
    }
    var result = new CompletableFuture<OutputEvent>();
    if (nextBlockingDuration.isPositive()) {
      recordLastAttempt(event);
      blocking.activateFor(nextBlockingDuration);
      nextBlockingDuration = Duration.ZERO;
      blocking.suspendCaller();
    }
    if (silence.isActive()) {
      return result;
    }
    Duration delay = events.drawMillis(1, maxDelayMillis);
    if (outage.isActive() || events.drawBoolean(faultProbability)) {
      events.schedule(
          delay, () -> result.completeExceptionally(new IOException("Injected fault of a call")));
    } else if (events.drawBoolean(faultProbability)) {
      events.schedule(OPTIONS.getTimeout().plus(delay), () -> result.complete(reply));
    } else if (!events.drawBoolean(faultProbability / 2)) {
      events.schedule(delay, () -> result.complete(reply));
    }
    // A minimal stage cannot be cancelled, so its reply also reaches a later attempt or job.
    return events.drawBoolean(0.5) ? result : result.minimalCompletionStage();
  }

  private void recordLastAttempt(InputEvent event) {
    possiblyHeldKeys.add(event.key());
    lastAttemptListener.accept(event);
  }
}
