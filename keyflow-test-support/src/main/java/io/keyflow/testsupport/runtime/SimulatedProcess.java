package io.keyflow.testsupport.runtime;

import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.CpuContention;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.Tasklet;
import io.keyflow.runtime.disk.Disk;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.runtime.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The environment of one process. A restarted node is a new instance with the same host. */
public final class SimulatedProcess implements NodeEnvironment {
  private static final long MAX_RESUME_DELAY_NANOS = 1_000_000;
  private static final long MAX_STEP_COST_NANOS = 500_000;

  private final EventQueue events;
  private final SimulatedNetwork network;
  private final String host;
  private final EventLog eventLog;
  private final SimulatedClock clock;
  private final MeterRegistry meterRegistry = new CompositeMeterRegistry();
  private final LinkedHashSet<SimulatedThread> activeThreads = new LinkedHashSet<>();
  private final List<Runnable> resumeActions = new ArrayList<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final List<SimulatedTasklet> tasklets = new ArrayList<>();
  private final List<Runnable> heldBlockingCalls = new ArrayList<>();
  private final Map<String, Scheduler> threadsByName = new HashMap<>();
  private SimulatedDisk disk;
  private boolean holdsBlockingCalls;
  private long blockingCallCount;
  private CpuContention contention = CpuContention.NONE;
  private long cpuLoadEndNanos;
  private int pauseCount;
  private boolean isAlive = true;
  private boolean hasLostMachine;

  public SimulatedProcess(
      EventQueue events, SimulatedNetwork network, String host, EventLog eventLog) {
    this.events = events;
    this.network = network;
    this.host = host;
    this.eventLog = eventLog;
    this.clock = new SimulatedClock(events);
    this.disk = new SimulatedDisk(events);
    network.addProcess(this);
  }

  /** Creates a process that discards its event log. */
  public SimulatedProcess(EventQueue events, SimulatedNetwork network, String host) {
    this(events, network, host, (_, _) -> {});
  }

  /** Replaces the empty disk that a new process has. Call it before the process uses that. */
  public void setSimulatedDisk(SimulatedDisk disk) {
    this.disk = disk;
  }

  public SimulatedDisk getSimulatedDisk() {
    return disk;
  }

  public List<SimulatedTasklet> getTasklets() {
    return List.copyOf(tasklets);
  }

  public long getBlockingCallCount() {
    return blockingCallCount;
  }

  /** While {@code holds} is true, new calls on the blocking executor do not start. */
  public void setHoldsBlockingCalls(boolean holds) {
    holdsBlockingCalls = holds;
    if (!holds) {
      heldBlockingCalls.forEach(this::startBlockingCall);
      heldBlockingCalls.clear();
    }
  }

  public String getHost() {
    return host;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isRunning() {
    return isAlive && pauseCount == 0;
  }

  /**
   * Returns whether the process ended with its machine, so that no kernel has closed its sockets or
   * locks.
   */
  public boolean hasLostMachine() {
    return hasLostMachine;
  }

  /** Stops all threads, as SIGSTOP does, and resumes them in random order. */
  public void pauseFor(Duration duration) {
    pauseCount++;
    events.schedule(
        duration,
        () -> {
          pauseCount--;
          resumeActions.forEach(
              action ->
                  events.schedule(
                      Duration.ofNanos(events.getRandom().nextLong(MAX_RESUME_DELAY_NANOS)),
                      action));
          resumeActions.clear();
        });
  }

  /** Makes the latest thread with {@code name} run no task for {@code duration}. */
  public void stallThread(String name, Duration duration) {
    requireNonNull(threadsByName.get(name)).execute(() -> clock.addTaskCost(duration));
  }

  /** Ends the process as SIGKILL does. */
  public void killProcess() {
    isAlive = false;
    resetConnections(1);
  }

  /** Ends the process without any packet, and tears the disk's latest writes. */
  public void loseMachine() {
    if (isAlive) {
      disk.losePower();
    }
    isAlive = false;
    hasLostMachine = true;
  }

  /** Closes each connection with the given probability, discarding frames in flight. */
  public void resetConnections(double probability) {
    if (!hasLostMachine) {
      List.copyOf(connections).stream()
          .filter(_ -> events.drawBoolean(probability))
          .forEach(SimulatedConnection::resetConnection);
    }
  }

  /**
   * Runs all queued tasks after the run has ended, so that a stopping worker frees its off-heap
   * memory.
   */
  public void drainThreads() {
    while (!activeThreads.isEmpty()) {
      activeThreads.removeFirst().drainTasks();
    }
  }

  @Override
  public SimulatedClock getClock() {
    return clock;
  }

  @Override
  public RandomGenerator getRandom() {
    return events.getRandom();
  }

  @Override
  public void generateCpuLoad(double coreCount, Duration duration) {
    cpuLoadEndNanos = events.getNowNanos() + duration.toNanos();
  }

  /** Changes only what the process measures. */
  public void setStealFraction(double fraction) {
    contention = new CpuContention(fraction, 0, 0);
  }

  @Override
  public CpuContention measureCpuContention(boolean includesCoreWait) {
    return contention;
  }

  public boolean isGeneratingCpuLoad() {
    return events.getNowNanos() < cpuLoadEndNanos;
  }

  @Override
  public Scheduler createScheduler(String name) {
    var thread = new SimulatedThread(events, this, name);
    threadsByName.put(name, thread);
    return thread;
  }

  @Override
  public Disk getDisk() {
    return disk.openDisk(this);
  }

  @Override
  public Executor getBlockingExecutor() {
    return task -> {
      blockingCallCount++;
      if (holdsBlockingCalls) {
        heldBlockingCalls.add(task);
      } else {
        startBlockingCall(task);
      }
    };
  }

  @Override
  public Tasklet.Handle startTasklet(String name, Tasklet tasklet) {
    SimulatedTasklet handle =
        new SimulatedTasklet(name, createScheduler(name), tasklet, this::addStepCost);
    tasklets.add(handle);
    handle.wakeUp();
    return handle;
  }

  @Override
  public Transport createTransport(String name) {
    return new SimulatedTransport(network, this, createScheduler(name));
  }

  @Override
  public DatagramTransport createDatagramTransport(String name) {
    return new SimulatedDatagramTransport(network, this, createScheduler(name));
  }

  @Override
  public EventLog getEventLog() {
    return eventLog;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  Set<SimulatedConnection> getConnections() {
    return connections;
  }

  void addActiveThread(SimulatedThread thread) {
    activeThreads.add(thread);
  }

  void removeActiveThread(SimulatedThread thread) {
    activeThreads.remove(thread);
  }

  void runAfterResume(Runnable action) {
    resumeActions.add(action);
  }

  private void addStepCost() {
    if (events.getTiming() == Timing.JITTER) {
      clock.addTaskCost(Duration.ofNanos(events.drawDelayNanos(0, MAX_STEP_COST_NANOS)));
    }
  }

  private void startBlockingCall(Runnable task) {
    Scheduler thread = createScheduler("blocking");
    thread.execute(() -> clock.addTaskCost(drawBlockingCost()));
    thread.execute(task);
  }

  private Duration drawBlockingCost() {
    return switch (events.getTiming()) {
      case EXACT -> Duration.ZERO;
      case JITTER -> events.drawMillis(0, 2);
      case ADVERSE -> events.drawMillis(0, events.drawBoolean(0.05) ? 100 : 10);
    };
  }
}
