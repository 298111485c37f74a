package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;

class ElectionProberTest {
  private int probeCount;

  /** Ratis cannot describe a leader whose term has risen, until that leader has stepped down. */
  @Test
  void continuesWhileALeaderStepsDown() {
    new ElectionProber(createRatisProxy(RaftServer.Division.class)).run();

    assertThat(probeCount).isEqualTo(2);
  }

  private <T> T createRatisProxy(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) ->
                switch (method.getName()) {
                  case "isAlive" -> probeCount < 2;
                  case "getId" -> RaftGroupFixture.getPeerId(0);
                  case "getAllPeers" ->
                      List.of(RaftPeer.newBuilder().setId(RaftGroupFixture.getPeerId(1)).build());
                  case "getRoleInfoProto" ->
                      throw new IllegalStateException(
                          "currentTerm: expected == 3 but computed == 4");
                  case "requestVote" -> {
                    probeCount++;
                    yield null;
                  }
                  default -> createRatisProxy(method.getReturnType());
                }));
  }
}
