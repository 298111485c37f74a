package io.keyflow.query.execution;

import static io.keyflow.query.execution.ReadMonitor.SAMPLE_INTERVAL_NANOS;

import io.keyflow.runtime.process.FatalErrors;
import io.keyflow.runtime.process.WatchdogTimer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Samples the reads in progress on its own thread. It moves an event loop to a new thread when a
 * read stalls there, applies the timeouts of the {@link ReadPool}, and reports problems.
 *
 * <p>While all reads are fast, the event loops keep postponing the timer, and this thread does not
 * run. Invariant: while a read is in progress, the timer is set or a sample is being taken, and no
 * other loop's fast read postpones it.
 *
 * <p>Thread-safe. The pool's lock may be held when this object's is taken, but not the reverse.
 */
public final class ViewWatchdog implements AutoCloseable {
  private record WatchedLoop(ConnectionScheduler scheduler, Executor threadStarter) {}

  /** A read postpones the timer at most once per sample interval, by this much. */
  private static final long POSTPONEMENT_NANOS = SAMPLE_INTERVAL_NANOS * 3 / 2;

  /** A view that blocks for less than an interval is found only by a series of samples. */
  private static final int SAMPLES_PER_REQUEST = 50;

  private final ReadPool pool;
  private final SlowViewDetector detector;
  private final Consumer<List<String>> problemListener;
  private final List<WatchedLoop> loops = new CopyOnWriteArrayList<>();
  private final WatchdogTimer timer;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("view-watchdog", true));
  private List<String> reportedProblems = List.of();

  /** A fast read that begins before this time is covered by the timer's current setting. */
  private volatile long coveredUntilNanos = Long.MIN_VALUE;

  private long detectorTimeNanos = System.nanoTime();
  private int remainingSampleCount;
  private volatile boolean isClosed;

  /**
   * Creates a watchdog that owns {@code timer}.
   *
   * @param problemListener receives one message per affected view whenever they change
   */
  public ViewWatchdog(
      ReadPool pool,
      SlowViewDetector detector,
      WatchdogTimer timer,
      Consumer<List<String>> problemListener) {
    this.pool = pool;
    this.detector = detector;
    this.timer = timer;
    this.problemListener = problemListener;
    pool.setSubmissionListener(this::requestSamples);
  }

  /** {@code threadStarter} runs a task, and then the scheduler's event loop, on a new thread. */
  public void addEventLoop(ConnectionScheduler scheduler, Executor threadStarter) {
    loops.add(new WatchedLoop(scheduler, threadStarter));
  }

  /** Makes an event loop's executor report its reads, and returns it. */
  public QueryExecutor watchReads(QueryExecutor executor) {
    executor.getMonitor().setWatchdog(this);
    return executor;
  }

  public void startThread() {
    thread.execute(FatalErrors.guardTask(this::runSamples));
  }

  @Override
  public void close() {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      timer.setDelay(1);
    }
    thread.close();
    timer.close();
  }

  /** Called after {@code monitor} has published a read that is expected to be fast. */
  void coverRead(ReadMonitor monitor, long nowNanos) {
    if (nowNanos >= coveredUntilNanos) {
      postponeTimer(monitor, nowNanos);
    }
  }

  /** Starts or extends a series of periodic samples. */
  synchronized void requestSamples() {
    if (remainingSampleCount == 0) {
      setTimer(SAMPLE_INTERVAL_NANOS);
    }
    remainingSampleCount = SAMPLES_PER_REQUEST;
  }

  private synchronized void postponeTimer(ReadMonitor monitor, long nowNanos) {
    boolean isTimerSet = coveredUntilNanos != Long.MIN_VALUE;
    if (remainingSampleCount == 0 && !(isTimerSet && hasReadInProgress(monitor))) {
      setTimer(POSTPONEMENT_NANOS);
      advanceDetector(nowNanos);
    }
    coveredUntilNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
  }

  private void runSamples() {
    for (timer.awaitExpiry(); !isClosed; timer.awaitExpiry()) {
      advanceDetector(System.nanoTime());
      checkReads();
      finishSample(pool.hasReads() || detector.hasSlowView() || !reportedProblems.isEmpty());
    }
  }

  private synchronized void finishSample(boolean needsNextSample) {
    // A read that the check below misses sees this write, and sets the timer itself.
    coveredUntilNanos = Long.MIN_VALUE;
    int minCount = needsNextSample || hasReadInProgress(null) ? 1 : 0;
    remainingSampleCount = Math.max(minCount, remainingSampleCount - 1);
    if (remainingSampleCount > 0) {
      setTimer(SAMPLE_INTERVAL_NANOS);
    }
  }

  private boolean hasReadInProgress(@Nullable ReadMonitor excludedMonitor) {
    for (WatchedLoop loop : loops) {
      ReadMonitor monitor = loop.scheduler().getExecutor().getMonitor();
      if (!monitor.equals(excludedMonitor) && monitor.isReading()) {
        return true;
      }
    }
    return false;
  }

  private void setTimer(long delayNanos) {
    if (!isClosed) {
      timer.setDelay(delayNanos);
    }
  }

  private synchronized void advanceDetector(long nowNanos) {
    if (nowNanos > detectorTimeNanos) {
      detector.advanceTime(nowNanos - detectorTimeNanos);
      detectorTimeNanos = nowNanos;
    }
  }

  private void checkReads() {
    for (WatchedLoop loop : loops) {
      PooledRead read = pool.adoptIfStalled(loop.scheduler().getExecutor().getMonitor());
      if (read != null) {
        loop.scheduler().resumeOnNewThread(read, loop.threadStarter());
      }
    }
    pool.checkReads();
    List<String> problems = pool.listProblems();
    if (!problems.equals(reportedProblems)) {
      reportedProblems = problems;
      problemListener.accept(problems);
    }
  }
}
