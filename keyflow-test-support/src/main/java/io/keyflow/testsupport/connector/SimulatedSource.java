package io.keyflow.testsupport.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.keyflow.api.connector.MissingInputException;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A partitioned log. A split's ID is its index, and a record's offset is its index in the split.
 */
public final class SimulatedSource {
  /**
   * A reader reports a record with this content as invalid, in a poll of its own that returns 0.
   */
  public static final String UNDELIVERABLE_CONTENT = "undeliverable";

  private static final ByteString UNDELIVERABLE_BYTES =
      ByteString.copyFromUtf8(UNDELIVERABLE_CONTENT);
  private static final int MAX_RECORDS_PER_SPLIT_POLL = 16;

  private record StoredRecord(
      long timestampMillis, @Nullable ByteString content, RecordAttributes attributes) {}

  /** The end that readers of a stalled split still see, and when they observed it. */
  private record StaleEnd(int offset, long observedNanos) {}

  private final EventQueue events;
  private final List<List<StoredRecord>> splits = new ArrayList<>();
  private final FaultPeriod outage;
  private final FaultPeriod discoveryStall;
  private final FaultPeriod firstSplitOutage;
  private final Map<Integer, IOException> splitFailures = new HashMap<>();
  private final Map<Integer, StaleEnd> staleEnds = new HashMap<>();
  private final Map<Integer, Integer> startOffsets = new HashMap<>();
  private final Map<Integer, Integer> compactedEndOffsets = new HashMap<>();
  private final Set<String> copySplitIds = new HashSet<>();
  private @Nullable IOException readFailure;
  private int createdReaderCount;
  private int firstListedSplit;
  private boolean isLagKnown = true;
  private boolean hasFingerprints;
  private boolean canReuseSplitIds;
  private boolean identifiesData;
  private boolean isMissing;
  private String splitIdPrefix = "";
  private int fixedPollRecordCount;
  private boolean endsPollsOnRequest;

  public SimulatedSource(EventQueue events) {
    this.events = events;
    this.outage = new FaultPeriod(events);
    this.discoveryStall = new FaultPeriod(events);
    this.firstSplitOutage = new FaultPeriod(events);
  }

  public FaultPeriod getOutage() {
    return outage;
  }

  /** Makes every discovery hang without an error until the period's end. */
  public FaultPeriod getDiscoveryStall() {
    return discoveryStall;
  }

  /** Makes split 0 unreadable for every node, like a partition without a leader. */
  public FaultPeriod getFirstSplitOutage() {
    return firstSplitOutage;
  }

  /** Makes discoveries omit split 0, like a deleted file. */
  public void hideFirstSplit() {
    firstListedSplit = 1;
  }

  /** Makes discoveries report that the whole source does not exist. */
  public void setMissing(boolean newIsMissing) {
    isMissing = newIsMissing;
  }

  public int getSplitCount() {
    return splits.size();
  }

  public int getEndOffset(int split) {
    return splits.get(split).size();
  }

  public void addSplit() {
    splits.add(new ArrayList<>());
  }

  /** Adds a split that discoveries take for a prefix of every other. */
  public void addCopySplit() {
    copySplitIds.add(Integer.toString(splits.size()));
    addSplit();
  }

  /** Makes discoveries list a split at {@code offset}. Its earlier records stay readable. */
  public void setStartOffset(int split, int offset) {
    startOffsets.put(split, offset);
  }

  /** Makes readers skip all present records, as after the compaction of keys that were deleted. */
  public void compactAllRecords(int split) {
    compactedEndOffsets.put(split, getEndOffset(split));
  }

  public int getCompactedEndOffset(int split) {
    return compactedEndOffsets.getOrDefault(split, 0);
  }

  public void appendRecord(int split, byte[] content) {
    // One producer writes its timestamps in microseconds.
    long timestamp = events.getWallMillis() * (splits.get(split).size() % 10 == 3 ? 1000 : 1);
    appendRecord(split, timestamp, content);
  }

  /** Appends a record without a timestamp. */
  public void appendRecord(int split, String text) {
    appendRecord(split, -1, text.getBytes(UTF_8));
  }

  public void appendRecord(int split, long timestampMillis, byte @Nullable [] content) {
    splits
        .get(split)
        .add(
            new StoredRecord(
                timestampMillis,
                content == null ? null : ByteString.copyFrom(content),
                RecordAttributes.NONE));
  }

