package io.keyflow.worker.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.CoordinatorAnnouncement;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.routing.Endpoint;
import io.keyflow.testsupport.runtime.ScriptedPeer;
import io.keyflow.testsupport.runtime.ScriptedPeer.AcceptedConnection;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CoordinatorDiscoveryTest {
  @Test
  void keepsItsConnectionsToMembersThatAdvertiseOtherAddresses() {
    var worker = new WorkerFixture();
    List<AcceptedConnection> connections = Stream.of(0, 1, 2).map(worker::getConnection).toList();

    var advertised =
        new ScriptedPeer(
            worker.events,
            worker.network,
            new NodeAddress("internal-2", 7000).getInternalEndpoint());

    for (int index = 0; index < 3; index++) {
      announce(worker, index, createConfiguration(1, "internal-0", "internal-1", "internal-2"));
    }
    worker.advanceTime(Duration.ofSeconds(1));

    assertThat(connections).noneMatch(AcceptedConnection::isClosed);
    assertThat(advertised.getLatestConnection().isClosed()).isTrue();
  }

  @Test
  void leavesARemovedMemberAndIgnoresAnOlderConfiguration() {
    var worker = new WorkerFixture();

    announce(
        worker,
        0,
        createConfiguration(2, "coordinator-0", "coordinator-1").toBuilder()
            .addFormerAddresses("coordinator-2:7000")
            .build());
    announce(worker, 1, createConfiguration(1, "coordinator-0", "coordinator-1", "coordinator-2"));
    worker.advanceTime(Duration.ofSeconds(1));

    assertThat(worker.getConnection(2).isClosed()).isTrue();
    assertThat(worker.controller.getQueryBackend().getCoordinators().members())
        .extracting(Endpoint::host)
        .containsExactly("coordinator-0", "coordinator-1");
  }

  @Test
  void followsNoLeaderThatHasMissedAWholeChangeOfTheVoters() {
    var worker = new WorkerFixture();
    CoordinatorConfiguration.Builder configuration =
        createConfiguration(1, "coordinator-0", "coordinator-1", "coordinator-2").toBuilder();
    announce(worker, 0, configuration.setVersion(9).setId(2).build());
    announce(worker, 1, configuration.setVersion(8).setId(1).build());
    announce(worker, 2, configuration.setVersion(1).setId(0).build());
    AcceptedConnection lagging = worker.getConnection(1);
    AcceptedConnection outdated = worker.getConnection(2);

    worker.electLeader(1);
    worker.electLeader(2);
    worker.runAllTasks();

    assertThat(lagging.isClosed()).isFalse();
    assertThat(outdated.isClosed()).isTrue();
  }

  @Test
  void takesTheStoresCoordinatorsOnlyIfASeedHasBeenOneOfThem() {
    var directory = new CoordinatorDirectory(List.of(new NodeAddress("seed", 7000)));
    CoordinatorConfiguration stored = createConfiguration(9, "present");

    directory.applyStoredConfiguration(createAnnouncement(stored).build());
    assertThat(directory.getMembers()).isEmpty();

    directory.applyStoredConfiguration(
        createAnnouncement(stored.toBuilder().addFormerAddresses("seed:7000").build()).build());
    assertThat(directory.listVoters()).containsExactly(new NodeAddress("present", 7000));
    assertThat(directory.listSeeds()).isEmpty();
  }

  @Test
  void forgetsTheMembersOfAnotherClusterOnceALeaderHasNamedItsOwn() {
    var directory = new CoordinatorDirectory(List.of(new NodeAddress("seed", 7000)));
    directory.applyAnnouncement(createAnnouncement(createConfiguration(1, "own")).build());
    CoordinatorAnnouncement foreign =
        createAnnouncement(createConfiguration(9, "foreign")).setClusterId("other").build();
    directory.applyAnnouncement(foreign);

    directory.bindCluster("cluster");
    directory.applyAnnouncement(foreign);

    assertThat(directory.listVoters()).containsExactly(new NodeAddress("own", 7000));
  }

  private static void announce(
      WorkerFixture worker, int coordinatorIndex, CoordinatorConfiguration configuration) {
    worker
        .getConnection(coordinatorIndex)
        .deliverMessage(
            CoordinatorMessage.newBuilder()
                .setCoordinatorAnnouncement(
                    createAnnouncement(configuration)
                        .setMemberName(CoordinatorConfigurations.getMemberName(coordinatorIndex)))
                .build());
  }

  private static CoordinatorAnnouncement.Builder createAnnouncement(
      CoordinatorConfiguration configuration) {
    return CoordinatorAnnouncement.newBuilder()
        .setClusterId("cluster")
        .setConfiguration(configuration);
  }

  private static CoordinatorConfiguration createConfiguration(long version, String... hosts) {
    return CoordinatorConfigurations.createInitial(
            Stream.of(hosts).map(host -> new NodeAddress(host, 7000)).toList())
        .toBuilder()
        .setVersion(version)
        .build();
  }
}
