package io.keyflow.query.execution;

import static io.keyflow.query.execution.ReadLimits.MAX_MEDIUM_READ_BYTES;
import static io.keyflow.query.execution.ReadLimits.MAX_SMALL_READ_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.query.execution.ViewProblems.Severity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads that would delay an event loop. There is a lane for each slow view, one for medium
 * reads and one for large reads. A read that exceeds its lane's size limit starts again in the
 * next.
 *
 * <p>A thread cannot be stopped, so a read that takes long becomes <em>stalled</em>: it no longer
 * counts against its lane's concurrency, and no other read of its view and key starts until it
 * returns. At its timeout it is interrupted, and its query and those later ones fail.
 *
 * <p>A connection submits one read at a time and a queued read expires, which bounds the queues.
 * Thread-safe.
 */
public final class ReadPool implements AutoCloseable {
  /** No read of a view starts while this many are stalled. */
  static final int MAX_STALLED_COUNT_PER_VIEW = 8;

  private static final long EVENT_LOOP_STALL_NANOS = MILLISECONDS.toNanos(30);
  private static final long LANE_STALL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MIN_REPORTED_COST_NANOS = MILLISECONDS.toNanos(250);
  private static final int LARGE_READ_TIMEOUT_FACTOR = 10;
  private static final long SHUTDOWN_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record Reservation(long sizeBytes, long startNanos, CompletableFuture<Boolean> result) {}

  private final ReadLimits limits;
  private final SlowViewDetector detector;
  private final QueryMetrics metrics;
  private final ViewProblems problems;
  private final WaitBudget waitBudget;
  private final EnvelopeArrays envelopeArrays;
  private final IntFunction<QueryExecutor> executorFactory;

  /** The lanes of the views in their order, then the medium and the large lane. */
  private final List<ReadLane> lanes = new CopyOnWriteArrayList<>();

  private final ReadLane mediumLane;
  private final ReadLane largeLane;
  private final List<PooledRead> runningReads = new ArrayList<>();
  private final Queue<Reservation> queuedReservations = new ArrayDeque<>();
  private Runnable submissionListener = () -> {};
  private long smallReplyBytes;
  private boolean isClosed;

  /**
   * Creates a pool without threads.
   *
   * @param executorFactory called on a thread of a lane, with the lane's size limit
   */
  public ReadPool(
      ReadLimits limits,
      SlowViewDetector detector,
      QueryMetrics metrics,
      IntFunction<QueryExecutor> executorFactory) {
    this.limits = limits;
    this.detector = detector;
    this.metrics = metrics;
    this.executorFactory = executorFactory;
    problems = new ViewProblems(detector.getCatalog());
    waitBudget = new WaitBudget(limits.maxReplyBytes());
    envelopeArrays = new EnvelopeArrays(limits.maxReplyBytes() / 2);
    long mediumReplyBytes = limits.maxReplyBytes() / 4;
    mediumLane =
        new ReadLane(createLimits(MAX_MEDIUM_READ_BYTES, mediumReplyBytes), executorFactory);
    // A stalled large read keeps its memory, so only one is replaced, and only after its timeout.
    long timeoutNanos = LARGE_READ_TIMEOUT_FACTOR * limits.viewTimeout().toNanos();
    largeLane =
        new ReadLane(
            new ReadLane.Limits(
                limits.maxReadBytes(),
                limits.maxReplyBytes() - mediumReplyBytes,
                /* maxActiveCount= */ 1,
                /* maxRunningCount= */ 2,
                /* stallNanos= */ timeoutNanos,
                timeoutNanos),
            executorFactory);
    lanes.addAll(List.of(mediumLane, largeLane));
  }

  /** Sets what runs, with this object's lock held, for each read that is submitted. */
  synchronized void setSubmissionListener(Runnable listener) {
    submissionListener = listener;
  }

  /** Returns whether {@link #checkReads} has anything to do. */
  synchronized boolean hasReads() {
    return !runningReads.isEmpty()
        || envelopeArrays.hasFreeArrays()
        || !queuedReservations.isEmpty()
        || lanes.stream().anyMatch(lane -> !lane.queue.isEmpty());
  }

  ReadLimits getLimits() {
    return limits;
  }

  QueryMetrics getMetrics() {
    return metrics;
  }

