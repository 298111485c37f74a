package io.keyflow.runtime.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/**
 * Keeps the threads that process data off the last quarter of the process's cores, so that a query
 * thread finds an idle core when it wakes up. Query threads may still use every core, and workers
 * that have the same cores reserve the same ones. See journal/reserved-cores.md.
 *
 * <p>Invariant: no core is reserved while the worker refuses queries, or if the latest sample shows
 * that the other cores could not carry the load of all processes.
 *
 * <p>Thread ownership: one thread calls {@link #sampleLoad}. Any thread may call {@link
 * #confineCurrentThread}.
 */
final class CoreReservation {
  static final int CORES_PER_RESERVED_CORE = 4;

  /** The load of all cores, as a fraction of the task cores, below which a reservation starts. */
  private static final double MAX_STARTING_UTILIZATION = 0.75;

  private static final double MAX_UTILIZATION = 0.9;

  // Columns of proc_stat(5). Those after the stolen time are already part of earlier ones.
  private static final int IDLE_COLUMN_INDEX = 4;
  private static final int IO_WAIT_COLUMN_INDEX = 5;
  private static final int STEAL_COLUMN_INDEX = 8;

  private record Ticks(long idleCount, long totalCount) {
    static final Ticks ZERO = new Ticks(0, 0);
  }

  /** The two are equal while nothing is reserved. */
  private record Cores(BitSet allowed, BitSet forTasks) {}

  private final Path statFile;
  private final CoreAffinity affinity;
  private final BooleanSupplier isServing;

  /** Empty at first, because a new thread inherits the cores of the one that starts it. */
  private final ThreadLocal<BitSet> appliedCores = ThreadLocal.withInitial(BitSet::new);

  private volatile Cores cores = new Cores(new BitSet(), new BitSet());
  private Ticks previousTicks = Ticks.ZERO;

  CoreReservation(Path statFile, CoreAffinity affinity, BooleanSupplier isServing) {
    this.statFile = statFile;
    this.affinity = affinity;
    this.isServing = isServing;
  }

  /** Starts or ends the reservation, by the load since the previous call. */
  void sampleLoad() {
    BitSet allowed = affinity.getProcessCores();
    BitSet forTasks = removeReservedCores(allowed);
    Ticks ticks = readTicks(allowed);
    long totalCount = ticks.totalCount() - previousTicks.totalCount();
    long busyCount = totalCount - (ticks.idleCount() - previousTicks.idleCount());
    double maxUtilization =
        cores.forTasks().equals(forTasks) ? MAX_UTILIZATION : MAX_STARTING_UTILIZATION;
    boolean hasSpareCores =
        allowed.equals(cores.allowed())
            && totalCount > 0
            && (double) busyCount / (double) totalCount * allowed.cardinality()
                <= maxUtilization * forTasks.cardinality();
    previousTicks = ticks;
    cores = new Cores(allowed, hasSpareCores ? forTasks : allowed);
  }

  /** Called before each unit of work. It makes a system call only after a change. */
  void confineCurrentThread() {
    Cores current = cores;
    BitSet expectedCores = isServing.getAsBoolean() ? current.forTasks() : current.allowed();
    if (!expectedCores.equals(appliedCores.get())) {
      appliedCores.set(expectedCores);
      affinity.setThreadCores(expectedCores);
    }
  }

  private static BitSet removeReservedCores(BitSet allowed) {
    var remaining = (BitSet) allowed.clone();
    for (int count = allowed.cardinality() / CORES_PER_RESERVED_CORE; count > 0; count--) {
      remaining.clear(remaining.length() - 1);
    }
    return remaining;
  }

  /** Returns the sums over {@code allowed}, or zero unless the file lists all those cores. */
  private Ticks readTicks(BitSet allowed) {
    long idleCount = 0;
    long totalCount = 0;
    int coreCount = 0;
    try (BufferedReader lines = Files.newBufferedReader(statFile, US_ASCII)) {
      var _ = lines.readLine(); // The sums over the machine.
      for (String line; (line = lines.readLine()) != null && line.startsWith("cpu"); ) {
        String[] columns = line.split(" ", -1);
        if (allowed.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
          coreCount++;
          for (int index = 1; index <= STEAL_COLUMN_INDEX && index < columns.length; index++) {
            long tickCount = Long.parseUnsignedLong(columns[index]);
            totalCount += tickCount;
            idleCount += index == IDLE_COLUMN_INDEX || index == IO_WAIT_COLUMN_INDEX ? tickCount : 0;
          }
        }
      }
    } catch (IOException | NumberFormatException _) {
      return Ticks.ZERO;
    }
    return coreCount == allowed.cardinality() ? new Ticks(idleCount, totalCount) : Ticks.ZERO;
  }
}
