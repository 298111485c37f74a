package io.keyflow.connectors.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

class AdaptiveWriteTimeoutTest {
  // Hours keep the real duration of a call irrelevant.
  private final AdaptiveWriteTimeout timeout = new AdaptiveWriteTimeout(Duration.ofHours(1));
  private final List<Long> attemptHours = new ArrayList<>();

  @Test
  void growsUntilARequestCompletesAndTheNextRequestStartsFromThatValue() {
    sendRequest(3);
    sendRequest(3);

    assertThat(attemptHours).containsExactly(1L, 2L, 4L, 3L);
  }

  @Test
  void failsAtTheLimitAndReturnsToTheMinimumAfterFastReplies() {
    assertThatThrownBy(() -> sendRequest(17)).isInstanceOf(ApiCallTimeoutException.class);
    assertThat(attemptHours).containsExactly(1L, 2L, 4L, 8L, 16L);

    for (int requestCount = 0; requestCount < 20; requestCount++) {
      sendRequest(0);
    }

    assertThat(attemptHours).endsWith(1L);
  }

  private void sendRequest(long latencyHours) {
    timeout.sendRequest(
        configuration -> {
          attemptHours.add(configuration.apiCallTimeout().orElseThrow().toHours());
          if (attemptHours.getLast() < latencyHours) {
            throw ApiCallTimeoutException.create(0);
          }
          return "reply";
        });
  }
}
