package io.keyflow.coordinator.liveness;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.PortProbe;
import io.keyflow.runtime.transport.Transport;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves a worker's address and tests it while the worker is responsive. Without that test, a
 * firewall that drops probes would make each short pause look like a lost machine. It also keeps
 * the DNS lookup and class loading out of a recovery. Confined to the control thread.
 */
record RouteTester(NodeEnvironment environment, Transport transport, Scheduler scheduler) {
  private static final Logger LOG = LoggerFactory.getLogger(RouteTester.class);
  private static final Duration TEST_TIMEOUT = Duration.ofMillis(250);
  private static final Backoff RETRY_BACKOFF = new Backoff(TEST_TIMEOUT, Duration.ofSeconds(30));
  private static final int TEST_COUNT_BEFORE_WARNING = 6;

  /** Repeats the test until {@code worker} has a probe target, or is no longer tracked. */
  void testRoute(NodeAddress address, WorkerLiveness worker, int testCount) {
    Consumer<Object> retry =
        cause -> {
          if (testCount == TEST_COUNT_BEFORE_WARNING) {
            LOG.warn(
                "Cannot connect to the internal port, node.port + 2, of worker {} ({}). Until that works, the loss of its machine is detected only after recovery.eviction-timeout.",
                address,
                cause.toString());
          }
          scheduler.schedule(
              RETRY_BACKOFF.getDelay(testCount), () -> testRoute(address, worker, testCount + 1));
        };
    if (!worker.isExpired()) {
      environment.callBlocking(
          () -> transport.resolveProbeTarget(address.getInternalEndpoint()),
          scheduler,
          target -> testTarget(target, worker, retry),
          retry::accept);
    }
  }

  private void testTarget(PortProbe.Target target, WorkerLiveness worker, Consumer<Object> retry) {
    PortProbe probe = target.sendProbe();
    scheduler.schedule(
        TEST_TIMEOUT,
        () -> {
          try (probe) {
            PortProbe.Outcome outcome = probe.pollOutcome();
            if (outcome == PortProbe.Outcome.ACCEPTED) {
              worker.setProbeTarget(target);
            } else {
              retry.accept(outcome);
            }
          }
        });
  }
}
