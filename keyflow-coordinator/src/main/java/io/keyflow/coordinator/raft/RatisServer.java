package io.keyflow.coordinator.raft;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.PeerProxyMap;

/**
 * One Ratis server, which has one name for its lifetime.
 *
 * <p>Thread ownership: one thread at a time starts it and sets its addresses.
 */
final class RatisServer {
  /** The name of a node that is no member. Its start-up gate is closed. */
  private static final String UNNAMED = "unnamed";

  private final String name;
  private final RaftServer.Division division;
  private final RequestFilter filter;
  private final Map<String, String> addressesByName = new HashMap<>();

  /** {@code configuration} gives the voters of a cluster whose log has not recorded any. */
  RatisServer(
      String name,
      CoordinatorConfiguration configuration,
      RaftProperties properties,
      Parameters parameters,
      RequestFilter filter,
      StateMachine stateMachine)
      throws IOException {
    this.name = name;
    this.filter = filter;
    GatedRpcType.setFilter(parameters, filter);
    List<RaftPeer> initialPeers =
        configuration.getVersion() == 0
            ? configuration.getMembersList().stream().map(RatisServer::createPeer).toList()
            : List.of();
    this.division =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(name.isEmpty() ? UNNAMED : name))
            .setGroup(RaftGroup.valueOf(RaftMemberConfig.GROUP_ID, initialPeers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(properties)
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .build()
            .getDivision(RaftMemberConfig.GROUP_ID);
    // Before the start, which would register the addresses in the log.
    setAddresses(configuration);
  }

  static RaftPeer createPeer(CoordinatorMember member) {
    return RaftPeer.newBuilder()
        .setId(member.getName())
        .setAddress(NodeAddress.parse(member.getAddress()).getRaftEndpoint().toString())
        .build();
  }

  /** Returns empty text if the node is no member. */
  String getName() {
    return name;
  }

  RaftServer.Division getDivision() {
    return division;
  }

  /** Loads the log and opens the port. After a failure, the server is closed. */
  void startServer(DiskLatency disks) throws IOException {
    try {
      filter.elections().attachDivision(division);
      ElectionTimeouts.installTimeouts(division, disks);
      division.getRaftServer().start();
      // Ratis lets a member that is not in both sets of its configuration vote only after a leader
      // has reached it. The election of that leader can need this vote.
      if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
        RatisInternals.callMethod(division, "startAsPeer", RaftPeerRole.FOLLOWER);
      }
    } catch (IOException | RuntimeException e) {
      closeServer();
      throw e;
    }
  }

  /** Ratis keeps the first address that it sees for a name, unless its entry is removed. */
  void setAddresses(CoordinatorConfiguration configuration) {
    for (CoordinatorMember member : configuration.getMembersList()) {
      String previous = addressesByName.put(member.getName(), member.getAddress());
      if (!member.getAddress().equals(previous)) {
        RaftPeer peer = createPeer(member);
        PeerProxyMap<?> proxies = getProxies();
        if (previous != null) {
          proxies.resetProxy(peer.getId());
          ((Map<?, ?>) RatisInternals.getField(proxies, "peers")).remove(peer.getId());
        }
        proxies.addRaftPeers(List.of(peer));
      }
    }
  }

  void closeServer() throws IOException {
    division.getRaftServer().close();
  }

  private PeerProxyMap<?> getProxies() {
    return ((GatedServerFactory) division.getRaftServer().getFactory()).getServices().getProxies();
  }
}
