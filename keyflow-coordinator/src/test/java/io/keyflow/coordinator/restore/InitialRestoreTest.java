package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.output.OutputPublisher;
import io.keyflow.coordinator.output.RefusedOutput;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The restore of {@code checkpoint.initial-savepoint}, and how status reports its failure. */
class InitialRestoreTest extends RestoreScenario {
  @Test
  void newClusterOnANewTopicDoesNotScanTheRestoredStateForHeldEvents() throws Exception {
    var scanCount = new AtomicInteger();
    cluster.completeCheckpoint(_ -> 10, _ -> scanCount.incrementAndGet(), "alerts", List.of());
    cluster.writeSavepoint("savepoint");
    cluster.process.killProcess();
    cluster = new RestoreFixture(services, "second", "empty", EMPTY_LOG, INITIAL_SAVEPOINT);
    services.splitIdentity = "mirror";

    cluster.restoreState(requestNewTopic("savepoint"));

    assertThat(cluster.getMetadata().getCheckpointsList()).isNotEmpty();
    assertThat(scanCount).hasValue(0);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "JOB_INCOMPATIBLE",
        "SOURCE_DATA_LOST",
        "SOURCE_UNAVAILABLE",
        "CHECKPOINT_UNREADABLE",
        "STORE_NOT_EMPTY"
      })
  void reportsTheCodeOfTheCause(WaitReason.Code code) throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster.process.killProcess();
    SimulatedStore savepoint = services.getStore("savepoint");
    switch (code) {
      case JOB_INCOMPATIBLE -> {
        var manifests = new ManifestStore(savepoint);
        Manifest.Builder manifest =
            manifests.readManifest(Savepoints.findManifestName(savepoint)).toBuilder();
        manifest.getJobBuilder().setSchema(ByteString.copyFromUtf8("another schema"));
        manifests.writeManifest(Savepoints.findManifestName(savepoint), manifest.build());
      }
      case SOURCE_DATA_LOST -> services.splitIdentity = "mirror";
      case SOURCE_UNAVAILABLE -> {
        var outage = new FaultPeriod(services.events);
        outage.activate();
        services.sourceFactory = () -> services.source.createNodeView(outage);
      }
      case CHECKPOINT_UNREADABLE ->
          savepoint.writeObject(Savepoints.findManifestName(savepoint), new byte[100]);
      default -> services.getStore("empty").writeObject("checkpoints/other/object", new byte[1]);
    }
    cluster = new RestoreFixture(services, "second", "empty", EMPTY_LOG, INITIAL_SAVEPOINT);
    var sinks = SinkBindings.bindConnectors(Map.of());
    LeaderService publisher =
        OutputPublisher.createFactory(cluster.process, cluster.store, sinks, new RefusedOutput())
            .createService(cluster.coordinator, Runnable::run);
    var restore =
        new InitialRestore(
            publisher,
            "savepoint",
            cluster.restores,
            cluster.store,
            cluster.process,
            Runnable::run);

    restore.advance(cluster.getMetadata());
    cluster.runForSeconds(1);

    assertThat(restore.getWaitReasons()).map(WaitReason::code).containsExactly(code);
  }
}
