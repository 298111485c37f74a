package io.keyflow.worker.table;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.TableNode;
import io.keyflow.operators.table.TableViewReader;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.protocol.backup.TableVersions;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.shuffle.RecordBatch;
import io.keyflow.worker.shuffle.TableSynchronizer;
import io.keyflow.worker.task.SourceConfig;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this worker's copies of the reference tables current, and tells tasks when they may call
 * the job's code (K9). Thread-safe.
 */
public final class ReferenceTables implements TableSynchronizer {
  /** How long a task waits before it calls {@link #areCurrent} again. */
  public static final long RETRY_NANOS = 5_000_000;

  /** A refresh from {@code sinceNanos} on also meets it, as after a topic was created again. */
  record RequiredOffset(TableLoader<?> loader, SplitPosition position, long sinceNanos) {
    boolean isMet() {
      return isRead() || loader.getReadUpToNanos() >= sinceNanos;
    }

    boolean isRead() {
      return loader.getOffsets().getLowerBound(position) >= position.getNextOffset();
    }

    boolean includes(RequiredOffset other) {
      return position.getId().equals(other.position.getId())
          && position.getIdentity().equals(other.position.getIdentity())
          && position.getNextOffset() >= other.position.getNextOffset();
    }

    /** Starts a refresh if the copy lacks the split, or a deletion by retention. */
    void discoverSplit() {
      if (loader.getOffsets().getLowerBound(position) < 0 || TableOffsets.isStartOffset(position)) {
        loader.requestRefresh();
      }
    }
  }

  /** The next owners of all other key groups wait only for the rows of {@code changeCount}. */
  private record PassedVersions(BitSet keptKeyGroups, long changeCount) {}

  private final List<TableLoader<?>> loaders = new ArrayList<>();
  private final Clock clock;
  private final long maxLagNanos;

  /** The tables must have all rows that were committed at this time. */
  private final AtomicLong requiredNanos = new AtomicLong(Long.MIN_VALUE);

  private final Queue<RequiredOffset> requiredOffsets = new ConcurrentLinkedQueue<>();

  private final PeerRequirements peerRequirements = new PeerRequirements();
  private volatile @Nullable PassedVersions passedVersions;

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
  public TableVersions startHandoff(BitSet keptKeyGroups) {
    passedVersions = new PassedVersions(keptKeyGroups, sumChangeCounts());
    return addUpperBounds(TableVersions.newBuilder().setIncomplete(!hasRequiredRows())).build();
  }

  /** Call it once this worker no longer answers for the key groups that it has handed off. */
  public void endHandoff() {
    passedVersions = null;
  }

  /**
   * Returns {@code reader} in a form that never shows a key an older row than another owner did, or
   * one from a copy that is too old for the tasks.
   */
  public ViewReader guardViewReader(ViewReader reader) {
    return loaders.isEmpty()
        ? reader
        : new TableViewReader(reader, this::areCurrent, this::isAheadOfNextOwner);
  }

  @Override
  public long getShuffleChangeCount() {
    return sumChangeCounts() + peerRequirements.getLastNumber();
  }

  @Override
  public TableVersions getShuffleVersions() {
    TableVersions.Builder versions = TableVersions.newBuilder();
    peerRequirements.listUnmetOffsets().forEach(offset -> versions.addSplits(offset.position()));
    return addUpperBounds(versions).build();
  }

  @Override
  public void addPeerVersions(TableVersions versions) {
    listUnreadOffsets(versions).forEach(peerRequirements::addOffset);
  }

  @Override
  public long getRequirementNumber() {
    return peerRequirements.getLastNumber();
  }

  /** Returns whether the tables have all rows that the records of {@code batch} have seen. */
  public boolean hasRowsOf(RecordBatch batch) {
    return peerRequirements.areMetUpTo(batch.getTableRequirementNumber());
  }

  /**
   * Makes all tasks wait for the rows of a previous owner. Normally the tables have them already.
   */
  public void requireVersions(TableVersions versions) {
    if (versions.getIncomplete()) {
      requireCommittedRows();
    }
    for (RequiredOffset offset : listUnreadOffsets(versions)) {
      requiredOffsets.add(offset);
      offset.discoverSplit();
    }
  }

  /** Returns whether tasks may call the job's code. */
  public boolean areCurrent() {
    return loaders.isEmpty()
        || (hasRequiredRows() && areReadUpTo(clock.getElapsedNanos() - maxLagNanos));
  }

  /** Returns why this worker's tables are unusable, even though those of others may be usable. */
  public Optional<String> findLocalFailure() {
    return listFailures(failure -> failure.getCause() instanceof UncheckedIOException).findFirst();
  }

  /** Returns the cause for each table that cannot be read, or not entirely, at present. */
  public List<WaitCondition> listWaitConditions() {
    return listFailures(_ -> true)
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

  /** Applies {@code callTimeout} to the decoders. Call it after each {@code interval}. */
  public void superviseThreads(
      NodeEnvironment environment, Duration interval, Duration callTimeout) {
    loaders.forEach(loader -> loader.superviseThread(environment, interval, callTimeout));
  }

  /** Returns the meters, which the caller removes with the job. */
  public List<Meter> registerMeters(MeterRegistry registry) {
    return loaders.stream().flatMap(loader -> loader.registerMeters(registry).stream()).toList();
  }

  public void stopThreads() {
    loaders.forEach(TableLoader::stopThread);
  }

  private Stream<String> listFailures(Predicate<RuntimeException> isDeferredFailureListed) {
    return loaders.stream()
        .flatMap(
            loader ->
                Stream.concat(
                    Stream.ofNullable(loader.getFailure()),
                    Stream.ofNullable(loader.getDeferredFailure())
                        .filter(isDeferredFailureListed)
                        .map(failure -> String.valueOf(failure.getMessage()))));
  }

  private TableVersions.Builder addUpperBounds(TableVersions.Builder versions) {
    loaders.forEach(
        loader ->
            versions.addAllSplits(loader.getOffsets().listUpperBounds(loader.getTableName())));
    return versions;
  }

  private List<RequiredOffset> listUnreadOffsets(TableVersions versions) {
    List<RequiredOffset> offsets = new ArrayList<>();
    for (TableLoader<?> loader : loaders) {
      for (SplitPosition position : versions.getSplitsList()) {
        if (position.getId().getSource().equals(loader.getTableName())) {
          offsets.add(new RequiredOffset(loader, position, clock.getElapsedNanos()));
        }
      }
    }
    offsets.removeIf(RequiredOffset::isRead);
    return offsets;
  }

  private long sumChangeCounts() {
    long changeCount = 0;
    for (int index = 0; index < loaders.size(); index++) {
      changeCount += loaders.get(index).getOffsets().getChangeCount();
    }
    return changeCount;
  }

  private boolean isAheadOfNextOwner(int keyGroup) {
    PassedVersions passed = passedVersions;
    return passed != null
        && !passed.keptKeyGroups().get(keyGroup)
        && passed.changeCount() != sumChangeCounts();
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
