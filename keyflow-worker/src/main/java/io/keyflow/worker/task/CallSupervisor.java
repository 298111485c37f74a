package io.keyflow.worker.task;

import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Tasklet;
import io.keyflow.worker.table.ReferenceTables;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code worker.function-timeout} to the calls of a worker's tasks and tables.
 *
 * <p>Thread ownership: its own thread.
 */
public final class CallSupervisor implements Tasklet {
  public static final Duration INTERVAL = Duration.ofMillis(200);

  private final List<MailboxTask> tasks;
  private final ReferenceTables tables;
  private final NodeEnvironment environment;
  private final Duration callTimeout;
  private volatile @Nullable Handle handle;

  public CallSupervisor(
      List<MailboxTask> tasks,
      ReferenceTables tables,
      NodeEnvironment environment,
      Duration callTimeout) {
    this.tasks = List.copyOf(tasks);
    this.tables = tables;
    this.environment = environment;
    this.callTimeout = callTimeout;
  }

  /** The thread ends once all tasks are stopped. */
  public void startThread() {
    handle = environment.startTasklet("call-supervisor", this);
  }

  @Override
  public long runStep() {
    if (handle != null && tasks.stream().allMatch(MailboxTask::isStopped)) {
      handle.stop();
      return WAIT_FOR_WAKE_UP;
    }
    environment.superviseSharedThread();
    long nowNanos = environment.getClock().getElapsedNanos();
    tasks.forEach(task -> task.superviseCalls(nowNanos, callTimeout));
    tables.superviseThreads(environment, INTERVAL, callTimeout);
    return INTERVAL.toNanos();
  }
}
