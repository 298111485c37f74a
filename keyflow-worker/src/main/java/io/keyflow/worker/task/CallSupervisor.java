package io.keyflow.worker.task;

import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Tasklet;
import java.time.Duration;
import java.util.List;

/**
 * Applies {@code worker.function-timeout} to the calls of a worker's tasks.
 *
 * <p>Thread ownership: its own thread.
 */
public final class CallSupervisor implements Tasklet {
  public static final Duration INTERVAL = Duration.ofMillis(200);

  private final List<MailboxTask> tasks;
  private final NodeEnvironment environment;
  private final Duration callTimeout;

  public CallSupervisor(
      List<MailboxTask> tasks, NodeEnvironment environment, Duration callTimeout) {
    this.tasks = List.copyOf(tasks);
    this.environment = environment;
    this.callTimeout = callTimeout;
  }

  @Override
  public long runStep() {
    if (tasks.stream().allMatch(MailboxTask::isStopped)) {
      return WAIT_FOR_WAKE_UP;
    }
    environment.superviseSharedThread();
    long nowNanos = environment.getClock().getElapsedNanos();
    tasks.forEach(task -> task.superviseCalls(nowNanos, callTimeout));
    return INTERVAL.toNanos();
  }
}
