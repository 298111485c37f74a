package io.keyflow.worker.task.keyed;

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
import io.keyflow.worker.segment.SegmentStore;
import io.keyflow.worker.shuffle.ChannelReader;
import io.keyflow.worker.shuffle.RecordBatch;
import io.keyflow.worker.shuffle.StreamElement;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Makes cold keys hot for one keyed task and epoch (K11). While the operator waits for one key,
 * this also requests those of the queued records and of the due timers, so their reads overlap.
 *
 * <p>Thread ownership: the keyed task's thread. No method blocks.
 */
final class ColdKeyLoader {
  /** Bounds the look-ahead. The key that the operator waits for is requested in any case. */
  private static final int MAX_REQUEST_COUNT = 256;

  private static final long MAX_REQUEST_BYTES = 8 << 20;

  /** Keys that are loaded further ahead could be offloaded again before their events run. */
  private static final long MAX_LOOKAHEAD_BYTES = 1 << 20;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long MIN_REPORTED_WAIT_NANOS = SECONDS.toNanos(2);

  private record Completion(
      ColdAddress address, @Nullable ColdRecord record, @Nullable Throwable failure) {}

  private record Retry(ColdAddress address, long dueNanos) {}

  private final KeyedTask<?> task;
  private final KeyedOperator operator;
  private final SegmentStore segments;
  private final Clock clock;
  private final ChannelReader input;
  private final Set<ColdAddress> requests = new HashSet<>();
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private final Queue<Retry> retries = new ArrayDeque<>();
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
    requestKey(address);
  }

  /** Makes the keys hot whose records have arrived. This begins a step. */
  void applyRecords() {
    if (requests.isEmpty()) {
      return;
    }
    long nowNanos = clock.getElapsedNanos();
    for (Completion next = completions.poll(); next != null; next = completions.poll()) {
      Throwable failure = next.record() == null ? next.failure() : tryLoadKey(next.record());
      if (failure == null) {
        removeRequest(next.address());
      } else {
        lastFailure = failure.toString();
        retries.add(new Retry(next.address(), nowNanos + RETRY_DELAY_NANOS));
      }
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

  /** Returns the failure, if the record does not fit its stub. */
  private @Nullable CorruptSegmentException tryLoadKey(ColdRecord record) {
    try {
      if (operator.getColdKeys().loadKey(record)) {
        task.getStatistics().countLoadedKey();
      }
      return null;
    } catch (CorruptSegmentException e) {
      return e;
    }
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
    if (awaitedKey == null || !awaitedKey.equals(previousAwaitedKey)) {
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
