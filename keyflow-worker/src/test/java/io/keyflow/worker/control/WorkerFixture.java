package io.keyflow.worker.control;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.TimerFunction;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.View;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.AssignmentUpdate;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.CheckpointReference;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.LeaderAnnouncement;
import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.ScriptedPeer;
import io.keyflow.testsupport.runtime.ScriptedPeer.AcceptedConnection;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.keyflow.worker.dataflow.DataflowListener;
import io.keyflow.worker.task.SourceConfig;
import io.keyflow.worker.task.WorkerJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A production control plane, with the test in the roles of the coordinators and the dataflow. */
final class WorkerFixture {
  static final long INCARNATION = 11;
  static final long PEER_INCARNATION = 22;
  static final Duration WARM_UP_DURATION = Duration.ofSeconds(1);
  static final LeaseConfig LEASE = Settings.bind(LeaseConfig.class, Map.of());
  private static final List<NodeAddress> COORDINATORS =
      IntStream.range(0, 3)
          .mapToObj(index -> new NodeAddress("coordinator-" + index, 7000))
          .toList();

  final EventQueue events = new EventQueue();
  final SimulatedNetwork network = new SimulatedNetwork(events);
  final Map<String, Map<String, ?>> latestEventsByType = new HashMap<>();
  final SimulatedProcess environment =
      new SimulatedProcess(events, network, "worker", latestEventsByType::put);
  private final List<ScriptedPeer> coordinators =
      COORDINATORS.stream()
          .map(address -> new ScriptedPeer(events, network, address.getInternalEndpoint()))
          .toList();
  private final List<String> readNames = new ArrayList<>();
  final SimulatedStore store = new SimulatedStore(events);
  final FakeDataflow dataflow = new FakeDataflow();
  final Set<Long> deadIncarnations = new HashSet<>();
  final ReadResult readResult = new ReadResult();
  final WorkerController controller;
  int statusChangeCount;
  Runnable statusListener = () -> {};
  private final List<WorkerMessage> leaderMessages = new ArrayList<>();
  private @Nullable DataflowListener listener;
  private int leaderIndex;
  private long term;

  WorkerFixture() {
    store.setReadListener(readNames::add);
    var settings =
        new ControlSettings(
            createDescriptor(INCARNATION),
            "fingerprint",
            COORDINATORS,
            LEASE,
            Settings.bind(SourceConfig.class, Map.of()),
            2,
            WARM_UP_DURATION);
    var view = new View<>("view", Codecs.of(String.class), _ -> "");
    var stage =
        new StageNode<String>(
            "stage",
            List.of(),
            new TimerFunction<>() {},
            List.of(),
            List.of(view),
            null,
            List.of());
    dataflow.code =
        new WorkerJob(new JobGraph(List.of(), List.of(stage), List.of()), "fingerprint", Map.of());
    controller =
        new WorkerController(
            environment,
            settings,
            _ -> dataflow.code,
            store,
            deadIncarnations::contains,
            (_, dataflowListener) -> {
              listener = dataflowListener;
              return dataflow;
            });
    controller.joinCluster(
        () -> {
          statusChangeCount++;
          statusListener.run();
        });
    runAllTasks();
    electLeader(0);
  }

  static BitSet createKeyGroups(int... keyGroups) {
    var set = new BitSet();
    IntStream.of(keyGroups).forEach(set::set);
    return set;
  }

  static CheckpointReference createReference(long checkpointId) {
    return CheckpointReference.newBuilder()
        .setCheckpointId(checkpointId)
        .setManifestName("manifest-" + checkpointId)
        .build();
  }

  /** Runs everything that is due. Blocking calls run only here and in {@link #advanceTime}. */
  void runAllTasks() {
    advanceTime(Duration.ZERO);
  }

  void advanceTime(Duration duration) {
    events.runDueEvents();
    environment.setHoldsBlockingCalls(false);
    events.runFor(duration);
    environment.setHoldsBlockingCalls(true);
  }

  /** Removes and returns the object name of each ranged read so far. */
  List<String> takeReadNames() {
    List<String> names = List.copyOf(readNames);
    readNames.clear();
    return names;
  }

  DataflowListener getListener() {
    return requireNonNull(listener);
  }

  AcceptedConnection getConnection(int coordinatorIndex) {
    return coordinators.get(coordinatorIndex).getLatestConnection();
  }

