package io.keyflow.worker.task.keyed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.StoredRecord;
import io.keyflow.worker.segment.SegmentStore;
import io.keyflow.worker.shuffle.ChannelReader;
import io.keyflow.worker.shuffle.RecordBatch;
import io.keyflow.worker.shuffle.StreamElement;
import io.keyflow.worker.task.OutputQuota;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Makes cold keys hot for one keyed task and epoch (K11). While the operator waits for one key,
 * this also requests those of the queued records and of the due timers, so their reads overlap.
 *
 * <p>Invariant: records wait compressed. For each key that the operator has awaited, about {@link
 * #MAX_AHEAD_CONTENT_BYTES} of others become hot, and none does while offloads are behind.
 *
 * <p>Thread ownership: the keyed task's thread. No method blocks.
 */
final class ColdKeyLoader {
  /** Bounds the look-ahead. The key that the operator waits for is requested in any case. */
  private static final int MAX_REQUEST_COUNT = 256;

  private static final long MAX_REQUEST_BYTES = 8 << 20;

  /** Keys that are loaded further ahead could be offloaded again before their events run. */
  private static final long MAX_LOOKAHEAD_BYTES = 1 << 20;

  private static final long MAX_AHEAD_CONTENT_BYTES = 4 << 20;

  /** After this time without a stop, the operator no longer needs the records that have arrived. */
  private static final long MAX_UNUSED_NANOS = SECONDS.toNanos(2);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long MIN_REPORTED_WAIT_NANOS = SECONDS.toNanos(2);

  private record Completion(
      ColdAddress address, @Nullable StoredRecord record, @Nullable Throwable failure) {}

  private record Retry(ColdAddress address, long dueNanos) {}

  private final KeyedTask<?> task;
  private final KeyedOperator operator;
  private final SegmentStore segments;
  private final Clock clock;
  private final ChannelReader input;
  private final SequencedSet<ColdAddress> requests = new LinkedHashSet<>();
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private final Queue<Retry> retries = new ArrayDeque<>();

  /** The records of {@link #requests} that have arrived, but whose keys are still cold. */
  private final Map<ColdAddress, StoredRecord> arrivedRecords = new HashMap<>();

  /** All that the operator has waited for since {@link #applyRecords}. */
  private final Set<ColdAddress> awaitedAddresses = new LinkedHashSet<>();

  private long aheadContentBytes;
  private long lastStopNanos;
  private boolean isAwaitingOffload;
  private long requestBytes;
  private long stopCount;
  private String lastFailure = "";

  // The first key that the operator has waited for in this step, and in the previous one.
  private @Nullable ColdAddress awaitedKey;
  private @Nullable ColdAddress previousAwaitedKey;
  private long waitStartNanos;

  /** The offset in the input up to which all cold keys have been requested. */
  private long lookaheadBytes;

  ColdKeyLoader(KeyedTask<?> task, KeyedOperator operator, ChannelReader input) {
    this.task = task;
    this.operator = operator;
    this.input = input;
    segments = task.getDefinition().segments();
    clock = task.getDefinition().clock();
  }

  /** Returns how often the operator has stopped at a cold key. */
  long getStopCount() {
    return stopCount;
  }

  /** Loads a key that the operator waits for. The task is woken up when it has arrived. */
  void awaitKey(ColdAddress address) {
    stopCount++;
    awaitedKey = awaitedKey == null ? address : awaitedKey;
    awaitedAddresses.add(address);
    requestKey(address);
  }

  /** Makes the keys hot whose records have arrived. This begins a step. */
  void applyRecords() {
    if (requests.isEmpty()) {
      return;
    }
    long nowNanos = clock.getElapsedNanos();
    for (Completion next = completions.poll(); next != null; next = completions.poll()) {
      if (next.record() != null) {
        arrivedRecords.put(next.address(), next.record());
      } else {
        scheduleRetry(next.address(), requireNonNull(next.failure()));
      }
    }
    lastStopNanos = awaitedAddresses.isEmpty() ? lastStopNanos : nowNanos;
    isAwaitingOffload = !arrivedRecords.isEmpty() && task.getSegmentDriver().isOffloadBehind();
    if (!isAwaitingOffload) {
      loadArrivedKeys();
    }
    awaitedAddresses.clear();
    if (nowNanos - lastStopNanos >= MAX_UNUSED_NANOS) {
      arrivedRecords.keySet().forEach(this::removeRequest);
      arrivedRecords.clear();
    }
    while (!retries.isEmpty() && retries.element().dueNanos() <= nowNanos) {
      // The operator repeats the request if it still needs the key, which may have moved or
      // expired.
      removeRequest(retries.remove().address());
    }
  }

  /** Ends a step, and returns the longest wait before the next, unless a record arrives. */
  long finishStep() {
    if (awaitedKey != null || previousAwaitedKey != null) {
      reportWait();
    }
    if (requests.isEmpty()) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    requestQueuedKeys();
    if (!arrivedRecords.isEmpty()
        && !Collections.disjoint(arrivedRecords.keySet(), awaitedAddresses)) {
      return isAwaitingOffload ? OutputQuota.RETRY_NANOS : Tasklet.RUN_AGAIN;
    }
    return retries.isEmpty() ? MIN_REPORTED_WAIT_NANOS : RETRY_DELAY_NANOS;
  }

  private void requestQueuedKeys() {
    long offset = input.getConsumedBytes() - input.getPosition();
    long endOffset = input.getConsumedBytes() + MAX_LOOKAHEAD_BYTES;
    lookaheadBytes = Math.max(lookaheadBytes, input.getConsumedBytes());
    for (StreamElement element : input.listQueuedElements()) {
      if (offset >= endOffset || !hasRoom()) {
        return;
      }
      if (element instanceof RecordBatch batch && offset + batch.getSizeBytes() > lookaheadBytes) {
        lookaheadBytes =
            offset
                + operator.visitColdKeys(
                    batch.getArray(),
                    (int) Math.max(0, lookaheadBytes - offset),
                    batch.getSizeBytes(),
                    this::tryRequestKey);
      }
      offset += element.getSizeBytes();
    }
  }

  /** Requests the cold keys of the due timers. */
  void requestTimerKeys() {
    if (requests.size() <= MAX_REQUEST_COUNT / 2) {
      operator.listColdTimerKeys(MAX_REQUEST_COUNT).forEach(this::tryRequestKey);
    }
  }

  private void loadArrivedKeys() {
    for (ColdAddress address : awaitedAddresses) {
      StoredRecord record = arrivedRecords.remove(address);
      if (record != null) {
        aheadContentBytes = 0;
        loadKey(record);
      }
    }
    // In the order of their use, so that the operator has passed them all at its next stop.
    while (!requests.isEmpty() && aheadContentBytes < MAX_AHEAD_CONTENT_BYTES) {
      StoredRecord record = arrivedRecords.remove(requests.getFirst());
      if (record == null) {
        return;
      }
      loadKey(record);
    }
  }

  private void loadKey(StoredRecord stored) {
    try {
      ColdRecord record = stored.decompress();
      if (operator.getColdKeys().loadKey(record)) {
        aheadContentBytes += record.getContents().length;
        task.getStatistics().countLoadedKey();
      }
      removeRequest(stored.getAddress());
    } catch (CorruptSegmentException e) {
      scheduleRetry(stored.getAddress(), e);
    }
  }

  private void scheduleRetry(ColdAddress address, Throwable failure) {
    lastFailure = failure.toString();
    retries.add(new Retry(address, clock.getElapsedNanos() + RETRY_DELAY_NANOS));
  }

  private boolean hasRoom() {
    return requests.size() < MAX_REQUEST_COUNT && requestBytes < MAX_REQUEST_BYTES;
  }

  private boolean tryRequestKey(ColdAddress address) {
    boolean hasRoom = hasRoom();
    if (hasRoom) {
      requestKey(address);
    }
    return hasRoom;
  }

  private void requestKey(ColdAddress address) {
    if (!requests.add(address)) {
      return;
    }
    requestBytes += address.length();
    var _ =
        segments
            .readRecord(address)
            .whenComplete(
                (record, failure) -> {
                  completions.add(new Completion(address, record, failure));
                  task.wakeUp();
                });
  }

  private void removeRequest(ColdAddress address) {
    requests.remove(address);
    requestBytes -= address.length();
  }

  private void reportWait() {
    long nowNanos = clock.getElapsedNanos();
    if (awaitedKey == null
        || !awaitedKey.equals(previousAwaitedKey)
        || arrivedRecords.containsKey(awaitedKey)) {
      waitStartNanos = nowNanos;
      lastFailure = "";
    }
    long waitNanos = nowNanos - waitStartNanos;
    task.getStatistics()
        .setLoadWait(
            awaitedKey == null || waitNanos < MIN_REPORTED_WAIT_NANOS
                ? null
                : describeWait(awaitedKey, waitNanos));
    previousAwaitedKey = awaitedKey;
    awaitedKey = null;
  }

  private WaitCondition describeWait(ColdAddress address, long waitNanos) {
    return WaitCondition.newBuilder()
        .setKind(WaitCondition.Kind.KIND_STORE_UNAVAILABLE)
        .setMessage(
            "Stage '%s' has waited %d s for a key in segment %s, which neither the disk nor the store has delivered. %s"
                .formatted(
                    task.getDefinition().stage().name(),
                    NANOSECONDS.toSeconds(waitNanos),
                    address.segment(),
                    lastFailure)
                .strip())
        .build();
  }
}
