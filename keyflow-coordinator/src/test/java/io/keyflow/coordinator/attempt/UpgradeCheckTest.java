package io.keyflow.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeCheckTest {
  public record Sections(LeaseConfig lease, CheckpointConfig checkpoint, RecoveryConfig recovery) {}

  private static LeaderContext createContext(JobGraph graph) {
    var events = new EventQueue();
    var process = new SimulatedProcess(events, new SimulatedNetwork(events), "leader");
    Sections sections = Settings.bind(Sections.class, Map.of());
    var deployment =
        new JobDeployment(
            graph,
            "job",
            Map.of(),
            SinkBindings.bindConnectors(Map.of()),
            new SimulatedStore(),
            ClusterLocation.getDefaultInstance());
    return new LeaderContext(
        1,
        new CoordinatorConfig(
            "leader", 7002, sections.lease(), sections.checkpoint(), sections.recovery(), 64),
        new LoadedJobs(deployment),
        process,
        null,
        process.createScheduler("control"));
  }

  @Test
  void refusesToRemoveASourceThatHasHeldRecords() {
    LeaderContext context = createContext(new JobGraph(List.of(), List.of(), List.of()));
    JobDeployment deployment = context.getJobs().getConfiguredJob();
    var check = new UpgradeCheck(context, List.of());
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    SplitPosition.Builder position = metadata.getInputBuilder().addSplitsBuilder();
    position.getIdBuilder().setSource("removed");
    context.setMetadata(metadata.build());
    assertThat(check.checkUpgrade(deployment.describeJob()))
        .isInstanceOf(UpgradeCheck.Accepted.class);

    position.addHeldRecordsBuilder();
    context.setMetadata(metadata.build());

    assertThat(check.checkUpgrade(deployment.describeJob()))
        .isInstanceOf(UpgradeCheck.Refused.class);
  }
}
