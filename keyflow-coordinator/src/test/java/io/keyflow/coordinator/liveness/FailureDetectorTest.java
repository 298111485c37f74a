package io.keyflow.coordinator.liveness;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.lease.HeartbeatSession;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.runtime.GapHistory;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One coordinator's states with the default settings. All times are virtual. */
public class FailureDetectorTest {
  private static final Duration RENEWAL_INTERVAL = ofMillis(50);
  private static final WorkerDescriptor WORKER =
      WorkerDescriptor.newBuilder()
          .setIncarnation(1)
          .setHost("worker")
          .setMachine("machine-1")
          .setPort(7000)
          .build();

  public record Sections(RecoveryConfig recovery) {}

  private final EventQueue events = new EventQueue();
  private final SimulatedNetwork network = new SimulatedNetwork(events);
  private final SimulatedProcess coordinator = new SimulatedProcess(events, network, "coordinator");
  private final SimulatedProcess worker = new SimulatedProcess(events, network, WORKER.getHost());
  private final FailureDetector detector;
  private long sequence;

  FailureDetectorTest() {
    Transport transport = coordinator.createTransport("control");
    detector =
        new FailureDetector(
            coordinator,
            transport,
            transport.getScheduler(),
            Settings.bind(Sections.class, Map.of()).recovery(),
            RENEWAL_INTERVAL,
            () -> {});
    worker
        .createTransport("shuffle")
        .listen(
            WORKER.getPort() + 2,
            _ -> {
              throw new AssertionError("Only the kernel answers a probe");
            });
  }

  @Test
  void suspectsLostMachineAfter150MillisAndGivesItUpAfter340() {
    sendHeartbeats();

    worker.loseMachine();

    assertThat(waitForState(LivenessState.SUSPECTED)).isEqualTo(ofMillis(150));
    assertThat(waitForState(LivenessState.MACHINE_LOST)).isEqualTo(ofMillis(190));
    assertThat(detector.findResponsiveWorkers()).isEmpty();
  }

  @Test
  void suspectsPausedProcessAfter500MillisAndGivesItUpAfter1100() {
    sendHeartbeats();

    assertThat(waitForState(LivenessState.SUSPECTED)).isEqualTo(ofMillis(500));
    assertThat(waitForState(LivenessState.TIMED_OUT)).isEqualTo(ofMillis(600));
  }

  @Test
  void sendsNoFurtherProbeIntoTheAcceptQueueOfAPausedProcess() {
    sendHeartbeats();
    long probeCount = network.getProbeCount();

    events.runFor(Duration.ofSeconds(5));

    assertThat(network.getProbeCount()).isEqualTo(probeCount + 1);
  }

  @Test
  void findsExitedProcessAtOnce() {
    sendHeartbeats();

    worker.killProcess();
    detector.recordDisconnection(WORKER.getIncarnation());

    assertThat(waitForState(LivenessState.EXITED)).isLessThan(ofMillis(5));
  }

  @Test
  void findsExitedProcessThatClosesItsPortAfterItsConnection() {
    sendHeartbeats();
    detector.recordDisconnection(WORKER.getIncarnation());
    events.runFor(ofMillis(10));
    assertThat(getState()).isEqualTo(LivenessState.SUSPECTED);

    worker.killProcess();

    assertThat(waitForState(LivenessState.EXITED)).isLessThan(ofMillis(25));
  }

  @Test
  void takesRefusalForNoAnswerWhileTheConnectionIsOpen() {
    sendHeartbeats();

    network.rejectProbesFrom(coordinator.getHost());

    assertThat(waitForState(LivenessState.MACHINE_LOST)).isEqualTo(ofMillis(340));
  }

  @Test
  void ignoresProbesUntilOneHasPassedTheFirewall() {
    network.getProbeLoss().activate();
    sendHeartbeats();

    assertThat(waitForState(LivenessState.TIMED_OUT)).isEqualTo(ofMillis(1100));

    network.getProbeLoss().deactivate();
    sendHeartbeatsFor(Duration.ofSeconds(10));
    worker.loseMachine();

    assertThat(waitForState(LivenessState.MACHINE_LOST)).isEqualTo(ofMillis(340));
  }

