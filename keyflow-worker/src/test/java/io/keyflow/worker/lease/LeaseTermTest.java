package io.keyflow.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.query.backend.LeaseTerm;
import io.keyflow.runtime.Clock;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaseTermTest {
  private final EventQueue events = new EventQueue();
  private final Clock clock =
      new SimulatedProcess(events, new SimulatedNetwork(events), "worker").getClock();
  private final OwnershipLease lease = new OwnershipLease(clock);

  @Test
  void startsAtTheEarliestRequestOfTheMajorityEvenIfThatGrantEndsLast() {
    long startNanos = clock.getElapsedNanos();

    grantLease("coordinator-0", Duration.ofSeconds(1));
    events.runFor(Duration.ofMillis(50));
    grantLease("coordinator-1", Duration.ofMillis(350));

    assertThat(lease.getTerm())
        .isEqualTo(new LeaseTerm(startNanos, startNanos + Duration.ofMillis(400).toNanos()));
  }

  private void grantLease(String coordinator, Duration duration) {
    lease.applyGrant(
        LeaseGrant.newBuilder()
            .setCoordinatorName(coordinator)
            .setCoordinatorCount(3)
            .setHeartbeatSequence(lease.startRequest())
            .setDurationNanos(duration.toNanos())
            .build());
  }
}
