package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts real Ratis members on loopback, and records the values that they have committed. */
abstract class RaftGroupFixture {
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Many election timeouts: without the gate, a leader is elected within this time. */
  static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(3);

  static final int SNAPSHOT_ENTRY_COUNT = 32;

  @TempDir Path directory;
  final List<TestMember> members = new ArrayList<>();
  final Set<String> committedValues = new HashSet<>();

  @AfterEach
  void stopMembers() throws IOException {
    for (TestMember member : members) {
      member.stopMember();
    }
  }

  void startGroup(int memberCount) throws IOException {
    List<Endpoint> endpoints = findFreeEndpoints(memberCount);
    for (int index = 0; index < memberCount; index++) {
      members.add(new TestMember(createConfig(endpoints, index)));
      members.getLast().startMember();
    }
  }

  /**
   * Replaces {@link #members}, without stopping them, by a cluster whose log has {@code clusterId}.
   */
  List<TestMember> startNamedCluster(String clusterId, List<Endpoint> endpoints)
      throws IOException {
    members.clear();
    committedValues.clear();
    for (int index = 0; index < endpoints.size(); index++) {
      members.add(new TestMember(createConfig(endpoints, index, clusterId)));
      members.getLast().startMember();
    }
    await().atMost(TIMEOUT).until(() -> tryAppendOnLeader(clusterId));
    committedValues.add(clusterId);
    awaitAllCommittedValues();
    return List.copyOf(members);
  }

  RaftMemberConfig createConfig(List<Endpoint> endpoints, int index) {
    return createConfig(endpoints, index, "raft-");
  }

  RaftMemberConfig createConfig(List<Endpoint> endpoints, int index, String directoryPrefix) {
    return createConfig(
        endpoints, endpoints.get(index), directory.resolve(directoryPrefix + index));
  }

  /** Each endpoint is that of a Raft port. */
  static RaftMemberConfig createConfig(
      List<Endpoint> seeds, Endpoint endpoint, Path storageDirectory) {
    return new RaftMemberConfig(
        seeds.stream().map(RaftGroupFixture::getNodeAddress).toList(),
        getNodeAddress(endpoint),
        "127.0.0.1",
        storageDirectory,
        NodeSecurity.DISABLED,
        false,
        SNAPSHOT_ENTRY_COUNT);
  }

  static NodeAddress getNodeAddress(Endpoint raftEndpoint) {
    return new NodeAddress(raftEndpoint.host(), raftEndpoint.port() - 3);
  }

  static RaftPeerId getPeerId(int index) {
    return RaftPeerId.valueOf(CoordinatorConfigurations.getMemberName(index));
  }

  /** The values are long, so that log segments fill and are purged. */
  void appendValues(int valueCount) {
    for (int index = 0; index < valueCount; index++) {
      String value = committedValues.size() + ".".repeat(500);
      await()
          .pollInterval(Duration.ofMillis(1))
          .atMost(TIMEOUT)
          .until(() -> tryAppendOnLeader(value));
      committedValues.add(value);
    }
  }

  boolean tryAppendOnLeader(String value) {
    return members.stream().anyMatch(member -> member.tryAppend(value));
  }

  void assertNoLeaderIsElected() {
    Callable<Boolean> hasLeader =
        () -> members.stream().anyMatch(member -> member.getLeaderTerm() > 0);
    await()
        .during(OBSERVATION_PERIOD)
        .atMost(TIMEOUT)
        .failFast(hasLeader)
        .until(() -> !hasLeader.call());
  }

  TestMember awaitLeader() {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> members.stream().filter(member -> member.tryAppend("")).findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  TestMember awaitFollower() {
    return members.get((members.indexOf(awaitLeader()) + 1) % members.size());
  }

  /** Keeps writing, as a coordinator does, because an idle leader does not repair a follower. */
  void awaitAllCommittedValues() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(tryAppendOnLeader("")).as("a leader commits").isTrue();
              for (TestMember member : members) {
                assertThat(member.getLog().isCaughtUp()).as("caught up").isTrue();
                assertThat(member.getValues()).isEqualTo(committedValues);
              }
            });
  }

  static Path resolveFile(TestMember member, String name) {
    return member.getDirectory().resolve(RaftMemberConfig.GROUP_ID.getUuid() + "/" + name);
  }

  static void corruptFiles(TestMember member, String namePattern) throws IOException {
    for (Path file : findFiles(member, namePattern)) {
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }
  }

  static List<Path> findFiles(TestMember member, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(member.getDirectory())) {
      List<Path> files =
          paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
      assertThat(files).as("files named " + namePattern).isNotEmpty();
      return files;
    }
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Stays below the ephemeral range, where a connection could take a stopped member's port. */
  static List<Endpoint> findFreeEndpoints(int count) {
    return new Random()
        .ints(2_000, 7_000)
        .distinct()
        .filter(RaftGroupFixture::tryReservePort)
        .limit(count)
        .mapToObj(port -> new Endpoint("127.0.0.1", port))
        .toList();
  }

  /** The UDP port of that number keeps other test processes away while a member is stopped. */
  private static boolean tryReservePort(int port) {
    try {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