  @Test
  void oneAcceptedProbeOutweighsTheLostOnes() {
    sendHeartbeats();

    network.getProbeLoss().activateFor(ofMillis(260));

    assertThat(waitForState(LivenessState.TIMED_OUT)).isEqualTo(ofMillis(1100));
  }

  @Test
  void doesNotCountItsOwnStallAsSilence() {
    sendHeartbeats();

    coordinator.pauseFor(Duration.ofSeconds(5));
    events.runFor(ofMillis(5_050));

    assertThat(getState()).isEqualTo(LivenessState.RESPONSIVE);
  }

  /** The others have no tested route, so they cannot be probed. */
  @Test
  void suspectsTheWorkersThatFellSilentTogetherWithALostOneOnTheirMachine() {
    WorkerDescriptor silent = WORKER.toBuilder().setIncarnation(2).build();
    WorkerDescriptor later = WORKER.toBuilder().setIncarnation(3).build();
    WorkerDescriptor elsewhere = WORKER.toBuilder().setIncarnation(4).setMachine("other").build();
    sendHeartbeats();
    worker.loseMachine();
    recordHeartbeat(silent, 1);
    recordHeartbeat(elsewhere, 1);
    events.runFor(ofMillis(200));
    recordHeartbeat(later, 1);

    waitForState(LivenessState.MACHINE_LOST);
    events.runFor(ofMillis(60));

    assertThat(detector.trackWorker(silent).getState()).isEqualTo(LivenessState.SUSPECTED);
    assertThat(detector.trackWorker(later).getState()).isEqualTo(LivenessState.RESPONSIVE);
    assertThat(detector.trackWorker(elsewhere).getState()).isEqualTo(LivenessState.RESPONSIVE);
  }

  @Test
  void suspectsAWorkerThatAcceptedAProbeJustBeforeItsMachineWasLost() {
    WorkerDescriptor paused = WORKER.toBuilder().setIncarnation(2).build();
    sendHeartbeats();
    for (int count = 1; count <= 10; count++) {
      recordHeartbeat(paused, count);
      sendHeartbeatsFor(RENEWAL_INTERVAL);
    }
    sendHeartbeatsFor(ofMillis(100));
    worker.loseMachine();

    waitForState(LivenessState.MACHINE_LOST);

    assertThat(detector.trackWorker(paused).getState()).isEqualTo(LivenessState.SUSPECTED);
    assertThat(detector.trackWorker(paused).isPaused()).isFalse();
  }

  @Test
  void needsSeveralLostProbesEvenIfItsStallOutlastsTheProbeTimeout() {
    sendHeartbeats();
    network.getProbeLoss().activateFor(ofMillis(130));
    events.runFor(ofMillis(130));

    coordinator.pauseFor(ofMillis(500));

    assertThat(waitForState(LivenessState.TIMED_OUT)).isGreaterThan(ofMillis(1_400));
  }

  @Test
  void outlastsANearMissOfAMachineForTenMinutes() {
    sendHeartbeats();

    interruptMachine(ofMillis(280));

    assertThat(getLossTimeout(WORKER)).isBetween(ofMillis(400), ofMillis(420));
    interruptMachine(ofMillis(350));
    assertThat(getStateAfterMachineGap(ofMillis(450))).isEqualTo(LivenessState.SUSPECTED);

    sendHeartbeatsFor(Duration.ofMinutes(10).plusSeconds(1));

    assertThat(getLossTimeout(WORKER)).isEqualTo(ofMillis(340));
  }

  @Test
  void growsBeyondTwiceTheTimeoutOnlyAfterRepeatedGaps() {
    sendHeartbeats();

    interruptMachine(ofMillis(700));
    interruptMachine(ofMillis(700));
    assertThat(getLossTimeout(WORKER)).isEqualTo(ofMillis(680));

    interruptMachine(ofMillis(700));
    assertThat(getLossTimeout(WORKER)).isEqualTo(ofMillis(1050));
  }

  @Test
  void countsTheGapsOfOneMachinesWorkersAsOneIncident() {
    var history = new GapHistory(Duration.ofMinutes(1));

    for (long gapNanos = 1; gapNanos <= 8; gapNanos++) {
      history.recordGap(gapNanos * ofMillis(10).toNanos(), gapNanos);
    }

    assertThat(history.findGapNanos(ofMillis(100).toNanos(), 1)).isEqualTo(8);
    assertThat(history.findGapNanos(ofMillis(100).toNanos(), 2)).isZero();
  }

