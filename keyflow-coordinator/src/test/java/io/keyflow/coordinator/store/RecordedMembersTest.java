package io.keyflow.coordinator.store;

import static io.keyflow.protocol.CoordinatorConfigurations.createInitial;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.protocol.ownership.StoreOwner;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** C6, for a cluster's first coordinator, whose list still has only itself. */
class RecordedMembersTest {
  private static final NodeAddress FIRST = new NodeAddress("first", 7000);
  private static final NodeAddress SECOND = new NodeAddress("second", 7000);
  private static final NodeAddress THIRD = new NodeAddress("third", 7000);
  private static final CoordinatorConfiguration GROWN = createChanged(FIRST, SECOND, THIRD);

  private final EventQueue events = new EventQueue();
  private final SimulatedStore store = new SimulatedStore(events);
  private final StoreOwners owners = new StoreOwners(store);
  private final List<NodeAddress> seeds = new ArrayList<>();

  @Test
  void emptyCoordinatorFoundsNoClusterWhileTheOwnerAnswers() throws IOException {
    writeRecord(GROWN, "store");
    RecordedMembers members = startLookups(true);
    assertThat(findFounderWaitReason(members)).isPresent();

    for (int round = 0; round < 30; round++) {
      runOwner();
      assertThat(findFounderWaitReason(members).orElseThrow()).contains("grown", "second:7000");
    }
    assertThat(seeds).contains(SECOND, THIRD);

    events.runFor(Duration.ofSeconds(15));
    assertThat(findFounderWaitReason(members)).as("after a lost log").isEmpty();
    assertThat(owners.listChallenges()).isEmpty();
  }

  @Test
  void removedCoordinatorFoundsNoClusterWhileTheOwnerAnswers() throws IOException {
    writeRecord(
        createChanged(SECOND, THIRD).toBuilder().addFormerAddresses(FIRST.toString()).build(),
        "store");
    RecordedMembers members = startLookups(true);

    for (int round = 0; round < 10; round++) {
      runOwner();
      assertThat(findFounderWaitReason(members)).isPresent();
    }

    assertThat(seeds).contains(SECOND);
  }

  @Test
  void copyOfAStoreDelaysNoFounder() throws IOException {
    writeRecord(GROWN, "original");
    RecordedMembers members = startLookups(true);

    events.runFor(Duration.ofSeconds(1));

    assertThat(findFounderWaitReason(members)).isEmpty();
  }

  @Test
  void soleMemberWaitsOnlyIfItsOwnClusterHasLaterVoters() throws IOException {
    writeRecord(GROWN, "store");
    RecordedMembers members = startLookups(false);
    CoordinatorConfiguration sole = createInitial(List.of(FIRST)).toBuilder().setVersion(1).build();

    events.runFor(Duration.ofMinutes(1));

    assertThat(members.findWaitReason("grown", false, sole)).isPresent();
    assertThat(members.findWaitReason("other", false, sole)).isEmpty();
    assertThat(members.findWaitReason("grown", false, sole.toBuilder().setId(4).build())).isEmpty();
    assertThat(members.findWaitReason("grown", false, GROWN)).isEmpty();
  }

  @Test
  void outageOfTheStoreDelaysNoFounder() throws IOException {
    writeRecord(GROWN, "store");
    store.getOutage().activateFor(Duration.ofSeconds(5));
    RecordedMembers members = startLookups(false);
    events.runFor(Duration.ofSeconds(1));
    assertThat(findFounderWaitReason(members)).isEmpty();
  }

  private void runOwner() throws IOException {
    events.runFor(Duration.ofSeconds(1));
    owners.deleteObjects(owners.listChallenges());
  }

  private RecordedMembers startLookups(boolean isDiskEmpty) {
    var process = new SimulatedProcess(events, new SimulatedNetwork(events), FIRST.host());
    var members =
        new RecordedMembers(
            process,
            process.createScheduler("status"),
            store,
            ClusterLocation.newBuilder()
                .addCoordinators(FIRST.toString())
                .setStore("store")
                .build(),
            FIRST,
            ClusterMetadata::getDefaultInstance);
    members.startLookups(new RecordedMembers.Member(() -> isDiskEmpty, () -> false, seeds::addAll));
    return members;
  }

  private static Optional<String> findFounderWaitReason(RecordedMembers members) {
    return members.findWaitReason("", true, createInitial(List.of(FIRST)));
  }

  private void writeRecord(CoordinatorConfiguration configuration, String storeUri)
      throws IOException {
    owners.writeRecord(
        "grown",
        StoreOwner.newBuilder()
            .setLocation(ClusterLocation.newBuilder().setStore(storeUri))
            .setCoordinators(configuration)
            .build());
  }

  private static CoordinatorConfiguration createChanged(NodeAddress... addresses) {
    return createInitial(List.of(addresses)).toBuilder().setId(2).setVersion(5).build();
  }
}
