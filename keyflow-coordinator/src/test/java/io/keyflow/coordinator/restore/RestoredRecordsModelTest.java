package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs random resubmissions, renames, deletions, lost logs and restores. After each, no event is
 * applied, held or replayable twice, none has equal ambiguous records, and none that a restore must
 * keep is missing.
 */
@Tag("long")
class RestoredRecordsModelTest {
  private static final int STEP_COUNT = 40;

  /** Ends with higher seeds that have found bugs. */
  static IntStream listSeeds() {
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("keyflow.restore-model.seed-count", 200)),
        IntStream.of(1329, 1596, 399));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEachEventOnce(int seed) throws Exception {
    var run = new Run(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      run.performStep();
    }
  }

  /** These seeds select a topic instead of files. The last one has found a bug. */
  static IntStream listTopicSeeds() {
    return IntStream.concat(listSeeds().filter(seed -> seed % 3 == 0), IntStream.of(2382));
  }

  @ParameterizedTest
  @MethodSource("listTopicSeeds")
  void keepsEachEventOfACompactedTopicOnce(int seed) throws Exception {
    var run = new Run(seed);
    // Otherwise the policy is changed to delete before each restore.
    run.source.hasCompactPolicy = seed % 2 == 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      run.performStep();
      run.compactRecords();
    }
  }

  /** Here a replaced topic is a mirror of its predecessor, whose records have other offsets. */
  @ParameterizedTest
  @MethodSource("listTopicSeeds")
  void keepsEachEventOfAMirroredTopicOnce(int seed) throws Exception {
    var run = new Run(seed);
    run.hasMirrors = true;
    for (int step = 0; step < STEP_COUNT; step++) {
      run.performStep();
    }
  }

  /** C11. A leader pauses in a restore, and continues after its successor has made another. */
  @ParameterizedTest
  @MethodSource("listFormerLeaderSeeds")
  void keepsEachEventOnceWhileFormerLeadersWrite(int seed) throws Exception {
    var run = new Run(seed);
    run.hasFormerLeaders = true;
    for (int step = 0; step < STEP_COUNT; step++) {
      run.performStep();
    }
  }

  static IntStream listFormerLeaderSeeds() {
    return IntStream.range(0, Integer.getInteger("keyflow.restore-model.seed-count", 40));
  }

  private static final class Run {
    private final RandomGenerator random;
    private final RestoreFixture.Services services = new RestoreFixture.Services();
    private final ModelSource source;
    private final ModelJob job;
    private final List<String> savepoints = new ArrayList<>();
    private final Set<Integer> sentIds = new HashSet<>();
    private final Set<Integer> resubmittedIds = new HashSet<>();
    private final IdentityHashMap<ModelJob.State, Set<Integer>> presentIdsByState =
        new IdentityHashMap<>();
    private final Set<Long> caughtUpCheckpointIds = new HashSet<>();
    private final StringBuilder trace = new StringBuilder();

    /** The events that were held or listed after the previous step. */
    private final Set<Integer> pendingIds = new HashSet<>();

    private RestoreFixture cluster;
    private int nameCount;
    private boolean hasMirrors;
    private boolean hasFormerLeaders;
    private boolean hasLeaderPaused;

    /** A repeated restore without the log must name the cluster, because its record is gone. */
    private @Nullable String takeOverId;

    /** By topic ID, the difference between its offsets and those of the first topic. */
    private final Map<String, Integer> offsetShifts = new HashMap<>();

    Run(int seed) {
      random = new SplittableRandom(seed);
      source = new ModelSource(seed % 3 > 0);
      job = new ModelJob(services, source, random);
      if (!source.hasFiles) {
        createTopic();
      }
      services.sourceFactory = () -> source;
      services.checkpointWriter = job::repeatCheckpoint;
      cluster = startCluster(RestoreScenario.EMPTY_LOG);
    }

    void performStep() throws Exception {
      boolean isRestore = false;
      switch (random.nextInt(12)) {
        case 0, 1 -> sendEvents();
        case 2, 3, 4 -> resubmitRecords();
        case 5, 6 -> writeSavepoint();
        case 7 -> renameFileOrDeleteRecords();
        default -> {
          isRestore = true;
          dropSplitAtRandom();
          hasLeaderPaused = false;
          restoreState();
          while (!hasLeaderPaused && random.nextInt(4) == 0) {
            pendingIds.removeAll(job.getDurableState(cluster).readIds());
            restoreState();
          }
          isRestore = !hasLeaderPaused;
        }
      }
      finishStep(isRestore);
    }

    private void finishStep(boolean isRestore) throws IOException {
      cluster.runForSeconds(1); // Discovers the new splits.
      // A state cannot tell the input that it has skipped from the input that it has applied.
      Set<Integer> requiredIds = new HashSet<>(pendingIds);
      if (isRestore) {
        requiredIds.addAll(resubmittedIds);
        requiredIds.removeAll(job.getDurableState(cluster).readIds());
        requiredIds.addAll(presentIdsByState.getOrDefault(job.getDurableState(cluster), Set.of()));
        if (source.hasCompactPolicy) {
          compactRecords();
        }
      }
      job.processInput(cluster, sentIds);
      caughtUpCheckpointIds.add(cluster.getMetadata().getLastCheckpointId());
      checkEvents(requiredIds);
    }

    void compactRecords() {
      String name = selectElement(source.splitsByName.keySet());
      ModelSource.Split split = source.getSplit(name);
      for (long offset = split.startOffset; offset < split.eventIds.size(); offset++) {
        if (random.nextInt(4) == 0 && split.compactedOffsets.add(offset)) {
          trace.append("compact offset %d of %s\n".formatted(offset, name));
        }
      }
    }

    private void checkEvents(Set<Integer> requiredIds) throws IOException {
      ModelJob.State state = job.getDurableState(cluster);
      List<Integer> certainIds = new ArrayList<>();
      List<Integer> ambiguousIds = new ArrayList<>();
      Set<Integer> multipliedIds = new HashSet<>();
      Set<ObjectNode> ambiguousForms = new HashSet<>();
      state.heldEvents().forEach(event -> certainIds.add(event.id()));
      trace.append("  applied %s, held %s\n".formatted(state.appliedIds(), state.heldEvents()));
      for (ObjectNode record : listRecords()) {
        if (record.path("replayable").asBoolean()) {
          certainIds.add(getEventId(record));
        } else if (record.path("kind").asString().equals(RecordSelection.AMBIGUOUS)) {
          ambiguousIds.add(getEventId(record));
          ObjectNode form =
              record.deepCopy().retain("value", "stage", "partition", "split_identity");
          if (hasMirrors) {
            // A held event has no split identity, and has another offset in each mirror.
            form.set("offset", record.path("offset"));
          }
          if (!ambiguousForms.add(form)) {
            multipliedIds.add(getEventId(record));
          }
        }
        record.remove(List.of("cause", "source", "key", "timestamp"));
        trace.append("  ").append(record).append('\n');
      }
      pendingIds.clear();
      pendingIds.addAll(certainIds);
      pendingIds.addAll(ambiguousIds);
      certainIds.addAll(state.appliedIds());
      Set<Integer> presentIds = new HashSet<>(certainIds);
      presentIds.addAll(ambiguousIds);
      presentIdsByState.put(state, presentIds);
      for (int id : sentIds) {
        assertThat(presentIds.contains(id) || !requiredIds.contains(id))
            .withFailMessage(() -> "event %d is lost after:\n%s".formatted(id, trace))
            .isTrue();
        assertThat(Collections.frequency(certainIds, id))
            .withFailMessage(() -> "event %d is repeated after:\n%s".formatted(id, trace))
            .isLessThan(2);
        assertThat(multipliedIds)
            .withFailMessage(() -> "event %d is multiplied after:\n%s".formatted(id, trace))
            .doesNotContain(id);
      }
    }

    private void sendEvents() {
      for (int count = 0; count < 3; count++) {
        if (source.hasFiles && (source.splitsByName.isEmpty() || random.nextInt(3) == 0)) {
          String name = "file" + random.nextInt(3);
          source.splitsByName.putIfAbsent(name, new ModelSource.Split("line" + sentIds.size()));
          sendEvent(name);
        } else {
          sendEvent(selectElement(source.splitsByName.keySet()));
        }
      }
    }

    private void sendEvent(String splitName) {
      trace.append("send %d to %s\n".formatted(sentIds.size(), splitName));
      source.getSplit(splitName).eventIds.add(sentIds.size());
      sentIds.add(sentIds.size());
    }

    private void resubmitRecords() throws IOException {
      trace.append("replay\n");
      listRecords().stream()
          .filter(record -> record.path("replayable").asBoolean())
          .forEach(record -> resubmittedIds.add(getEventId(record)));
      var editor = new RejectedRecordEditor(cluster.store, cluster.process);
      var _ =
          editor
              .prepareRemoval(cluster.getMetadata(), RecordSelection.ALL, true, _ -> {})
              .commitRemoval(cluster.coordinator);
    }

    private void writeSavepoint() throws Exception {
      savepoints.add("savepoint" + savepoints.size());
      cluster.writeSavepoint(savepoints.getLast());
      trace.append(
          "%s is %d\n"
              .formatted(savepoints.getLast(), cluster.getMetadata().getLastCheckpointId()));
    }

    private void renameFileOrDeleteRecords() {
      if (source.splitsByName.isEmpty()) {
        return;
      }
      String name = selectElement(source.splitsByName.keySet());
      ModelSource.Split split = source.getSplit(name);
      if (!source.hasFiles) {
        split.startOffset = random.nextInt(split.startOffset, split.eventIds.size() + 1);
        trace.append("delete %s up to %d\n".formatted(name, split.startOffset));
        return;
      }
      String newName = "rotated" + nameCount++;
      trace.append("rename %s to %s\n".formatted(name, newName));
      source.splitsByName.remove(name);
      source.splitsByName.put(newName, split);
      // Only the start of an attempt moves a position, and there is no worker.
      ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
      log.getInputBuilder().getSplitsBuilderList().stream()
          .filter(position -> position.getId().getSplit().equals(name))
          .forEach(position -> position.getIdBuilder().setSplit(newName));
      cluster.process.killProcess();
      cluster = startCluster(log.build());
    }

    private void dropSplitAtRandom() {
      boolean dropsSplit = random.nextInt(source.hasFiles ? 2 : 8) == 0;
      if (hasMirrors && (dropsSplit || random.nextInt(4) == 0)) {
        mirrorTopic();
      } else if (dropsSplit && !source.hasFiles) {
        trace.append("recreate the topic\n");
        createTopic();
      } else if (dropsSplit && !source.splitsByName.isEmpty()) {
        String name = selectElement(source.splitsByName.keySet());
        trace.append("delete %s\n".formatted(name));
        source.splitsByName.remove(name);
      }
      cluster.runForSeconds(1); // Discovers that the split is gone.
    }

    private void restoreState() throws IOException {
      String latestName =
          MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getManifestName();
      if (random.nextInt(5) == 0) {
        trace.append("lose the log\n");
        cluster.process.killProcess();
        cluster = startCluster(RestoreScenario.EMPTY_LOG);
      }
      if (hasFormerLeaders && random.nextBoolean()) {
        pauseLeaderAfterWrites(1 + random.nextInt(2), latestName);
      }
      try {
        restoreRandomState(latestName);
      } catch (CompletionException e) {
        assertThat(hasLeaderPaused).as("whether a pause explains %s", e).isTrue();
      }
      services.getStore("store").setWriteListener(_ -> {});
    }

    private void pauseLeaderAfterWrites(int writeCount, String latestName) {
      SimulatedStore store = services.getStore("store");
      var remainingCount = new AtomicInteger(writeCount);
      store.setWriteListener(
          name -> {
            if (cluster.getMetadata().getPendingCheckpointId() != 0
                && !name.startsWith("owners/")
                && remainingCount.decrementAndGet() == 0) {
              store.setWriteListener(_ -> {});
              trace.append("the leader pauses after %s\n".formatted(name));
              try {
                runSuccessor(latestName);
              } catch (IOException e) {
                throw new AssertionError(trace.toString(), e);
              }
              trace.append("the former leader continues\n");
              hasLeaderPaused = true;
            }
          });
    }

    private void runSuccessor(String latestName) throws IOException {
      cluster.startNextTerm();
      takeOverId =
          cluster.getMetadata().getCheckpointsCount() == 0
              ? ObjectNames.parseClusterId(latestName)
              : null;
      restoreRandomState(latestName);
      takeOverId = null;
      finishStep(true);
      sendEvents();
      finishStep(false);
    }

    private void restoreRandomState(String latestName) throws IOException {
      int choice = random.nextInt(5);
      var retained = cluster.getMetadata().getCheckpointsList();
      Long checkpointId =
          choice == 4 && !retained.isEmpty() ? retained.getFirst().getCheckpointId() : null;
      String uri =
          choice > 1 && checkpointId == null && !savepoints.isEmpty()
              ? selectElement(savepoints)
              : null;
      if (checkpointId != null && !caughtUpCheckpointIds.contains(checkpointId)) {
        // Input that is deleted before it is read again is lost like any unread input.
        resubmittedIds.clear();
        pendingIds.clear();
      }
      String manifestName =
          uri != null
              ? Savepoints.MANIFEST_NAME
              : checkpointId != null ? retained.getFirst().getManifestName() : latestName;
      RestoreResult result =
          cluster.restoreState(
              choice == 0
                  ? new RestoreRequest(null, null, true, true, false, takeOverId)
                  : createRequest(uri, checkpointId, manifestName));
      trace.append(
          "restore %s as %d, skipping %d\n"
              .formatted(
                  choice == 0 ? "--empty" : uri == null ? "checkpoint " + checkpointId : uri,
                  result.checkpointId(),
                  result.skippedInput().size()));
    }

    /** Gives the positions that an operator knows if the state has read an earlier topic. */
    private RestoreRequest createRequest(
        @Nullable String uri, @Nullable Long checkpointId, String manifestName) throws IOException {
      List<SplitOffset> offsets = new ArrayList<>();
      boolean isTopicChanged = false;
      var manifests = new ManifestStore(uri == null ? cluster.store : services.getStore(uri));
      for (SplitPosition stored : manifests.readManifest(manifestName).getInput().getSplitsList()) {
        if (!source.hasFiles) {
          ModelSource.Split split = source.getSplit(stored.getId().getSplit());
          isTopicChanged |=
              stored.getNextOffset() > 0 && !split.identity.equals(stored.getIdentity());
          long offset =
              stored.getNextOffset()
                  + offsetShifts.getOrDefault(split.identity, 0)
                  - offsetShifts.getOrDefault(stored.getIdentity(), 0);
          offsets.add(
              new SplitOffset(
                  "input", stored.getId().getSplit(), Math.max(offset, split.startOffset)));
        }
      }
      return new RestoreRequest(
          uri,
          checkpointId,
          false,
          true,
          false,
          takeOverId,
          isTopicChanged && hasMirrors ? offsets : null,
          isTopicChanged && !hasMirrors ? RestoreRequest.EARLIEST : null,
          null);
    }

    private void mirrorTopic() {
      Map<String, ModelSource.Split> originals = Map.copyOf(source.splitsByName);
      int shift = 1 + random.nextInt(3);
      trace.append("mirror the topic, %d offsets later\n".formatted(shift));
      createTopic();
      originals.forEach(
          (name, original) -> {
            ModelSource.Split copy = source.getSplit(name);
            copy.eventIds.addAll(Collections.nCopies(shift, -1));
            copy.eventIds.addAll(original.eventIds);
            copy.startOffset = original.startOffset + shift;
            offsetShifts.put(
                copy.identity, offsetShifts.getOrDefault(original.identity, 0) + shift);
          });
    }

    private void createTopic() {
      String identity = "topic" + nameCount++;
      for (String name : List.of("0", "1")) {
        source.splitsByName.put(name, new ModelSource.Split(identity));
      }
    }

    private RestoreFixture startCluster(ClusterMetadata log) {
      return new RestoreFixture(
          services, "first", "store", log, Map.of("checkpoint.split-discovery-interval", "400ms"));
    }

    private List<ObjectNode> listRecords() throws IOException {
      return cluster.records.listRecords(RecordSelection.ALL, null, 10_000, true).records();
    }

    private String selectElement(Collection<String> elements) {
      return List.copyOf(elements).get(random.nextInt(elements.size()));
    }

    private static int getEventId(ObjectNode record) {
      return Integer.parseInt(record.path("value").asString());
    }
  }
}
