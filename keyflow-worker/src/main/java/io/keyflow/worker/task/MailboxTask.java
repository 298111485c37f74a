package io.keyflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.runtime.NodeEnvironment;
import io.keyflow.protocol.runtime.Tasklet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A task whose state belongs to one thread. Other threads post commands, which run between steps.
 *
 * <p>Thread ownership: public methods, here and in subclasses, belong to the control thread.
 */
public abstract class MailboxTask implements Tasklet {
  private static final long NOT_BUSY = Long.MAX_VALUE;

  private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
  private @Nullable Handle handle;
  private volatile long busySinceNanos = NOT_BUSY;

  public final void startThread(NodeEnvironment environment, String name) {
    handle = environment.startTasklet(name, this);
  }

  public final void stopThread() {
    requireNonNull(handle).stop();
    interruptWait();
  }

  /** Ends a wait for input or credit. Any thread may call it. */
  public final void wakeUp() {
    requireNonNull(handle).wakeUp();
  }

  /** Returns how long the job's code has been running without returning. */
  public long getStallNanos(long nowNanos) {
    return Math.max(0, nowNanos - busySinceNanos);
  }

  @Override
  public final long runStep() {
    Runnable command;
    while ((command = commands.poll()) != null) {
      command.run();
    }
    long waitNanos = processInput();
    busySinceNanos = NOT_BUSY;
    return waitNanos;
  }

  /** Does a bounded amount of work, and returns the result of {@link #runStep}. */
  abstract long processInput();

  /** Makes a library call that is waiting for input return. Called on the posting thread. */
  void interruptWait() {}

  final void postCommand(Runnable command) {
    commands.add(command);
    wakeUp();
    interruptWait();
  }

  /** Counts the rest of this step in {@link #getStallNanos}. */
  final void markBusy(long nowNanos) {
    busySinceNanos = nowNanos;
  }
}
