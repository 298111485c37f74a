package io.keyflow.worker.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.api.graph.TableNode;
import io.keyflow.operators.table.TableRows;
import io.keyflow.operators.table.TableViewReader;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Tasklet;
import io.keyflow.worker.task.SourceConfig;
import io.keyflow.worker.task.source.AttributedRecordHandler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all splits of one reference table, and applies each record as it arrives. A refresh fetches
 * the splits' end offsets. Once the reader has reached them, the table is known to have all rows
 * from before the refresh began.
 *
 * <p>The table is loaded again, into a new copy, if the source has lost records or if compaction
 * may have removed unread tombstones.
 *
 * <p>Tombstones are kept up to a limit, because they hide older records in other splits. A copy
 * that has removed some reads the tombstones a second time before it is published.
 *
 * <p>Thread ownership: its own thread, except for the volatile fields and {@link #superviseThread},
 * which replaces a thread whose decoder does not return.
 */
final class TableLoader<V> implements AttributedRecordHandler {
  private static final Logger LOG = LoggerFactory.getLogger(TableLoader.class);
  private static final long NEVER = Long.MIN_VALUE;
  private static final int REFRESHES_PER_MAX_LAG = 6;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long MIN_EMPTY_POLL_NANOS = 10_000_000;
  private static final long RETRY_NANOS = 200_000_000;

  /** After this time without progress, a refresh is reported and a decoder's failure deferred. */
  private static final long STALL_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_SIZE_PER_TOMBSTONE_LIMIT = 4;

  /** Far below Kafka's default {@code delete.retention.ms} of one day. */
  private static final long RELOAD_NANOS = Duration.ofMinutes(5).toNanos();

  /** One thread of the loader. Once it is abandoned, it only closes the reader that it has used. */
  private final class LoaderTasklet implements Tasklet {
    private @Nullable SourceReader ownReader;
    private boolean isAbandoned;

    @Override
    public long runStep() {
      try {
        return isAbandoned ? WAIT_FOR_WAKE_UP : TableLoader.this.runStep(this);
      } catch (DecoderCalls.AbandonedError _) {
        isAbandoned = true;
        return WAIT_FOR_WAKE_UP;
      }
    }

    @Override
    public void onStop() {
      try (SourceReader _ = ownReader;
          SplitEnumerator _ = isAbandoned ? null : enumerator) {
        if (!isAbandoned) {
          reader = null;
        }
      } catch (IOException e) {
        LOG.warn("Cannot close the reader of table '{}'", table.getName(), e);
      }
    }

    private SourceReader openReader() throws IOException {
      if (ownReader == null) {
        if (rows != null) {
          rows.replaceDecoders();
          needsSeek = true;
        }
        ownReader = connector.createReader();
        reader = ownReader;
      }
      return ownReader;
    }
  }

  private final TableNode<V> table;
  private final Source connector;
  private final SourceConfig config;
  private final Clock clock;
  private final List<ResumePosition> positions = new ArrayList<>();
  private final Map<String, Long> startOffsetsBySplit = new HashMap<>();

  /** Before these offsets, only tombstones are applied. */
  private final Map<String, Long> rereadEndOffsetsBySplit = new HashMap<>();

  private final TableOffsets offsets = new TableOffsets();
  private final AtomicBoolean isRefreshRequested = new AtomicBoolean();
  private final AtomicLong progressCount = new AtomicLong();
  private final DecoderCalls decoderCalls = new DecoderCalls(progressCount);
  private volatile @Nullable String blockedCause;
  private volatile Tasklet.@Nullable Handle handle;
  private volatile @Nullable SourceReader reader;
  private volatile @Nullable TableRows<V> rows;
  private volatile @Nullable String failure;
  private volatile @Nullable RuntimeException deferredFailure;
  private volatile long readUpToNanos = NEVER;
  private @Nullable SplitEnumerator enumerator;
  private @Nullable RuntimeException decoderFailure;

  /** By split; null unless a refresh is in progress. */
  private long @Nullable [] endOffsets;

  private long refreshStartNanos;
  private long nextRefreshNanos = NEVER;
  private long nextLoadNanos = NEVER;
  private long nextWarningNanos = NEVER;
  private long lastProgressNanos;
  private long nextDecodeNanos = NEVER;
  private long decoderFailureNanos = NEVER;
  private boolean hasRemovedTombstones;
  private boolean isPublished;
  private boolean needsSeek;

  // Guarded by this.
  private long supervisedProgressCount;
  private long blockedNanos;
  private boolean isStopped;

  TableLoader(TableNode<V> table, Source connector, SourceConfig config, Clock clock) {
    this.table = table;
    this.connector = connector;
    this.config = config;
    this.clock = clock;
  }

  void startThread(NodeEnvironment environment) {
    startTasklet(environment);
  }

  List<Meter> registerMeters(MeterRegistry registry) {
    return List.of(
        registerGauge(
            registry, "bytes", "Estimated heap size of the table", TableRows::getSizeBytes),
        registerGauge(
            registry,
            "invalid.records",
            "Invalid records since the table was loaded",
            TableRows::getInvalidRecordCount),
        registerGauge(
            registry,
            "lag.seconds",
            "Time since the table was confirmed to be current",
            _ ->
                readUpToNanos == NEVER
                    ? Double.NaN
                    : (clock.getElapsedNanos() - readUpToNanos) / 1e9));
  }

  synchronized void stopThread() {
    isStopped = true;
    requireNonNull(handle).stop();
  }

  /** Call it after each {@code interval}. Counting the calls excludes pauses of the process. */
  synchronized void superviseThread(
      NodeEnvironment environment, Duration interval, Duration callTimeout) {
    long count = progressCount.get();
    blockedNanos = count == supervisedProgressCount ? blockedNanos + interval.toNanos() : 0;
    supervisedProgressCount = count;
    if (isStopped || blockedNanos < Math.max(callTimeout.toNanos(), STALL_NANOS)) {
      blockedCause = null;
    } else if (decoderCalls.abandonCall()) {
      blockedNanos = 0;
      reader = null;
      requireNonNull(handle).stop();
      startTasklet(environment);
    } else {
      TableRows.DecoderInput input = decoderCalls.getRunningInput();
      blockedCause =
          describeFailure(
              input == null
                  ? "Its connector or its format has not returned within worker.function-timeout"
                  : DecoderCalls.describeTimeout(input));
      table.getFirstLoad().complete(false);
    }
  }

  private void startTasklet(NodeEnvironment environment) {
    handle = environment.startTasklet("table-" + table.getName(), new LoaderTasklet());
  }

  /** Returns a time from before which the published copy has all rows. */
  long getReadUpToNanos() {
    return readUpToNanos;
  }

  String getTableName() {
    return table.getName();
  }

  TableOffsets getOffsets() {
    return offsets;
  }

  @Nullable String getFailure() {
    String cause = failure;
    return cause == null ? blockedCause : cause;
  }

  /** Returns what a lookup of some row throws because its decoder has not succeeded yet. */
  @Nullable RuntimeException getDeferredFailure() {
    return deferredFailure;
  }

  /** Makes a refresh begin after this call. */
  void requestRefresh() {
    isRefreshRequested.set(true);
    requireNonNull(handle).wakeUp();
    SourceReader openReader = reader;
    if (openReader != null) {
      openReader.wakeUp();
    }
  }

  private long runStep(LoaderTasklet tasklet) {
    progressCount.incrementAndGet();
    long nowNanos = clock.getElapsedNanos();
    if (nowNanos < nextLoadNanos) {
      return nextLoadNanos - nowNanos;
    }
    if (isPublished
        && nowNanos - readUpToNanos > RELOAD_NANOS + config.maxTableLag().toNanos()
        && failure != null) {
      discardCopy();
    }
    try {
      SourceReader openReader = tasklet.openReader();
      if (rows == null
          || (endOffsets == null && (nowNanos >= nextRefreshNanos || isRefreshRequested.get()))) {
        startRefresh(openReader);
      }
      int recordCount = pollRecords(openReader);
      decodeDeferredRows();
      finishRefreshIfRead(openReader);
      reportStall(openReader, recordCount);
      if (isPublished) {
        offsets.setLowerBounds(listBounds());
      }
      return recordCount > 0 || (endOffsets == null && isRefreshRequested.get())
          ? Tasklet.RUN_AGAIN
          : Math.max(0, nowNanos + MIN_EMPTY_POLL_NANOS - clock.getElapsedNanos());
    } catch (IOException | RuntimeException e) {
      handleFailure(e);
      return RETRY_NANOS;
    }
  }

  private void startRefresh(SourceReader openReader) throws IOException {
    isRefreshRequested.set(false);
    refreshStartNanos = clock.getElapsedNanos();

    Set<String> knownIds =
        positions.stream().map(split -> split.position().splitId()).collect(Collectors.toSet());
    boolean hasDeletedRecords = false;
    for (SplitPosition split : discoverSplits()) {
      hasDeletedRecords |=
          split.offset() > startOffsetsBySplit.getOrDefault(split.splitId(), Long.MAX_VALUE);
      startOffsetsBySplit.merge(split.splitId(), split.offset(), Math::max);
      if (!knownIds.contains(split.splitId())) {
        positions.add(ResumePosition.of(split));
        needsSeek = true;
      }
    }
    if (rows == null) {
      rows = new TableRows<>(table, decoderCalls);
    }
    if (isPublished) {
      listStartOffsets().forEach(offsets::raiseStartOffset);
    }
    if (hasDeletedRecords) {
      rows.removeRecordsBefore(startOffsetsBySplit);
    }
    seekIfNeeded(openReader);
    endOffsets = openReader.fetchWrittenEndOffsets();
    lastProgressNanos = clock.getElapsedNanos();
    nextRefreshNanos = refreshStartNanos + config.maxTableLag().toNanos() / REFRESHES_PER_MAX_LAG;
  }

  private List<ResumePosition> listBounds() {
    return Stream.concat(positions.stream(), listStartOffsets().stream()).toList();
  }

  /** Omits the splits of which retention has deleted nothing. */
  private List<ResumePosition> listStartOffsets() {
    return positions.stream()
        .map(
            split ->
                TableOffsets.markStartOffset(
                    split, startOffsetsBySplit.getOrDefault(split.position().splitId(), 0L)))
        .filter(start -> start.position().offset() > 0)
        .toList();
  }

  private List<SplitPosition> discoverSplits() throws IOException {
    if (enumerator == null) {
      enumerator = connector.createEnumerator();
    }
    try {
      return enumerator.discoverSplits();
    } catch (IOException e) {
      try (SplitEnumerator _ = enumerator) {
        enumerator = null; // A new one has no backoff.
        throw e;
      }
    }
  }

  private void seekIfNeeded(SourceReader openReader) throws IOException {
    if (needsSeek) {
      openReader.resumeSplits(List.copyOf(positions));
      needsSeek = false;
    }
  }

  private int pollRecords(SourceReader openReader) throws IOException {
    seekIfNeeded(openReader);
    decoderFailure = null;
    requireNonNull(rows)
        .setDefersFailures(
            decoderFailureNanos != NEVER
                && clock.getElapsedNanos() - decoderFailureNanos >= STALL_NANOS);
    int recordCount =
        openReader.poll(hasReadEndOffsets(openReader) ? Duration.ZERO : POLL_TIMEOUT, this);
    if (decoderFailure != null) {
      if (decoderFailureNanos == NEVER) {
        decoderFailureNanos = clock.getElapsedNanos();
      }
      throw decoderFailure;
    }
    for (int index = 0; index < positions.size(); index++) {
      if (isPublished
          && openReader.getLastCompactedOffset(index) >= positions.get(index).position().offset()) {
        discardCopy();
        return recordCount;
      }
      positions.set(
          index,
          requireNonNullElse(
              openReader.getResumePosition(index),
              ResumePosition.of(
                  positions.get(index).position().withOffset(openReader.getPosition(index)))));
    }
    if (requireNonNull(rows).getSizeBytes() > config.maxTableSize().bytes()) {
      // A new copy lacks the records that compaction has removed, so it may fit.
      nextLoadNanos = isPublished ? NEVER : clock.getElapsedNanos() + RELOAD_NANOS;
      discardCopy();
      throw new IOException(
          "Its rows exceed source.max-table-size, which is %d bytes"
              .formatted(config.maxTableSize().bytes()));
    }
    limitTombstones();
    return recordCount;
  }

  private void limitTombstones() {
    TableRows<V> copy = requireNonNull(rows);
    if (copy.getTombstoneBytes() <= config.maxTableSize().bytes() / MAX_SIZE_PER_TOMBSTONE_LIMIT) {
      return;
    }
    if (isPublished && positions.size() > 1) {
      discardCopy();
    } else {
      copy.removeTombstones();
      hasRemovedTombstones = positions.size() > 1;
    }
  }

  private void rereadTombstones() {
    requireNonNull(rows).removeTombstones();
    hasRemovedTombstones = false;
    for (int index = 0; index < positions.size(); index++) {
      SplitPosition position = positions.get(index).position();
      rereadEndOffsetsBySplit.put(position.splitId(), position.offset());
      positions.set(
          index,
          ResumePosition.of(
              position.withOffset(requireNonNull(startOffsetsBySplit.get(position.splitId())))));
      requireNonNull(endOffsets)[index] = position.offset();
    }
    needsSeek = true;
  }

  private void decodeDeferredRows() {
    TableRows<V> copy = rows;
    if (copy != null && clock.getElapsedNanos() >= nextDecodeNanos) {
      deferredFailure = copy.decodeDeferredRows().orElse(null);
      nextDecodeNanos = clock.getElapsedNanos() + RETRY_NANOS;
    }
  }

  private void reportStall(SourceReader openReader, int recordCount) {
    long[] ends = endOffsets;
    if (recordCount > 0) {
      lastProgressNanos = clock.getElapsedNanos();
    } else if (ends != null && clock.getElapsedNanos() - lastProgressNanos >= STALL_NANOS) {
      IntStream.range(0, ends.length)
          .filter(index -> openReader.getPosition(index) < ends[index])
          .findFirst()
          .ifPresent(
              index ->
                  reportFailure(
                      "Offsets %d to %d of partition '%s' are not readable yet. Check whether a producer has an open transaction"
                          .formatted(
                              openReader.getPosition(index),
                              ends[index] - 1,
                              positions.get(index).position().splitId())));
    }
  }

  private boolean hasReadEndOffsets(SourceReader openReader) {
    long[] ends = endOffsets;
    return ends != null
        && IntStream.range(0, ends.length)
            .allMatch(index -> openReader.getPosition(index) >= ends[index]);
  }

  private void finishRefreshIfRead(SourceReader openReader) {
    if (!hasReadEndOffsets(openReader)) {
      return;
    }
    if (hasRemovedTombstones) {
      rereadTombstones();
    } else {
      endOffsets = null;
      decoderCalls.removeEndedCalls();
      decoderFailureNanos = NEVER;
      failure = null;
      if (!isPublished) {
        offsets.resetBounds(listBounds());
      }
      isPublished = true;
      table.publishRows(TableViewReader.countLookups(requireNonNull(rows)));
      offsets.setLowerBounds(listBounds());
      readUpToNanos = refreshStartNanos;
    }
  }

  /** Lookups use the published copy until the next one is complete. */
  private void discardCopy() {
    rows = null;
    endOffsets = null;
    isPublished = false;
    needsSeek = true;
    positions.clear();
    hasRemovedTombstones = false;
    startOffsetsBySplit.clear();
    rereadEndOffsetsBySplit.clear();
  }

  private String describeFailure(String cause) {
    return "Cannot read table '%s': %s".formatted(table.getName(), cause);
  }

  private void reportFailure(String cause) {
    String message = describeFailure(cause);
    logWarning(message);
    failure = message;
    table.getFirstLoad().complete(false);
  }

  private void handleFailure(Exception cause) {
    reportFailure(String.valueOf(cause instanceof IOException ? cause.getMessage() : cause));
    endOffsets = null;
    // The step in between polls the splits that are readable.
    nextRefreshNanos =
        Math.min(
            nextRefreshNanos > clock.getElapsedNanos() ? nextRefreshNanos : Long.MAX_VALUE,
            clock.getElapsedNanos() + 2 * RETRY_NANOS);
    if (cause instanceof SplitUnavailableException) {
      discardCopy();
    }
  }

  @Override
  public void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length,
      RecordAttributes attributes) {
    applyRecord(
        splitIndex,
        recordOffset,
        timestampMillis,
        array == null ? null : Arrays.copyOfRange(array, arrayOffset, arrayOffset + length),
        attributes,
        null);
  }

  @Override
  public void onInvalidRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte[] prefix,
      String cause,
      RecordAttributes attributes) {
    applyRecord(splitIndex, recordOffset, timestampMillis, prefix, attributes, cause);
  }

  /** After a decoder has failed, the poll's records are read again. Applied ones change nothing. */
  private void applyRecord(
      int splitIndex,
      long offset,
      long timestamp,
      byte @Nullable [] value,
      RecordAttributes attributes,
      @Nullable String readFailure) {
    if (decoderFailure != null) {
      return;
    }
    Runnable beforeChange =
        isPublished ? () -> offsets.raiseUpperBound(positions.get(splitIndex), offset) : () -> {};
    String splitId = positions.get(splitIndex).position().splitId();
    try {
      if (offset < rereadEndOffsetsBySplit.getOrDefault(splitId, 0L)) {
        if (value == null) {
          requireNonNull(rows).reapplyTombstone(splitId, offset, timestamp, attributes);
        }
        return;
      }
      String error =
          requireNonNull(rows)
              .applyRecord(
                  splitId, offset, timestamp, value, attributes, readFailure, beforeChange);
      if (error != null) {
        logWarning(error);
      }
    } catch (RuntimeException e) {
      decoderFailure = e;
      needsSeek = true;
    }
  }

  private void logWarning(String message) {
    if (clock.getElapsedNanos() >= nextWarningNanos) {
      nextWarningNanos = clock.getElapsedNanos() + config.maxTableLag().toNanos();
      LOG.warn("{}", message);
    }
  }

  private Meter registerGauge(
      MeterRegistry registry,
      String name,
      String description,
      ToDoubleFunction<TableRows<V>> value) {
    return Gauge.builder(
            "keyflow.table." + name,
            () -> {
              TableRows<V> copy = rows;
              return copy == null ? Double.NaN : value.applyAsDouble(copy);
            })
        .description(description)
        .tag("table", table.getName())
        .register(registry);
  }
}