  WaitBudget getWaitBudget() {
    return waitBudget;
  }

  /**
   * Queues a read that has exceeded the size limit of an event loop, or whose view or key is slow.
   */
  synchronized PooledRead submitRead(Query query, boolean isOversized, long waitStartNanos) {
    return enqueueRead(
        isOversized
            ? new PooledRead(query, mediumLane, System.nanoTime())
            : new PooledRead(query, getViewLane(query), waitStartNanos));
  }

  /** A view gets its lane with its first slow read, because a deployment can add views. */
  private ReadLane getViewLane(Query query) {
    while (lanes.indexOf(mediumLane) <= query.getViewIndex()) {
      lanes.add(
          lanes.indexOf(mediumLane),
          new ReadLane(createLimits(MAX_SMALL_READ_BYTES, Long.MAX_VALUE), executorFactory));
    }
    return lanes.get(query.getViewIndex());
  }

  /** Samples an event loop's read, and takes it over if it is stalled. Otherwise returns null. */
  @Nullable PooledRead adoptIfStalled(ReadMonitor monitor) {
    if (monitor.isAbandoned() || monitor.sampleCostNanos() < EVENT_LOOP_STALL_NANOS) {
      return null;
    }
    synchronized (this) {
      if (!monitor.tryAbandonRead()) {
        return null;
      }
      Query query = monitor.getQuery();
      var read = new PooledRead(query, getViewLane(query), System.nanoTime());
      read.monitor = monitor;
      addRunningRead(read);
      markStalled(read);
      detector.addCost(query.getViewIndex(), SlowViewDetector.MAX_COST_PER_READ_NANOS);
      return read;
    }
  }

  /** Delivers the result of the read that the calling thread has run with {@code executor}. */
  void finishRead(QueryExecutor executor) {
    DeferredResult result =
        executor.hasExceededSize()
            ? null
            : DeferredResult.copyFrom(executor, envelopeArrays::acquireArray);
    synchronized (this) {
      PooledRead read =
          runningReads.stream()
              .filter(running -> executor.getMonitor().equals(running.monitor))
              .findFirst()
              .orElseThrow();
      removeRunningRead(read);
      if (!read.isTimedOut) {
        if (result == null) {
          retryInLargerLane(read);
        } else {
          read.unsentReplyBytes = result.getEnvelopeLength();
          read.lane.unsentReplyBytes += read.unsentReplyBytes;
          completeRead(read, result);
        }
      }
      lanes.forEach(this::startReads);
    }
  }

  /**
   * Reserves memory for a reply that an event loop assembles, until {@link #releaseReplyBytes}. The
   * result is false if other unsent replies fill the large lane's limit for the maximum queue
   * delay. A quarter of that limit is granted in any case, because slow readers of large values can
   * fill it indefinitely. The caller withdraws by completing it with false.
   */
  public synchronized CompletableFuture<Boolean> reserveReplyBytes(long sizeBytes) {
    var reservation = new Reservation(sizeBytes, System.nanoTime(), new CompletableFuture<>());
    queuedReservations.add(reservation);
    completeReservations();
    if (!queuedReservations.isEmpty()) {
      submissionListener.run();
    }
    return reservation.result;
  }

  /** Releases all or a part of a reservation. */
  public synchronized void releaseReplyBytes(long sizeBytes) {
    largeLane.reservedReplyBytes -= sizeBytes;
    startReads(largeLane);
    completeReservations();
  }

  /**
   * Reserves memory for a small assembled reply, until {@link #releaseSmallReplyBytes}. These have
   * a limit of their own, so that slow readers of larger replies do not delay them.
   */
  public synchronized boolean tryReserveSmallReplyBytes(long sizeBytes) {
    boolean isGranted = smallReplyBytes + sizeBytes <= limits.maxReplyBytes() / 8;
    smallReplyBytes += isGranted ? sizeBytes : 0;
    return isGranted;
  }

  public synchronized void releaseSmallReplyBytes(long sizeBytes) {
    smallReplyBytes -= sizeBytes;
  }

  /** Records that the reply to {@code read} was sent or discarded. */
  synchronized void releaseReply(PooledRead read) {
    if (read.unsentReplyBytes > 0) {
      envelopeArrays.releaseArray(read.result.resultNow().getEnvelopeArray());
      submissionListener.run();
    }
    read.lane.unsentReplyBytes -= read.unsentReplyBytes;
    read.unsentReplyBytes = 0;
    startReads(read.lane);
  }

