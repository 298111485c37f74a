package io.keyflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.keyflow.operators.call.CallAbandonedError;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Tasklet;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A task whose state belongs to one thread at a time. Other threads post commands, which run
 * between steps.
 *
 * <p>If a call of the job's code is abandoned (see {@link CallGuard}), a new thread takes over.
 *
 * <p>Thread ownership: public methods, here and in subclasses, belong to the control thread.
 */
public abstract class MailboxTask implements Tasklet {
  private static final long NOT_BUSY = Long.MAX_VALUE;

  private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
  private final AtomicInteger abandonedThreadCount = new AtomicInteger();
  private final TaskActivity activity = new TaskActivity();
  private @Nullable Function<Tasklet, Handle> threadStarter;
  private volatile @Nullable Handle handle;
  private volatile CallGuard callGuard = new CallGuard();
  private volatile boolean isStopped;
  private volatile @Nullable CompletableFuture<?> awaitedResult;
  private volatile long inputSuspectedNanos;
  private volatile long busySinceNanos = NOT_BUSY;
  private volatile long probePostedNanos = NOT_BUSY;

  public final synchronized void startThread(NodeEnvironment environment, String name) {
    threadStarter = tasklet -> environment.startTasklet(name, tasklet);
    handle = threadStarter.apply(new TaskThread(callGuard, null));
  }

  public final synchronized void stopThread() {
    isStopped = true;
    requireNonNull(handle).stop();
    interruptWait();
  }

  /** Like {@link #stopThread}, after the earlier commands. Until then, calls stay supervised. */
  public final void stopAfterCommands() {
    postCommand(this::stopThread);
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

  /**
   * Returns how long a step has not ended or a probe has been overdue, since the latest long call
   * that {@code worker.function-timeout} deals with.
   */
  public long getStallNanos(long nowNanos) {
    long probeDelayNanos = Math.max(0, nowNanos - probePostedNanos) - getMaxBlockingNanos();
    long stallNanos = Math.max(nowNanos - busySinceNanos, probeDelayNanos);
    return Math.max(0, Math.min(stallNanos, nowNanos - inputSuspectedNanos));
  }

  /** Returns the number of threads that are still in an abandoned call. Any thread may call it. */
  public final int getAbandonedThreadCount() {
    return abandonedThreadCount.get();
  }

  @Override
  public final long runStep() {
    boolean couldShareThread = canShareThread();
    Runnable command;
    while (!isStopped && !isAwaitingResult() && (command = commands.poll()) != null) {
      command.run();
    }
    if (isStopped || awaitedResult != null) {
      return WAIT_FOR_WAKE_UP;
    }
    if (couldShareThread && !canShareThread()) {
      return RUN_AGAIN;
    }
    long waitNanos = processInput();
    busySinceNanos = NOT_BUSY;
    return waitNanos;
  }

  /** Does a bounded amount of work, and returns the result of {@link #runStep}. */
  protected abstract long processInput();

  /** Returns how long a healthy step may block in a call to an unavailable system. */
  protected long getMaxBlockingNanos() {
    return 0;
  }

  /** Makes a library call that is waiting for input return. Called on the posting thread. */
  protected void interruptWait() {}

  protected final void postCommand(Runnable command) {
    commands.add(command);
    wakeUp();
    interruptWait();
  }

  /** Posts a command that waits for {@code result}. The task does nothing else meanwhile. */
  protected final <T> void postCommand(CompletableFuture<T> result, Consumer<T> command) {
    commands.add(() -> awaitedResult = result);
    postCommand(() -> command.accept(result.join()));
    var _ = result.thenRun(this::wakeUp);
  }

  private boolean isAwaitingResult() {
    CompletableFuture<?> result = awaitedResult;
    if (result == null) {
      return false;
    }
    if (result.isDone()) {
      awaitedResult = null;
      return false;
    }
    return true;
  }

  /** Counts the rest of this step in {@link #getStallNanos}, and as busy time. */
  public final void markBusy(long nowNanos) {
    busySinceNanos = nowNanos;
    activity.setState(TaskActivity.State.BUSY, nowNanos);
  }

  /** Any thread may call this. */
  public final TaskActivity getActivity() {
    return activity;
  }

  /** Returns the guard for the calls of the task's present thread. */
  public final CallGuard getCallGuard() {
    return callGuard;
  }

  protected final boolean isStopped() {
    return isStopped;
  }

  /** Returns whether a call is in progress whose duration must not count against the worker. */
  protected boolean isInputSuspected(Duration callTimeout) {
    return callGuard.isInputSuspected(callTimeout);
  }

  /** Replaces the task's thread if its call is abandoned. Called by the {@link CallSupervisor}. */
  public synchronized void superviseCalls(long nowNanos, Duration callTimeout) {
    if (isInputSuspected(callTimeout) || awaitedResult != null) {
      inputSuspectedNanos = nowNanos;
    }
    if (!isStopped && callGuard.supervise(nowNanos, CallSupervisor.INTERVAL, callTimeout)) {
      CallTimeoutException failure = callGuard.getAbandonedCallFailure();
      abandonedThreadCount.incrementAndGet();
      callGuard = callGuard.createSuccessor();
      requireNonNull(handle).stop();
      handle = requireNonNull(threadStarter).apply(new TaskThread(callGuard, failure));
      wakeUp(); // A wake-up may have gone to the previous thread.
    }
  }

  /**
   * Completes the abandoned call as a failed one, on the new thread and before any command. It must
   * replace every object that the call can still modify.
   */
  protected void recoverFromAbandonedCall(CallTimeoutException failure) {
    throw new IllegalStateException("The task makes no guarded calls", failure);
  }

  /** One of the task's successive threads. */
  private final class TaskThread implements Tasklet {
    private final CallGuard guard;
    private final @Nullable CallTimeoutException previousFailure;
    private boolean hasStarted;
    private boolean isAbandoned;

    TaskThread(CallGuard guard, @Nullable CallTimeoutException previousFailure) {
      this.guard = guard;
      this.previousFailure = previousFailure;
    }

    @Override
    public long runStep() {
      if (isAbandoned) {
        return WAIT_FOR_WAKE_UP;
      }
      try {
        guard.bindThread();
        if (!hasStarted) {
          hasStarted = true;
          if (previousFailure != null) {
            recoverFromAbandonedCall(previousFailure);
          }
        }
        return MailboxTask.this.runStep();
      } catch (CallAbandonedError _) {
        isAbandoned = true;
        abandonedThreadCount.decrementAndGet();
        return WAIT_FOR_WAKE_UP;
      }
    }

    @Override
    public boolean canShareThread() {
      return hasStarted && !isAbandoned && MailboxTask.this.canShareThread();
    }

    @Override
    public void onStop() {
      if (!isAbandoned) {
        MailboxTask.this.onStop();
      }
    }
  }
}
