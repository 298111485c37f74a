package io.keyflow.worker.control;

import static io.keyflow.worker.control.WorkerFixture.createKeyGroups;
import static io.keyflow.worker.control.WorkerFixture.createReference;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.worker.restore.KeyGroupLoader;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerRestoreTest {
  private final WorkerFixture worker = new WorkerFixture();
  private StageSchema storedStage = new StageSchema("stage", List.of());

  @Test
  void loadsNoBlockOfADroppedStageThatHadTheSameName() throws IOException {
    storedStage = new StageSchema("stage", List.of(), 1);
    writeManifest(2, writeObject("base", true, 1));

    restoreKeyGroups(1, 2, 1);

    assertThat(worker.dataflow.adoptedStates).isEqualTo(Map.of(1, ""));
  }

  @Test
  void loadsNoBlockThatTheSchemaOfTheJobDoesNotDescribe() throws IOException {
    storedStage =
        new StageSchema(
            "stage", List.of(StateSchema.of(new ValueStateDescriptor<>("unknown", Codecs.LONG))));
    writeManifest(2, writeObject("base", true, 1));

    restoreKeyGroups(1, 2, 1);

    assertThat(worker.dataflow.adoptedStates).isEmpty();
    assertThat(worker.getLastReport().getWaitConditions(0).getMessage())
        .contains("keyflow restore");
  }

  @Test
  void restoresBasesAndDeltasInSeveralBatches() throws IOException {
    int[] keyGroups = IntStream.range(0, 1000).toArray();
    writeManifest(2, writeObject("base", true, 1, 999), writeObject("+delta", false, 999));

    restoreKeyGroups(1, 2, keyGroups);

    assertThat(worker.dataflow.adoptedStates)
        .hasSize(1000)
        .containsAllEntriesOf(Map.of(0, "", 1, "base", 999, "base+delta"));
  }

  @Test
  void appliesAStreamedBlockBeforeALaterOneThatWasReadAhead() throws IOException {
    byte[] random = new byte[7 << 20];
    new Random(1).nextBytes(random);
    byte[] content = Base64.getEncoder().encode(random);
    try (var writer = new CheckpointObjectWriter(worker.store, "large", 1)) {
      writer.writeStateBlock("stage", 1, true, BlockContent.wrapArray(content), content.length);
      writeManifest(2, writer.commitObject(), writeObject("+delta", false, 1));
    }

    restoreKeyGroups(1, 2, 1);

    assertThat(worker.takeReadNames())
        .containsExactlyInAnyOrder("manifest-2", "large", "large", "+delta");
    assertThat(worker.dataflow.adoptedStates.get(1)).hasSize(content.length + 6).endsWith("+delta");
  }

  @Test
  void readsEachSmallObjectInOneRequest() throws IOException {
    writeChain(24);

    restoreKeyGroups(1, 1, 1);

    assertThat(worker.dataflow.adoptedStates.get(1)).startsWith("+0+1+2").endsWith("+22+23");
    assertThat(worker.takeReadNames()).hasSize(25).doesNotHaveDuplicates();
  }

  @Test
  void coldStartOfAThousandWorkersStaysBelowTheRequestRateOfS3() throws IOException {
    writeChain(24);

    startColdRestore(1000);

    for (int second = 0; second < 7; second++) {
      worker.advanceTime(Duration.ofSeconds(1));
      assertThat(worker.takeReadNames().size() * 1000).isLessThan(5500);
    }
    assertThat(worker.dataflow.adoptedStates.get(1)).endsWith("+22+23");
  }

  @Test
  void readsFasterOnceMostMembersHaveRestored() throws IOException {
    writeChain(60);
    CoordinatorMessage.Builder plan = worker.createPlan(1, 1, 1);
    for (int index = 0; index < 998; index++) {
      plan.getAttemptPlanBuilder()
          .getAssignmentBuilder()
          .addChangedWorkersBuilder()
          .getWorkerBuilder()
          .mergeFrom(plan.getAttemptPlan().getAssignment().getChangedWorkers(0).getWorker())
          .setIncarnation(10_000 + index);
    }
    worker.sendFromLeader(plan);
    worker.getListener().onRolledBack(new AttemptId(1), List.of(createKeyGroups(1)));
    worker.sendClusterState(ClusterState.newBuilder().setAttempt(1).setRestoringWorkerCount(1000));
    worker.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.takeReadNames().size() * 1000).isLessThan(5500);

    worker.sendClusterState(ClusterState.newBuilder().setAttempt(1).setRestoringWorkerCount(20));
    worker.advanceTime(Duration.ofMillis(600));

    assertThat(worker.dataflow.adoptedStates.get(1)).endsWith("+58+59");
  }

  @Test
  void keepsItsProgressDuringAnOutageOfTheStore() throws IOException {
    writeChain(24);
    KeyGroupLoader loader = startColdRestore(1000);
    worker.advanceTime(Duration.ofSeconds(2));

    worker.store.getOutage().activateFor(Duration.ofSeconds(3));
    worker.advanceTime(Duration.ofSeconds(2));
    assertThat(loader.getError()).contains("the store is unavailable");
    worker.advanceTime(Duration.ofSeconds(10));

    assertThat(loader.getError()).isEmpty();
    assertThat(worker.dataflow.adoptedStates.get(1))
        .isEqualTo(
            IntStream.range(0, 24).mapToObj(index -> "+" + index).collect(Collectors.joining()));
    assertThat(worker.takeReadNames()).containsOnlyOnce("+0");
  }

  private KeyGroupLoader startColdRestore(int memberCount) {
    var loader =
        new KeyGroupLoader(
            worker.environment,
            worker.environment.createScheduler("restore"),
            worker.store,
            worker.dataflow,
            4);
    worker.startServing(1);
    loader.startAttempt(new AttemptId(1), createReference(1), createKeyGroups(1), memberCount);
    loader.restoreKeyGroups(List.of(createKeyGroups(1)));
    return loader;
  }

  private void writeChain(int objectCount) throws IOException {
    var objects = new CheckpointObject[objectCount];
    for (int index = 0; index < objectCount; index++) {
      objects[index] = writeObject("+" + index, index == 0, 1);
    }
    writeManifest(1, objects);
  }

  @Test
  void readsNothingAfterAnInMemoryRollback() {
    worker.store.getOutage().activate();
    worker.startServing(1);
    worker.advanceTime(Duration.ofSeconds(1));
    worker.takeReadNames();

    worker.startServing(2);
    worker.runAllTasks();

    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.takeReadNames()).isEmpty();
  }

  /** R1. */
  @Test
  void discardsKeyGroupsThatItLoadedForAnotherCheckpoint() throws IOException {
    writeManifest(1, writeObject("old", true, 1, 2));
    writeManifest(2, writeObject("new", true, 1));
    worker.sendFromLeader(worker.createPlan(1, 1, 1, 2));
    worker.runAllTasks();
    assertThat(worker.dataflow.detachedKeyGroupCount).isEqualTo(2);

    restoreKeyGroups(2, 2, 1);

    assertThat(worker.dataflow.adoptedStates).isEqualTo(Map.of(1, "new"));
    assertThat(worker.dataflow.detachedKeyGroupCount).isZero();
  }

  /** R1. */
  @Test
  void ignoresReadsOfAnotherCheckpointThatAreInProgress() throws IOException {
    writeManifest(1, writeObject("old", true, 1));
    writeManifest(2, writeObject("new", true, 1));
    worker.sendFromLeader(worker.createPlan(1, 1, 1));

    restoreKeyGroups(2, 2, 1);

    assertThat(worker.dataflow.adoptedStates).isEqualTo(Map.of(1, "new"));
    assertThat(worker.dataflow.detachedKeyGroupCount).isZero();
  }

  @Test
  void asksForNoKeyGroupsUntilAStandbyHasWarmedUp() throws IOException {
    startWarmUpOnStandby();
    assertThat(worker.getLastReport().getWarmUpPending()).isTrue();

    worker.advanceTime(WorkerFixture.WARM_UP_DURATION);

    assertThat(worker.dataflow.isWarmingUp).isFalse();
    assertThat(worker.getLastReport().getWarmUpPending()).isFalse();
  }

  @Test
  void keepsAnAttemptThatInterruptedTheWarmUp() throws IOException {
    startWarmUpOnStandby();

    restoreKeyGroups(2, 1, 1);
    assertThat(worker.dataflow.isWarmingUp).isFalse();
    worker.advanceTime(WorkerFixture.WARM_UP_DURATION);

    assertThat(worker.dataflow.adoptedStates).isEqualTo(Map.of(1, "base"));
  }

  private void startWarmUpOnStandby() throws IOException {
    writeManifest(1, writeObject("base", true, 1));
    worker.sendFromLeader(worker.createPlan(1, 1));
    worker.sendClusterState(ClusterState.newBuilder().setAttempt(1).setActivated(true));
    assertThat(worker.dataflow.isWarmingUp).isTrue();
  }

  /** K5. */
  @Test
  void waitsAndReportsWhileTheRestoreCheckpointIsCorrupt() throws IOException {
    CheckpointObject base = writeObject("base", true, 1);
    writeManifest(1, base);
    writeManifest(2, base, writeObject("+delta", false, 1));
    byte[] delta = worker.store.readObject("+delta");
    worker.store.writeObject("+delta", new byte[delta.length]);

    restoreKeyGroups(1, 2, 1);
    worker.advanceTime(Duration.ofSeconds(30));

    assertThat(worker.dataflow.adoptedStates).isEmpty();
    assertThat(worker.dataflow.detachedKeyGroupCount).isZero();
    WaitCondition condition = worker.getLastReport().getWaitConditions(0);
    assertThat(condition.getKind()).isEqualTo(WaitCondition.Kind.KIND_CHECKPOINT_UNREADABLE);
    assertThat(condition.getMessage()).contains("checkpoint 2", "+delta");

    worker.store.writeObject("+delta", delta);
    worker.advanceTime(Duration.ofSeconds(1));

    assertThat(worker.dataflow.adoptedStates).isEqualTo(Map.of(1, "base+delta"));
  }

  private void restoreKeyGroups(long attempt, long checkpointId, int... keyGroups) {
    worker.sendFromLeader(worker.createPlan(attempt, checkpointId, keyGroups));
    worker.getListener().onRolledBack(new AttemptId(attempt), List.of(createKeyGroups(keyGroups)));
    worker.runAllTasks();
  }

  /** Writes an object in which each block's content is the object's name. */
  private CheckpointObject writeObject(String name, boolean selfContained, int... keyGroups)
      throws IOException {
    try (var writer = new CheckpointObjectWriter(worker.store, name, 1)) {
      for (int keyGroup : keyGroups) {
        writer.writeStateBlock(
            "stage",
            keyGroup,
            selfContained,
            BlockContent.wrapArray(name.getBytes(UTF_8)),
            name.length());
      }
      return writer.commitObject();
    }
  }

  private void writeManifest(long checkpointId, CheckpointObject... objects) throws IOException {
    new ManifestStore(worker.store)
        .writeManifest(
            createReference(checkpointId).getManifestName(),
            Manifest.newBuilder()
                .setFormatVersion(ProtocolVersions.MANIFEST_FORMAT)
                .setCheckpointId(checkpointId)
                .setStateBytes(6_000_000_000L)
                .setJob(
                    JobDescriptor.newBuilder()
                        .setSchema(
                            ByteString.copyFrom(new JobSchema(List.of(storedStage)).toBytes())))
                .addAllObjects(List.of(objects))
                .build());
  }
}
