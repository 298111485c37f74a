package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.protocol.assignment.Grid;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.routing.KeyGroups;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.keyflow.testsupport.runtime.Timing;
import io.keyflow.worker.shuffle.SavePlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Plays the coordinator for several data planes on one thread and a manual clock. */
final class TestCluster implements AutoCloseable {
  static final String SOURCE_NAME = "events";
  private static final int KEY_GROUP_COUNT = 256;
  private static final long CATCH_UP_LAG_MILLIS = 700;

  /** Keys of the assigned key groups. */
  static final List<String> KEYS =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "key-" + index)
          .filter(key -> KeyGroups.getKeyGroup(key) < KEY_GROUP_COUNT)
          .limit(200)
          .toList();

  final EventQueue events;
  boolean awaitsMemoryCheck;
  final SavedCheckpoints saved = new SavedCheckpoints();
  final List<TestWorker> workers = new ArrayList<>();
  final Random random;
  final SimulatedNetwork network;
  final SimulatedSource source;
  final SimulatedSource table;
  final List<FaultPeriod> tableOutages = new ArrayList<>();

  /** For how long the plan of an attempt has waited when a worker handles it. */
  final Map<TestWorker, Long> planDelayMillis = new HashMap<>();

  List<TestWorker> members = List.of();
  String firstSourceSplitPrefix = "";
  String secondSourceSplitName = "0";

  long attempt;
  private Assignment latestAssignment = Assignment.getDefaultInstance();
  long checkpointId;
  private boolean hasSecondSource;

  /** The handoffs of the current attempt. */
  int handoffCount;

  TestCluster(int partitionCount, long seed) {
    random = new Random(seed);
    events = new EventQueue(seed, Timing.JITTER, _ -> {});
    network = new SimulatedNetwork(events);
    source = new SimulatedSource(events);
    table = new SimulatedSource(events);
    IntStream.range(0, partitionCount).forEach(_ -> source.addSplit());
    source.enableDataIdentity();
  }

  /** Creates the workers and starts the first attempt on all of them. */
  TestCluster startJob(Job job, int workerCount, Map<String, String> settings) {
    createWorkers(job, workerCount, settings);
    startAttempt(workers);
    return this;
  }

  /** Makes the first member read {@link #table} as a source with one partition. */
  void addSecondSource() {
    table.addSplit();
    hasSecondSource = true;
  }

  void removeSecondSource() {
    hasSecondSource = false;
  }

  void createWorkers(Job job, int workerCount, Map<String, String> settings) {
    int endIndex = workers.size() + workerCount;
    for (int index = workers.size(); index < endIndex; index++) {
      tableOutages.add(new FaultPeriod(events));
      var environment = new SimulatedProcess(events, network, "worker-" + index);
      workers.add(
          new TestWorker(
              index,
              environment,
              JobBuilder.buildGraph(job),
              Map.of(
                  SOURCE_NAME,
                  source.createNodeView(new FaultPeriod(events)),
                  "table",
                  table.createNodeView(tableOutages.getLast())),
              settings,
              saved));
    }
  }

  /** Starts an attempt from the latest completed checkpoint. Members learn of it one by one. */
  void startAttempt(List<TestWorker> newMembers) {
    attempt++;
    handoffCount = 0;
    members = List.copyOf(newMembers);
    Assignment assignment = createAssignment();
    long jobTimeOffsetMillis =
        JobTime.selectStartMillis(saved.getInput(List.of()), events.getWallMillis())
            - events.getWallMillis();
    for (int index = 0; index < members.size(); index++) {
      var input =
          saved.getInput(assignment.getWorkers(index).getSplitsList()).toBuilder()
              .setAwaitsMemoryCheck(awaitsMemoryCheck)
              .setJobTimeMillis(
                  events.getWallMillis()
                      + jobTimeOffsetMillis
                      - planDelayMillis.getOrDefault(members.get(index), 0L))
              .build();
      members.get(index).failure = null;
      members
          .get(index)
          .dataflow
          .startAttempt(
              new DataflowPlan(
                  new AttemptId(attempt),
                  new OwnershipEpoch(attempt),
                  assignment,
                  new CheckpointId(saved.getLatestId()),
                  input,
                  saved.getReadUpToMillis()));
      advanceMillis(random.nextInt(4));
    }
  }

  /** Allocates a checkpoint ID and sends its trigger to {@code receivers} one by one. */
  long triggerCheckpoint(List<TestWorker> receivers) {
    return triggerCheckpoint(receivers, new CheckpointId(saved.getLatestId()));
  }

  long triggerCheckpoint(List<TestWorker> receivers, CheckpointId baseCheckpointId) {
    checkpointId++;
    for (TestWorker worker : receivers) {
      worker.dataflow.triggerCheckpoint(
          new AttemptId(attempt),
          new CheckpointId(checkpointId),
          SavePlan.ofSnapshot(baseCheckpointId));
      advanceMillis(random.nextInt(4));
    }
    return checkpointId;
  }

  void waitForSnapshots(long id) {
    waitUntil(() -> members.stream().allMatch(worker -> worker.snapshots.containsKey(id)));
  }

  void takeCheckpoint() {
    long id = triggerCheckpoint(members);
    waitForSnapshots(id);
    members.forEach(worker -> saved.addSnapshot(worker.snapshots.get(id)));
    members.forEach(worker -> worker.dataflow.completeCheckpoint(new CheckpointId(id)));
  }

  void waitUntilCaughtUp() {
    waitUntil(
        () ->
            members.stream()
                .allMatch(
                    worker ->
                        worker.caughtUpAttempt == attempt
                            && worker.dataflow.getLagMillis() < CATCH_UP_LAG_MILLIS));
  }

  void waitUntil(BooleanSupplier condition) {
    for (int elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis++) {
      assertThat(elapsedMillis)
          .as("simulated milliseconds until the condition holds")
          .isLessThan(60_000);
      advanceMillis(1);
    }
  }

  /** Closes every connection and loses the frames in transit. */
  void resetConnections() {
    workers.forEach(worker -> worker.environment.resetConnections(1));
  }

  void advanceMillis(long millis) {
    events.runFor(Duration.ofMillis(millis));
  }

  long readCount(int stageIndex, String key) {
    return members.stream().mapToLong(worker -> worker.readCount(stageIndex, key)).sum();
  }

  long sumCounts(int stageIndex) {
    return KEYS.stream().mapToLong(key -> readCount(stageIndex, key)).sum();
  }

  @Override
  public void close() {
    for (TestWorker worker : workers) {
      worker.snapshots.values().forEach(WorkerSnapshot::close);
      worker.dataflow.close();
    }
    workers.forEach(worker -> worker.environment.drainThreads());
  }

  Assignment createAssignment() {
    Assignment.Builder assignment = Assignment.newBuilder();
    for (int index = 0; index < members.size(); index++) {
      var keyGroups = new BitSet();
      keyGroups.set(
          KEY_GROUP_COUNT * index / members.size(), KEY_GROUP_COUNT * (index + 1) / members.size());
      WorkerAssignment.Builder worker =
          assignment
              .addWorkersBuilder()
              .setWorker(members.get(index).descriptor)
              .setKeyGroups(KeyGroupSets.encode(keyGroups));
      for (int partition = index; partition < source.getSplitCount(); partition += members.size()) {
        worker.addSplits(
            SplitId.newBuilder()
                .setSource(SOURCE_NAME)
                .setSplit(firstSourceSplitPrefix + partition));
      }
    }
    if (hasSecondSource) {
      assignment
          .getWorkersBuilder(0)
          .addSplits(SplitId.newBuilder().setSource("table").setSplit(secondSourceSplitName));
    }
    latestAssignment = Grid.assignSlots(latestAssignment, assignment.build());
    return latestAssignment;
  }
}
