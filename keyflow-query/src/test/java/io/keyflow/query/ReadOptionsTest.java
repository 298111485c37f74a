package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.query.backend.ReadOptions;
import io.keyflow.routing.InputPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadOptionsTest {
  @AutoClose private final FakeNode node = new FakeNode();
  @AutoClose private RawConnection resp;
  @AutoClose private RawConnection http;

  @BeforeEach
  void connect() throws IOException {
    resp = new RawConnection(node.getAddress().getRespEndpoint());
    http = new RawConnection(node.getAddress().getHttpEndpoint());
  }

  @Test
  void passesTheSameOptionsThroughRespAndHttp() throws IOException {
    String query =
        "limit=5&from=Z%C3%BCrich+1%26&after=scans:3:17&after=files:a:b.jsonl:0&isolation=saved&timeout_ms=70";
    var expected =
        new ReadOptions(
            Map.of("limit", "5", "from", "Zürich 1&", "cursor", "c1"),
            List.of(
                new InputPosition("scans", "3", 17), new InputPosition("files", "a:b.jsonl", 0)),
            true,
            Duration.ofMillis(70));

    assertThat(resp.executeCommand("HGET", "k", "length@c1?" + query)).contains("key_length");
    assertThat(node.getLatestOptions()).isEqualTo(expected);
    assertThat(resp.executeCommand("GET", "k")).contains("key_length");
    assertThat(node.getLatestOptions()).isEqualTo(ReadOptions.NONE);
    assertThat(http.executeHttp("GET /v1/state/length/k?cursor=c1&" + query))
        .contains("key_length");
    assertThat(node.getLatestOptions()).isEqualTo(expected);
    try (var other = new RawConnection(node.getAddress().getHttpEndpoint())) {
      assertThat(other.executeHttp("GET /v1/state/length?key=k")).contains("key_length");
    }
    assertThat(node.getLatestOptions()).isEqualTo(ReadOptions.NONE);
  }

  @Test
  void appliesOptionsWithoutNameToTheDefaultView() throws IOException {
    assertThat(resp.executeCommand("HGET", "k", "?isolation=saved")).contains("key_length");
    assertThat(node.getLatestOptions().isSaved()).isTrue();
  }

  @Test
  void keepsSubscriptionsWithOtherParametersApart() throws IOException {
    for (String limit : List.of("1", "2")) {
      resp.executeCommand("KF.SUBSCRIBE", "k", "length?limit=" + limit, "cluster", limit);
      assertThat(resp.readReply()).contains("smessage, " + limit);
      assertThat(node.getLatestOptions().parameters()).isEqualTo(Map.of("limit", limit));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "after=scans:3, expected SOURCE:PARTITION:OFFSET",
    "after=scans::3, expected SOURCE:PARTITION:OFFSET",
    "after=:0:3, expected SOURCE:PARTITION:OFFSET",
    "after=scans:0:-1, an offset of at least 0",
    "after=scans:0:9223372036854775808, expected SOURCE:PARTITION:OFFSET",
    "after, expected SOURCE:PARTITION:OFFSET",
    "isolation=durable, expected saved or live",
    "timeout_ms=60001, from 0 to 60000",
    "timeout_ms=1s, from 0 to 60000",
    "limit=1&limit=2, occurs 2 times",
    "from=%FF, not valid UTF-8"
  })
  void rejectsMalformedOptions(String query, String expectedMessage) throws IOException {
    assertThat(resp.executeCommand("HGET", "k", "length?" + query))
        .startsWith("-ERR")
        .contains(expectedMessage);
    assertThat(http.executeHttp("GET /v1/state/length/k?" + query))
        .startsWith("HTTP/1.1 400")
        .contains(expectedMessage);
  }

  @Test
  void rejectsMalformedEscapeAndOversizedOptions() throws IOException {
    String manyValues =
        IntStream.range(0, 2_000).mapToObj(index -> "p" + index).collect(Collectors.joining("&"));

    assertThat(resp.executeCommand("HGET", "k", "length?from=5%")).contains("malformed escape");
    assertThat(resp.executeCommand("HGET", "k", "length?" + manyValues)).contains("64 values");
    assertThat(resp.executeCommand("HGET", "k", "length?from=" + "x".repeat(20_000)))
        .contains("16384 bytes");
  }
}
