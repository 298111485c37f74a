package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionMemoryTest {
  private static final List<String> KEYS =
      IntStream.range(100, 300).mapToObj(index -> "{k}" + index).toList();
  private static final String RESUBSCRIPTION = "SSUBSCRIBE " + String.join(" ", KEYS) + "\n";

  /** Jedis returns the connection to its pool, and would take a push for its next reply. */
  @Test
  void sendsNoPushAfterTheErrorInResp3() {
    String replies = collectReplies("HELLO 3\n" + RESUBSCRIPTION + "PING\n");

    assertThat(replies).endsWith("add workers.\r\n+PONG\r\n");
  }

  @Test
  void answersARetryOnlyWithTheError() {
    String replies = collectReplies("HELLO 3\n" + RESUBSCRIPTION + RESUBSCRIPTION);

    assertThat(replies.lines().filter(line -> line.startsWith("-TRYAGAIN")))
        .hasSize(2)
        .allMatch(line -> line.contains("fill an eighth of its heap"));
    assertThat(replies).doesNotContain("sunsubscribe").endsWith("add workers.\r\n");
  }

  @Test
  void sendsNoPushAfterTheErrorInResp2() {
    assertThat(collectReplies(RESUBSCRIPTION)).startsWith("-TRYAGAIN").hasLineCount(1);
  }

  private static String collectReplies(String requests) {
    return RespFuzzTest.collectReplies(requests.getBytes(UTF_8), requests.length());
  }
}
