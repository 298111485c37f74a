package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.task.JobClock;
import io.keyflow.worker.task.SplitCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands for the splits of a source that no worker reads yet, such as an added partition. They
 * count as one idle split that was empty when the source last listed none of them, so no watermark
 * passes their events (K7), no key expires before them (K6), and the lag includes them (Q3).
 *
 * <p>Thread ownership: the source task's thread. One listing at a time runs on the executor.
 */
final class UnassignedSplits {
  private static final Logger LOG = LoggerFactory.getLogger(UnassignedSplits.class);

  /**
   * A stage allows a second for the validity of a split's end. A listing needs only a tenth, for a
   * server that learns of a new split after a producer.
   */
  private static final long UNUSED_MARGIN_NANOS = 900_000_000;

  private static final int IDLE_TIME_PER_LISTING_TIME = 3;
  private static final long MAX_LISTING_COST_NANOS = 1_000_000_000;

  /** The leader usually assigns a new split sooner. */
  private static final long REPORT_DELAY_NANOS = 15_000_000_000L;

  private final SourceTask.Definition<?> definition;
  private final Clock clock;
  private final boolean hasEventTime;
  private final long intervalNanos;
  private @Nullable SplitEnumerator enumerator;

  /** For each split of the previous listing, the start of the last listing without it. */
  private Map<Object, Long> absenceNanosByKey = Map.of();

  private long previousListingNanos = SplitWatermark.NEVER_CONFIRMED_NANOS;
  private long previousDurationNanos;
  private CompletableFuture<@Nullable Void> listing = CompletableFuture.completedFuture(null);
  private volatile long nextListingNanos = Long.MIN_VALUE;
  private volatile long emptyNanos = SplitWatermark.NEVER_CONFIRMED_NANOS;
  private volatile long readUpToNanos = Progress.NO_INPUT;
  private volatile long waitStartNanos;
  private volatile @Nullable String waitCause;

  UnassignedSplits(SourceTask.Definition<?> definition) {
    this.definition = definition;
    clock = definition.clock();
    hasEventTime = definition.node().eventTime() != null;
    intervalNanos =
        hasEventTime
            ? definition.config().watermarkInterval().toNanos()
            : SplitLag.END_VALIDITY_NANOS;
  }

  /** Starts a listing if one is due, and returns the watermark from those that have ended. */
  Watermark pollWatermark(SplitCatalog assignedSplits) {
    if (listing.isDone() && clock.getElapsedNanos() >= nextListingNanos) {
      listing =
          CompletableFuture.runAsync(() -> listSplits(assignedSplits), definition.decodeExecutor());
    }
    return hasEventTime
        ? new Watermark(Long.MIN_VALUE, true, emptyNanos + UNUSED_MARGIN_NANOS)
        : Watermark.NONE;
  }

  /** Returns the job time up to which all splits were assigned, or {@code Long.MIN_VALUE}. */
  long getSourceTimeMillis(JobClock jobClock) {
    return emptyNanos == SplitWatermark.NEVER_CONFIRMED_NANOS
        ? Long.MIN_VALUE
        : jobClock.convertToJobMillis(emptyNanos);
  }

  /** Returns since when the listings have had an unassigned split, or {@link Progress#NO_INPUT}. */
  long getReadUpToNanos() {
    return readUpToNanos;
  }

  /** Returns why watermarks have been waiting for long, or null. */
  @Nullable String findWaitCause() {
    String cause = waitCause;
    return cause != null && clock.getElapsedNanos() - waitStartNanos >= REPORT_DELAY_NANOS
        ? cause
        : null;
  }

  /** Closes the enumerator after the listing in progress. The next listing creates another. */
  void releaseEnumerator() {
    if (!listing.isDone() || enumerator != null) {
      listing = listing.thenRunAsync(this::closeEnumerator, definition.decodeExecutor());
    }
  }

  private void listSplits(SplitCatalog assignedSplits) {
    long startNanos = clock.getElapsedNanos();
    if (waitCause == null) {
      waitStartNanos = startNanos;
    }
    try {
      if (enumerator == null) {
        enumerator = definition.connector().createEnumerator();
      }
      waitCause =
          findUnassignedSplit(enumerator, assignedSplits, startNanos)
              .map(
                  split ->
                      "Event time and expiry wait for partition '%s', which is not assigned yet"
                          .formatted(split.splitId()))
              .orElse(null);
    } catch (IOException | RuntimeException e) {
      waitCause = "Event time and expiry wait for a list of the partitions: " + e;
      closeEnumerator();
    }
    long durationNanos = clock.getElapsedNanos() - startNanos;
    // A single long listing shows a pause of the source or of this process, not its cost.
    long costNanos =
        Math.min(MAX_LISTING_COST_NANOS, Math.min(durationNanos, previousDurationNanos));
    previousDurationNanos = durationNanos;
    nextListingNanos =
        startNanos
            + Math.max(
                intervalNanos,
                enumerator == null ? 0 : durationNanos + IDLE_TIME_PER_LISTING_TIME * costNanos);
  }

  /**
   * Returns the oldest one, and advances {@link #emptyNanos} to the last listing without it.
   * Ignores a split that may stay unassigned as the copy of an assigned one.
   */
  private Optional<SplitPosition> findUnassignedSplit(
      SplitEnumerator source, SplitCatalog assignedSplits, long startNanos) throws IOException {
    SplitId.Builder id = SplitId.newBuilder().setSource(definition.node().name());
    List<SplitPosition> assigned = new ArrayList<>();
    List<SplitPosition> unassigned = new ArrayList<>();
    Map<Object, Long> nextAbsenceNanosByKey = new HashMap<>();
    for (SplitPosition split : source.discoverSplits()) {
      (assignedSplits.getNumber(id.setSplit(split.splitId()).build()) < 0 ? unassigned : assigned)
          .add(split);
      nextAbsenceNanosByKey.put(source.getSplitKey(split), getAbsenceNanos(source, split));
    }
    Optional<SplitPosition> oldest = Optional.empty();
    long oldestNanos = startNanos;
    for (SplitPosition split : unassigned) {
      boolean isCopy = false;
      for (int index = 0; index < assigned.size() && !isCopy; index++) {
        isCopy = source.isPrefixOf(split, assigned.get(index));
      }
      if (isCopy) {
        nextAbsenceNanosByKey.remove(source.getSplitKey(split));
      } else if (getAbsenceNanos(source, split) < oldestNanos) {
        oldest = Optional.of(split);
        oldestNanos = getAbsenceNanos(source, split);
      }
    }
    absenceNanosByKey = nextAbsenceNanosByKey;
    previousListingNanos = startNanos;
    if (oldest.isEmpty()) {
      readUpToNanos = Progress.NO_INPUT;
    } else {
      readUpToNanos =
          oldestNanos == SplitWatermark.NEVER_CONFIRMED_NANOS
              ? Math.min(readUpToNanos, startNanos)
              : oldestNanos;
    }
    if (oldestNanos > emptyNanos) {
      emptyNanos = oldestNanos;
      waitStartNanos = oldestNanos;
    }
    return oldest;
  }

  private long getAbsenceNanos(SplitEnumerator source, SplitPosition split) {
    return absenceNanosByKey.getOrDefault(source.getSplitKey(split), previousListingNanos);
  }

  private void closeEnumerator() {
    try (SplitEnumerator _ = enumerator) {
      enumerator = null;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot close the enumerator of source '{}'", definition.node().name(), e);
    }
  }
}
