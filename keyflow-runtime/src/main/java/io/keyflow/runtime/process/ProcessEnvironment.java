package io.keyflow.runtime.process;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.health.CredentialWarning;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.CpuContention;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.Tasklet;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.security.CredentialMonitor;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.runtime.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The environment of a real node. Its threads are daemons that live as long as the process. */
public final class ProcessEnvironment implements NodeEnvironment {
  private final Clock clock = new SystemClock();
  private final RandomGenerator random = new SecureRandom();
  private final Executor blockingThreads =
      Executors.newCachedThreadPool(
          createThreadFactory(
              Thread.ofPlatform().name("blocking-", 0), () -> this.blockingClassLoader));
  private final CpuContentionSampler contentionSampler = new CpuContentionSampler(Path.of("/proc"));
  private final CpuLoadGenerator loadGenerator = new CpuLoadGenerator();
  private final int processorCount = Runtime.getRuntime().availableProcessors();
  private final TaskletPause taskletPause = new TaskletPause(System::nanoTime);
  private final String listenHost;
  private final NodeSecurity security;
  private final EventLog eventLog;
  private final MeterRegistry meterRegistry;
  private volatile @Nullable SharedEventLoop sharedLoop;
  private volatile @Nullable Disk disk;
  private volatile String clusterId = "";
  private volatile ClassLoader blockingClassLoader = ClassLoader.getSystemClassLoader();
  private volatile Supplier<List<CredentialWarning>> credentialWarnings = List::of;

  public ProcessEnvironment(
      String listenHost, NodeSecurity security, EventLog eventLog, MeterRegistry meterRegistry) {
    this.listenHost = listenHost;
    this.security = security;
    this.eventLog = eventLog;
    this.meterRegistry = meterRegistry;
  }

  /**
   * Starts to reload the node's credentials, if it has any.
   *
   * @param hosts the names under which peers and clients reach this node
   */
  public void startCredentialMonitor(List<String> hosts, boolean isCoordinator) {
    if (security.isEnabled()) {
      var monitor = new CredentialMonitor(security, hosts, isCoordinator, InstantSource.system());
      monitor.registerMeters(meterRegistry);
      credentialWarnings = monitor::getWarnings;
      createScheduler("credentials")
          .scheduleRepeatedly(CredentialMonitor.CHECK_INTERVAL, monitor::checkCredentials);
    }
  }

  /**
   * Sets the context class loader of the blocking executor's threads. Call it before any starts.
   */
  public void setBlockingClassLoader(ClassLoader classLoader) {
    blockingClassLoader = classLoader;
  }

  public void setDisk(Disk disk) {
    this.disk = disk;
  }

  @Override
  public Disk getDisk() {
    return requireNonNull(disk, "This node has no disk");
  }

  @Override
  public List<CredentialWarning> getCredentialWarnings() {
    return credentialWarnings.get();
  }

  @Override
  public Clock getClock() {
    return clock;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public int getProcessorCount() {
    return processorCount;
  }

  @Override
  public int getMachineCoreCount() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return (int) lines.filter(line -> line.startsWith("cpu") && !line.startsWith("cpu ")).count();
    } catch (IOException _) {
      return 0;
    }
  }

  @Override
  public CpuContention measureCpuContention(boolean includesCoreWait) {
    return contentionSampler.measureContention(includesCoreWait, getClock().getElapsedNanos());
  }

  @Override
  public void generateCpuLoad(double coreCount, Duration duration) {
    loadGenerator.setLoad(Math.min(coreCount, processorCount), duration);
  }

  @Override
  public Scheduler createScheduler(String name) {
    return new ExecutorScheduler(
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(name).daemon().factory()));
  }

  @Override
  public Executor getBlockingExecutor() {
    return task -> blockingThreads.execute(FatalErrors.guardTask(task));
  }

  @Override
  public Tasklet.Handle startTasklet(String name, Tasklet tasklet) {
    var thread = new TaskletThread(name, tasklet, taskletPause, () -> sharedLoop);
    thread.start();
    return thread;
  }

  @Override
  public Transport createTransport(String name) {
    return createNettyTransport(name);
  }

  @Override
  public Transport createSharedTransport(String name) {
    NettyTransport transport = createNettyTransport(name);
    sharedLoop = transport.getEventLoop();
    return transport;
  }

  @Override
  public void superviseSharedThread() {
    SharedEventLoop loop = sharedLoop;
    if (loop != null) {
      loop.replaceStalledThread();
    }
  }

  /** A pooled thread must not keep the class loader of the job whose call has started it. */
  static ThreadFactory createThreadFactory(
      Thread.Builder.OfPlatform builder, Supplier<ClassLoader> classLoader) {
    ThreadFactory factory = builder.daemon().factory();

    return task -> {
      Thread thread = requireNonNull(factory.newThread(task));
      thread.setContextClassLoader(classLoader.get());
      return thread;
    };
  }

  private NettyTransport createNettyTransport(String name) {
    return new NettyTransport(
        name, listenHost, security::getTls, getBlockingExecutor(), () -> clusterId);
  }

  @Override
  public Transport createControlTransport(String name) {
    Transport transport = createTransport(name);
    transport.getScheduler().execute(ThreadScheduling::requestShortSlice);
    return transport;
  }

  @Override
  public DatagramTransport createDatagramTransport(String name) {
    var transport = new UdpTransport(name, listenHost);
    transport.getScheduler().execute(ThreadScheduling::requestShortSlice);
    return transport;
  }

  @Override
  public void pauseTasklets(Duration duration) {
    taskletPause.startPause(duration);
  }

  @Override
  public EventLog getEventLog() {
    return eventLog;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public void bindCluster(String clusterId) {
    this.clusterId = clusterId;
  }
}
