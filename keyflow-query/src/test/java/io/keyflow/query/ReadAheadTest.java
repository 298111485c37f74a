package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The reads are slow, so each turn ends before the queries that it has prefetched. */
class ReadAheadTest {
  private static final int KEY_COUNT = 200;

  @AutoClose private final FakeNode node = new FakeNode();

  @Test
  void prefetchesAPipelineInProportionToItsAnswers() throws IOException {
    assertBoundedReadAhead(formatKeys("GET {k}%d\n"));
  }

  @Test
  void prefetchesAMultiKeyReadInProportionToItsAnswers() throws IOException {
    assertBoundedReadAhead("MGET" + formatKeys(" {k}%d") + "\n");
  }

  private void assertBoundedReadAhead(String requests) throws IOException {
    node.setReadListener(
        _ -> new CompletableFuture<>().completeOnTimeout(true, 2, TimeUnit.MILLISECONDS).join());
    try (var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.sendBytes(requests);
      connection.shutDownOutput();

      assertThat(connection.readUntilClosed())
          .containsSubsequence(formatKeys("\"key\":\"{k}%d\" ").split(" "));
    }
    assertThat(node.getPrefetchedKeyCount()).isBetween(1L, 4L * KEY_COUNT);
  }

  private static String formatKeys(String format) {
    return IntStream.range(0, KEY_COUNT).mapToObj(format::formatted).collect(Collectors.joining());
  }
}
