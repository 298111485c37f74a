package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.workload.JobShape;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The invariants D1 to D4 and D6 of the checkpoint log. */
class CheckpointLogScenarioTest extends SimulationScenario {
  private static final int MAX_WRITES_PER_SECOND = 32;

  /** The time at which each checkpoint was saved, by ID. */
  private final NavigableMap<Long, Long> savedNanosById = new TreeMap<>();

  private final List<String> writtenNames = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "1, true", "20, true", "20, false"})
  void savesEverySecondAndTakesASnapshotEveryTenth(int workerCount, boolean hasBackups) {
    startRecording(workerCount, Map.of("checkpoint.backups", Boolean.toString(hasBackups)));
    long snapshotCount = cluster.getEventCount("snapshot_completed");

    runForSeconds(25);

    assertThat(computeLongestGap()).isLessThan(Duration.ofMillis(1200));
    assertThat(savedNanosById.size()).isBetween(25, 30);
    assertThat(cluster.getEventCount("snapshot_completed") - snapshotCount).isEqualTo(2);
    assertNoRollback();
    driver.verifyFinalState();
  }

  @Test
  void publishesOnlyOutputWhoseEntryARestoreWithoutTheRaftLogFinds() {
    startRecording(3, Map.of());
    List<Long> publishedIds = new ArrayList<>();
    cluster.addCoordinatorEventListener(
        (type, fields) -> {
          if (type.equals("output_published")) {
            long publishedId = (Long) fields.get("checkpoint_id");
            publishedIds.add(publishedId);
            assertThat(findHighestManifestId()).isGreaterThanOrEqualTo(publishedId);
          }
        });

    runForSeconds(8);

    assertThat(publishedIds).hasSizeGreaterThanOrEqualTo(7);
  }

  @Test
  void fallsBackToTheLatestEntry() {
    startRecording(6, Map.of());
    runForSeconds(4);
    long lossMillis = events.getWallMillis();
    SimulatedWorker owner = getWorker(0);

    cluster.getBackups(owner).getFirst().getProcess().loseMachine();
    owner.getProcess().loseMachine();
    driver.waitUntilServing(2);

    assertThat(cluster.getMetadata().getAttempt().getReplicatedCheckpointId()).isZero();
    assertRestoredAnEntryShortlyBefore(lossMillis);
    waitForSnapshot();
    driver.verifyFinalState();
  }

  @Test
  void continuesFromTheLatestEntryAfterARestartOfAllNodes() {
    startRecording(3, Map.of());
    runForSeconds(4);
    long stopMillis = events.getWallMillis();

    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
    cluster.getCoordinators().forEach(coordinator -> coordinator.getProcess().killProcess());
    runForSeconds(3);
    cluster
        .getCoordinators()
        .forEach(node -> cluster.startCoordinator(node.getProcess().getHost()));
    IntStream.range(0, 3).forEach(cluster::startWorker);
    driver.waitUntil(() -> "the restart", () -> getAttempt() > 1 && cluster.isServing());

    assertRestoredAnEntryShortlyBefore(stopMillis);
    waitForSnapshot();
    driver.verifyFinalState();
  }

  @Test
  void logsOnlyDeltasAfterAPromotionAndAfterHandoffs() {
    startRecording(4, Map.of("recovery.join-delay", "100ms"));
    List<CheckpointObject> logObjects = recordLogObjects();
    long savedId = getLatestCheckpointId();
    driver.waitUntil(
        () -> "two replicated checkpoints that are not saved",
        () ->
            getLatestCheckpointId() > savedId
                && cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId()
                    > getLatestCheckpointId() + 1);

    getWorker(0).getProcess().loseMachine();
    driver.waitUntilServing(2);
    assertThat(cluster.getMetadata().getAttempt().getReplicatedCheckpointId())
        .isGreaterThan(getLatestCheckpointId());
    driver.waitForCheckpoint();
    cluster.startWorker(4);
    driver.waitUntil(() -> "the join", () -> cluster.getMembers().contains(getWorker(4)));
    runForSeconds(3);
    var _ = getWorker(1).getController().requestDrain();
    driver.waitUntil(() -> "the drain", () -> !cluster.getMembers().contains(getWorker(1)));
    runForSeconds(3);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(logObjects.stream().flatMap(object -> object.getStagesList().stream()))
        .isNotEmpty()
        .allMatch(blocks -> KeyGroupSets.countKeyGroups(blocks.getSelfContained()) == 0);
    driver.verifyFinalState();
  }

  @Test
  void savesEntriesWhileASnapshotIsUploaded() {
    startRecording(3, Map.of());
    getWorker(0).getStore().setUploadDuration(".data", Duration.ofSeconds(8));

    waitForSnapshot();

    assertThat(MetadataQueries.getLogLength(cluster.getMetadata())).isGreaterThanOrEqualTo(7);
    assertThat(computeLongestGap()).isLessThan(Duration.ofMillis(1200));
    getWorker(0).getStore().setUploadDuration(Duration.ZERO);
    driver.verifyFinalState();
  }

  @Test
  void retainsSnapshotsWithTheirEntriesAndDeletesTheRest() {
    startRecording(3, Map.of("checkpoint.retained-count", "2"));

    IntStream.range(0, 5).forEach(_ -> waitForSnapshot());
    runForSeconds(1);

    List<CompletedCheckpoint> retained = cluster.getMetadata().getCheckpointsList();
    assertThat(retained.stream().filter(MetadataQueries::hasSnapshot)).hasSize(2);
    assertThat(retained.getFirst()).matches(MetadataQueries::hasSnapshot);
    assertThat(retained.size()).isBetween(11, 18);
    assertThat(
            cluster.getStore().getObjectNames().stream().filter(name -> name.endsWith(".manifest")))
        .hasSameSizeAs(retained);
    // The oldest retained entry still needs the log before it.
    assertThat(cluster.getStore().getObjectNames().stream().filter(name -> name.endsWith(".log")))
        .hasSizeLessThanOrEqualTo(3 * (retained.size() + 12));
  }

  @Test
  void replicatesOnScheduleAndMergesEntriesBehindASlowStore() {
    startRecording(2, Map.of());
    long replicatedCount = cluster.getEventCount("checkpoint_replicated");
    long triggeredCount = cluster.getEventCount("checkpoint_triggered");
    cluster.getLeader().getStore().setUploadDuration(".manifest", Duration.ofSeconds(5));
    events.schedule(
        Duration.ofSeconds(20),
        () -> cluster.getLeader().getStore().setUploadDuration(Duration.ZERO));

    runForSeconds(20);

    assertThat(cluster.getEventCount("checkpoint_replicated") - replicatedCount).isGreaterThan(75);
    assertThat(cluster.getEventCount("checkpoint_triggered") - triggeredCount).isBetween(3L, 6L);
    assertThat(cluster.getEventCount("checkpoint_aborted")).isZero();
    driver.verifyFinalState();
  }

  @Test
  void spacesEntriesForASinkThatIsSlowerThanTheSaveInterval() {
    startRecording(2, Map.of());
    cluster.getSink().setPublicationDuration(Duration.ofMillis(1500));
    IntSummaryStatistics waitingCounts = new IntSummaryStatistics();
    cluster.addCoordinatorEventListener(
        (_, _) ->
            waitingCounts.accept(
                MetadataQueries.getUnpublishedCheckpoints(cluster.getMetadata()).size()));
    events.schedule(
        Duration.ofSeconds(40), () -> cluster.getSink().setPublicationDuration(Duration.ZERO));

    runForSeconds(40);

    assertThat(waitingCounts.getMax()).isLessThanOrEqualTo(5);
    assertThat(computeLongestGap()).isLessThan(Duration.ofSeconds(4));
    driver.verifyFinalState();
  }

  @Test
  void savesOnScheduleDuringAndAfterAnOutageOfTheSink() {
    startRecording(2, Map.of());
    cluster.getLeader().getSinkOutage().activateFor(Duration.ofSeconds(15));

    runForSeconds(25);

    assertThat(computeLongestGap()).isLessThan(Duration.ofMillis(1500));
    driver.verifyFinalState();
  }

  @Test
  void savesEverythingInOneEntryAfterAnOutageOfTheStore() {
    startRecording(20, Map.of());
    long replicatedCount = cluster.getEventCount("checkpoint_replicated");

    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(20));
    runForSeconds(20);

    assertThat(cluster.getEventCount("checkpoint_replicated") - replicatedCount).isGreaterThan(75);
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void writesNoEntryForAnIdleJobAndResumesWithItsInput() {
    startRecording(3, Map.of());
    driver.verifyFinalState();
    runForSeconds(20);
    writtenNames.clear();

    runForSeconds(30);

    assertThat(writtenNames)
        .as("one for each snapshot")
        .hasSize(3)
        .allMatch(name -> name.endsWith(".manifest"));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void replacesALateWriterWithoutAnEviction(int workerCount) {
    startRecording(workerCount, Map.of());

    getWorker(0).getStore().getStall().activateFor(Duration.ofSeconds(20));
    runForSeconds(25);

    assertThat(cluster.getEventCount("checkpoint_aborted")).isOne();
    assertThat(computeLongestGap()).isLessThan(Duration.ofSeconds(3));
    assertThat(getAssignmentCount()).isOne();
    driver.verifyFinalState();
  }

  @Test
  void savesThroughAnotherWriterWhileOneCannotReachTheStore() {
    startRecording(3, Map.of());

    getWorker(1).getStore().getOutage().activateFor(Duration.ofSeconds(5));
    runForSeconds(8);

    assertThat(computeLongestGap()).isLessThan(Duration.ofMillis(1600));
    assertThat(getAssignmentCount()).isOne();
    driver.verifyFinalState();
  }

  /** D6. A leaving worker is the last participant, so it writes for a last owner that is late. */
  @Test
  void newLeaderRepeatsAnEntryWhoseWriterHasLeft() {
    createCluster(new ClusterSpec(3, 1, 1, new JobShape(true, false, false), Map.of()));
    driver.waitUntilServing(1);
    waitForSnapshot();
    cluster.getProducer().raiseRate();
    cluster.getMembers().getLast().getStore().getOutage().activateFor(Duration.ofSeconds(2));
    runForSeconds(3);
    SimulatedCoordinator leader = cluster.getLeader();
    leader.getStore().setUploadDuration(".manifest", Duration.ofSeconds(6));
    // Without a split it rejects no record, so it has no output for which it would be retained.
    boolean hasFirstSplit =
        cluster.getMetadata().getAttempt().getAssignment().getWorkers(0).getSplitsCount() > 0;
    SimulatedWorker leaving = cluster.getMembers().get(hasFirstSplit ? 1 : 0);
    events.schedule(
        Duration.ofSeconds(2),
        () -> {
          var _ = leaving.getController().requestDrain();
        });
    events.schedule(
        Duration.ofSeconds(3),
        () -> leader.getStore().setUploadDuration(".manifest", Duration.ofSeconds(30)));
    var pendingId = new AtomicLong();
    events.scheduleRepeatedly(
        () -> Duration.ofMillis(50),
        () -> {
          if (pendingId.get() == 0
              && cluster.getEventCount("handoff_switched") > 0
              && !cluster.getMetadata().hasHandoff()) {
            pendingId.set(cluster.getMetadata().getPendingCheckpointId());
            leader.getProcess().killProcess();
          }
        });

    driver.waitUntil(
        () -> "a checkpoint of the next leader",
        () -> pendingId.get() > 0 && getLatestCheckpointId() >= pendingId.get());

    assertThat(getLatestCheckpointId()).isGreaterThan(pendingId.get());
    assertThat(cluster.getEventCount("checkpoint_incomplete")).isOne();
    assertNoRollback();
    driver.verifyFinalState();
  }

  @Test
  void savesAlthoughNoWorkerReachesAWriter() {
    createCluster(new ClusterSpec(20, 1, 4, JobShape.ALL_FEATURES, NO_BACKUPS));
    cluster
        .getWorkers()
        .forEach(
            worker -> cluster.getNetwork().blockServer(worker.getTransferEndpoint(), PERMANENT));
    driver.waitUntilServing(1);

    driver.verifyFinalState();

    assertThat(getAssignmentCount()).isOne();
  }

  @Test
  @Tag("long")
  void limitsTheWritesOfFortyWorkers() {
    startRecording(40, Map.of());

    assertBoundedWrites(12);
    driver.verifyFinalState();
  }

  @Test
  @Tag("long")
  void limitsTheWritesOfAThousandWorkers() {
    // The job with all stages and timers does not fit in the test's heap at this size.
    createCluster(new ClusterSpec(1_000, 8, 100, new JobShape(false, false, true), Map.of()));
    driver.waitUntilServing(1);
    driver.waitForCheckpoint();
    recordSaves();

    assertBoundedWrites(4);
  }

  private void assertBoundedWrites(int seconds) {
    cluster.getProducer().raiseRate();
    writtenNames.clear();

    runForSeconds(seconds);

    assertThat(computeLongestGap()).isLessThan(Duration.ofMillis(1500));
    // One more entry precedes each snapshot.
    assertThat(
            writtenNames.stream()
                .filter(name -> name.endsWith(".log") || name.endsWith(".manifest")))
        .hasSizeBetween(2 * seconds, (seconds + 2) * MAX_WRITES_PER_SECOND / 2);
  }

  private void startRecording(int workerCount, Map<String, String> settings) {
    startCluster(workerCount, 1, settings);
    recordSaves();
  }

  private void recordSaves() {
    savedNanosById.put(getLatestCheckpointId(), events.getNowNanos());
    cluster.addCoordinatorEventListener(
        (type, fields) -> {
          if (type.equals("checkpoint_completed")) {
            savedNanosById.put((Long) fields.get("checkpoint_id"), events.getNowNanos());
          }
        });
    cluster
        .getStore()
        .setWriteListener(
            name -> {
              if (name.startsWith(ObjectNames.ROOT_PREFIX)) {
                writtenNames.add(name);
              }
            });
  }

  /** Returns a list that receives the objects of each later entry. */
  private List<CheckpointObject> recordLogObjects() {
    List<CheckpointObject> objects = new ArrayList<>();
    cluster.addCoordinatorEventListener(
        (type, fields) -> {
          if (type.equals("checkpoint_completed")) {
            assertThat(fields.get("snapshot")).as("the checkpoint is a snapshot").isEqualTo(false);
            try {
              objects.addAll(
                  createManifestStore()
                      .readStoredManifest((String) fields.get("manifest"))
                      .getObjectsList());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
    return objects;
  }

  private long findHighestManifestId() {
    try {
      ManifestStore manifests = createManifestStore();
      return manifests.readManifest(manifests.findManifestName(null)).getCheckpointId();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ManifestStore createManifestStore() {
    return new ManifestStore(cluster.getStore().createFaultFreeView());
  }

  /** Includes the time since the latest checkpoint. */
  private Duration computeLongestGap() {
    List<Long> times = new ArrayList<>(savedNanosById.values());
    times.add(events.getNowNanos());
    return Duration.ofNanos(
        IntStream.range(1, times.size())
            .mapToLong(index -> times.get(index) - times.get(index - 1))
            .max()
            .orElseThrow());
  }

  private void assertRestoredAnEntryShortlyBefore(long faultMillis) {
    long restoredId = cluster.getMetadata().getAttempt().getRestoreCheckpoint().getCheckpointId();
    CompletedCheckpoint restored =
        MetadataQueries.findCheckpoint(cluster.getMetadata(), restoredId).orElseThrow();
    assertThat(MetadataQueries.hasSnapshot(restored)).isFalse();
    assertThat(faultMillis - restored.getTriggerTimeMillis()).isLessThan(1200);
  }
}
