package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.checkpoint.TestManifests;
import io.keyflow.protocol.rejected.SinkState;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Output is neither repeated nor skipped if a sink's progress is lost or is another log's. */
class SinkProgressTest extends RestoreScenario {
  @Test
  void waitsIfTheProgressOfAnUnloggedCommitIsLost() throws IOException {
    services.publicationListener =
        () -> {
          services.publishedIds.clear();
          throw new IllegalStateException("the commit's reply is lost");
        };
    cluster.completeCheckpoint(10, "alerts", "a");
    services.publicationListener = () -> {};
    cluster.process.killProcess();
    cluster = startCluster("first", cluster.getMetadata());
    cluster.completeCheckpoint(20, "alerts", "b");

    assertThat(services.output).containsExactly("a");
    assertWaitReason("the progress is lost");

    services.publishedIds.put(cluster.getMetadata().getClusterId() + "alerts", 1L);
    cluster.runForSeconds(10);
    assertThat(services.output).containsExactly("a", "b");
  }

  @Test
  void waitsIfAnEarlierReleaseCanHaveCommittedAndTheProgressIsLost() throws IOException {
    upgradeWithUnconfirmedOutput(SinkState.newBuilder().setPublisherEpoch(1).build());

    assertThat(services.output).isEmpty();
    assertWaitReason("the progress is lost up to 1");

    services.publishedIds.put(cluster.getMetadata().getClusterId() + "alerts", 1L);
    cluster.runForSeconds(10);
    assertThat(services.output).containsExactly("b");
  }

  @Test
  void publishesTheOutputOfAnEarlierReleaseThatHadNoPublisher() throws IOException {
    upgradeWithUnconfirmedOutput(SinkState.getDefaultInstance());

    assertThat(services.output).containsExactly("a", "b");
  }

  @Test
  void refusesARestoreOfAnEarlierReleaseWithoutTheLogAndTheProgress() throws IOException {
    completeOldCheckpoints();
    String clusterId = cluster.getMetadata().getClusterId();
    loseLog();
    services.sinkOutage.deactivate();

    assertThatThrownBy(() -> cluster.restoreState(LATEST))
        .hasMessageContaining("the progress is lost up to 2");

    services.publishedIds.put(clusterId + "alerts", 1L);
    cluster.restoreState(LATEST);
    assertThat(services.output).containsExactly("b");
  }

  @Test
  void continuesIfTheProgressIsLostBetweenPublications() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    services.publishedIds.clear();
    cluster.startNextTerm();
    cluster.completeCheckpoint(20, "alerts", "b");

    assertThat(services.output).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesARestoreWithoutTheLogAndTheProgress(int checkpointCount) throws IOException {
    for (int index = 0; index < checkpointCount; index++) {
      cluster.completeCheckpoint(10, "alerts", "a");
    }
    Map<String, Long> progress = Map.copyOf(services.publishedIds);
    services.publishedIds.clear();
    loseLog();

    assertThatThrownBy(() -> cluster.restoreState(LATEST))
        .hasMessageContaining("the progress is lost up to " + checkpointCount);

    services.publishedIds.putAll(progress);
    cluster.restoreState(LATEST);
    assertThat(services.output).hasSize(checkpointCount);
  }

  @Test
  void namesEveryCheckpointOfAPublishedBacklog() throws IOException {
    services.sinkOutage.activate();
    for (String value : new String[] {"a", "b", "c"}) {
      cluster.completeCheckpoint(10, "alerts", value);
    }
    services.sinkOutage.deactivate();
    cluster.runForSeconds(10);
    assertThat(services.output).containsExactly("a", "b", "c");
    services.publishedIds.clear();
    loseLog();

    assertThatThrownBy(() -> cluster.restoreState(LATEST))
        .hasMessageContainingAll("at checkpoint 1", "the progress is lost up to 3");
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3})
  void skipsNoOutputWhoseIdAnOriginalInTheSameLocationHasUsed(long originalId) throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    services.publishedIds.replaceAll((_, _) -> originalId);
    for (int index = 0; index < 5; index++) {
      cluster.completeCheckpoint(20, "alerts", "b");
    }
    cluster.runForSeconds(10);

    assertWaitReason("would skip checkpoint 2");
  }

  private void completeOldCheckpoints() throws IOException {
    services.sinkOutage.activate();
    cluster.completeCheckpoint(10, "alerts", "a");
    cluster.completeCheckpoint(20, "alerts", "b");
    var store = cluster.store;
    for (var checkpoint : cluster.getMetadata().getCheckpointsList()) {
      String name = checkpoint.getManifestName();
      TestManifests.writeVersion2(store, name, new ManifestStore(store).readManifest(name));
    }
  }

  private void upgradeWithUnconfirmedOutput(SinkState oldState) throws IOException {
    completeOldCheckpoints();
    cluster.process.killProcess();
    services.sinkOutage.deactivate();
    var log = cluster.getMetadata().toBuilder();
    log.getOutputBuilder().putSinks("alerts", oldState);
    cluster = startCluster("first", log.build());
    cluster.runForSeconds(10);
  }

  private void assertWaitReason(String text) {
    var status = cluster.coordinator.getStatus();
    cluster.runForSeconds(1);
    assertThat(status.join().waitReasons()).anyMatch(reason -> reason.message().contains(text));
  }
}
