package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies the log from which a partition was read. The leader epochs locate a truncation. The
 * record samples detect what epochs cannot: a cluster that was restored from an older copy of its
 * disks, which assigns the same epochs again.
 *
 * <p>The stored form is {@code v1 end=6000 epochs=0@0/9:5e,2@1000/1009:77 record=5999:1a2b3c4d}.
 *
 * @param epochs the latest epochs that were read, oldest first; empty if unknown
 */
record LogFingerprint(List<EpochStart> epochs, RecordSample lastRecord) {
  static final LogFingerprint EMPTY = new LogFingerprint(List.of(), RecordSample.NONE);

  /**
   * At offset 0, it stands for the earliest offset of a partition that was unreachable at its
   * discovery.
   */
  static final String UNKNOWN_START = "v2 earliest";

  private static final int MAX_EPOCH_COUNT = 8;
  private static final String SAMPLE_FORMAT = "(-1|\\d+):(\\p{XDigit}{1,8})";
  private static final Pattern EPOCH_FORMAT = Pattern.compile("(\\d+)@(\\d+)/" + SAMPLE_FORMAT);
  private static final Pattern FORMAT =
      Pattern.compile("v1 end=(\\d+) epochs=(\\S*) record=" + SAMPLE_FORMAT);

  /**
   * The offset and {@link BatchDecoder#computeRecordChecksum} of a record, which can be aborted or
   * a marker.
   */
  record RecordSample(long offset, int checksum) {
    static final RecordSample NONE = new RecordSample(-1, 0);

    boolean isPresent() {
      return offset >= 0;
    }

    private String formatSample() {
      return offset + ":" + Integer.toHexString(checksum);
    }
  }

  /** The first offset that was read in a leader epoch, and the epoch's earliest sample. */
  record EpochStart(int epoch, long offset, RecordSample sample) {}

  static boolean isStartUnknown(ResumePosition stored) {
    return stored.position().offset() == 0 && stored.fingerprint().equals(UNKNOWN_START);
  }

  /** Returns the part of the stored fingerprint that applies to the stored offset. */
  static LogFingerprint parseFingerprint(ResumePosition stored) throws SplitUnavailableException {
    if (stored.fingerprint().isEmpty() || stored.fingerprint().equals(UNKNOWN_START)) {
      return EMPTY;
    }
    Matcher fields = FORMAT.matcher(stored.fingerprint());
    if (!fields.matches()) {
      throw new SplitUnavailableException(
          "The fingerprint of Kafka partition %s is '%s', expected format v1"
              .formatted(stored.position().splitId(), stored.fingerprint()));
    }
    long offset = stored.position().offset();
    boolean coversOffset = parseNumber(fields, 1) >= offset;
    List<EpochStart> epochs = new ArrayList<>();
    // No stream, whose lambdas the first recovery would have to link.
    Matcher entry = EPOCH_FORMAT.matcher(requireNonNull(fields.group(2)));
    while (coversOffset && entry.find()) {
      long startOffset = parseNumber(entry, 2);
      if (startOffset < offset) {
        epochs.add(
            new EpochStart((int) parseNumber(entry, 1), startOffset, parseSample(entry, offset)));
      }
    }
    return new LogFingerprint(List.copyOf(epochs), parseSample(fields, offset));
  }

  /** Returns the stored form for the position {@code endOffset}. */
  String formatFingerprint(long endOffset) {
    if (isEmpty()) {
      return "";
    }
    String epochList =
        epochs.stream()
            .map(start -> start.epoch + "@" + start.offset + "/" + start.sample.formatSample())
            .collect(joining(","));
    return "v1 end=" + endOffset + " epochs=" + epochList + " record=" + lastRecord.formatSample();
  }

  boolean isEmpty() {
    return epochs.isEmpty() && !lastRecord.isPresent();
  }

  Optional<Integer> getLastEpoch() {
    return epochs.isEmpty() ? Optional.empty() : Optional.of(epochs.getLast().epoch);
  }

  /** Records that the offsets from {@code offset} have {@code epoch}, which is -1 if unknown. */
  LogFingerprint withEpoch(int epoch, long offset) {
    if (epoch == (epochs.isEmpty() ? -1 : epochs.getLast().epoch)) {
      return this;
    }
    List<EpochStart> newEpochs = new ArrayList<>();
    if (epoch >= 0) {
      newEpochs.addAll(epochs.subList(epochs.size() / MAX_EPOCH_COUNT, epochs.size()));
      newEpochs.add(new EpochStart(epoch, offset, RecordSample.NONE));
    }
    return new LogFingerprint(List.copyOf(newEpochs), lastRecord);
  }

  /** Records a sample of the last batch that was read, which belongs to the last epoch. */
  LogFingerprint withRecord(RecordSample sample) {
    if (epochs.isEmpty() || epochs.getLast().sample.isPresent()) {
      return new LogFingerprint(epochs, sample);
    }
    List<EpochStart> newEpochs = new ArrayList<>(epochs);
    EpochStart last = newEpochs.removeLast();
    newEpochs.add(new EpochStart(last.epoch, last.offset, sample));
    return new LogFingerprint(List.copyOf(newEpochs), sample);
  }

  /** Parses groups 3 and 4, and ignores a record at or after {@code endOffset}. */
  private static RecordSample parseSample(MatchResult fields, long endOffset) {
    long offset = parseNumber(fields, 3);
    return offset < endOffset
        ? new RecordSample(offset, Integer.parseUnsignedInt(requireNonNull(fields.group(4)), 16))
        : RecordSample.NONE;
  }

  private static long parseNumber(MatchResult fields, int groupIndex) {
    return Long.parseLong(requireNonNull(fields.group(groupIndex)));
  }
}
