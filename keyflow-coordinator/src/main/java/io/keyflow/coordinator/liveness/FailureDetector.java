package io.keyflow.coordinator.liveness;

import static java.util.stream.Collectors.toSet;

import io.keyflow.coordinator.lease.HeartbeatSession;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps a {@link LivenessState} on every worker, whether this coordinator leads or follows. A
 * follower's states are its votes (L7), and a new leader starts with those that it formed as a
 * follower.
 *
 * <p>Thread ownership: confined to the control thread. It outlives terms. Invariant: time in which
 * this thread was stalled does not count as a worker's silence.
 */
public final class FailureDetector {
  private static final long MAX_UPDATE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** Lets the workers of one machine, whose deadlines differ little, share their updates. */
  private static final long MIN_UPDATE_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private static final long MIN_STALL_NANOS = Duration.ofMillis(20).toNanos();

  private final Clock clock;
  private final RouteTester routeTester;
  private final Scheduler scheduler;
  private final RecoveryConfig config;
  private final Duration renewalInterval;
  private final Runnable stateListener;
  private final Map<Long, WorkerLiveness> workers = new LinkedHashMap<>();
  private final Map<String, DetectionTimeouts> timeoutsByMachine = new HashMap<>();
  private Scheduler.Cancellable timer = () -> {};
  private long nextUpdateNanos = Long.MAX_VALUE;

  /** {@code stateListener} runs after any state has changed. */
  public FailureDetector(
      NodeEnvironment environment,
      Transport transport,
      Scheduler scheduler,
      RecoveryConfig config,
      Duration renewalInterval,
      Runnable stateListener) {
    this.clock = environment.getClock();
    this.routeTester = new RouteTester(environment, transport, scheduler);
    this.scheduler = scheduler;
    this.config = config;
    this.renewalInterval = renewalInterval;
    this.stateListener = stateListener;
  }

  /**
   * Returns the evidence about {@code worker}. The silence of an unknown worker starts now. After a
   * long silence the result stays failed, and a later call returns a new object.
   */
  public WorkerLiveness trackWorker(WorkerDescriptor worker) {
    long incarnation = worker.getIncarnation();
    WorkerLiveness known = workers.get(incarnation);
    if (known != null) {
      return known;
    }
    DetectionTimeouts timeouts =
        timeoutsByMachine.computeIfAbsent(
            worker.getMachine(), _ -> new DetectionTimeouts(config, renewalInterval));
    var added = new WorkerLiveness(timeouts, clock.getElapsedNanos());
    workers.put(incarnation, added);
    routeTester.testRoute(new NodeAddress(worker.getHost(), worker.getPort()), added, 1);
    requestUpdateAt(clock.getElapsedNanos() + MAX_UPDATE_INTERVAL_NANOS);
    return added;
  }

  /** Records a new connection, whose latest heartbeat {@code heartbeats} supplies. */
  public void recordConnection(
      WorkerDescriptor worker, Supplier<HeartbeatSession.Receipt> heartbeats) {
    WorkerLiveness liveness = trackWorker(worker);
    liveness.setHeartbeatSource(heartbeats);
    if (liveness.recordMessage(clock.getElapsedNanos())) {
      stateListener.run();
    }
  }

  /** Reads the worker's latest heartbeat from {@code heartbeats} now, and in each later update. */
  public void readHeartbeats(
      WorkerDescriptor worker, Supplier<HeartbeatSession.Receipt> heartbeats) {
    WorkerLiveness liveness = trackWorker(worker);
    liveness.setHeartbeatSource(heartbeats);
    if (liveness.readHeartbeat()) {
      stateListener.run();
    }
  }

  /** Records that the worker's latest connection has closed. */
  public void recordDisconnection(long incarnation) {
    WorkerLiveness liveness = workers.get(incarnation);
    if (liveness != null) {
      liveness.recordDisconnection();
      requestUpdateAt(clock.getElapsedNanos());
    }
  }

  /** Returns the sequence of the latest heartbeat of each responsive worker, by incarnation. */
  public Map<Long, Long> findResponsiveWorkers() {
    Map<Long, Long> sequencesByIncarnation = new LinkedHashMap<>();
    workers.forEach(
        (incarnation, liveness) -> {
          if (liveness.getState() == LivenessState.RESPONSIVE
              && liveness.getHeartbeatSequence() > 0) {
            sequencesByIncarnation.put(incarnation, liveness.getHeartbeatSequence());
          }
        });
    return sequencesByIncarnation;
  }

  /** Returns the longest silence that one of {@code machines} needs to count as lost. */
  public Duration getMachineLossTimeout(Stream<String> machines) {
    var configured = new DetectionTimeouts(config, renewalInterval);
    return Duration.ofNanos(
        machines
            .mapToLong(
                machine ->
                    timeoutsByMachine
                        .getOrDefault(machine, configured)
                        .getMachineLossTimeoutNanos())
            .reduce(configured.getMachineLossTimeoutNanos(), Math::max));
  }

  private void updateStates() {
    long startNanos = clock.getElapsedNanos();
    long stallNanos = startNanos - nextUpdateNanos;
    long nextNanos = startNanos + MAX_UPDATE_INTERVAL_NANOS;
    boolean hasChanged = false;
    int workerCount = workers.size();
    timeoutsByMachine.values().forEach(timeouts -> timeouts.updateTimeouts(startNanos));
    Map<DetectionTimeouts, WorkerLiveness> lostByMachine = new HashMap<>();
    for (Iterator<WorkerLiveness> iterator = workers.values().iterator(); iterator.hasNext(); ) {
      WorkerLiveness liveness = iterator.next();
      hasChanged |= liveness.readHeartbeat();
      if (stallNanos >= MIN_STALL_NANOS) {
        liveness.discountStall(stallNanos, startNanos);
      }
      if (liveness.updateState(startNanos)) {
        hasChanged = true;
        if (liveness.getState() == LivenessState.MACHINE_LOST) {
          lostByMachine.put(liveness.getTimeouts(), liveness);
        }
      }
      if (liveness.expireIfDue(startNanos)) {
        iterator.remove();
      } else {
        nextNanos = Math.min(nextNanos, liveness.getNextUpdateNanos(startNanos));
      }
    }
    if (!lostByMachine.isEmpty()) {
      suspectNeighbors(lostByMachine, startNanos);
    }
    if (workers.size() < workerCount) {
      timeoutsByMachine
          .values()
          .retainAll(workers.values().stream().map(WorkerLiveness::getTimeouts).collect(toSet()));
    }
    nextUpdateNanos = Long.MAX_VALUE;
    requestUpdateAt(Math.max(nextNanos, startNanos + MIN_UPDATE_INTERVAL_NANOS));
    if (hasChanged) {
      stateListener.run();
    }
  }

  private void suspectNeighbors(
      Map<DetectionTimeouts, WorkerLiveness> lostByMachine, long nowNanos) {
    for (WorkerLiveness liveness : workers.values()) {
      WorkerLiveness lost = lostByMachine.get(liveness.getTimeouts());
      if (lost != null) {
        liveness.recordLostNeighbor(lost, nowNanos);
      }
    }
  }

  private void requestUpdateAt(long deadlineNanos) {
    if (deadlineNanos < nextUpdateNanos) {
      nextUpdateNanos = deadlineNanos;
      timer.cancel();
      timer =
          scheduler.schedule(
              Duration.ofNanos(Math.max(0, deadlineNanos - clock.getElapsedNanos())),
              this::updateStates);
    }
  }
}
