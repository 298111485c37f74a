package io.keyflow.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.query.backend.LeaseTerm;
import io.keyflow.runtime.Clock;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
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

  /** L8; likewise the next three. */
  @Test
  void ignoresTheGrantOfACoordinatorThatIsNoVoter() {
    grantLease("d", 0, "a", "b", "c");
    grantLease("a", 0, "a", "b", "c");

    assertThat(lease.isHeld(0)).isFalse();
  }

  @Test
  void countsOnlyTheVotersOfTheNewestConfiguration() {
    grantLease("a", 0, "a", "b", "c");
    grantLease("c", 2, "b", "c", "d");
    grantLease("a", 0, "a", "b", "c");
    assertThat(lease.isHeld(0)).isFalse();

    grantLease("d", 1, "a", "b", "c", "d");
    assertThat(lease.isHeld(0)).isTrue();
  }

  @Test
  void countsTheEarlierGrantOfAPromotedCoordinator() {
    grantLease("b", 0, "a");
    grantLease("a", 1, "a", "b");

    assertThat(lease.isHeld(0)).isTrue();
  }

  @Test
  void keepsALeaseOfThePreviousConfigurationUntilItExpires() {
    grantLease("a", 0, "a");
    events.runFor(Duration.ofMillis(300));
    grantLease("a", 1, "a", "b");
    assertThat(lease.isHeld(0)).isTrue();

    events.runFor(Duration.ofMillis(50));
    assertThat(lease.isHeld(0)).isFalse();
  }

  private void grantLease(String coordinator, long configurationId, String... voters) {
    lease.applyGrant(
        LeaseGrant.newBuilder()
            .setCoordinatorName(coordinator)
            .setConfigurationId(configurationId)
            .addAllVoterNames(List.of(voters))
            .setHeartbeatSequence(lease.startRequest())
            .setDurationNanos(Duration.ofMillis(350).toNanos())
            .build());
  }

  private void grantLease(String coordinator, Duration duration) {
    lease.applyGrant(
        LeaseGrant.newBuilder()
            .setCoordinatorName(coordinator)
            .addAllVoterNames(List.of("coordinator-0", "coordinator-1", "coordinator-2"))
            .setHeartbeatSequence(lease.startRequest())
            .setDurationNanos(duration.toNanos())
            .build());
  }
}
