package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionMemoryTest {
  /** Lettuce passes no error of its automatic resubscription to the application. */
  @Test
  @ExpectedFailure(
      bug = "lettuce-refused-resubscription",
      message = "the end of the refused channel")
  void endsAChannelForWhichItHasNoMemory() {
    byte[] requests =
        IntStream.range(0, 200)
            .mapToObj(index -> "SSUBSCRIBE k" + index)
            .collect(joining("\n", "HELLO 3\n", "\n"))
            .getBytes(UTF_8);

    String replies = RespFuzzTest.collectReplies(requests, requests.length);

    assertThat(replies).contains("fill an eighth of its heap");
    assertThat(replies).as("the end of the refused channel").contains("sunsubscribe\r\n$4\r\nk199");
  }
}
