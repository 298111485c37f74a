package io.keyflow.state.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Lets readers detect that the single writer changed a key group while they read it (K1). Unlike
 * {@code StampedLock}, a write costs no atomic instruction, which would wait for the writer's
 * outstanding cache misses.
 *
 * <p>A reader that keeps failing asks the writer to pause before its next write. The pause ends
 * when the reader finishes or stops renewing the request, so a descheduled reader delays the writer
 * by microseconds only. Longer pauses last at most 25 ms, and take at most a tenth of the writer's
 * time.
 *
 * <p>Invariant: the sequence is odd exactly while a write section is open. Sections nest.
 */
public final class SequenceLock {
  private static final int MIN_SPINS_PER_REQUEST = 1 << 10;
  private static final int BYTES_PER_SPIN = 8;
  private static final long MAX_LONG_PAUSE_NANOS = 25_000_000;
  private static final int TIME_PER_LONG_PAUSE_TIME = 10;

  /** The time without long pauses that the writer credits to later ones. */
  private static final long MAX_CREDITED_NANOS = 10_000_000;

  private static final int NO_REQUEST = 0;
  private static final VarHandle SEQUENCE;

  static {
    try {
      SEQUENCE = MethodHandles.lookup().findVarHandle(SequenceLock.class, "sequence", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot access SequenceLock.sequence", e);
    }
  }

  private long sequence;
  private int writeDepth;

  /** A renewal counter in the high half, and the requested spin count in the low half. */
  private volatile long pauseRequest;

  /** The sequence of the last write section that outlasted a reader's timeout. */
  private volatile long stalledSequence = -1;

  /** The {@link System#nanoTime} from which the writer grants a long pause again. */
  private volatile long nextLongPauseNanos = Long.MIN_VALUE;

  public void beginWrite() {
    if (writeDepth++ == 0) {
      if (pauseRequest != NO_REQUEST) {
        pauseForReader();
      }
      SEQUENCE.setOpaque(this, sequence + 1);
      VarHandle.storeStoreFence();
    }
  }

  public void endWrite() {
    if (--writeDepth == 0) {
      SEQUENCE.setRelease(this, sequence + 1);
    }
  }

  /** Returns whether a write section is open. Any thread may call this. */
  public boolean isWriteOpen() {
    return ((long) SEQUENCE.getAcquire(this) & 1) != 0;
  }

  int getWriteDepth() {
    return writeDepth;
  }

  /** Returns the stamp for {@link #isReadValid}. */
  public long beginRead() {
    return (long) SEQUENCE.getAcquire(this) & ~1L;
  }

  /** Returns true if no write section has been open at any time since {@code stamp} was taken. */
  public boolean isReadValid(long stamp) {
    VarHandle.acquireFence();
    return (long) SEQUENCE.getAcquire(this) == stamp;
  }

  /**
   * Asks the writer to pause for long enough to copy {@code byteCount} bytes, or renews the
   * request. An update that is lost between two readers only shortens the pause.
   */
  public void requestPause(int byteCount) {
    long renewalCount = (pauseRequest >>> Integer.SIZE) + 1;
    pauseRequest =
        (renewalCount << Integer.SIZE) | (MIN_SPINS_PER_REQUEST + byteCount / BYTES_PER_SPIN);
  }

  /** Marks the write section that followed {@code stamp}. It has no effect once that has ended. */
  public void markWriterStalled(long stamp) {
    stalledSequence = stamp + 1;
  }

  public boolean isWriterStalled() {
    return (long) SEQUENCE.getAcquire(this) == stalledSequence;
  }

  public void cancelPause() {
    pauseRequest = NO_REQUEST;
  }

  /** Returns the time until the writer grants more than a short pause, or 0. */
  public long computeLongPauseDelayNanos() {
    long nowNanos = System.nanoTime();
    return Math.max(nextLongPauseNanos, nowNanos) - nowNanos;
  }

  private void pauseForReader() {
    for (int spinCount = 0;
        pauseRequest != NO_REQUEST && spinCount < MIN_SPINS_PER_REQUEST;
        spinCount++) {
      Thread.onSpinWait();
    }
    if (pauseRequest != NO_REQUEST && computeLongPauseDelayNanos() == 0) {
      long startNanos = System.nanoTime();
      extendPause(startNanos + MAX_LONG_PAUSE_NANOS);
      long durationNanos = Math.min(System.nanoTime() - startNanos, MAX_LONG_PAUSE_NANOS);
      nextLongPauseNanos =
          Math.max(nextLongPauseNanos, startNanos - MAX_CREDITED_NANOS)
              + TIME_PER_LONG_PAUSE_TIME * durationNanos;
    }
    cancelPause();
  }

  private void extendPause(long deadlineNanos) {
    long request = pauseRequest;
    long spinLimit = (int) request;
    for (int spinCount = 1; request != NO_REQUEST && spinCount < spinLimit; spinCount++) {
      Thread.onSpinWait();
      long latestRequest = pauseRequest;
      if (latestRequest != request) {
        request = latestRequest;
        spinLimit = (long) spinCount + (int) request;
      }
      if (spinCount % MIN_SPINS_PER_REQUEST == 0 && System.nanoTime() >= deadlineNanos) {
        return;
      }
    }
  }
}
