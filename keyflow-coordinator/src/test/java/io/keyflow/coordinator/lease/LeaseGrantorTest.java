package io.keyflow.coordinator.lease;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.control.ControlServer;
import io.keyflow.coordinator.liveness.FailureDetector;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.DatagramAuthenticator;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One coordinator's grants, while its control thread runs no task. All times are virtual. */
class LeaseGrantorTest {
  private static final Endpoint ENDPOINT = new Endpoint("coordinator-0", 7002);
  private static final Duration TIMEOUT = ofMillis(350);
  private static final Duration TIMEOUT_WITH_MARGIN = ofNanos(367_500_000);

  private final EventQueue events = new EventQueue();
  private final SimulatedNetwork network = new SimulatedNetwork(events);
  private final ClusterMetadata.Builder metadata =
      ClusterMetadata.newBuilder()
          .setCoordinators(
              CoordinatorConfigurations.createInitial(
                      IntStream.range(0, 3)
                          .mapToObj(index -> new NodeAddress("coordinator-" + index, 7000))
                          .toList())
                  .toBuilder()
                  .setVersion(1));
  private final List<Runnable> controlTasks = new ArrayList<>();
  private boolean isCaughtUp = true;
  private LeaseGrantor grantor;

  /** L1. */
  @Test
  void grantsOnlyToMembersAndForTheAppliedAttempt() {
    startWithAttempt(2);
    var stranger = new Worker(9);
    var member = new Worker(1);

    assertThat(stranger.requestLease(2)).isFalse();
    assertThat(member.requestLease(1)).isFalse();
    assertThat(member.requestLease(3)).isFalse();
    assertThat(member.requestLease(2)).isTrue();
    assertThat(member.getLastGrant().getDurationNanos()).isEqualTo(TIMEOUT.toNanos());
    assertThat(member.getLastGrant().getVoterNamesList())
        .containsExactly("coordinator-0", "coordinator-1", "coordinator-2");
    assertThat(stranger.receiptCount).isOne();
  }

  /** L8. */
  @Test
  void namesTheAppliedConfigurationAndGrantsNothingOnceRemoved() {
    startWithAttempt(1);
    var worker = new Worker(1);

    metadata.getCoordinatorsBuilder().setVersion(2).setId(1).getMembersBuilder(0).setVoter(false);
    applyMetadata();

    assertThat(grantor.getConfigurationId()).isOne();
    assertThat(worker.requestLease(1)).isTrue();
    assertThat(worker.getLastGrant().getConfigurationId()).isOne();
    assertThat(worker.getLastGrant().getVoterNamesList())
        .containsExactly("coordinator-1", "coordinator-2");

    metadata.getCoordinatorsBuilder().setVersion(3).removeMembers(0);
    applyMetadata();

    assertThat(worker.requestLease(1)).isFalse();
  }

  @Test
  void grantsWithBoundedMemoryWhileTheControlThreadIsBlocked() {
    startWithAttempt(1);
    var worker = new Worker(1);

    for (int requestIndex = 0; requestIndex < 1000; requestIndex++) {
      assertThat(worker.requestLease(1)).isTrue();
    }

    assertThat(controlTasks).hasSizeLessThan(20);
  }

  /** L3 and L5. */
  @Test
  void grantsAtTheInstantAtWhichAnEarlierGrantExpiresDespiteItsClosedConnection() {
    startWithAttempt(1);
    var lost = new Worker(1);
    var survivor = new Worker(2);
    lost.requestLease(1);
    lost.connection.close();
    events.runFor(ofMillis(300));
    applyAttempt(2);
    survivor.requestLease(2);

    survivor.assertGrantedAfter(TIMEOUT_WITH_MARGIN.minusMillis(300));
  }

  /** L3. */
  @Test
  void waitsForTheGrantsOfAnAttemptBeforeThePreviousOne() {
    startWithAttempt(1);
    new Worker(1).requestLease(1);
    applyAttempt(2);
    applyAttempt(3);
    var survivor = new Worker(2);
    survivor.requestLease(3);

    survivor.assertGrantedAfter(TIMEOUT_WITH_MARGIN);
  }

  /** L1. */
  @Test
  void renewsNoGrantOfAnEarlierAttempt() {
    startWithAttempt(1);
    var worker = new Worker(1);
    worker.requestLease(1);

    applyAttempt(2);

    assertThat(worker.requestLease(1)).isFalse();
  }

  /** L3. */
  @Test
  void grantsAsSoonAsEachEarlierGrantIsReleasedOrItsHolderIsDead() {
    startWithAttempt(1);
    List<Worker> workers = List.of(new Worker(1), new Worker(2), new Worker(3));
    workers.forEach(worker -> worker.requestLease(1));
    applyAttempt(2);

    assertThat(
            workers
                .get(1)
                .requestLease(LeaseRequest.newBuilder().setAttempt(2).addDeadIncarnations(1)))
        .isFalse();
    assertThat(workers.get(2).requestLease(2)).isTrue();
    assertThat(workers.get(1).isLastRequestGranted()).isTrue();
  }

