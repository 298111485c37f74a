package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** C8 and C1, for restores that overlap with other clusters or leaders. */
class RestoreOwnershipTest extends RestoreScenario {
  @Test
  void refusesToTakeOverFromAnOwnerThatHasReturnedSinceTheChallenge() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    RestoreRequest takeover = requestTakeover();
    cluster.process.killProcess();
    RestoreFixture successor = startCluster("second", EMPTY_LOG);
    interceptManifestRead(
        successor.store, () -> cluster = startCluster("first", cluster.getMetadata()));

    assertThatIOException()
        .isThrownBy(() -> successor.restoreState(takeover))
        .withMessageContaining("still running");

    cluster.completeCheckpoint(20, "alerts", "b");
    assertThat(services.output).containsExactly("a", "b");
  }

  @Test
  void olderCopyOfALogContinuesAboveTheCheckpointsOfItsOriginal() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    ClusterMetadata copiedLog = cluster.getMetadata();
    for (String name : cluster.store.getObjectNames()) {
      services.getStore("copy").writeObject(name, cluster.store.readObject(name));
    }
    for (int index = 0; index < 5; index++) {
      cluster.completeCheckpoint(20, "alerts", "of the original");
    }
    cluster.process.killProcess();
    var copy = new RestoreFixture(services, "first", "copy", copiedLog, Map.of());

    copy.restoreState(requestTakeover());
    copy.completeCheckpoint(30, "alerts", "of the copy");

    assertThat(services.output).endsWith("of the copy");
    assertThat(copy.getMetadata().getMinAttempt()).isGreaterThan(1_000_000);
  }

  @Test
  void replacedClusterTakesItsStoreBackOnlyWithAnEmptyLog() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    ClusterMetadata replacedLog = cluster.getMetadata();
    loseLog();
    cluster.restoreState(LATEST);
    cluster.completeCheckpoint(20, "alerts", "b");
    RestoreRequest takeover = requestTakeover();
    long successorAttempt = cluster.getMetadata().getMinAttempt();
    cluster.process.killProcess();
    cluster = startCluster("first", replacedLog);

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(takeover))
        .withMessageContaining("remove the coordinators' raft directories")
        .withMessageContaining("--take-over " + takeover.takeOver());

    loseLog();
    cluster.restoreState(takeover);
    cluster.completeCheckpoint(30, "alerts", "c");
    assertThat(services.output).containsExactly("a", "b", "c");
    assertThat(cluster.getMetadata().getMinAttempt()).isGreaterThan(successorAttempt);
  }

  private RestoreFixture startBackupFromBeforeTwoMoves(boolean isSinkAvailable) throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    ClusterMetadata copiedLog = cluster.getMetadata();
    for (String name : cluster.store.getObjectNames()) {
      services.getStore("copy").writeObject(name, cluster.store.readObject(name));
      services.getStore("backup").writeObject(name, cluster.store.readObject(name));
    }
    for (String host : List.of("second", "third")) {
      cluster.process.killProcess();
      cluster = startCluster(host, cluster.getMetadata());
      cluster.restoreState(requestTakeover());
    }
    cluster.completeCheckpoint(20, "alerts", "b");
    cluster.process.killProcess();
    var copy = new RestoreFixture(services, "first", "copy", copiedLog, Map.of());

    if (!isSinkAvailable) {
      services.sinkOutage.activate();
    }
    copy.restoreState(requestTakeover());
    copy.completeCheckpoint(30, "alerts", "c");
    return copy;
  }

  @Test
  void backupFromBeforeTwoMovesContinuesAboveItsSink() throws IOException {
    RestoreFixture copy = startBackupFromBeforeTwoMoves(true);

    assertThat(services.output).containsExactly("a", "b", "c");
    assertThat(copy.getMetadata().getMinAttempt())
        .isGreaterThan(cluster.getMetadata().getMinAttempt());
  }

  @Test
  void backupSkipsItsWaitingOutputThatTheOriginalHasPublished() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    services.sinkOutage.activate();
    cluster.completeCheckpoint(20, "alerts", "b");
    ClusterMetadata copiedLog = cluster.getMetadata();
    for (String name : cluster.store.getObjectNames()) {
      services.getStore("copy").writeObject(name, cluster.store.readObject(name));
    }
    services.sinkOutage.deactivate();
    cluster.runForSeconds(10);
    cluster.completeCheckpoint(30, "alerts", "c");
    cluster.process.killProcess();

    var copy = new RestoreFixture(services, "first", "copy", copiedLog, Map.of());
    copy.restoreState(requestTakeover());
    copy.completeCheckpoint(40, "alerts", "d");

    assertThat(services.output).containsExactly("a", "b", "c", "d");
  }

  @Test
  void refusedTakeoverDiscardsNoOutput() throws IOException {
    services.sinkOutage.activate();
    cluster.completeCheckpoint(10, "alerts", "a");
    ClusterMetadata oldLog = cluster.getMetadata();
    cluster.completeCheckpoint(20, "alerts");
    cluster.process.killProcess();
    RestoreFixture copy = startCluster("second", oldLog);

    assertThatThrownBy(
            () ->
                copy.restoreState(
                    new RestoreRequest(null, null, false, false, true, oldLog.getClusterId())))
        .hasMessageContaining("the log is old");

    assertThat(MetadataQueries.getUnpublishedCheckpoints(copy.getMetadata())).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "false, false"})
  void backupKeepsItsWaitingOutputAfterItsIdsHavePassedTheSink(
      boolean isSinkAvailableAtStart, boolean isSinkAvailableAtMoves) throws IOException {
    RestoreFixture copy = startBackupFromBeforeTwoMoves(isSinkAvailableAtStart);
    long waitingCheckpointId = MetadataQueries.getDurableCheckpointId(copy.getMetadata()).value();
    if (isSinkAvailableAtMoves) {
      services.sinkOutage.deactivate();
    }
    for (String host : List.of("fourth", "fifth")) {
      copy.process.killProcess();
      copy = new RestoreFixture(services, host, "copy", copy.getMetadata(), Map.of());
      copy.restoreState(requestTakeover());
    }
    services.sinkOutage.deactivate();
    copy.runForSeconds(20);

    boolean isWaiting =
        MetadataQueries.getUnpublishedCheckpoints(copy.getMetadata()).stream()
            .anyMatch(checkpoint -> checkpoint.getCheckpointId() == waitingCheckpointId);
    assertThat(services.output).isEqualTo(isWaiting ? List.of("a", "b") : List.of("a", "b", "c"));
  }

  @Test
  void backupFromBeforeTwoMovesKeepsTheOutputThatItsSinkSkips() throws IOException {
    RestoreFixture copy = startBackupFromBeforeTwoMoves(false);
    services.sinkOutage.deactivate();
    copy.runForSeconds(10);
    var status = copy.coordinator.getStatus();
    copy.runForSeconds(1);

    assertThat(MetadataQueries.getUnpublishedCheckpoints(copy.getMetadata())).hasSize(1);
    assertThat(status.join().waitReasons())
        .anyMatch(reason -> reason.message().contains("the log is an old copy"));

    copy.process.killProcess();
    var successor = new RestoreFixture(services, "first", "backup", EMPTY_LOG, Map.of());
    successor.restoreState(requestTakeover());
    successor.completeCheckpoint(30, "alerts", "c");
    assertThat(services.output).containsExactly("a", "b", "c");
  }

  @Test
  void originalOwnsNothingAfterItsLogHasMovedToOtherCoordinators() throws IOException {
    ClusterMetadata copiedLog = cluster.getMetadata();

    cluster.process.killProcess();
    startCluster("second", copiedLog).restoreState(requestTakeover());

    RestoreFixture original = startCluster("first", cluster.getMetadata());
    var status = original.coordinator.getStatus();
    original.runForSeconds(1);

    assertThat(status.join().waitReasons())
        .anyMatch(reason -> reason.message().contains("has moved to the coordinators second"));
  }

  @Test
  void movedClusterPublishesNoOutputThatItsTakeoverDiscards() throws IOException {
    services.sinkOutage.activate();
    cluster.completeCheckpoint(10, "alerts", "a");
    cluster.process.killProcess();
    services.sinkOutage.deactivate();

    startCluster("second", cluster.getMetadata())
        .restoreState(
            new RestoreRequest(
                null, null, false, false, true, cluster.getMetadata().getClusterId()));

    assertThat(services.output).isEmpty();
  }

  @Test
  void stopsPublishingItsBacklogAtATakeover() throws IOException {
    services.sinkOutage.activate();
    for (String value : List.of("a", "b", "c")) {
      cluster.completeCheckpoint(10, "alerts", value);
    }
    services.publicationListener =
        () ->
            assertThatCode(() -> cluster.store.writeObject("owners/successor", new byte[0]))
                .doesNotThrowAnyException();

    services.sinkOutage.deactivate();
    cluster.runForSeconds(20);

    assertThat(services.output).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedFirstRestoreDoesNotReplaceALaterOne(boolean hasElection) {
    var created = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);
    RestoreRequest request = requestSavepoint("savepoint", false);
    assertThatCode(() -> cluster.writeSavepoint("savepoint")).doesNotThrowAnyException();
    interceptManifestRead(
        services.getStore("savepoint"),
        () -> {
          if (hasElection) {
            created.startNextTerm();
          }
          assertThatCode(() -> created.restoreState(request)).doesNotThrowAnyException();
        });

    assertThatThrownBy(() -> created.restoreState(request)).hasMessageContaining("changed nothing");

    assertThat(created.getMetadata().getCheckpointsList()).hasSize(1);
  }

  @Test
  void takeoverThatTheStoreHasFailedIsNotRetried() {
    RestoreFixture successor = startCluster("second", EMPTY_LOG);
    successor.store.getOutage().activateFor(Duration.ofSeconds(5));

    var claim = successor.coordinator.claimStore(true);
    successor.runForSeconds(10);

    assertThat(claim).isCompletedExceptionally();
    assertThat(cluster.store.getObjectNames())
        .anyMatch(name -> name.startsWith("owners/" + cluster.getMetadata().getClusterId()));
  }

  @Test
  void publishesALongBacklogAfterALostLogAlthoughEachManifestNamesOnePredecessor()
      throws IOException {
    List<String> values = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
    services.sinkOutage.activate();
    for (String value : values) {
      cluster.completeCheckpoint(10, "alerts", value);
      cluster.completeCheckpoint(10, "alerts");
    }
    var manifests = new ManifestStore(cluster.store);
    assertThat(
            manifests
                .readManifest(manifests.findManifestName(null))
                .getUnpublishedManifestNamesList())
        .hasSize(1);
    loseLog();
    services.sinkOutage.deactivate();

    cluster.restoreState(LATEST);

    assertThat(services.output).isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void corruptOwnerRecordIsAConflictOnlyIfAnotherLocationWroteIt(boolean hasSuccessor)
      throws IOException {
    cluster.completeCheckpoint(10, "alerts");
    cluster.process.killProcess();
    if (hasSuccessor) {
      RestoreFixture successor = startCluster("second", cluster.getMetadata());
      var _ = successor.coordinator.claimStore(true);
      successor.runForSeconds(1);
      successor.process.killProcess();
    }
    for (var object : cluster.store.listAllObjects("owners/")) {
      cluster.store.writeObject(object.name(), new byte[64]);
    }

    cluster = startCluster("first", cluster.getMetadata());
    var status = cluster.coordinator.getStatus();
    cluster.runForSeconds(1);

    assertThat(status.join().waitReasons())
        .filteredOn(reason -> reason.message().contains("is corrupt"))
        .hasSize(hasSuccessor ? 1 : 0);
    if (hasSuccessor) {
      cluster.restoreState(requestTakeover());
    }
    cluster.completeCheckpoint(20, "alerts", "a");
    assertThat(services.output).containsExactly("a");
  }

  @Test
  void refusesToContinueAClusterThatWasAlreadyReplaced() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    RestoreRequest firstTakeover = requestTakeover();
    loseLog();
    cluster.restoreState(firstTakeover);
    cluster.completeCheckpoint(20, "alerts", "b");
    RestoreRequest secondTakeover = requestTakeover();
    loseLog();

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(firstTakeover))
        .withMessageContaining("Use --take-over " + secondTakeover.takeOver());

    cluster.restoreState(secondTakeover);
    assertThat(cluster.getMetadata().getInput().getSplits(0).getNextOffset()).isEqualTo(20);
  }
}
