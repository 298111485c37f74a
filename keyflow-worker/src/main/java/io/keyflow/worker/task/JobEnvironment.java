package io.keyflow.worker.task;

import io.keyflow.protocol.health.CredentialWarning;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.CpuContention;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.Tasklet;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.runtime.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The node's environment for the code of one job. Its tasklets and blocking calls have the job's
 * context class loader. Thread-safe.
 */
public final class JobEnvironment implements NodeEnvironment {
  /** While the job is throttled, a step is followed by this multiple of its duration. */
  private static final int IDLE_TIME_PER_STEP_TIME = 3;

  /** A step that has waited for input used no processor. */
  private static final long MAX_IDLE_NANOS = 30_000_000;

  private final NodeEnvironment node;
  private final ClassLoader classLoader;

  /** The running tasklets and blocking calls, and one more until {@link #close}. */
  private final AtomicInteger userCount = new AtomicInteger(1);

  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private volatile boolean isThrottled;

  public JobEnvironment(NodeEnvironment node, ClassLoader classLoader) {
    this.node = node;
    this.classLoader = classLoader;
  }

  /** Limits each tasklet to a quarter of a core, on a thread of its own. */
  public void setThrottled(boolean throttled) {
    isThrottled = throttled;
  }

  /**
   * The result completes once all tasklets have been stopped and have ended, and all blocking calls
   * have returned.
   */
  public CompletableFuture<@Nullable Void> close() {
    removeUser();
    return termination;
  }

  @Override
  public Tasklet.Handle startTasklet(String name, Tasklet tasklet) {
    userCount.incrementAndGet();
    return node.startTasklet(name, new JobTasklet(tasklet));
  }

  @Override
  public Executor getBlockingExecutor() {
    return task -> {
      userCount.incrementAndGet();
      node.getBlockingExecutor().execute(() -> runLastCall(task));
    };
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return node.getMeterRegistry();
  }

  @Override
  public Disk getDisk() {
    return node.getDisk();
  }

  @Override
  public Clock getClock() {
    return node.getClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return node.getRandom();
  }

  @Override
  public int getProcessorCount() {
    return node.getProcessorCount();
  }

  @Override
  public Scheduler createScheduler(String name) {
    return node.createScheduler(name);
  }

  @Override
  public Transport createTransport(String name) {
    return node.createTransport(name);
  }

  @Override
  public DatagramTransport createDatagramTransport(String name) {
    return node.createDatagramTransport(name);
  }

  @Override
  public void superviseSharedThread() {
    // A replacement of that thread outlives the job, and must not inherit its class loader.
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(ClassLoader.getSystemClassLoader());
    try {
      node.superviseSharedThread();
    } finally {
      thread.setContextClassLoader(previous);
    }
  }

  @Override
  public EventLog getEventLog() {
    return node.getEventLog();
  }

  @Override
  public int getMachineCoreCount() {
    return node.getMachineCoreCount();
  }

  @Override
  public CpuContention measureCpuContention(boolean includesCoreWait) {
    return node.measureCpuContention(includesCoreWait);
  }

  @Override
  public void generateCpuLoad(double coreCount, Duration duration) {
    node.generateCpuLoad(coreCount, duration);
  }

  @Override
  public Transport createSharedTransport(String name) {
    return node.createSharedTransport(name);
  }

  @Override
  public Transport createControlTransport(String name) {
    return node.createControlTransport(name);
  }

  @Override
  public void pauseTasklets(Duration duration) {
    node.pauseTasklets(duration);
  }

  @Override
  public void bindCluster(String clusterId) {
    node.bindCluster(clusterId);
  }

  @Override
  public List<CredentialWarning> getCredentialWarnings() {
    return node.getCredentialWarnings();
  }

  @Override
  public <T> void callBlocking(
      Callable<T> call,
      Executor callbackExecutor,
      Consumer<T> onResult,
      Consumer<Exception> onFailure) {
    // The default implementation uses this environment's blocking executor.
    NodeEnvironment.super.callBlocking(call, callbackExecutor, onResult, onFailure);
  }

  private void runLastCall(Runnable call) {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    try {
      call.run();
    } finally {
      thread.setContextClassLoader(previous);
      removeUser();
    }
  }

  private void removeUser() {
    if (userCount.decrementAndGet() == 0) {
      termination.complete(null);
    }
  }

  private final class JobTasklet implements Tasklet {
    private final Tasklet tasklet;
    private long resumeNanos = Long.MIN_VALUE;

    JobTasklet(Tasklet tasklet) {
      this.tasklet = tasklet;
    }

    @Override
    public long runStep() {
      Thread thread = Thread.currentThread();
      ClassLoader previous = thread.getContextClassLoader();
      thread.setContextClassLoader(classLoader);
      try {
        return isThrottled ? runThrottledStep() : tasklet.runStep();
      } finally {
        thread.setContextClassLoader(previous);
      }
    }

    @Override
    public boolean canShareThread() {
      return !isThrottled && tasklet.canShareThread();
    }

    @Override
    public void onStop() {
      runLastCall(tasklet::onStop);
    }

    private long runThrottledStep() {
      long startNanos = getClock().getElapsedNanos();
      if (startNanos < resumeNanos) {
        return resumeNanos - startNanos;
      }
      long waitNanos = tasklet.runStep();
      long endNanos = getClock().getElapsedNanos();
      resumeNanos =
          endNanos + Math.min(MAX_IDLE_NANOS, (endNanos - startNanos) * IDLE_TIME_PER_STEP_TIME);
      return waitNanos;
    }
  }
}