  /** Appends a record with a key. A null {@code value} makes it a tombstone. */
  public void appendKeyedRecord(int split, String key, @Nullable String value) {
    splits
        .get(split)
        .add(
            new StoredRecord(
                events.getWallMillis(),
                value == null ? null : ByteString.copyFromUtf8(value),
                RecordAttributes.of(key.getBytes(UTF_8), List.of())));
  }

  /** Makes every read fail, or succeed again if {@code failure} is null. */
  public void setFailure(@Nullable IOException failure) {
    readFailure = failure;
  }

  /** Makes one split unreadable, while its readers continue with their other splits. */
  public void setSplitFailure(int split, IOException failure) {
    splitFailures.put(split, failure);
  }

  /** Delays all responses for a split until {@link #resumeSplit}. */
  public void stallSplit(int split) {
    staleEnds.put(split, new StaleEnd(getEndOffset(split), events.getNowNanos()));
  }

  public void resumeSplit(int split) {
    staleEnds.remove(split);
  }

  /** Gives each split's ID the prefix "+". Its data keeps its name. */
  public void renameSplits() {
    enableDataIdentity();
    splitIdPrefix = "+";
  }

  /** Makes {@link Source#identifyData} return the ID of the split. */
  public void enableDataIdentity() {
    identifiesData = true;
  }

  /** Makes polls deliver {@code recordCount} records of each split, instead of a random few. */
  public void setPollSize(int recordCount, boolean endsPollsOnRequest) {
    this.fixedPollRecordCount = recordCount;
    this.endsPollsOnRequest = endsPollsOnRequest;
  }

  /** Takes effect in the next epoch. */
  public void enableSplitIdReuse() {
    canReuseSplitIds = true;
  }

  public void hideLag() {
    isLagKnown = false;
  }

  /** Makes readers report a new identity and fingerprints, and check those that they resume. */
  public void enableFingerprints() {
    hasFingerprints = true;
  }

  public static String createFingerprint(long offset) {
    return offset == 0 ? "" : "before " + offset;
  }

  public int getCreatedReaderCount() {
    return createdReaderCount;
  }

  /** Returns one node's view, which also fails during {@code nodeOutage}. */
  public Source createNodeView(FaultPeriod nodeOutage) {
    return new Source() {
      @Override
      public boolean canReuseSplitIds() {
        return canReuseSplitIds;
      }

      @Override
      public Optional<String> identifyData(String splitId, String identity) {
        return identifiesData
            ? Optional.of(splitId.replace("+", ""))
            : Source.super.identifyData(splitId, identity);
      }

      @Override
      public SplitEnumerator createEnumerator() {
        return new SplitEnumerator() {
          @Override
          public List<SplitPosition> discoverSplits() throws IOException {
            while (discoveryStall.isActive()) {
              events.runFor(Duration.ofMillis(10));
            }
            checkReachable(nodeOutage);
            if (isMissing) {
              throw new MissingInputException("the topic does not exist", new IOException());
            }
            return IntStream.range(firstListedSplit, splits.size())
                .mapToObj(
                    split ->
                        new SplitPosition(
                            splitIdPrefix + split, "topic", startOffsets.getOrDefault(split, 0)))
                .toList();
          }

          @Override
          public boolean hasUnavailableSplit() {
            return firstSplitOutage.isActive();
          }

          @Override
          public boolean isPrefixOf(SplitPosition split, SplitPosition other) {
            return copySplitIds.contains(split.splitId());
          }

          @Override
          public long getFirstOffset(SplitPosition discovered) {
            return 0;
          }
        };
      }

      @Override
      public SourceReader createReader() throws IOException {
        nodeOutage.injectFailure(1, "the source's host name cannot be resolved");
        createdReaderCount++;
        return new Reader(nodeOutage);
      }
    };
  }

  private int getVisibleEndOffset(int split) {
    StaleEnd end = staleEnds.get(split);
    return end == null ? getEndOffset(split) : end.offset();
  }

  private void checkReachable(FaultPeriod nodeOutage) throws IOException {
    outage.injectFailure(1, "the source is unavailable");
    nodeOutage.injectFailure(1, "this node has no route to the source");
  }

  private final class Reader implements SourceReader {
    private final FaultPeriod nodeOutage;
    private int[] assignedSplits = {};
    private int[] positions = {};

    Reader(FaultPeriod nodeOutage) {
      this.nodeOutage = nodeOutage;
    }