  @Test
  void learnsNothingFromAnOutageOrFromPauses() {
    sendHeartbeats();

    interruptMachine(Duration.ofSeconds(3));
    events.runFor(ofMillis(280));
    sendHeartbeats();

    assertThat(getLossTimeout(WORKER)).isEqualTo(ofMillis(340));
  }

  @Test
  void waitsLongerForAPausedProcessOnlyAfterRepeatedLongPauses() {
    for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
      sendHeartbeats();
      assertThat(waitForState(LivenessState.TIMED_OUT)).isEqualTo(ofMillis(1100));
    }
    sendHeartbeats();

    assertThat(waitForState(LivenessState.TIMED_OUT)).isEqualTo(ofMillis(1650));

    sendHeartbeatsFor(Duration.ofSeconds(61));
    assertThat(waitForState(LivenessState.TIMED_OUT)).isEqualTo(ofMillis(1100));
  }

  @Test
  void keepsTheTimeoutAtAnyWorkerCount() {
    for (int incarnation = 1; incarnation <= 1_024; incarnation++) {
      recordHeartbeat(WORKER.toBuilder().setIncarnation(incarnation).build(), 1);
    }
    events.runFor(RENEWAL_INTERVAL);

    assertThat(getLossTimeout(WORKER)).isEqualTo(ofMillis(340));
  }

  /** L12. */
  @Test
  void lengthensOnlyTheTimeoutOfTheMachineThatHadTheGap() {
    WorkerDescriptor other =
        WORKER.toBuilder().setIncarnation(2).setHost("other").setMachine("machine-2").build();
    recordHeartbeat(other, 1);
    sendHeartbeats();

    interruptMachine(ofMillis(700));

    assertThat(getLossTimeout(WORKER)).isEqualTo(ofMillis(680));
    assertThat(getLossTimeout(other)).isEqualTo(ofMillis(340));
  }

  @Test
  void forgetsWorkerThatHasFailedLongAgo() {
    sendHeartbeats();
    WorkerLiveness known = detector.trackWorker(WORKER);

    events.runFor(Duration.ofSeconds(62));

    assertThat(known.getState()).isEqualTo(LivenessState.TIMED_OUT);
    assertThat(detector.trackWorker(WORKER)).isNotSameAs(known);
  }

  private void sendHeartbeats() {
    sendHeartbeatsFor(Duration.ofSeconds(1));
  }

  /** Ends with a heartbeat. */
  private void sendHeartbeatsFor(Duration duration) {
    recordHeartbeat(WORKER, ++sequence);
    for (long count = duration.dividedBy(RENEWAL_INTERVAL); count > 0; count--) {
      events.runFor(RENEWAL_INTERVAL);
      recordHeartbeat(WORKER, ++sequence);
    }
  }

  private void interruptMachine(Duration duration) {
    var _ = getStateAfterMachineGap(duration);
  }

  /** Drops all packets for {@code duration}, and then resumes the heartbeats. */
  private LivenessState getStateAfterMachineGap(Duration duration) {
    network.isolateHost(WORKER.getHost(), _ -> true, duration);
    events.runFor(duration);
    LivenessState state = getState();
    sendHeartbeats();
    return state;
  }

  private Duration getLossTimeout(WorkerDescriptor descriptor) {
    return detector.getMachineLossTimeout(Stream.of(descriptor.getMachine()));
  }

  private LivenessState getState() {
    return detector.trackWorker(WORKER).getState();
  }

  /** Returns the time until {@code expected}, which must be the first state that is a failure. */
  private Duration waitForState(LivenessState expected) {
    long elapsedMillis = 0;
    for (; getState() != expected; elapsedMillis++) {
      assertThat(getState()).isIn(LivenessState.RESPONSIVE, LivenessState.SUSPECTED);
      events.runFor(ofMillis(1));
    }
    return ofMillis(elapsedMillis);
  }

  private void recordHeartbeat(WorkerDescriptor sender, long heartbeatSequence) {
    var receipt =
        new HeartbeatSession.Receipt(
            LeaseRequest.newBuilder().setSequence(heartbeatSequence).build(),
            coordinator.getClock().getElapsedNanos());
    detector.readHeartbeats(sender, () -> receipt);
  }
}
