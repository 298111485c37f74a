package io.keyflow.query.execution;

import io.keyflow.runtime.process.ThreadWaitCounter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the cost of one thread's reads: its CPU time, and the time for which a view blocks it. A
 * paused process, a collection and a wait for a processor cost nothing.
 *
 * <p>Measuring takes system calls, so it is limited to <em>suspected</em> views: those whose recent
 * reads took long by the wall clock, which is an upper bound on their cost. The watchdog's samples,
 * which measure blocked time, also take wake-ups. They start when a suspected view has blocked.
 *
 * <p>Thread ownership: the thread that created it calls {@link #beginRead}, {@link #endRead} and
 * {@link #recordCost}. The watchdog calls the other methods.
 */
final class ReadMonitor {
  /** The period of the watchdog. A longer gap between two samples counts as this much. */
  static final long SAMPLE_INTERVAL_NANOS = 20_000_000;

  /** Reading the CPU clock is a system call, so consecutive reads share one reading. */
  private static final long CPU_READING_MAX_AGE_NANOS = 250_000;

  /** The JVM reports some blocked threads as runnable, such as one that awaits a class. */
  private static final long MIN_COST_PER_SAMPLE_NANOS = SAMPLE_INTERVAL_NANOS / 50;

  private static final long MIN_SUSPICION_NANOS = 5_000_000;
  private static final long MAX_SUSPICION_NANOS =
      MIN_SUSPICION_NANOS + SlowViewDetector.MAX_COST_PER_READ_NANOS;

  private static final long ABANDONED = -1;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Thread thread = Thread.currentThread();
  private final LongSupplier waitCounter = ThreadWaitCounter.create();
  private final SlowViewDetector detector;
  private final BooleanSupplier isWaitingForWriter;

  /** Odd during a read. The reader and the watchdog race to end an odd value; one of them wins. */
  private final AtomicLong sequence = new AtomicLong();

  /** Like the levels of {@link SlowViewDetector}, but of elapsed time. A new view is suspected. */
  private long[] suspicionNanosByView = {};

  private @Nullable ViewWatchdog watchdog;
  private Query query = new Query();
  private long readerSequence;
  private long cpuReadingNanos = THREADS.getCurrentThreadCpuTime();
  private long waitCountReading = waitCounter.getAsLong();
  private long cpuReadingTimeNanos = System.nanoTime();

  // The watchdog's view of the read in progress.
  private long sampledSequence;
  private long sampledCpuNanos;
  private long sampledCostNanos;
  private long sampledWriterWaitNanos;

  ReadMonitor(SlowViewDetector detector, BooleanSupplier isWaitingForWriter) {
    this.isWaitingForWriter = isWaitingForWriter;
    this.detector = detector;
  }

  void setWatchdog(ViewWatchdog watchdog) {
    this.watchdog = watchdog;
  }

  void beginRead(Query query, long nowNanos) {
    if (isSuspected(query) && nowNanos - cpuReadingTimeNanos > CPU_READING_MAX_AGE_NANOS) {
      readCounters(nowNanos);
    }
    this.query = query;
    sequence.set(++readerSequence);
    if (watchdog != null) {
      watchdog.coverRead(this, nowNanos);
    }
  }

  boolean isReading() {
    long currentSequence = sequence.get();
    return currentSequence != ABANDONED && (currentSequence & 1) != 0;
  }

  /** Returns false if the read was abandoned. */
  boolean endRead() {
    return sequence.compareAndSet(readerSequence, ++readerSequence);
  }

  /** Reports the read that has just ended to the detector, and returns its CPU time. */
  long recordCost(long startNanos, long endNanos) {
    long elapsedNanos = endNanos - startNanos;
    boolean isFast = elapsedNanos <= SlowViewDetector.MAX_FAST_READ_NANOS;
    long startWaitCount = waitCountReading;
    long cpuNanos = isFast ? elapsedNanos : Math.max(0, measureCpuNanos(startNanos, endNanos));
    detector.recordRead(query, elapsedNanos, cpuNanos);
    int viewIndex = query.getViewIndex();
    long changeNanos = isFast ? -SlowViewDetector.LEAK_PER_FAST_READ_NANOS : elapsedNanos;
    if (!isFast && isSuspected(query)) {
      if (waitCountReading == startWaitCount) {
        // For the rest of the elapsed time, the thread was waiting for a processor.
        changeNanos = cpuNanos;
      } else if (watchdog != null) {
        watchdog.requestSamples();
      }
    }
    long suspicionNanos = getSuspicionNanos(viewIndex);
    suspicionNanosByView[viewIndex] =
        Math.clamp(suspicionNanos + changeNanos, 0, MAX_SUSPICION_NANOS);
    return cpuNanos;
  }

  private boolean isSuspected(Query query) {
    return getSuspicionNanos(query.getViewIndex()) >= MIN_SUSPICION_NANOS;
  }

  private long getSuspicionNanos(int viewIndex) {
    int previousCount = suspicionNanosByView.length;
    if (viewIndex >= previousCount) {
      suspicionNanosByView = Arrays.copyOf(suspicionNanosByView, detector.getViewCount());
      Arrays.fill(
          suspicionNanosByView, previousCount, suspicionNanosByView.length, MIN_SUSPICION_NANOS);
    }
    return suspicionNanosByView[viewIndex];
  }

  /** Returns a lower bound on the CPU time of the read that has just ended. */
  private long measureCpuNanos(long startNanos, long endNanos) {
    long maxStartCpuNanos = cpuReadingNanos + Math.max(0, startNanos - cpuReadingTimeNanos);
    readCounters(endNanos);
    return cpuReadingNanos - maxStartCpuNanos;
  }

  /** Returns the cost of the read in progress since its first sample, or 0 between reads. */
  long sampleCostNanos() {
    long currentSequence = sequence.get();
    if ((currentSequence & 1) == 0) {
      return 0;
    }
    int viewIndex = query.getViewIndex();
    boolean isBlocked = isThreadBlocked();
    boolean isWriterWait = isWaitingForWriter.getAsBoolean();
    long cpuNanos = THREADS.getThreadCpuTime(thread.threadId());
    if (sequence.get() != currentSequence) {
      return 0;
    }
    if (currentSequence == sampledSequence) {
      long costNanos =
          isBlocked
              ? SAMPLE_INTERVAL_NANOS
              : Math.max(cpuNanos - sampledCpuNanos, MIN_COST_PER_SAMPLE_NANOS);
      sampledCostNanos += costNanos;
      sampledWriterWaitNanos += isWriterWait ? costNanos : 0;
    } else {
      sampledSequence = currentSequence;
      sampledCostNanos = 0;
      sampledWriterWaitNanos = 0;
      if (isBlocked) {
        detector.addCost(viewIndex, SAMPLE_INTERVAL_NANOS);
      }
    }
    sampledCpuNanos = cpuNanos;
    return sampledCostNanos;
  }

  /** Returns the part of the last sampled cost that was spent in waits for the key's writer. */
  long getWriterWaitNanos() {
    return sampledWriterWaitNanos;
  }

  /** Makes {@link #endRead} of the last sampled read fail. Returns false if that read has ended. */
  boolean tryAbandonRead() {
    if (!sequence.compareAndSet(sampledSequence, ABANDONED)) {
      return false;
    }
    sampledSequence = ABANDONED;
    return true;
  }

  boolean isAbandoned() {
    return sampledSequence == ABANDONED;
  }

  /** Returns the query of the abandoned read. */
  Query getQuery() {
    return query;
  }

  void interruptThread() {
    thread.interrupt();
  }

  private boolean isThreadBlocked() {
    ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
    return info != null && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative());
  }

  private void readCounters(long nowNanos) {
    cpuReadingNanos = THREADS.getCurrentThreadCpuTime();
    waitCountReading = waitCounter.getAsLong();
    cpuReadingTimeNanos = nowNanos;
  }
}