    private void checkAvailable() throws IOException {
      checkReachable(nodeOutage);
      if (readFailure != null) {
        throw readFailure;
      }
    }

    @Override
    public void resumeSplits(List<ResumePosition> resumed) throws IOException {
      for (ResumePosition split : resumed) {
        String expected = createFingerprint(split.position().offset());
        events.checkInvariant(
            !hasFingerprints || split.fingerprint().equals(expected),
            () -> "Resumed %s, expected the fingerprint '%s'".formatted(split, expected));
      }
      assignSplits(resumed.stream().map(ResumePosition::position).toList());
    }

    @Override
    public @Nullable ResumePosition getResumePosition(int splitIndex) {
      long offset = positions[splitIndex];
      return hasFingerprints
          ? new ResumePosition(new SplitPosition("", "learnt", offset), createFingerprint(offset))
          : null;
    }

    @Override
    public @Nullable IOException getSplitFailure(int splitIndex) {
      return splitFailures.get(assignedSplits[splitIndex]);
    }

    @Override
    public long getLagAgeNanos(int splitIndex) {
      StaleEnd end = staleEnds.get(assignedSplits[splitIndex]);
      return end == null ? 0 : events.getNowNanos() - end.observedNanos();
    }

    @Override
    public void assignSplits(List<SplitPosition> assigned) throws IOException {
      checkReachable(nodeOutage);
      assignedSplits =
          assigned.stream().mapToInt(split -> Integer.parseInt(split.splitId())).toArray();
      positions = assigned.stream().mapToInt(split -> Math.toIntExact(split.offset())).toArray();
    }

    @Override
    public int poll(Duration timeout, RecordHandler handler) throws IOException {
      checkAvailable();
      if (Arrays.stream(assignedSplits).anyMatch(split -> split == 0)) {
        firstSplitOutage.injectFailure(1, "split 0 is offline");
      }
      int recordCount = 0;
      IOException splitFailure = null;
      for (int index = 0; index < positions.length; index++) {
        if (getSplitFailure(index) != null) {
          splitFailure = getSplitFailure(index);
          continue;
        }
        positions[index] =
            Math.max(positions[index], compactedEndOffsets.getOrDefault(assignedSplits[index], 0));
        long count =
            Math.min(
                getVisibleEndOffset(assignedSplits[index]) - positions[index],
                fixedPollRecordCount > 0
                    ? fixedPollRecordCount
                    : 1 + events.getRandom().nextInt(MAX_RECORDS_PER_SPLIT_POLL));
        for (; count > 0; count--, recordCount++) {
          StoredRecord record = splits.get(assignedSplits[index]).get(positions[index]);
          ByteString content = record.content();
          if (UNDELIVERABLE_BYTES.equals(content)) {
            if (recordCount == 0) {
              handler.onInvalidRecord(
                  index, positions[index]++, new byte[0], "It is undeliverable");
            }
            return recordCount;
          }
          handler.onRecord(
              index,
              positions[index]++,
              record.timestampMillis(),
              content == null ? null : content.toByteArray(),
              0,
              content == null ? 0 : content.size(),
              record.attributes());
          if (endsPollsOnRequest && handler.shouldEndPoll()) {
            return recordCount + 1;
          }
        }
      }
      if (recordCount == 0 && splitFailure != null) {
        throw splitFailure;
      }
      return recordCount;
    }

    @Override
    public long getPosition(int splitIndex) {
      return positions[splitIndex];
    }

    @Override
    public long[] fetchEndOffsets() throws IOException {
      checkAvailable();
      return Arrays.stream(assignedSplits)
          .mapToLong(SimulatedSource.this::getVisibleEndOffset)
          .toArray();
    }

    @Override
    public long[] fetchWrittenEndOffsets() throws IOException {
      checkAvailable();
      return Arrays.stream(assignedSplits).mapToLong(SimulatedSource.this::getEndOffset).toArray();
    }

    @Override
    public long getLastCompactedOffset(int splitIndex) {
      return compactedEndOffsets.getOrDefault(assignedSplits[splitIndex], 0) - 1L;
    }

    @Override
    public long estimateLagRecords(int splitIndex) {
      return isLagKnown ? getKnownEndOffset(splitIndex) - getPosition(splitIndex) : -1;
    }

    @Override
    public long getKnownEndOffset(int splitIndex) {
      return isLagKnown ? getVisibleEndOffset(assignedSplits[splitIndex]) : -1;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
  }
}
