package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.runtime.config.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryConfigTest {
  @Test
  void usesEpollByDefault() {
    assertThat(Settings.bind(QueryConfig.class, Map.of()).socketApi()).isEqualTo(SocketApi.EPOLL);
  }

  @Test
  void namesRemainingSocketApisForIoUring() {
    assertThatThrownBy(() -> Settings.bind(QueryConfig.class, Map.of("socket-api", "io-uring")))
        .hasMessageContainingAll("socket-api", "io-uring", "epoll", "nio");
  }

  @Test
  void lowersReadSizeLimitForSmallHeap() {
    QueryConfig config = Settings.bind(QueryConfig.class, Map.of());

    assertThat(config.createReadLimits(2L << 30).maxReadBytes()).isEqualTo(64 << 20);
    assertThat(config.createReadLimits(256 << 20).maxReadBytes()).isEqualTo(16 << 20);
  }
}