  /** L2 and L3. */
  @Test
  void endsAGrantOnlyForTheReleaseOfItsAttempt() {
    startWithAttempt(1);
    var slowWorker = new Worker(1);
    var waitingWorker = new Worker(2);
    slowWorker.requestLease(1);
    applyAttempt(2);
    waitingWorker.requestLease(2);

    slowWorker.requestLease(1);
    events.runDueEvents();
    assertThat(waitingWorker.isLastRequestGranted()).isFalse();

    slowWorker.requestLease(2);
    events.runDueEvents();
    assertThat(waitingWorker.isLastRequestGranted()).isTrue();
  }

  @Test
  void grantsARequestThatPrecedesItsAttemptWhenThatIsApplied() {
    startWithAttempt(1);
    var worker = new Worker(1);
    worker.requestLease(1);
    worker.requestLease(2);

    applyAttempt(2);

    assertThat(worker.isLastRequestGranted()).isTrue();
  }

  /** H5 and L3. */
  @Test
  void grantsToAJoiningWorkerAndWaitsForThatGrantAfterTheHandoffHasEnded() {
    startWithAttempt(1);
    var joiner = new Worker(4);
    assertThat(joiner.requestLease(1)).isFalse();

    metadata.getHandoffBuilder().getTargetBuilder().addWorkers(createShare(4));
    applyMetadata();
    assertThat(joiner.isLastRequestGranted()).isTrue();

    metadata.clearHandoff();
    applyMetadata();
    applyAttempt(2);
    var member = new Worker(1);
    member.requestLease(2);
    member.assertGrantedAfter(TIMEOUT_WITH_MARGIN);
  }

  /** C6. */
  @Test
  void grantsNothingFromAnOldDisk() {
    isCaughtUp = false;
    startWithAttempt(1);
    events.runFor(Duration.ofSeconds(10));
    var worker = new Worker(1);
    assertThat(worker.requestLease(1)).isFalse();
    assertThat(grantor.hasStarted()).isFalse();

    isCaughtUp = true;
    applyAttempt(2);

    assertThat(worker.requestLease(1)).isFalse();
    assertThat(worker.requestLease(2)).isTrue();
    assertThat(grantor.hasStarted()).isTrue();
  }

  /** L3. The log of release 0.1.0 has this limit. */
  @Test
  void assumesThatTheLongestLoggedLeaseWasGrantedJustBeforeItsStart() {
    metadata.setMaxLeaseDurationNanos(Duration.ofSeconds(2).toNanos());
    startCoordinator();
    applyAttempt(1);
    var worker = new Worker(1);
    worker.requestLease(1);
    assertThat(grantor.hasStarted()).isFalse();

    worker.assertGrantedAfter(ofMillis(2100));
    assertThat(worker.getLastGrant().getDurationNanos()).isEqualTo(TIMEOUT.toNanos());
  }

  /** L3. */
  @Test
  void lengthensALeaseAfterGapsOnlyUpToTheLoggedLimit() {
    startWithAttempt(1);
    var worker = new Worker(1);
    LeaseRequest.Builder request =
        LeaseRequest.newBuilder().setAttempt(1).setRenewalGapNanos(ofMillis(400).toNanos());
    worker.requestLease(request);
    assertThat(worker.getLastGrant().getDurationNanos()).isEqualTo(TIMEOUT.toNanos());

    metadata.setMaxLeaseDurationNanos(Duration.ofSeconds(2).toNanos());
    applyMetadata();
    worker.requestLease(request);
    assertThat(worker.getLastGrant().getDurationNanos()).isEqualTo(ofMillis(600).toNanos());

    // A shorter grant does not replace a longer one.
    worker.requestLease(1);
    applyAttempt(2);
    var survivor = new Worker(2);
    survivor.requestLease(2);
    survivor.assertGrantedAfter(ofMillis(630));
  }

  /** S1. */
  @Test
  void answersOnlyAuthenticAndNewDatagramsOfAnOpenConnection() {
    startWithAttempt(1);
    var worker = new Worker(1);
    events.runDueEvents();
    LeaseRequest.Builder request = LeaseRequest.newBuilder().setAttempt(1);
    byte[] datagram = worker.authenticator.encodeDatagram(request.setSequence(1).build());

    for (int index = 0; index < datagram.length; index++) {
      byte[] corrupt = datagram.clone();
      corrupt[index] ^= 1;
      assertThat(exchangeDatagram(corrupt)).isEmpty();
      assertThat(exchangeDatagram(Arrays.copyOf(datagram, index))).isEmpty();
    }
    byte[] reply = exchangeDatagram(datagram).getFirst();
    assertThat(
            worker
                .authenticator
                .decodeDatagram(reply, CoordinatorMessage.parser())
                .orElseThrow()
                .getLeaseGrant()
                .getIncarnation())
        .isOne();
    assertThat(exchangeDatagram(datagram)).as("replies to a repetition").isEmpty();
    assertThat(worker.authenticator.decodeDatagram(datagram, CoordinatorMessage.parser()))
        .as("a reflected datagram")
        .isEmpty();

    worker.connection.close();
    events.runDueEvents();
    assertThat(
            exchangeDatagram(worker.authenticator.encodeDatagram(request.setSequence(2).build())))
        .isEmpty();
  }

