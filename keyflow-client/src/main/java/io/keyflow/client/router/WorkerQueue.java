package io.keyflow.client.router;

import io.keyflow.client.router.PendingQuery.KeyRead;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client's unanswered reads for one worker.
 *
 * <p>A refusal or a connection failure suspends the queue. It then repeats no read, and holds one
 * status watch until the worker reports that it is ready in the attempt of the client's table. A
 * recovering worker answers for some keys (R4), so it still gets new reads until it has refused
 * many in succession. A recovery therefore adds a few messages per worker, however many reads wait.
 *
 * <p>A worker answers in order, so a backlog that outlasts the timeout would make every later read
 * expire too. Once a read has expired in flight, the queue therefore sends few at a time, the
 * newest first, and one more for each timely answer.
 *
 * <p>A read that waits on the worker, or that the worker has refused alone and that waits for its
 * retry, is <em>detached</em>: it delays no other read, and does not count as in flight.
 */
final class WorkerQueue {
  /** Bounds how long a large batch delays other reads on a shared connection. */
  private static final int MAX_IN_FLIGHT_COUNT = 1_024;

  private static final int MIN_IN_FLIGHT_LIMIT = 32;

  /** No read is sent beyond this, so that a large batch does not flood the worker. */
  private static final int MAX_DETACHED_COUNT = 8_192;

  private static final long PENDING_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A worker replies to a waiting read within seconds, so a longer silence is a stall. */
  private static final int MAX_SILENT_CHECK_COUNT = 20;

  private static final int MAX_SUCCESSIVE_REFUSAL_COUNT = 32;
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  static {
    // Loads the only class that a recovery uses first, while its jar is in the page cache.
    Objects.requireNonNull(ReadinessWatch.class);
  }

  private final Endpoint address;
  private final QueryRouter router;
  private final RouterEnvironment environment;
  private final Backoff backoff;
  private final Deque<KeyRead> waiting = new ArrayDeque<>(1);
  private final Queue<KeyRead> suspended = new ArrayDeque<>(0);
  private final Set<Request> inFlight = new LinkedHashSet<>(2);
  private final Set<Request> detached = new LinkedHashSet<>(0);

  /** Not null while the queue is suspended. */
  private @Nullable ReadinessWatch watch;

  /** How many more reads the worker may refuse while the queue is suspended. */
  private int remainingRefusalCount = MAX_SUCCESSIVE_REFUSAL_COUNT;

  private int inFlightLimit = MAX_IN_FLIGHT_COUNT;

  /** Reads of ended queries that the worker has yet to reply to. */
  private int abandonedCount;

  private boolean progressedSinceCheck = true;
  private int silentCheckCount;
  private String delayCause = "has not replied";

  WorkerQueue(Endpoint address, QueryRouter router, RouterEnvironment environment) {
    this.address = address;
    this.router = router;
    this.environment = environment;
    this.backoff = new Backoff(MAX_BACKOFF_NANOS, environment.random());
  }

  void addRead(KeyRead read) {
    progressedSinceCheck |= !hasOrderedReads();
    waiting.add(read);
    sendWaitingReads();
  }

  /** Adds a read that the worker would refuse until it is ready. */
  void addSuspendedRead(KeyRead read) {
    progressedSinceCheck |= !hasOrderedReads();
    suspended.add(read);
    if (watch == null) {
      startWatch();
    }
  }

  boolean isEmpty() {
    return !hasOrderedReads() && detached.isEmpty();
  }

  private boolean hasOrderedReads() {
    return !waiting.isEmpty() || !suspended.isEmpty() || !inFlight.isEmpty();
  }

  /** Returns whether reads have waited without any answer since the previous call. */
  boolean checkStalled() {
    silentCheckCount = progressedSinceCheck ? 0 : silentCheckCount + 1;
    boolean stalled =
        !progressedSinceCheck
            && (hasOrderedReads()
                || (!detached.isEmpty() && silentCheckCount % MAX_SILENT_CHECK_COUNT == 0));
    progressedSinceCheck = false;
    return stalled;
  }

  String describeDelay(KeyRead read) {
    String cause = watch == null ? read.getPendingCause() : null;
    return "worker " + address + " " + Objects.requireNonNullElse(cause, delayCause);
  }

  /** Removes and returns the matching reads. Replies to those in flight are ignored. */
  List<KeyRead> removeReads(Predicate<KeyRead> condition) {
    List<KeyRead> removed = new ArrayList<>();
    inFlight.removeIf(
        request -> {
          if (!condition.test(request.read)) {
            return false;
          }
          if (request.read.isAbandoned()) {
            request.isAbandoned = true;
            abandonedCount++;
            inFlightLimit = MIN_IN_FLIGHT_LIMIT;
          }
          return removed.add(request.read);
        });
    detached.removeIf(request -> condition.test(request.read) && removed.add(request.read));
    suspended.removeIf(read -> condition.test(read) && removed.add(read));
    waiting.removeIf(read -> condition.test(read) && removed.add(read));
    sendWaitingReads();
    return removed;
  }

  /** Checks a suspended worker again at once, because its status may match the new table. */
  void onTableChanged() {
    if (watch != null) {
      backoff.reset();
      startWatch();
    }
  }

