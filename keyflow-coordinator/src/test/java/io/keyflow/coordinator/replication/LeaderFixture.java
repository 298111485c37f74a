package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.coordinator.Coordinator;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One coordinator on a log in memory, and scripted workers on separate machines. */
final class LeaderFixture implements ReplicatedLog, CoordinatorGroup, LeaderService {
  static final String FINGERPRINT = "job";
  static final String SPLIT_IDENTITY = "topic";
  static final int KEY_GROUP_COUNT = 64;
  private static final Endpoint CONTROL_ENDPOINT = new Endpoint("coordinator", 7002);

  public record Sections(LeaseConfig lease, CheckpointConfig checkpoint, RecoveryConfig recovery) {}

  final EventQueue events = new EventQueue();
  final List<ScriptedWorker> workers = new ArrayList<>();
  final SimulatedStore store = new SimulatedStore();
  final SimulatedSource source = new SimulatedSource(events);
  final ScriptedJobLoader jobLoader = new ScriptedJobLoader(source, events);
  final Coordinator coordinator;
  Duration commitDelay = Duration.ZERO;

  private final MetadataStateMachine stateMachine = new MetadataStateMachine();
  private final Map<String, List<Map<String, ?>>> fieldsByEventType = new HashMap<>();
  private long term = 1;

  /** Returns once the job serves. */
  LeaderFixture(int workerCount, Map<String, String> settings) {
    Map<String, String> values =
        new HashMap<>(
            Map.of(
                "checkpoint.backups",
                "true",
                // Scripts of the checkpoint log enable it.
                "checkpoint.save-interval",
                "24h",
                "recovery.initial-worker-count",
                Integer.toString(workerCount)));
    values.putAll(settings);
    Sections sections = Settings.bind(Sections.class, values);
    var network = new SimulatedNetwork(events);
    IntStream.range(0, workerCount).forEach(_ -> source.addSplit());
    coordinator =
        new Coordinator(
            new CoordinatorConfig(
                CONTROL_ENDPOINT.host(),
                CONTROL_ENDPOINT.port(),
                sections.lease(),
                sections.checkpoint(),
                sections.recovery(),
                KEY_GROUP_COUNT),
            new SimulatedProcess(
                events,
                network,
                CONTROL_ENDPOINT.host(),
                (type, fields) -> listEvents(type).add(fields)),
            new LoadedJobs(
                new JobDeployment(
                    new JobGraph(List.of(), List.of(), List.of()),
                    FINGERPRINT,
                    Map.of("input", source.createNodeView(new FaultPeriod(events))),
                    new SinkBindings(Map.of(), Map.of(), _ -> (_, _) -> (_, _) -> {}),
                    store,
                    ClusterLocation.newBuilder()
                        .addCoordinators(getConfiguration().getMembers(0).getAddress())
                        .build()),
                jobLoader),
            stateMachine,
            this,
            this,
            Map.of(),
            (_, _) -> this);
    coordinator.start();
    coordinator.onLeadershipAcquired(term);
    for (int index = 0; index < workerCount; index++) {
      workers.add(
          new ScriptedWorker(
              new SimulatedProcess(events, network, "worker-" + index),
              index + 1L,
              CONTROL_ENDPOINT));
    }
    waitUntil(() -> MetadataQueries.isServing(getMetadata()));
  }

  ClusterMetadata getMetadata() {
    return stateMachine.getMetadata();
  }

  long getReplicatedId() {
    return getMetadata().getReplicatedCheckpoint().getCheckpointId();
  }

  long getDurableId() {
    return MetadataQueries.getDurableCheckpointId(getMetadata()).value();
  }

  ClusterStatus getStatus() {
    CompletableFuture<ClusterStatus> status = coordinator.getStatus();
    waitUntil(status::isDone);
    return status.join();
  }

  /** Returns the fields of each event of {@code type}, oldest first. */
  List<Map<String, ?>> listEvents(String type) {
    return fieldsByEventType.computeIfAbsent(type, _ -> new ArrayList<>());
  }

  void changeLeader() {
    coordinator.onLeadershipAcquired(++term);
  }

  void waitUntil(BooleanSupplier condition) {
    for (int millis = 0; !condition.getAsBoolean(); millis++) {
      assertThat(millis).as("simulated milliseconds until the condition holds").isLessThan(50_000);
      events.runFor(Duration.ofMillis(1));
    }
  }

  @Override
  public CompletableFuture<Void> appendCommand(byte[] command) {
    long entryTerm = term;
    return CompletableFuture.runAsync(
        () -> stateMachine.applyCommand(entryTerm, command),
        task -> events.schedule(commitDelay, task));
  }

  @Override
  public boolean isCaughtUp() {
    return true;
  }

  @Override
  public String getMemberName() {
    return CoordinatorConfigurations.getMemberName(0);
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    return CoordinatorConfigurations.createInitial(
        List.of(new NodeAddress(CONTROL_ENDPOINT.host(), 7000)));
  }

  @Override
  public List<String> getPeerNames() {
    return List.of();
  }

  @Override
  public void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {}

  @Override
  public CompletableFuture<byte[]> fetchView(String peerName) {
    throw new AssertionError("There is no peer " + peerName);
  }

  @Override
  public void transferLeadership(String peerName) {
    throw new AssertionError("There is no peer " + peerName);
  }

  @Override
  public void advance(ClusterMetadata metadata) {}

  @Override
  public List<WaitReason> getWaitReasons() {
    return List.of();
  }

  @Override
  public void close() {}
}
