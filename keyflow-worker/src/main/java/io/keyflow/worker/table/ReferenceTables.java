package io.keyflow.worker.table;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.TableNode;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.task.SourceConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps this worker's copies of the reference tables current, and tells tasks when they may call
 * the job's code (K9). Thread-safe.
 */
public final class ReferenceTables {
  /** How long a task waits before it checks a closed {@link Gate} again. */
  public static final long RETRY_NANOS = 5_000_000;

  private final List<TableLoader<?>> loaders = new ArrayList<>();
  private final Clock clock;
  private final long maxLagNanos;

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
   * Returns a gate that opens when the tables have all rows that are committed now. A task calls
   * this once it has its key groups or splits, and so after their previous owner's last lookup.
   */
  public Gate createGate() {
    long nowNanos = clock.getElapsedNanos();
    loaders.forEach(TableLoader::requestRefresh);
    return new Gate(nowNanos);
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

  public void stopThreads() {
    loaders.forEach(TableLoader::stopThread);
  }

  /** The condition under which one task may look up the tables during one ownership epoch. */
  public final class Gate {
    private final long startNanos;

    private Gate(long startNanos) {
      this.startNanos = startNanos;
    }

    public boolean isOpen() {
      for (int index = 0; index < loaders.size(); index++) {
        if (loaders.get(index).getReadUpToNanos()
            < Math.max(startNanos, clock.getElapsedNanos() - maxLagNanos)) {
          return false;
        }
      }
      return true;
    }
  }
}
