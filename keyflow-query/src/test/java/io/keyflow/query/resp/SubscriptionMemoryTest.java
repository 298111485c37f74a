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

  /** Lettuce passes no error of its automatic resubscription to the application. */
  @Test
  void endsTheChannelsOfARefusedResubscription() {
    String replies = collectReplies("HELLO 3\n" + RESUBSCRIPTION);

    assertThat(replies)
        .contains("fill an eighth of its heap")
        .contains(KEYS.stream().map(key -> ">3\r\n$12\r\nsunsubscribe\r\n$6\r\n" + key).toList());
  }

  @Test
  void answersARetryOnlyWithTheError() {
    String replies = collectReplies("HELLO 3\n" + RESUBSCRIPTION + RESUBSCRIPTION);

    assertThat(replies).containsOnlyOnce(KEYS.getLast()).endsWith("add workers.\r\n");
  }

  @Test
  void sendsNoPushAfterTheErrorInResp2() {
    assertThat(collectReplies(RESUBSCRIPTION)).startsWith("-TRYAGAIN").hasLineCount(1);
  }

  private static String collectReplies(String requests) {
    return RespFuzzTest.collectReplies(requests.getBytes(UTF_8), requests.length());
  }
}
