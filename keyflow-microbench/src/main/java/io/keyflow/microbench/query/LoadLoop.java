package io.keyflow.microbench.query;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Requests random keys on a schedule, and records each latency from the scheduled time. It polls
 * instead of sleeping, so that the server never pays for waking it, as with a remote client.
 * Confined to one thread.
 */
final class LoadLoop {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(30);

  private final Requester requester;
  private final int parcelCount;
  private final int keysPerRequest;
  private final Queue<Integer> idleSlots = new ArrayDeque<>();
  private final long[] scheduledNanosBySlot = new long[Requester.SLOT_COUNT];
  private final Histogram latencyMicros = new Histogram(2);

  LoadLoop(Requester requester, int parcelCount, int keysPerRequest) {
    this.requester = requester;
    this.parcelCount = parcelCount;
    this.keysPerRequest = keysPerRequest;
    IntStream.range(0, Requester.SLOT_COUNT).forEach(idleSlots::add);
  }

  /** Returns the latencies in microseconds. An {@code intervalNanos} of 0 keeps every slot busy. */
  Histogram runLoad(Duration duration, long intervalNanos) throws IOException {
    long scheduledNanos = System.nanoTime();
    long endNanos = scheduledNanos + duration.toNanos();
    while (scheduledNanos < endNanos || idleSlots.size() < Requester.SLOT_COUNT) {
      long nowNanos = System.nanoTime();
      if (scheduledNanos < Math.min(nowNanos, endNanos) && !idleSlots.isEmpty()) {
        sendRequest(idleSlots.remove(), scheduledNanos);
        scheduledNanos = intervalNanos == 0 ? nowNanos : scheduledNanos + intervalNanos;
      } else if (nowNanos - endNanos > ANSWER_TIMEOUT.toNanos()) {
        throw new IOException("Requests are unanswered after " + ANSWER_TIMEOUT);
      } else {
        requester.pollAnswers(this::completeRequest);
      }
    }
    return latencyMicros;
  }

  private void sendRequest(int slot, long scheduledNanos) throws IOException {
    List<String> keys = new ArrayList<>(keysPerRequest);
    while (keys.size() < keysPerRequest) {
      keys.add(ParcelKeys.formatKey(ThreadLocalRandom.current().nextInt(parcelCount)));
    }
    scheduledNanosBySlot[slot] = scheduledNanos;
    requester.sendRequest(slot, keys);
  }

  private void completeRequest(int slot) {
    latencyMicros.recordValue((System.nanoTime() - scheduledNanosBySlot[slot]) / 1000);
    idleSlots.add(slot);
  }
}
