package io.keyflow.connectors.file;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Detects an edit anywhere in the part of a file that was read, by reading that part again after
 * each modification. An append is a modification too, so a pass over a large file is paced.
 *
 * <p>Thread ownership: that of its reader.
 */
final class EditDetector {
  /** A write this soon after another may not change the file's modification time. */
  private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(2);

  /** Limits the passes of all files of a reader to a twentieth of its time. */
  static final class Budget {
    private static final int ELAPSED_NANOS_PER_BUDGET_NANO = 20;
    private static final long MAX_BALANCE_NANOS = MILLISECONDS.toNanos(10);

    private long balanceNanos = MAX_BALANCE_NANOS;
    private long updateNanos = System.nanoTime();

    private boolean hasBalance(long nowNanos) {
      long earnedNanos = (nowNanos - updateNanos) / ELAPSED_NANOS_PER_BUDGET_NANO;
      balanceNanos = Math.min(MAX_BALANCE_NANOS, balanceNanos + earnedNanos);
      updateNanos = nowNanos;
      return balanceNanos > 0;
    }
  }

  private final Budget budget;
  private JsonLinesFile.@Nullable Version checkedVersion;
  private @Nullable FileFingerprint expected;
  private FileFingerprint actual = FileFingerprint.EMPTY;
  private long passStartNanos;
  private long nextPassNanos = System.nanoTime();
  private boolean isEdited;

  EditDetector(Budget budget) {
    this.budget = budget;
  }

  /** Returns the result of the latest pass if that has ended and found no edit, or null. */
  @Nullable FileFingerprint getVerifiedFingerprint() {
    return expected == null && !isEdited ? actual : null;
  }

  /** Continues the comparison with {@code read}, and returns the result of the last full pass. */
  boolean isEdited(JsonLinesFile file, FileFingerprint read) throws IOException {
    boolean isSmall = read.endOffset() <= FileFingerprint.STEP_BYTES;
    long nowNanos = System.nanoTime();
    if (expected == null
        && !file.getVersion().equals(checkedVersion)
        && (isSmall || nowNanos - nextPassNanos >= 0)) {
      Duration age = Duration.between(file.getVersion().modificationTime(), Instant.now());
      checkedVersion = age.abs().compareTo(TIMESTAMP_RESOLUTION) > 0 ? file.getVersion() : null;
      expected = read;
      actual = FileFingerprint.EMPTY;
      passStartNanos = nowNanos;
    }
    while (expected != null && (isSmall || budget.hasBalance(nowNanos))) {
      actual = actual.extendTowards(expected.endOffset(), file);
      long stepStartNanos = nowNanos;
      nowNanos = System.nanoTime();
      budget.balanceNanos -= isSmall ? 0 : nowNanos - stepStartNanos;
      if (actual.endOffset() == expected.endOffset()) {
        isEdited = !actual.hasSameContent(expected);
        expected = null;
        nextPassNanos = nowNanos + (nowNanos - passStartNanos); // Other files get the budget.
      }
    }
    return isEdited;
  }
}
