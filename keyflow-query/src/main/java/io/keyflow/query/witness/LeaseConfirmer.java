package io.keyflow.query.witness;

import io.keyflow.query.backend.LeaseTerm;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.runtime.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Confirms, without trusting the local clock, that the worker's lease was unexpired at some instant
 * after a query began (L11). Any of three proofs suffices:
 *
 * <ul>
 *   <li>the reading of a client's clock that the query carries;
 *   <li>a reading of another node's clock, requested after the query arrived;
 *   <li>a lease whose heartbeats were sent after the query arrived.
 * </ul>
 *
 * <p>All queries of one iteration of the event loop share a request. It goes to the witness that
 * last replied first, and to all witnesses if that one is late.
 *
 * <p>Thread ownership: one event loop.
 */
public final class LeaseConfirmer {
  /** Receives the result of {@link #confirmLease} on the event loop. */
  public interface Listener {
    void onResult(boolean isConfirmed);
  }

  private enum Result {
    WITNESS,
    HEARTBEAT,
    COLOCATED,
    REFUSED
  }

  /** A reply to the request {@code sequence}, or to a later one, was read after the arrival. */
  private record Waiter(long sequence, long arrivalNanos, Listener listener) {}

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The drift allowance of a base of this age takes 50 ms of the lease. */
  private static final Duration BASE_INTERVAL = Duration.ofSeconds(5);

  private final WitnessedLease lease;
  private final Scheduler scheduler;
  private final WitnessSelector selector;
  private final Map<Result, Counter> counters = new EnumMap<>(Result.class);
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable WitnessNode preferredWitness;
  private Scheduler.@Nullable Cancellable retryTimer;
  private long sentSequence = WitnessSelector.BASE_SEQUENCE;
  private long tableEpoch = -1;
  private boolean hasUnsentRequest;

  /**
   * Creates a confirmer that starts to read other nodes' clocks.
   *
   * @param localAddress the worker's advertised RESP address
   */
  public LeaseConfirmer(
      WitnessedLease lease,
      Endpoint localAddress,
      long localBootId,
      WitnessTransport transport,
      Scheduler scheduler,
      MeterRegistry registry) {
    this.lease = lease;
    this.scheduler = scheduler;
    for (Result result : Result.values()) {
      counters.put(
          result,
          Counter.builder("keyflow.query.lease.confirmations")
              .description("Batches of a connection's queries that waited for a witness")
              .tag("result", result.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
    selector =
        new WitnessSelector(localAddress, localBootId, lease, transport, this::applyNodeReading);
    selector.requestBaseReadings();
    scheduler.scheduleRepeatedly(BASE_INTERVAL, this::refreshWitnesses);
  }

  /** Selects witnesses among the workers of {@code table}, if its epoch is new. */
  public void applyTable(@Nullable LocationTable table) {
    if (table != null && table.getEpoch() != tableEpoch) {
      tableEpoch = table.getEpoch();
      selector.applyTable(table);
      refreshWitnesses();
    }
  }

  /** Returns false if this worker may trust its own clock. */
  public boolean needsWitness() {
    return selector.needsWitness();
  }

  /**
   * Tells {@code listener} later whether the lease was unexpired at some instant after this call.
   * The caller must call {@link #flushRequest} after the last call of a batch.
   */
  public void confirmLease(Listener listener) {
    waiters.add(new Waiter(sentSequence + 1, lease.clock().getElapsedNanos(), listener));
    hasUnsentRequest = true;
  }

  /** Sends one request for all calls of {@link #confirmLease} since the previous request. */
  public void flushRequest() {
    if (hasUnsentRequest) {
      sendRequest();
      updateRetryTimer();
    }
  }

  boolean isHeldByLocalClock() {
    return lease.clock().getElapsedNanos() < lease.term().get().deadlineNanos();
  }

  boolean isWitness(long bootId, boolean hasOtherAddress) {
    return selector.needsWitness() && selector.isIndependent(bootId, hasOtherAddress);
  }

  /** See {@link WitnessClock#applyReading}. */
  boolean applyReading(WitnessClock clock, long readingNanos) {
    return clock.applyReading(readingNanos, lease.clock().getElapsedNanos(), lease.term().get());
  }

  /** The next request goes to all witnesses, which finds the fastest again. */
  private void refreshWitnesses() {
    preferredWitness = null;
    selector.requestBaseReadings();
  }

  private void sendRequest() {
    hasUnsentRequest = false;
    sentSequence++;
    if (preferredWitness != null) {
      preferredWitness.getLink().sendRequest(sentSequence);
    } else {
      selector.listWitnesses().forEach(node -> node.getLink().sendRequest(sentSequence));
    }
  }

  private void applyNodeReading(WitnessNode node, long sequence, long readingNanos) {
    boolean isUnexpired = applyReading(node.getClock(), readingNanos);
    if (!selector.needsWitness()) {
      completeWaiters(_ -> true, Result.COLOCATED);
    } else if (!selector.isIndependent(node)) {
      selector.excludeNode(node);
    } else if (isUnexpired && !waiters.isEmpty() && waiters.element().sequence <= sequence) {
      preferredWitness = node;
      completeWaiters(waiter -> waiter.sequence <= sequence, Result.WITNESS);
    }
    updateRetryTimer();
  }

  private void checkWaiters() {
    retryTimer = null;
    LeaseTerm term = lease.term().get();
    long nowNanos = lease.clock().getElapsedNanos();
    completeWaiters(waiter -> waiter.arrivalNanos < term.requestNanos(), Result.HEARTBEAT);
    completeWaiters(
        waiter ->
            nowNanos >= term.deadlineNanos() || nowNanos - waiter.arrivalNanos >= TIMEOUT_NANOS,
        Result.REFUSED);
    if (!waiters.isEmpty()
        && nowNanos - waiters.element().arrivalNanos >= RETRY_INTERVAL.toNanos()) {
      lease.grantRequester().run();
      preferredWitness = null;
      sendRequest();
    }
    updateRetryTimer();
  }

  /** Completes the oldest waiters that match, but none that a listener adds meanwhile. */
  private void completeWaiters(Predicate<Waiter> condition, Result result) {
    Counter counter = Objects.requireNonNull(counters.get(result));
    for (int count = waiters.size(); count > 0 && condition.test(waiters.element()); count--) {
      counter.increment();
      waiters.remove().listener.onResult(result != Result.REFUSED);
    }
  }

  /** The timer runs only while queries wait, so a timely reply costs no further wake-up. */
  private void updateRetryTimer() {
    if (retryTimer == null && !waiters.isEmpty()) {
      retryTimer = scheduler.schedule(RETRY_INTERVAL, this::checkWaiters);
    } else if (retryTimer != null && waiters.isEmpty()) {
      retryTimer.cancel();
      retryTimer = null;
    }
  }
}
