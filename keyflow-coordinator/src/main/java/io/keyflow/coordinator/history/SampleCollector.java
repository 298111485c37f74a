package io.keyflow.coordinator.history;

import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.protocol.history.StoredSample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Merges the statuses of one leader into samples of the finest tier, until they are written.
 *
 * <p>Thread ownership: the control thread.
 */
final class SampleCollector {
  /**
   * A longer time between two statuses is a gap: the leader was paused, or its clock has jumped.
   */
  private static final long MAX_PART_MILLIS = 3000;

  private static final int MAX_UNWRITTEN_COUNT = 12;

  private final List<StoredSample> parts = new ArrayList<>();
  private final Deque<StoredSample> unwritten = new ArrayDeque<>();
  private long previousMillis;

  /** A predecessor whose clock was slightly ahead has recorded up to {@code storedEndMillis}. */
  SampleCollector(long storedEndMillis, long nowMillis) {
    boolean isSlightlyAhead =
        storedEndMillis > nowMillis && storedEndMillis - nowMillis <= MAX_PART_MILLIS;
    previousMillis = isSlightlyAhead ? storedEndMillis : nowMillis;
  }

  /** Lets {@code status} stand for the time since the previous one. */
  void addStatus(ClusterStatus status, long nowMillis) {
    long elapsedMillis = nowMillis - previousMillis;
    if (Math.abs(elapsedMillis) > MAX_PART_MILLIS) {
      finishSample();
      previousMillis = nowMillis;
    } else if (elapsedMillis > 0) {
      parts.add(Samples.createSample(status, previousMillis, nowMillis));
      previousMillis = nowMillis;
      if (nowMillis / SampleRetention.SAMPLE_MILLIS
          > parts.getFirst().getStartTimeMillis() / SampleRetention.SAMPLE_MILLIS) {
        finishSample();
      }
    }
  }

  List<StoredSample> listUnwrittenSamples() {
    return List.copyOf(unwritten);
  }

  void markWritten(List<StoredSample> written) {
    unwritten.removeAll(written);
  }

  private void finishSample() {
    if (!parts.isEmpty()) {
      unwritten.add(Samples.mergeSamples(parts, 0));
      parts.clear();
    }
    if (unwritten.size() > MAX_UNWRITTEN_COUNT) {
      unwritten.removeFirst();
    }
  }
}