  void electLeader(int coordinatorIndex) {
    leaderIndex = coordinatorIndex;
    term++;
    sendFromLeader(
        CoordinatorMessage.newBuilder()
            .setLeaderAnnouncement(LeaderAnnouncement.newBuilder().setClusterId("cluster")));
  }

  void sendFromLeader(CoordinatorMessage.Builder message) {
    getConnection(leaderIndex).deliverMessage(message.setTerm(term).build());
  }

  /**
   * Returns a plan in which a peer on the same machine owns all but {@code keyGroups}. Without any,
   * the worker is no member.
   */
  CoordinatorMessage.Builder createPlan(long attempt, long checkpointId, int... keyGroups) {
    BitSet peerKeyGroups = createKeyGroups(keyGroups);
    peerKeyGroups.flip(0, KeyGroups.COUNT);
    AssignmentUpdate.Builder assignment =
        AssignmentUpdate.newBuilder()
            .addChangedWorkers(createAssignment(PEER_INCARNATION, peerKeyGroups));
    if (keyGroups.length > 0) {
      assignment.addChangedWorkers(createAssignment(INCARNATION, createKeyGroups(keyGroups)));
    }
    return CoordinatorMessage.newBuilder()
        .setAttemptPlan(
            AttemptPlan.newBuilder()
                .setAttempt(attempt)
                .setEpoch(attempt)
                .setAssignment(assignment)
                .setRestoreCheckpoint(createReference(checkpointId)));
  }

  /** Makes the worker the caught-up, leased owner of key group 0. */
  void startServing(long attempt) {
    sendFromLeader(createPlan(attempt, 0, 0));
    finishCatchUp(attempt);
    grantLease(getLastLeaseRequest());
  }

  void finishCatchUp(long attempt) {
    getListener().onRolledBack(new AttemptId(attempt), List.of(new BitSet()));
    getListener().onRestored(new AttemptId(attempt));
    getListener().onCaughtUp(new AttemptId(attempt));
  }

  /** Grants {@code request} from a majority, followed by the leader's state. */
  void grantLease(LeaseRequest request) {
    sendGrant(0, createGrant(0, request));
    sendGrant(1, createGrant(1, request));
    sendClusterState(ClusterState.newBuilder().setAttempt(request.getAttempt()).setActivated(true));
  }

  static LeaseGrant.Builder createGrant(int coordinatorIndex, LeaseRequest request) {
    return LeaseGrant.newBuilder()
        .setHeartbeatSequence(request.getSequence())
        .setIncarnation(INCARNATION)
        .setAttempt(request.getAttempt())
        .setDurationNanos(LEASE.timeout().toNanos())
        .setCoordinatorName("coordinator-" + coordinatorIndex)
        .addAllVoterNames(COORDINATORS.stream().map(NodeAddress::host).toList());
  }

  void sendGrant(int connectionIndex, LeaseGrant.Builder grant) {
    getConnection(connectionIndex)
        .deliverMessage(CoordinatorMessage.newBuilder().setLeaseGrant(grant).build());
  }

  void sendClusterState(ClusterState.Builder state) {
    sendFromLeader(CoordinatorMessage.newBuilder().setClusterState(state));
  }

  /** Returns everything that the worker has sent to leaders. */
  List<WorkerMessage> getLeaderMessages() {
    events.runDueEvents();
    leaderMessages.addAll(getConnection(leaderIndex).takeSentMessages(WorkerMessage.parser()));
    return leaderMessages;
  }

  WorkerReport getLastReport() {
    return getLeaderMessages().stream()
        .filter(WorkerMessage::hasReport)
        .toList()
        .getLast()
        .getReport();
  }

  LeaseRequest getLastLeaseRequest() {
    return getLeaderMessages().stream()
        .filter(WorkerMessage::hasLeaseRequest)
        .toList()
        .getLast()
        .getLeaseRequest();
  }

  boolean answersQuery(int keyGroup) {
    return controller
        .getQueryBackend()
        .createReader()
        .read(0, keyGroup, new byte[1], 1, readResult);
  }

  private static WorkerAssignment createAssignment(long incarnation, BitSet keyGroups) {
    return WorkerAssignment.newBuilder()
        .setWorker(createDescriptor(incarnation))
        .setKeyGroups(KeyGroupSets.encode(keyGroups))
        .build();
  }

  private static WorkerDescriptor createDescriptor(long incarnation) {
    return WorkerDescriptor.newBuilder()
        .setIncarnation(incarnation)
        .setName("worker-" + incarnation)
        .setHost("worker-" + incarnation)
        .setPort(7000)
        .setMachine("machine")
        .build();
  }
}
