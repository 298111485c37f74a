package io.keyflow.worker.table;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.TableNode;
import io.keyflow.protocol.backup.TableVersions;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.task.SourceConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Keeps this worker's copies of the reference tables current, and tells tasks when they may call
 * the job's code (K9). Thread-safe.
 */
public final class ReferenceTables {
  /** How long a task waits before it calls {@link #areCurrent} again. */
  public static final long RETRY_NANOS = 5_000_000;

  /** A refresh from {@code sinceNanos} on also meets it, as after a topic was created again. */
  private record RequiredOffset(TableLoader<?> loader, SplitPosition position, long sinceNanos) {
    boolean isMet() {
      return loader.getOffsets().getLowerBound(position) >= position.getNextOffset()
          || loader.getReadUpToNanos() >= sinceNanos;
    }
  }

  private final List<TableLoader<?>> loaders = new ArrayList<>();
  private final Clock clock;
  private final long maxLagNanos;

  /** The tables must have all rows that were committed at this time. */
  private final AtomicLong requiredNanos = new AtomicLong(Long.MIN_VALUE);

  private final Queue<RequiredOffset> requiredOffsets = new ConcurrentLinkedQueue<>();

  /** Starts a thread for each table. */
  public ReferenceTables(
      NodeEnvironment environment,
      List<TableNode<?>> tables,
      Map<String, Source> connectors,
      SourceConfig config) {
    clock = environment.getClock();
    maxLagNanos = config.maxTableLag().toNanos();
    for (TableNode<?> table : tables) {
      var loader =
          new TableLoader<>(
              table,
              requireNonNull(
                  connectors.get(table.getName()), "no connector for table " + table.getName()),
              config,
              clock);
      loader.startThread(environment);
      loaders.add(loader);
    }
  }

  /**
   * Makes all tasks wait for the rows that are committed now. A recovering task calls this once it
   * has its key groups or splits, because nobody knows which rows the previous attempt has seen.
   */
  public void requireCommittedRows() {
    requiredNanos.accumulateAndGet(clock.getElapsedNanos(), Math::max);
    loaders.forEach(TableLoader::requestRefresh);
  }

  /**
   * Returns what the next owner of this worker's key groups or splits passes to {@link
   * #requireVersions}.
   */
  public TableVersions getVersions() {
    TableVersions.Builder versions = TableVersions.newBuilder().setIncomplete(!hasRequiredRows());
    loaders.forEach(
        loader ->
            versions.addAllSplits(loader.getOffsets().listUpperBounds(loader.getTableName())));
    return versions.build();
  }

  /**
   * Makes all tasks wait for the rows of a previous owner. Normally the tables have them already.
   */
  public void requireVersions(TableVersions versions) {
    if (versions.getIncomplete()) {
      requireCommittedRows();
    }
    for (TableLoader<?> loader : loaders) {
      for (SplitPosition position : versions.getSplitsList()) {
        if (position.getId().getSource().equals(loader.getTableName())) {
          requiredOffsets.add(new RequiredOffset(loader, position, clock.getElapsedNanos()));
          if (loader.getOffsets().getLowerBound(position) < 0) {
            loader.requestRefresh();
          }
        }
      }
    }
  }

  /** Returns whether tasks may call the job's code. */
  public boolean areCurrent() {
    return loaders.isEmpty()
        || (hasRequiredRows() && areReadUpTo(clock.getElapsedNanos() - maxLagNanos));
  }

  /** Returns the cause for each table that cannot be read at present. */
  public List<WaitCondition> listWaitConditions() {
    return loaders.stream()
        .flatMap(loader -> Stream.ofNullable(loader.getFailure()))
        .map(
            message ->
                WaitCondition.newBuilder()
                    .setKind(WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)
                    .setMessage(message)
                    .build())
        .toList();
  }

  public boolean isEmpty() {
    return loaders.isEmpty();
  }

  public void stopThreads() {
    loaders.forEach(TableLoader::stopThread);
  }

  private boolean hasRequiredRows() {
    requiredOffsets.removeIf(RequiredOffset::isMet);
    return requiredOffsets.isEmpty() && areReadUpTo(requiredNanos.get());
  }

  private boolean areReadUpTo(long timeNanos) {
    for (int index = 0; index < loaders.size(); index++) {
      if (loaders.get(index).getReadUpToNanos() < timeNanos) {
        return false;
      }
    }
    return true;
  }
}