  private List<byte[]> exchangeDatagram(byte[] datagram) {
    DatagramTransport socket =
        new SimulatedProcess(events, network, "sender").createDatagramTransport("liveness");
    socket.bindPort(0);
    socket.sendDatagram(
        InetSocketAddress.createUnresolved(ENDPOINT.host(), ENDPOINT.port()), datagram);
    events.runDueEvents();
    List<byte[]> replies = new ArrayList<>();
    socket.receiveDatagrams((_, reply) -> replies.add(reply));
    return replies;
  }

  private void startWithAttempt(long attempt) {
    startCoordinator();
    metadata.setMaxLeaseDurationNanos(TIMEOUT.toNanos());
    applyAttempt(attempt);
  }

  private void startCoordinator() {
    var process = new SimulatedProcess(events, network, ENDPOINT.host());
    Transport transport = process.createTransport("leases");
    DatagramTransport datagrams = process.createDatagramTransport("liveness");
    LeaseConfig config = Settings.bind(LeaseConfig.class, Map.of());
    grantor =
        new LeaseGrantor(
            config,
            process.getClock(),
            datagrams.getScheduler(),
            new LeaseGrantor.LogView(metadata::build, () -> isCaughtUp, ENDPOINT::host));
    var detector =
        new FailureDetector(
            process,
            transport,
            process.createScheduler("control"),
            Settings.bind(RecoveryConfig.class, Map.of()),
            config.renewalInterval(),
            () -> {});
    new ControlServer(
            transport,
            controlTasks::add,
            new HeartbeatServer(datagrams, process.getClock(), grantor, config),
            process.getRandom(),
            detector)
        .listen(ENDPOINT.port());
    applyMetadata();
  }

  /** The members are the incarnations 1 to 3. */
  private void applyAttempt(long attempt) {
    metadata
        .getAttemptBuilder()
        .setNumber(attempt)
        .getAssignmentBuilder()
        .clearWorkers()
        .addAllWorkers(List.of(createShare(1), createShare(2), createShare(3)));
    applyMetadata();
  }

  private void applyMetadata() {
    grantor.applyMetadata();
    events.runDueEvents();
  }

  private static WorkerAssignment createShare(long incarnation) {
    return WorkerAssignment.newBuilder()
        .setWorker(WorkerDescriptor.newBuilder().setIncarnation(incarnation))
        .build();
  }

  private final class Worker implements ConnectionHandler {
    private final Connection connection;
    private final List<LeaseGrant> grants = new ArrayList<>();
    private DatagramAuthenticator authenticator;
    private int receiptCount;
    private long sequence;

    Worker(long incarnation) {
      connection =
          new SimulatedProcess(events, network, "worker-" + incarnation)
              .createTransport("control")
              .connect(ENDPOINT, this);
      connection.sendMessage(
          WorkerMessage.newBuilder()
              .setHello(Hello.newBuilder().setWorker(createShare(incarnation).getWorker()))
              .build());
    }

    boolean requestLease(long attempt) {
      return requestLease(LeaseRequest.newBuilder().setAttempt(attempt));
    }

    /** Returns whether the request is granted at once. */
    boolean requestLease(LeaseRequest.Builder heartbeat) {
      connection.sendMessage(
          WorkerMessage.newBuilder().setLeaseRequest(heartbeat.setSequence(++sequence)).build());
      events.runDueEvents();
      return isLastRequestGranted();
    }

    boolean isLastRequestGranted() {
      return !grants.isEmpty() && getLastGrant().getHeartbeatSequence() == sequence;
    }

    LeaseGrant getLastGrant() {
      return grants.getLast();
    }

    void assertGrantedAfter(Duration delay) {
      events.runFor(delay.minusNanos(1));
      assertThat(isLastRequestGranted()).as("granted before %s", delay).isFalse();
      events.runFor(ofNanos(1));
      assertThat(isLastRequestGranted()).as("granted after %s", delay).isTrue();
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      CoordinatorMessage message = CoordinatorMessage.parseFrom(frame.nioBuffer());
      if (message.hasLeaseGrant()) {
        grants.add(message.getLeaseGrant());
      } else if (message.hasDatagramSession()) {
        authenticator =
            new DatagramAuthenticator(
                message.getDatagramSession(), DatagramAuthenticator.Role.WORKER);
      } else {
        receiptCount++;
      }
    }

    @Override
    public void onClosed(String cause) {}
  }
}
