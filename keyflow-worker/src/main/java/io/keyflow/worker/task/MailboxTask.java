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
  private volatile long probePostedNanos = NOT_BUSY;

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

  /** Posts a command whose delay reveals a thread that hangs outside the job's code. */
  public final void postProbe(long nowNanos) {
    if (probePostedNanos == NOT_BUSY) {
      probePostedNanos = nowNanos;
      commands.add(() -> probePostedNanos = NOT_BUSY);
      wakeUp();
    }
  }

  /** Returns how long the job's code has not returned, or a probe has been overdue. */
  public long getStallNanos(long nowNanos) {
    long probeDelayNanos = Math.max(0, nowNanos - probePostedNanos) - getMaxBlockingNanos();
    return Math.max(0, Math.max(nowNanos - busySinceNanos, probeDelayNanos));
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

  /** Returns how long a healthy step may block in a call to an unavailable system. */
  long getMaxBlockingNanos() {
    return 0;
  }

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
