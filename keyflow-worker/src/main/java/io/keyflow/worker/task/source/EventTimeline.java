package io.keyflow.worker.task.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.protocol.manifest.WatermarkProgress;
import java.util.Arrays;
import java.util.List;

/**
 * Follows the event timestamps of one split, and separates those that it trusts from jumps. A
 * timestamp more than {@code maxStepMillis} after its predecessors is a jump: the end of a gap in
 * the input, or a wrong clock. A later timestamp that returns to the time before the jump cancels
 * it. A jump that lasts for {@code jumpDelayNanos} is trusted, with all that followed it. The
 * split's first timestamp is a jump too.
 *
 * <p>Invariants: the trusted time never decreases; {@code origins} ascends, and its first element
 * is the trusted time.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class EventTimeline {
  static final long NONE = Long.MIN_VALUE;

  /** Jumps that are closer together than this fraction of the delay share an entry. */
  private static final int ENTRIES_PER_DELAY = 16;

  // The events that must have followed a jump for a pause to end its delay.
  private static final int MIN_FIRST_JUMP_EVENT_COUNT = 100;
  private static final int EVENTS_PER_BLOCK = 1000;
  private static final int MIN_JUMP_BLOCK_COUNT = 10;

  private final long maxDisorderMillis;
  private final long maxStepMillis;
  private final long jumpDelayNanos;

  /** For each pending jump, the time that it left and the reading time at which it did. */
  private final long[] origins = new long[ENTRIES_PER_DELAY + 2];

  private final long[] jumpNanos = new long[origins.length];
  private int jumpCount;
  private long headMillis = NONE;
  private long readingNanos;

  /** The least head in each of the latest blocks of events, as a ring. */
  private final long[] minHeadsByBlock = new long[MIN_JUMP_BLOCK_COUNT + 1];

  private int blockIndex;
  private int blockEventCount;
  private long eventCount;

  /** The time for which the input has been paused since the last event. */
  private long pausedNanos;

  EventTimeline(long maxDisorderMillis, long maxStepMillis, long jumpDelayNanos) {
    this.maxDisorderMillis = maxDisorderMillis;
    this.maxStepMillis = maxStepMillis;
    this.jumpDelayNanos = jumpDelayNanos;
    Arrays.fill(minHeadsByBlock, NONE);
  }

  /** Returns the greatest trusted timestamp, or {@link #NONE}. */
  long getTrustedMillis() {
    return jumpCount == 0 ? headMillis : origins[0];
  }

  /** Returns the time that will be trusted with the oldest pending jump, or {@link #NONE}. */
  long getNextTrustedMillis() {
    return jumpCount <= 1 ? headMillis : origins[1];
  }

  /** Returns the time that will be trusted unless a timestamp contradicts it, or {@link #NONE}. */
  long getHeadMillis() {
    return headMillis;
  }

  /** Adds a timestamp, which may exceed the usual step by {@code extraStepMillis}. */
  void addTimestamp(long timestamp, long extraStepMillis) {
    if (timestamp > headMillis) {
      if (timestamp > headMillis + maxStepMillis + extraStepMillis) {
        addJump(readingNanos);
      }
      headMillis = timestamp;
    } else if (jumpCount > 0 && timestamp + maxDisorderMillis >= origins[0]) {
      // An older timestamp is late whatever becomes of the jumps, so it is no evidence.
      cancelJumpsAfter(timestamp);
    }
    countEvent();
  }

  /**
   * Adds time in which the input was paused for memory. It is no evidence, but only the watermark
   * may free that memory. So a pause as long as the delay ends the jumps that many events have
   * followed.
   */
  void addPausedTime(long durationNanos) {
    pausedNanos += durationNanos;
    if (pausedNanos < jumpDelayNanos) {
      return;
    }
    long followedMillis = Arrays.stream(minHeadsByBlock).min().orElseThrow();
    while (jumpCount > 0
        && (origins[0] == NONE
            ? eventCount >= MIN_FIRST_JUMP_EVENT_COUNT
            : origins[0] < followedMillis)) {
      if (origins[0] != NONE && getNextTrustedMillis() > followedMillis) {
        origins[0] = followedMillis; // The entry may also stand for later jumps.
      } else {
        removeOldestJump();
      }
    }
  }

  /** Cancels all jumps, and raises the trusted time to {@code timestamp}. */
  void trustTimestamp(long timestamp) {
    headMillis = Math.max(getTrustedMillis(), timestamp);
    jumpCount = 0;
  }

  /** Adds time in which a contradicting record would have been read. */
  void addReadingTime(long durationNanos) {
    readingNanos += durationNanos;
    while (jumpCount > 0 && readingNanos - jumpNanos[0] >= jumpDelayNanos) {
      removeOldestJump();
    }
  }

  /**
   * Continues from stored values. Without {@code jumps}, the delay of a pending jump starts again.
   */
  void restoreTimes(long trustedMillis, long newHeadMillis, List<WatermarkProgress.Jump> jumps) {
    trustTimestamp(trustedMillis);
    if (newHeadMillis > headMillis) {
      for (WatermarkProgress.Jump jump : jumps) {
        headMillis = Math.max(headMillis, jump.getOriginMillis());
        addJump(readingNanos - Math.min(MILLISECONDS.toNanos(jump.getAgeMillis()), jumpDelayNanos));
      }
      if (jumps.isEmpty()) {
        addJump(readingNanos);
      }
      headMillis = newHeadMillis;
    }
    // No position has these counts, and a restored state can be full already.
    Arrays.fill(minHeadsByBlock, headMillis);
    eventCount = headMillis == NONE ? 0 : MIN_FIRST_JUMP_EVENT_COUNT;
  }

  void writeJumps(WatermarkProgress.Builder progress) {
    for (int index = 0; index < jumpCount; index++) {
      progress
          .addJumpsBuilder()
          .setOriginMillis(origins[index])
          .setAgeMillis(NANOSECONDS.toMillis(readingNanos - jumpNanos[index]));
    }
  }

  /** The first jump has its own entry, because a stage can follow it before the later ones. */
  private void addJump(long startReadingNanos) {
    if (jumpCount == 0
        || origins[jumpCount - 1] == NONE
        || startReadingNanos - jumpNanos[jumpCount - 1] > jumpDelayNanos / ENTRIES_PER_DELAY) {
      origins[jumpCount] = headMillis;
      jumpNanos[jumpCount++] = startReadingNanos;
    }
  }

  private void removeOldestJump() {
    jumpCount--;
    System.arraycopy(origins, 1, origins, 0, jumpCount);
    System.arraycopy(jumpNanos, 1, jumpNanos, 0, jumpCount);
  }

  private void countEvent() {
    pausedNanos = 0;
    eventCount++;
    if (++blockEventCount > EVENTS_PER_BLOCK) {
      blockEventCount = 1;
      blockIndex = (blockIndex + 1) % minHeadsByBlock.length;
      minHeadsByBlock[blockIndex] = headMillis;
    }
    minHeadsByBlock[blockIndex] = Math.min(minHeadsByBlock[blockIndex], headMillis);
  }

  private void cancelJumpsAfter(long timestamp) {
    while (jumpCount > 0 && timestamp + maxDisorderMillis < headMillis) {
      long origin = origins[jumpCount - 1];
      if (timestamp <= origin + maxStepMillis) {
        jumpCount--;
      }
      headMillis = Math.max(origin, timestamp);
    }
  }
}
