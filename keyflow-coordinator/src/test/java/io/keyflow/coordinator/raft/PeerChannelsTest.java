package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PeerChannelsTest {
  @AutoClose
  private final PeerChannels channels =
      new PeerChannels(
          new RaftMemberConfig(
              RaftGroupFixture.findFreeEndpoints(3),
              0,
              "127.0.0.1",
              Path.of("unused"),
              NodeSecurity.DISABLED,
              RaftMemberConfig.DEFAULT_SNAPSHOT_ENTRY_COUNT));

  PeerChannelsTest() throws IOException {}

  @Test
  void reusesAChannelUntilACallFails() {
    ManagedChannel channel = channels.callPeer(1, ManagedChannel.class::cast);
    assertThat(channels.callPeer(1, ManagedChannel.class::cast)).isSameAs(channel);

    failCall();

    assertThat(channel.isShutdown()).isTrue();
    assertThat(channels.callPeer(1, ManagedChannel.class::cast).isShutdown()).isFalse();
  }

  @Test
  void failedCallDoesNotShutDownTheChannelOfACallInProgress() {
    boolean isShutDown =
        channels.callPeer(
            1,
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
            1,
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
                    1,
                    _ -> {
                      throw Status.UNAVAILABLE.asRuntimeException();
                    }))
        .isInstanceOf(StatusRuntimeException.class);
  }
}
