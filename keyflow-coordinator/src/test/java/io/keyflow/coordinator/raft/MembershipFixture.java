package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.getMemberName;
import static io.keyflow.protocol.CoordinatorConfigurations.listMemberNames;
import static io.keyflow.protocol.CoordinatorConfigurations.listUnchangedNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.MemberChange;
import io.keyflow.protocol.coordinators.MemberChange.Phase;
import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;

/** Changes the members of a real Raft group, with the log entries that the leader would write. */
abstract class MembershipFixture extends RaftGroupFixture {
  private final List<Endpoint> endpoints = findFreeEndpoints(9);
  private final List<TestMember> nodes = new ArrayList<>();
  private CoordinatorConfiguration configuration;

  @AfterEach
  void stopNodes() throws IOException {
    for (TestMember node : nodes) {
      node.stopMember();
    }
  }

  void startCluster(int memberCount) throws IOException {
    nodes.addAll(startNamedCluster("cluster-a", endpoints.subList(0, memberCount)));
    TestMember leader = awaitLeader();
    configuration =
        await()
            .atMost(TIMEOUT)
            .until(
                leader.getLog().getGroup()::getConfiguration,
                known ->
                    known.getMembersList().stream().allMatch(member -> member.getDiskId() != 0));
    commitConfiguration(configuration.toBuilder());
  }

  /** Starts a node that is no member, with the running members in its list. */
  TestMember startNode() throws IOException {
    List<Endpoint> seeds =
        members.stream().map(member -> member.getConfig().address().getRaftEndpoint()).toList();
    return startNode(seeds);
  }

  TestMember startNode(List<Endpoint> seeds) throws IOException {
    var node =
        new TestMember(
            createConfig(
                seeds, endpoints.get(nodes.size()), directory.resolve("added-" + nodes.size())));
    nodes.add(node);
    node.startMember();
    return node;
  }

  TestMember addMember() throws IOException {
    TestMember node = startNode();
    startAddition(node);
    finishAddition();
    return node;
  }

  void startAddition(TestMember node) {
    String name = getMemberName(configuration.getAssignedNameCount());
    commitConfiguration(
        configuration.toBuilder()
            .setAssignedNameCount(configuration.getAssignedNameCount() + 1)
            .addMembers(
                CoordinatorMember.newBuilder()
                    .setName(name)
                    .setAddress(node.getConfig().address().toString()))
            .setChange(MemberChange.newBuilder().setMemberName(name).setPhase(Phase.PHASE_ADDING)));
    members.add(node);
  }

  /** Asks the leader once to give the new member its vote. */
  CompletableFuture<?> requestVote() {
    return awaitLeader().getLog().getGroup().setVoters(listMemberNames(configuration));
  }

  void finishAddition() {
    setVoters(listMemberNames(configuration));
    commitConfiguration(configuration.toBuilder().setId(configuration.getId() + 1).clearChange());
  }

  /** Leaves the process as it is. */
  void removeMember(TestMember member) {
    String name = getName(member);
    commitConfiguration(
        configuration.toBuilder()
            .setId(configuration.getId() + 1)
            .setChange(
                MemberChange.newBuilder().setMemberName(name).setPhase(Phase.PHASE_REMOVING)));
    setVoters(listUnchangedNames(configuration));
    members.remove(member);
    commitConfiguration(
        configuration.toBuilder()
            .removeMembers(listMemberNames(configuration).indexOf(name))
            .clearChange());
  }

  void loseMember(TestMember member) throws IOException {
    member.stopMember();
    members.remove(member);
  }

  /** Restarts {@code member} for the copy. */
  Path copyDisk(TestMember member) throws IOException {
    Path copy = directory.resolve("copy-" + nodes.indexOf(member));
    member.stopMember();
    copyDirectory(member.getDirectory(), copy);
    member.startMember();
    awaitAllCommittedValues();
    return copy;
  }

  static void restoreDisk(TestMember member, Path copy) throws IOException {
    member.stopMember();
    FileUtils.deleteFully(member.getDirectory());
    Files.move(copy, member.getDirectory());
  }

  String getName(TestMember member) {
    return configuration.getMembersList().stream()
        .filter(known -> known.getAddress().equals(member.getConfig().address().toString()))
        .findFirst()
        .orElseThrow()
        .getName();
  }

  static void awaitWaitReason(TestMember member, String... parts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(member.getLog().describeMissingLeader()).contains(parts));
  }

  private void commitConfiguration(CoordinatorConfiguration.Builder next) {
    configuration = next.setVersion(configuration.getVersion() + 1).build();
    String value = TestMember.encodeConfiguration(configuration);
    await().atMost(TIMEOUT).until(() -> tryAppendOnLeader(value));
    committedValues.add(value);
  }

  private void setVoters(List<String> names) {
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(300))
        .until(
            () -> {
              TestMember leader = awaitLeader();
              var group = leader.getLog().getGroup();
              if (names.contains(getName(leader))) {
                return group.setVoters(names).handle((_, failure) -> failure == null).join();
              }
              members.stream()
                  .map(this::getName)
                  .filter(names::contains)
                  .findFirst()
                  .ifPresent(group::transferLeadership);
              return false;
            });
  }
}
