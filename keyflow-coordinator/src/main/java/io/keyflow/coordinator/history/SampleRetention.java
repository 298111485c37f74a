package io.keyflow.coordinator.history;

import io.keyflow.protocol.history.HistoryUpdate;
import io.keyflow.protocol.history.StoredSample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/**
 * Bounds the samples. A tier that has too many, or too many bytes, merges its oldest into one of
 * the next tier, and the last tier removes them. Age does not count, so neither a stop of the
 * cluster nor a wrong clock expires a sample. Samples are never merged across a gap, or with those
 * whose rates are unknown.
 */
final class SampleRetention {
  static final long SAMPLE_MILLIS = 5000;
  static final int MAX_TIER_BYTES = 128 << 10;

  /** Bounds the size of an update. A new sample needs one merge or removal per tier at most. */
  private static final int MAX_CHANGES_PER_TIER = 2;

  private record Tier(long sampleMillis, int maxSampleCount) {}

  /** 15 minutes, 6 hours and 24 hours. */
  private static final List<Tier> TIERS =
      List.of(new Tier(SAMPLE_MILLIS, 180), new Tier(60_000, 360), new Tier(600_000, 144));

  private SampleRetention() {}

  /** Adds the merges and removals that {@code samples} are due for. */
  static void planChanges(
      List<StoredSample> samples, long nowMillis, HistoryUpdate.Builder update) {
    for (int tier = 0; tier < TIERS.size(); tier++) {
      Deque<StoredSample> remaining = new ArrayDeque<>();
      for (StoredSample sample : samples) {
        if (sample.getTier() == tier) {
          remaining.add(sample);
        }
      }
      for (int count = 0; count < MAX_CHANGES_PER_TIER && isOverLimit(remaining, tier); count++) {
        if (remaining.getLast().getStartTimeMillis() > nowMillis) {
          // A leader's clock was ahead. Its samples would never become the oldest.
          update.addRemovedSampleTimesMillis(remaining.removeLast().getStartTimeMillis());
        } else if (tier == TIERS.size() - 1) {
          update.addRemovedSampleTimesMillis(remaining.removeFirst().getStartTimeMillis());
        } else {
          update.addSamples(Samples.mergeSamples(takeOldestGroup(remaining, tier + 1), tier + 1));
        }
      }
    }
  }

  private static boolean isOverLimit(Collection<StoredSample> samples, int tier) {
    return samples.size() > TIERS.get(tier).maxSampleCount()
        || samples.stream().mapToLong(StoredSample::getSerializedSize).sum() > MAX_TIER_BYTES;
  }

  /** Takes the oldest adjacent samples that start within one period of {@code nextTier}. */
  private static List<StoredSample> takeOldestGroup(Deque<StoredSample> samples, int nextTier) {
    long periodMillis = TIERS.get(nextTier).sampleMillis();
    List<StoredSample> group = new ArrayList<>(List.of(samples.removeFirst()));
    long period = group.getFirst().getStartTimeMillis() / periodMillis;
    while (!samples.isEmpty()
        && samples.getFirst().getStartTimeMillis() == group.getLast().getEndTimeMillis()
        && samples.getFirst().hasRecordsPerSecond() == group.getLast().hasRecordsPerSecond()
        && samples.getFirst().getStartTimeMillis() / periodMillis == period) {
      group.add(samples.removeFirst());
    }
    return group;
  }
}