  void cancelWatch() {
    if (watch != null) {
      watch.pendingStep.cancel();
      watch = null;
    }
  }

  private void sendWaitingReads() {
    while (watch == null
        ? (inFlight.isEmpty() || inFlight.size() + abandonedCount < inFlightLimit)
            && detached.size() < MAX_DETACHED_COUNT
        : inFlight.size() < remainingRefusalCount) {
      KeyRead read = watch == null && !suspended.isEmpty() ? suspended.remove() : pollWaitingRead();
      if (read == null) {
        return;
      }
      if (!read.isAbandoned()) {
        var request = new Request(read);
        inFlight.add(request);
        environment
            .transport()
            .readKey(
                address,
                router.getTable().getClusterId(),
                read.getQuery().getViewName(),
                read.getKey(),
                request);
      }
    }
  }

  private @Nullable KeyRead pollWaitingRead() {
    return inFlightLimit < MAX_IN_FLIGHT_COUNT ? waiting.pollLast() : waiting.pollFirst();
  }

  private void suspendWith(KeyRead read, String cause, boolean mayAnswerOtherKeys) {
    suspended.add(read);
    remainingRefusalCount = mayAnswerOtherKeys ? Math.max(0, remainingRefusalCount - 1) : 0;
    delayCause = cause;
    if (watch == null) {
      startWatch();
    }
  }

  private void startWatch() {
    cancelWatch();
    var newWatch = new ReadinessWatch();
    newWatch.pendingStep =
        environment.timers().schedule(backoff.takeDelayNanos(), newWatch::subscribe);
    watch = newWatch;
  }

  private static String describeStatus(NodeStatus status) {
    return "reported the status " + status;
  }

  private final class Request implements QueryTransport.ReadListener {
    private final KeyRead read;
    private boolean isAbandoned;

    Request(KeyRead read) {
      this.read = read;
    }

    /** Ends the request, and returns whether its reply is still needed. */
    private boolean endRequest() {
      if (isAbandoned) {
        isAbandoned = false;
        abandonedCount--;
        sendWaitingReads();
      }
      return inFlight.remove(this) || detached.remove(this);
    }

    @Override
    public void onWaiting() {
      if (read.getPendingCause() == null) {
        read.setPendingCause("waits for an input position, a saved checkpoint or a key on disk");
      }
      detachRequest();
    }

    @Override
    public void onPending(String cause) {
      read.setPendingCause("replied: " + cause);
      if (detachRequest()) {
        environment.timers().schedule(PENDING_RETRY_NANOS, this::retryRead);
      }
    }

    private boolean detachRequest() {
      if (!endRequest()) {
        return false;
      }
      detached.add(this);
      progressedSinceCheck = true;
      sendWaitingReads();
      return true;
    }

    private void retryRead() {
      if (detached.remove(this)) {
        addRead(read);
      }
    }

    @Override
    public void onAnswer(Envelope envelope) {
      if (!endRequest()) {
        return;
      }
      if (envelope.getAttempt() < router.getHighestAttempt()) {
        suspendWith(read, "answered from the superseded attempt " + envelope.getAttempt(), false);
        return;
      }
      if (inFlightLimit < MAX_IN_FLIGHT_COUNT && !read.isAbandoned()) {
        inFlightLimit++;
      }
      progressedSinceCheck = true;
      remainingRefusalCount = MAX_SUCCESSIVE_REFUSAL_COUNT;
      backoff.reset();
      sendWaitingReads();
      router.onAnswer(address, read, envelope);
    }

    @Override
    public void onRefusal(NodeStatus status) {
      if (endRequest()) {
        suspendWith(read, describeStatus(status), status.state() == NodeStatus.State.RECOVERING);
      }
      router.onWorkerStatus(address, status);
    }

    @Override
    public void onFailure(String cause, boolean retryable) {
      if (!endRequest()) {
        return;
      }
      if (retryable) {
        suspendWith(read, "is unavailable: " + cause, false);
        router.onWorkerUnreachable(address);
      } else {
        // A node with another certificate authority or token may have taken the address.
        router.onWorkerUnreachable(address);
        router.rejectQuery(read.getQuery(), cause);
        sendWaitingReads();
      }
    }
  }

  private final class ReadinessWatch implements QueryTransport.StatusListener {
    /** The backoff timer, then the subscription. */
    private Cancellable pendingStep = Cancellable.NONE;

    void subscribe() {
      pendingStep = environment.transport().watchStatus(address, this);
    }

    @Override
    public void onStatus(NodeStatus status) {
      if (!isActive()) {
        return;
      }
      LocationTable table = router.getTable();
      delayCause = describeStatus(status);
      if (status.equals(
          new NodeStatus(NodeStatus.State.READY, table.getEpoch(), table.getClusterId()))) {
        cancelWatch();
        sendWaitingReads();
      }
      router.onWorkerStatus(address, status);
    }

    @Override
    public void onStatusChanged(NodeStatus status) {
      onStatus(status);
      if (isActive()) {
        subscribe();
      }
    }

    @Override
    public void onFailure(String cause, boolean retryable) {
      if (isActive()) {
        delayCause = "is unavailable: " + cause;
        startWatch();
      }
    }

    private boolean isActive() {
      return equals(watch);
    }
  }
}
