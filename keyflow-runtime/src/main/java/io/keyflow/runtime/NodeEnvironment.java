package io.keyflow.runtime;

import io.keyflow.protocol.health.CredentialWarning;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.runtime.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that coordinator and worker logic uses. Logic classes create no
 * thread, never wait for another thread and read no system clock. Thread-safe.
 */
public interface NodeEnvironment {
  Clock getClock();

  RandomGenerator getRandom();

  /** Returns the number of processors that the process may use. */
  default int getProcessorCount() {
    return 1;
  }

  /** Returns the number of cores of the whole machine, or 0 if that is unknown. */
  default int getMachineCoreCount() {
    return 0;
  }

  /**
   * Returns zero for what the system does not report. Only one thread may call this method.
   *
   * @param includesCoreWait whether to measure that too, which reads a file for each thread
   */
  default CpuContention measureCpuContention(boolean includesCoreWait) {
    return CpuContention.NONE;
  }

  /**
   * Keeps {@code coreCount} cores busy in the background for {@code duration}, in place of any
   * earlier such load.
   */
  default void generateCpuLoad(double coreCount, Duration duration) {}

  Scheduler createScheduler(String name);

  /**
   * Returns the executor for blocking I/O and long computations. Every task starts at once and in
   * no particular order, so callers bound their own concurrency.
   */
  Executor getBlockingExecutor();

  /** Returns the local disk. Only a worker has one. */
  Disk getDisk();

  /** Starts a thread for {@code tasklet}. The first step can run before this method returns. */
  Tasklet.Handle startTasklet(String name, Tasklet tasklet);

  /** Creates a transport with its own I/O thread, which other transports cannot delay. */
  Transport createTransport(String name);

  /**
   * Creates the one transport whose thread can also run the steps of lightly loaded tasklets, which
   * saves their wake-ups. They may start before or after it. See {@link Transport#setThreadShared}.
   */
  default Transport createSharedTransport(String name) {
    return createTransport(name);
  }

  /** Moves the shared transport to a new thread if a step has stalled. Call it regularly. */
  default void superviseSharedThread() {}

  /**
   * Creates a transport for control messages. Its thread preempts busy ones when it wakes up, where
   * the operating system supports that.
   */
  default Transport createControlTransport(String name) {
    return createTransport(name);
  }

  /** Creates an unbound socket whose thread is scheduled like that of a control transport. */
  DatagramTransport createDatagramTransport(String name);

  /**
   * Delays the next step of every tasklet until {@code duration} from now, to free the cores.
   * Repeated calls leave the tasklets at least a third of the time.
   */
  default void pauseTasklets(Duration duration) {}

  /** Makes every transport refuse the nodes of other clusters. Empty text means unknown. */
  default void bindCluster(String clusterId) {}

  /** Returns what is wrong with the node's certificates and token files. Does not block. */
  default List<CredentialWarning> getCredentialWarnings() {
    return List.of();
  }

  EventLog getEventLog();

  MeterRegistry getMeterRegistry();

  /**
   * Runs {@code call} on the blocking executor and one of the callbacks on {@code
   * callbackExecutor}.
   */
  default <T> void callBlocking(
      Callable<T> call,
      Executor callbackExecutor,
      Consumer<T> onResult,
      Consumer<Exception> onFailure) {
    BlockingCalls.startCall(getBlockingExecutor(), call, callbackExecutor, onResult, onFailure);
  }
}
