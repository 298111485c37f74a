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
import io.keyflow.operators.TableRows;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Tasklet;
import io.keyflow.worker.task.SourceConfig;
import io.keyflow.worker.task.source.AttributedRecordHandler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all splits of one reference table, and applies each record as it arrives. A refresh fetches
 * the splits' end offsets. Once the reader has reached them, the table is known to have all rows
 * from before the refresh began.
 *
 * <p>The table is loaded again, into a new copy, if the source has lost records or if it has been
 * unreadable for so long that compaction may have removed unread tombstones.
 *
 * <p>Thread ownership: its own thread, except for the volatile fields.
 */
final class TableLoader<V> implements Tasklet, AttributedRecordHandler {
  private static final Logger LOG = LoggerFactory.getLogger(TableLoader.class);
  private static final long NEVER = Long.MIN_VALUE;
  private static final int REFRESHES_PER_MAX_LAG = 6;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long MIN_EMPTY_POLL_NANOS = 10_000_000;
  private static final long RETRY_NANOS = 200_000_000;

  /** Far below Kafka's default {@code delete.retention.ms} of one day. */
  private static final long RELOAD_NANOS = Duration.ofMinutes(5).toNanos();

  private final TableNode<V> table;
  private final Source connector;
  private final SourceConfig config;
  private final Clock clock;
  private final List<ResumePosition> positions = new ArrayList<>();
  private final TableOffsets offsets = new TableOffsets();
  private final AtomicBoolean isRefreshRequested = new AtomicBoolean();
  private volatile Tasklet.@Nullable Handle handle;
  private volatile @Nullable SourceReader reader;
  private volatile @Nullable TableRows<V> rows;
  private volatile @Nullable String failure;
  private volatile long readUpToNanos = NEVER;
  private @Nullable SplitEnumerator enumerator;
  private @Nullable RuntimeException decoderFailure;

  /** By split; null unless a refresh is in progress. */
  private long @Nullable [] endOffsets;

  private long refreshStartNanos;
  private long nextRefreshNanos = NEVER;
  private long nextLoadNanos = NEVER;
  private long nextWarningNanos = NEVER;
  private boolean isPublished;
  private boolean needsSeek;

  TableLoader(TableNode<V> table, Source connector, SourceConfig config, Clock clock) {
    this.table = table;
    this.connector = connector;
    this.config = config;
    this.clock = clock;
  }

  void startThread(NodeEnvironment environment) {
    MeterRegistry registry = environment.getMeterRegistry();
    registerGauge(registry, "bytes", "Estimated heap size of the table", TableRows::getSizeBytes);
    registerGauge(
        registry,
        "invalid.records",
        "Invalid records since the table was loaded",
        TableRows::getInvalidRecordCount);
    registerGauge(
        registry,
        "lag.seconds",
        "Time since the table was confirmed to be current",
        _ -> readUpToNanos == NEVER ? Double.NaN : (clock.getElapsedNanos() - readUpToNanos) / 1e9);
    handle = environment.startTasklet("table-" + table.getName(), this);
  }

  void stopThread() {
    requireNonNull(handle).stop();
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
    return failure;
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

  @Override
  public long runStep() {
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
      SourceReader openReader = reader;
      if (openReader == null) {
        openReader = connector.createReader();
        reader = openReader;
      }
      if (rows == null
          || (endOffsets == null && (nowNanos >= nextRefreshNanos || isRefreshRequested.get()))) {
        startRefresh(openReader);
      }
      int recordCount = pollRecords(openReader);
      finishRefreshIfRead(openReader);
      if (isPublished) {
        offsets.setLowerBounds(positions);
      }
      return recordCount > 0 || (endOffsets == null && isRefreshRequested.get())
          ? RUN_AGAIN
          : Math.max(0, nowNanos + MIN_EMPTY_POLL_NANOS - clock.getElapsedNanos());
    } catch (IOException | RuntimeException e) {
      handleFailure(e);
      return RETRY_NANOS;
    }
  }

  @Override
  public void onStop() {
    try (SourceReader _ = reader;
        SplitEnumerator _ = enumerator) {
      reader = null;
    } catch (IOException e) {
      LOG.warn("Cannot close the reader of table '{}'", table.getName(), e);
    }
  }

  private void startRefresh(SourceReader openReader) throws IOException {
    isRefreshRequested.set(false);
    refreshStartNanos = clock.getElapsedNanos();
    if (enumerator == null) {
      enumerator = connector.createEnumerator();
    }
    Set<String> knownIds =
        positions.stream().map(split -> split.position().splitId()).collect(Collectors.toSet());
    for (SplitPosition split : enumerator.discoverSplits()) {
      if (!knownIds.contains(split.splitId())) {
        positions.add(ResumePosition.of(split));
        needsSeek = true;
      }
    }
    if (rows == null) {
      rows = new TableRows<>(table);
    }
    seekIfNeeded(openReader);
    endOffsets = openReader.fetchEndOffsets();
    nextRefreshNanos = refreshStartNanos + config.maxTableLag().toNanos() / REFRESHES_PER_MAX_LAG;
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
    int recordCount =
        openReader.poll(hasReadEndOffsets(openReader) ? Duration.ZERO : POLL_TIMEOUT, this);
    if (decoderFailure != null) {
      throw decoderFailure;
    }
    for (int index = 0; index < positions.size(); index++) {
      positions.set(
          index,
          requireNonNullElse(
              openReader.getResumePosition(index),
              ResumePosition.of(
                  positions.get(index).position().withOffset(openReader.getPosition(index)))));
    }
    if (requireNonNull(rows).getSizeBytes() > config.maxTableSize().bytes()) {
      // A new copy lacks the tombstones that compaction has removed, so it may fit.
      nextLoadNanos = isPublished ? NEVER : clock.getElapsedNanos() + RELOAD_NANOS;
      discardCopy();
      throw new IOException(
          "Its rows exceed source.max-table-size, which is %d bytes"
              .formatted(config.maxTableSize().bytes()));
    }
    return recordCount;
  }

  private boolean hasReadEndOffsets(SourceReader openReader) {
    long[] ends = endOffsets;
    return ends != null
        && IntStream.range(0, ends.length)
            .allMatch(index -> openReader.getPosition(index) >= ends[index]);
  }

  private void finishRefreshIfRead(SourceReader openReader) {
    if (hasReadEndOffsets(openReader)) {
      endOffsets = null;
      failure = null;
      if (!isPublished) {
        offsets.resetBounds(positions);
      }
      isPublished = true;
      table.publishRows(requireNonNull(rows));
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
  }

  private void handleFailure(Exception cause) {
    String message =
        "Cannot read table '%s': %s"
            .formatted(table.getName(), cause instanceof IOException ? cause.getMessage() : cause);
    logWarning(message);
    failure = message;
    table.getFirstLoad().complete(false);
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
    if (isPublished) {
      offsets.raiseUpperBound(positions.get(splitIndex), offset);
    }
    try {
      String error =
          requireNonNull(rows)
              .applyRecord(
                  positions.get(splitIndex).position().splitId(),
                  offset,
                  timestamp,
                  value,
                  attributes,
                  readFailure);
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

  private void registerGauge(
      MeterRegistry registry,
      String name,
      String description,
      ToDoubleFunction<TableRows<V>> value) {
    Gauge.builder(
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
