package io.keyflow.operators.call;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends calls of the job's code that do not return. A call that exceeds the timeout is cancelled,
 * then interrupted, and at last abandoned together with its thread, which Java cannot stop.
 *
 * <p>Time is counted in supervision intervals, so a paused process or a garbage collection, which
 * stops the supervisor too, does not count.
 *
 * <p>Invariant: after {@link #supervise} has returned true, {@link #endCall} and {@link
 * #checkActive} throw. The caller executes no fence for this. The supervisor publishes the
 * cancellation a second before it reads the call number for the last time, and between the two it
 * takes the caller's stack trace, which is a handshake with that thread.
 *
 * <p>Thread ownership: one thread makes the calls, and one other supervises them.
 */
public final class CallGuard {
  private static final long ABANDON_DELAY_NANOS = 1_000_000_000;
  private static final long NO_CALL = 0;
  private static final VarHandle CALL_NUMBER;

  static {
    try {
      CALL_NUMBER = MethodHandles.lookup().findVarHandle(CallGuard.class, "callNumber", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot access CallGuard.callNumber", e);
    }
  }

  /** Odd exactly during a call. */
  private long callNumber;

  private volatile long cancelledCallNumber = NO_CALL;
  private volatile long retryCallNumber = NO_CALL;
  private volatile @Nullable Thread thread;

  private volatile @Nullable BooleanSupplier heapGrowthCheck;
  private volatile @Nullable OutOfMemoryError heapExhaustion;

  // Guarded by this.
  private @Nullable CallTimeoutException timeout;
  private boolean isAbandoned;

  // The supervisor's.
  private long observedCallNumber;
  private long lastSupervisionNanos;
  private long callNanos;
  private boolean hasProgressed;
  private long cancelledNanos;
  private long timedOutCallNumber = NO_CALL;
  private long callNumberAfterTimeout = NO_CALL;

  /** Names the current thread as the one that makes the calls. */
  public void bindThread() {
    thread = Thread.currentThread();
  }

  /**
   * Returns whether the bound thread waits or is suspended. A thread that computes or lacks a
   * processor is not blocked. Any thread may call this.
   */
  public boolean isThreadBlocked() {
    Thread caller = thread;
    ThreadInfo info =
        caller == null
            ? null
            : ManagementFactory.getThreadMXBean().getThreadInfo(caller.threadId());
    return info != null && (info.isSuspended() || info.getThreadState() != Thread.State.RUNNABLE);
  }

  /** Declares that the next call repeats one that has failed, so a hang is due to its input. */
  public void markNextCallAsRetry() {
    retryCallNumber = callNumber + 1;
  }

  /**
   * Protects the heap from a job that is only being tested, unless {@code growthCheck} is null. All
   * calls then fail once that check has held, or one has thrown an {@link OutOfMemoryError}: each
   * further one would stop the process for several full collections. Any thread may call this.
   */
  public void setHeapGrowthCheck(@Nullable BooleanSupplier growthCheck) {
    heapGrowthCheck = growthCheck;
    heapExhaustion = null;
  }

  /** Returns the error that has stopped the calls, if any has. Any thread may call this. */
  public Optional<OutOfMemoryError> findHeapExhaustion() {
    return Optional.ofNullable(heapExhaustion);
  }

  /** The caller must pass what this throws to {@link #endCall}, as the failure of the call. */
  public void beginCall() {
    CALL_NUMBER.setOpaque(this, callNumber + 1);
    BooleanSupplier growthCheck = heapGrowthCheck;
    if (growthCheck != null) {
      checkHeap(growthCheck);
    }
  }

  private void checkHeap(BooleanSupplier growthCheck) {
    OutOfMemoryError error = heapExhaustion;
    if (error != null) {
      throw error;
    }
    if (growthCheck.getAsBoolean()) {
      error =
          new OutOfMemoryError(
              "The job retains over half of the worker's free heap. If it needs that much, give the workers a larger heap, or use --skip-warm-up");
      heapExhaustion = error;
      throw error;
    }
  }

  /**
   * Ends a call, and returns {@code failure}, or a {@link CallTimeoutException} if the call was
   * cancelled.
   *
   * @param failure what the call threw, or null if it returned
   * @throws CallAbandonedError if another thread has taken over the caller's work
   */
  public @Nullable Throwable endCall(@Nullable Throwable failure) {
    CALL_NUMBER.setOpaque(this, callNumber + 1);
    // A flag that the job's code leaves set would fail later calls and end every wait of the task.
    var _ = Thread.interrupted();
    if (failure instanceof OutOfMemoryError error && !error.equals(heapExhaustion)) {
      HeapExhaustion.haltIfPermanent(error);
      heapExhaustion = heapGrowthCheck == null ? null : error;
    }
    return cancelledCallNumber == NO_CALL ? failure : resolveCancellation(failure);
  }

  /** Throws if the current call is cancelled. The engine calls it whenever job code calls back. */
  public void checkActive() {
    if (cancelledCallNumber != NO_CALL) {
      throwIfCancelled();
    }
  }

  /**
   * Returns whether the latest supervision found a long call whose input is the likely cause. If
   * the previous call timed out too, and this one is no retry, the worker is suspected after half
   * of the timeout.
   */
  public synchronized boolean isInputSuspected(Duration callTimeout) {
    return callNanos > 0
        && (observedCallNumber != callNumberAfterTimeout
            || observedCallNumber == retryCallNumber
            || callNanos < callTimeout.toNanos() / 2);
  }

  /** Returns whether the latest two supervisions found the same call. */
  public synchronized boolean isInLongCall() {
    return callNanos > 0;
  }

  /** Returns whether a call began or ended between the latest two supervisions. */
  public synchronized boolean hasProgressed() {
    return hasProgressed;
  }

  /** Returns the guard for the thread that takes over from an abandoned call. */
  public CallGuard createSuccessor() {
    var successor = new CallGuard();
    successor.callNumberAfterTimeout = 1;
    return successor;
  }

  /**
   * Counts one interval towards the timeout of the call in progress.
   *
   * @param interval the expected time since the previous supervision; a longer one counts as this
   * @return true, once, if the call has been abandoned
   */
  public synchronized boolean supervise(long nowNanos, Duration interval, Duration callTimeout) {
    long elapsedNanos = Math.min(nowNanos - lastSupervisionNanos, interval.toNanos());
    lastSupervisionNanos = nowNanos;
    long currentCallNumber = (long) CALL_NUMBER.getVolatile(this);
    Thread caller = thread;
    hasProgressed = currentCallNumber != observedCallNumber;
    if (currentCallNumber != observedCallNumber || (currentCallNumber & 1) == 0) {
      if (timedOutCallNumber != NO_CALL) {
        callNumberAfterTimeout = timedOutCallNumber + 2;
      }
      observedCallNumber = currentCallNumber;
      callNanos = 0;
      return false;
    }
    callNanos += elapsedNanos;
    if (isAbandoned || caller == null || callNanos < callTimeout.toNanos()) {
      return false;
    }
    if (cancelledCallNumber != currentCallNumber) {
      cancelledCallNumber = currentCallNumber;
      timedOutCallNumber = currentCallNumber;
      cancelledNanos = callNanos;
      timeout = new CallTimeoutException(callTimeout, caller.getStackTrace(), false);
      return false;
    }
    caller.interrupt();
    if (callNanos - cancelledNanos >= ABANDON_DELAY_NANOS) {
      isAbandoned = true;
      timeout = new CallTimeoutException(callTimeout, caller.getStackTrace(), true);
    }
    return isAbandoned;
  }

  /** Returns the failure of the abandoned call. */
  public synchronized CallTimeoutException getAbandonedCallFailure() {
    if (!isAbandoned || timeout == null) {
      throw new IllegalStateException("No call has been abandoned");
    }
    return timeout;
  }

  private synchronized void throwIfCancelled() {
    if (cancelledCallNumber == callNumber && timeout != null) {
      throw timeout;
    }
  }

  private synchronized @Nullable Throwable resolveCancellation(@Nullable Throwable failure) {
    var _ = Thread.interrupted();
    if (isAbandoned) {
      throw new CallAbandonedError();
    }
    // A cancellation of an earlier call arrived just after that call had ended.
    boolean isCancelled = cancelledCallNumber == callNumber - 1;
    cancelledCallNumber = NO_CALL;
    return isCancelled ? timeout : failure;
  }

  /** Returns the failure of the latest call that has exceeded its timeout, if any has. */
  public synchronized Optional<CallTimeoutException> findLatestTimeout() {
    return Optional.ofNullable(timeout);
  }
}
