package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loads the Raft directory of a single coordinator of release 0.1.0. That cluster rejected a record
 * and drained a worker before its last snapshot, and was stopped with a savepoint after it. Never
 * regenerate the sample: add one for each new format.
 */
class StoredLogCompatibilityTest {
  @TempDir Path directory;

  @Test
  void loadsTheSnapshotAndReplaysTheLog() throws IOException {
    extractSample();
    var stateMachine = new MetadataStateMachine();

    try (RatisLog _ = openLog(stateMachine)) {
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> stateMachine.getMetadata().getAttempt().getNumber() == 3);
    }

    ClusterMetadata metadata = stateMachine.getMetadata();
    assertThat(metadata.getClusterId()).isEqualTo("6be13ae8dd067b75");
    assertThat(metadata.getSuspended()).isTrue();
    assertThat(Duration.ofNanos(metadata.getMaxLeaseDurationNanos())).hasSeconds(2);
    assertThat(metadata.getDrainedIncarnationsCount()).isOne();
    assertThat(metadata.getLastCheckpointId()).isEqualTo(30);
    assertThat(MetadataQueries.getDurableCheckpoint(metadata).getRejectedRecordCount()).isOne();
    assertThat(MetadataQueries.getDurableCheckpoint(metadata).getManifestName())
        .isEqualTo("checkpoints/6be13ae8dd067b75/000000000030-2.manifest");
    assertThat(metadata.getInput().getSplitsList())
        .map(split -> split.getId().getSplit() + "@" + split.getNextOffset())
        .hasSize(8)
        .contains("scans-0@1");
    assertThat(JobSchema.fromBytes(metadata.getJob().getSchema().toByteArray()).stages())
        .map(StageSchema::name)
        .containsExactly("parcels");
  }

  @Test
  void leavesASnapshotOfAnotherFormatVersionInPlace() throws IOException {
    extractSample();
    Path snapshot =
        directory.resolve("raft/" + RaftMemberConfig.GROUP_ID.getUuid() + "/sm/snapshot.1_8191");
    SnapshotFile.writeSnapshot(
        snapshot, ClusterMetadata.newBuilder().setFormatVersion(999).build().toByteArray());

    assertThatThrownBy(() -> openLog(new MetadataStateMachine()))
        .isInstanceOf(SnapshotFile.UnsupportedFormatException.class)
        .hasMessageContaining("format version 999");
    assertThat(snapshot).exists();
  }

  private RatisLog openLog(MetadataStateMachine stateMachine) throws IOException {
    List<Endpoint> endpoints = RaftGroupFixture.findFreeEndpoints(1);
    RaftMemberConfig config =
        RaftGroupFixture.createConfig(endpoints, endpoints.getFirst(), directory.resolve("raft"));
    return new RatisLog(config, stateMachine, Throwable::printStackTrace);
  }

  private void extractSample() throws IOException {
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/raft-0.1.0.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }
}
