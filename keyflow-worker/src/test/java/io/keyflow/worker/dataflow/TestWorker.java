package io.keyflow.worker.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.config.Settings;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.keyflow.testsupport.runtime.SimulatedTasklet;
import io.keyflow.worker.WorkerConfig;
import io.keyflow.worker.memory.OffloadSettings;
import io.keyflow.worker.segment.SegmentService;
import io.keyflow.worker.shuffle.ShuffleConfig;
import io.keyflow.worker.shuffle.TaskPartitioner;
import io.keyflow.worker.task.FailureSettings;
import io.keyflow.worker.task.SourceConfig;
import io.keyflow.worker.task.WorkerJob;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A production data plane, and a control plane that records its reports. */
final class TestWorker implements DataflowListener {
  static final int TASK_COUNT = 2;

  /** Machines have 2, 5, 1 and 3 workers, and so on. One with 5 has two gateways. */
  private static final int[] MACHINE_INDEXES = {0, 0, 1, 1, 1, 1, 1, 2, 3, 3, 3};

  final WorkerDescriptor descriptor;
  final SimulatedProcess environment;
  final Dataflow dataflow;
  final Map<Long, WorkerSnapshot> snapshots = new HashMap<>();
  final FakeMemory memory = new FakeMemory();
  final SimulatedStore store = new SimulatedStore();
  AttemptFailure failure;
  long caughtUpAttempt;
  int restoredKeyGroupCount;
  private final SavedCheckpoints saved;

  TestWorker(
      int index,
      SimulatedProcess environment,
      JobGraph graph,
      Map<String, Source> sources,
      Map<String, String> settings,
      SavedCheckpoints saved) {
    this.environment = environment;
    this.saved = saved;
    var address = new NodeAddress(environment.getHost(), 1000);
    descriptor =
        WorkerDescriptor.newBuilder()
            .setIncarnation(environment.getRandom().nextLong())
            .setName("worker-" + index)
            .setHost(address.host())
            .setPort(address.port())
            .setMachine(getMachineName(index))
            .setKeyedTaskCount(TASK_COUNT)
            .build();
    var worker = Settings.bind(WorkerConfig.class, Settings.selectSection(settings, "worker"));
    var dataflowSettings =
        new DataflowSettings(
            descriptor.getIncarnation(),
            address.getInternalEndpoint().port(),
            address.getTransferEndpoint().port(),
            TASK_COUNT,
            TASK_COUNT,
            Settings.bind(ShuffleConfig.class, Settings.selectSection(settings, "shuffle")),
            Settings.bind(SourceConfig.class, Settings.selectSection(settings, "source")),
            new FailureSettings(worker.functionTimeout(), worker.heldEventsSize().bytes(), "test"),
            worker.stateMemory().bytes() == 0
                ? OffloadSettings.DISABLED
                : new OffloadSettings(worker.stateMemory().bytes(), 0, false));
    dataflow =
        new TaskGraph(
            environment,
            dataflowSettings,
            memory,
            new SegmentService(environment, store),
            new WorkerJob(
                graph,
                "test",
                sources,
                graph.sinks().stream()
                    .collect(Collectors.toMap(SinkNode::name, sink -> "kafka:" + sink.name())),
                ClassLoader.getSystemClassLoader(),
                () -> {}),
            environment.createScheduler("control"),
            this);
  }

  void setKeyedTasksPaused(boolean paused) {
    setTasksPaused("stage-", paused);
  }

  void setSourceTasksPaused(boolean paused) {
    setTasksPaused("source-", paused);
  }

  private void setTasksPaused(String namePrefix, boolean paused) {
    environment.getTasklets().stream()
        .filter(tasklet -> tasklet.getName().startsWith(namePrefix))
        .forEach(tasklet -> tasklet.setPaused(paused));
  }

  MeterRegistry collectMeters() {
    var registry = new SimpleMeterRegistry();
    ((CompositeMeterRegistry) environment.getMeterRegistry()).add(registry);
    return registry;
  }

  long getStepCount() {
    return environment.getTasklets().stream().mapToLong(SimulatedTasklet::getStepCount).sum();
  }

  /** Returns whether a query for the first stage's key would wait for the replay (R4). */
  boolean isRolledBack(String key) {
    int keyGroup = KeyGroups.getKeyGroup(key);
    byte[] keyBytes = key.getBytes(UTF_8);
    return dataflow
        .getJob()
        .createViewReader(0, TaskPartitioner.getTaskIndex(keyGroup, TASK_COUNT))
        .isRolledBack(keyGroup, keyBytes, keyBytes.length);
  }

  /** Returns the number in a stage's first view, or 0 if this worker has none for the key. */
  long readCount(int stageIndex, String key) {
    int keyGroup = KeyGroups.getKeyGroup(key);
    byte[] keyBytes = key.getBytes(UTF_8);
    ViewReader reader =
        dataflow
            .getJob()
            .createViewReader(stageIndex, TaskPartitioner.getTaskIndex(keyGroup, TASK_COUNT));
    return reader.readView(0, keyGroup, keyBytes, 0, keyBytes.length) == ViewReader.Result.FOUND
        ? Long.parseLong(new String(reader.getJsonArray(), 0, reader.getJsonLength(), UTF_8))
        : 0;
  }

  @Override
  public void onRolledBack(AttemptId attempt, List<BitSet> missingKeyGroups) {
    restoredKeyGroupCount = missingKeyGroups.stream().mapToInt(BitSet::cardinality).sum();
    for (int stageIndex = 0; stageIndex < missingKeyGroups.size(); stageIndex++) {
      for (int keyGroup : missingKeyGroups.get(stageIndex).stream().toArray()) {
        dataflow.adoptKeyGroups(
            attempt,
            stageIndex,
            List.of(
                saved.restoreKeyGroup(
                    stageIndex, dataflow.getJob().createDetachedKeyGroup(stageIndex, keyGroup))));
      }
    }
  }

  @Override
  public void onRestored(AttemptId attempt) {}

  @Override
  public void onSourcesPositioned(AttemptId attempt) {}

  @Override
  public void onCaughtUp(AttemptId attempt) {
    caughtUpAttempt = attempt.value();
  }

  @Override
  public void onSnapshot(WorkerSnapshot snapshot) {
    snapshots.put(snapshot.checkpointId().value(), snapshot);
  }

  @Override
  public void onFailure(AttemptId attempt, AttemptFailure newFailure) {
    failure = newFailure;
  }

  private static String getMachineName(int workerIndex) {
    return "machine-%d-%d"
        .formatted(
            workerIndex / MACHINE_INDEXES.length,
            MACHINE_INDEXES[workerIndex % MACHINE_INDEXES.length]);
  }
}
