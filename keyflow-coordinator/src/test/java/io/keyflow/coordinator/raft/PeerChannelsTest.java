package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.routing.Endpoint;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PeerChannelsTest {
  private static final Endpoint RAFT_ENDPOINT = RaftGroupFixture.findFreeEndpoints(1).getFirst();
  private static final NodeAddress PEER = RaftGroupFixture.getNodeAddress(RAFT_ENDPOINT);

  @AutoClose
  private final PeerChannels channels =
      new PeerChannels(
          RaftGroupFixture.createConfig(List.of(RAFT_ENDPOINT), RAFT_ENDPOINT, Path.of("unused")));

  @Test
  void reusesAChannelUntilACallFails() {
    ManagedChannel channel = channels.callPeer(PEER, ManagedChannel.class::cast);
    assertThat(channels.callPeer(PEER, ManagedChannel.class::cast)).isSameAs(channel);

    failCall();

    assertThat(channel.isShutdown()).isTrue();
    assertThat(channels.callPeer(PEER, ManagedChannel.class::cast).isShutdown()).isFalse();
  }

  @Test
  void failedCallDoesNotShutDownTheChannelOfACallInProgress() {
    boolean isShutDown =
        channels.callPeer(
            PEER,
            channel -> {
              failCall();
              return ((ManagedChannel) channel).isShutdown();
            });

    assertThat(isShutDown).isFalse();
  }

  @Test
  void shutsDownTheChannelOfACallThatEndsAfterClose() {
    ManagedChannel lastChannel =
        channels.callPeer(
            PEER,
            channel -> {
              channels.close();
              return (ManagedChannel) channel;
            });

    assertThat(lastChannel.isShutdown()).isTrue();
  }

  private void failCall() {
    assertThatThrownBy(
            () ->
                channels.callPeer(
                    PEER,
                    _ -> {
                      throw Status.UNAVAILABLE.asRuntimeException();
                    }))
        .isInstanceOf(StatusRuntimeException.class);
  }
}