  /**
   * Applies the timeouts. While the pool has reads, the watchdog calls it every {@link
   * ReadMonitor#SAMPLE_INTERVAL_NANOS}.
   */
  synchronized void checkReads() {
    runningReads.forEach(this::checkRunningRead);
    long nowNanos = System.nanoTime();
    envelopeArrays.dropIdleArrays(nowNanos);
    for (ReadLane lane : lanes) {
      lane.queue.removeIf(read -> failIfBlocked(read) || refuseIfExpired(read, nowNanos));
      startReads(lane);
    }
    completeReservations();
  }

  List<String> listProblems() {
    return problems.listProblems();
  }

  /** Discards the queued reads, interrupts the running ones and waits for them for a short time. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    lanes.forEach(lane -> lane.threads.shutdownNow());
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT_NANOS;
    try {
      for (ReadLane lane : lanes) {
        var _ = lane.threads.awaitTermination(deadlineNanos - System.nanoTime(), NANOSECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private ReadLane.Limits createLimits(int maxReadBytes, long maxReplyBytes) {
    return new ReadLane.Limits(
        maxReadBytes,
        maxReplyBytes,
        limits.threadCount(),
        /* maxRunningCount= */ Integer.MAX_VALUE,
        LANE_STALL_NANOS,
        limits.viewTimeout().toNanos());
  }

  private void completeReservations() {
    while (!queuedReservations.isEmpty()) {
      Reservation next = queuedReservations.element();
      boolean isGranted =
          largeLane.hasReplyCapacity()
              || largeLane.reservedReplyBytes + next.sizeBytes
                  <= largeLane.limits.maxReplyBytes() / 4;
      if (!isGranted && System.nanoTime() - next.startNanos <= limits.maxQueueDelay().toNanos()) {
        return;
      }
      queuedReservations.remove();
      if (next.result.complete(isGranted) && isGranted) {
        largeLane.reservedReplyBytes += next.sizeBytes;
      }
    }
  }

  private PooledRead enqueueRead(PooledRead read) {
    submissionListener.run();
    if (!failIfBlocked(read)) {
      read.lane.queue.add(read);
      startReads(read.lane);
    }
    return read;
  }

  private void retryInLargerLane(PooledRead read) {
    if (read.lane.limits.maxReadBytes() >= limits.maxReadBytes()) {
      failRead(
          read,
          Outcome.FAILED,
          ("exceeds query.max-read-size (%d bytes) of state or JSON. Use a view that reads less, or"
                  + " raise that limit and the heap.")
              .formatted(limits.maxReadBytes()));
    } else {
      read.lane = read.lane.equals(mediumLane) ? largeLane : mediumLane;
      read.waitStartNanos = System.nanoTime();
      enqueueRead(read);
    }
  }

  private void startReads(ReadLane lane) {
    Iterator<PooledRead> queue = lane.queue.iterator();
    while (!isClosed && lane.hasCapacity() && queue.hasNext()) {
      PooledRead read = queue.next();
      if ((read.query.hasReplyReservation() || lane.hasReplyCapacity())
          && !isBlocked(read, /* requiresTimeout= */ false)) {
        queue.remove();
        addRunningRead(read);
        lane.startTask(executor -> runRead(read, executor));
      }
    }
  }

  private void runRead(PooledRead read, QueryExecutor executor) {
    synchronized (this) {
      read.monitor = executor.getMonitor();
    }
    executor.updateClock();
    var _ = executor.readValue(read.query);
    finishRead(executor);
  }

  private void addRunningRead(PooledRead read) {
    runningReads.add(read);
    read.lane.runningCount++;
  }

  private void removeRunningRead(PooledRead read) {
    runningReads.remove(read);
    read.lane.runningCount--;
    read.lane.stalledCount -= read.isStalled ? 1 : 0;
    read.isStalled = false;
    read.monitor = null;
  }

  private void markStalled(PooledRead read) {
    read.lane.stalledCount += read.isStalled ? 0 : 1;
    read.isStalled = true;
    detector.markSlowKey(read.query);
  }

  private void checkRunningRead(PooledRead read) {
    ReadMonitor monitor = read.monitor;
    if (monitor == null) {
      return;
    }
    long costNanos = monitor.sampleCostNanos();
    if (read.isStalled || costNanos >= read.lane.limits.stallNanos()) {
      markStalled(read);
    }
    if (hasTooManyStalledReads(read, /* requiresTimeout= */ false)) {
      // Keeps the view off the event loops, where its reads would start regardless of the limit.
      detector.addCost(read.query.getViewIndex(), SlowViewDetector.MAX_COST_PER_READ_NANOS);
    }
    // A wait for the writer occupies a thread too, but is no fault of the view.
    long viewCostNanos = costNanos - monitor.getWriterWaitNanos();
    read.isDelayedByWriter = monitor.getWriterWaitNanos() > viewCostNanos;
    long timeoutNanos = read.lane.limits.timeoutNanos();
    if (viewCostNanos >= timeoutNanos && !read.isTimedOut) {
      read.isTimedOut = true;
      markStalled(read);
      failRead(
          read,
          Outcome.FAILED,
          "did not return within %d ms (query.view-timeout)."
              .formatted(NANOSECONDS.toMillis(timeoutNanos)));
      monitor.interruptThread();
    }
    if (read.isTimedOut) {
      problems.recordProblem(
          read.query,
          Severity.TIMED_OUT,
          "has exceeded query.view-timeout. It holds a thread until it returns or the worker"
              + " restarts. Fix the view function.");
    } else if (viewCostNanos >= MIN_REPORTED_COST_NANOS) {
      problems.recordProblem(
          read.query,
          Severity.DELAYED,
          "took over %d ms.".formatted(NANOSECONDS.toMillis(MIN_REPORTED_COST_NANOS)));
    }
  }

  private boolean isBlocked(PooledRead read, boolean requiresTimeout) {
    for (PooledRead other : runningReads) {
      if ((requiresTimeout ? other.isTimedOut : other.isStalled) && other.hasSameTarget(read)) {
        return true;
      }
    }
    return hasTooManyStalledReads(read, requiresTimeout);
  }

  private boolean hasTooManyStalledReads(PooledRead read, boolean requiresTimeout) {
    int count = 0;
    for (PooledRead other : runningReads) {
      if ((requiresTimeout ? other.isTimedOut : other.isStalled) && other.hasSameView(read)) {
        count++;
      }
    }
    return count >= MAX_STALLED_COUNT_PER_VIEW;
  }

  private boolean failIfBlocked(PooledRead read) {
    if (!isBlocked(read, /* requiresTimeout= */ true)) {
      return false;
    }
    failRead(
        read,
        Outcome.FAILED,
        "was not started, because %s exceeded query.view-timeout and not returned."
            .formatted(
                hasTooManyStalledReads(read, /* requiresTimeout= */ true)
                    ? MAX_STALLED_COUNT_PER_VIEW + " reads of this view have"
                    : "an earlier read of this key has"));
    return true;
  }

  private boolean refuseIfExpired(PooledRead read, long nowNanos) {
    if (nowNanos - read.waitStartNanos <= limits.maxQueueDelay().toNanos()) {
      return false;
    }
    if (runningReads.stream()
        .anyMatch(other -> other.isDelayedByWriter && other.hasSameView(read))) {
      String cause = "waited longer than query.max-queue-delay for a write. Retry with backoff.";
      completeRead(
          read,
          DeferredResult.ofError(Outcome.OVERLOADED, problems.describeProblem(read.query, cause)));
      return true;
    }
    failRead(
        read,
        Outcome.OVERLOADED,
        "waited longer than query.max-queue-delay %s. Retry with backoff."
            .formatted(
                read.lane.hasReplyCapacity()
                    ? "behind slow or large reads"
                    : "for unsent replies to fall below query.max-buffered-size"));
    return true;
  }

  private void failRead(PooledRead read, Outcome outcome, String cause) {
    problems.recordProblem(read.query, Severity.REFUSED, cause);
    completeRead(
        read, DeferredResult.ofError(outcome, problems.describeProblem(read.query, cause)));
  }

  private void completeRead(PooledRead read, DeferredResult result) {
    if (result.getWait() == null) {
      metrics.countQuery(result.getOutcome());
    }
    read.result.complete(result);
  }
}
