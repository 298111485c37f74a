package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.keyflow.client.router.Envelope;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ReplyFuzzTest {
  static Stream<byte[]> createSeeds() {
    var address = new Endpoint("localhost", 7_000);
    var worker = new WorkerLocation("worker", address, address, List.of(KeyGroupRange.ALL), true);
    return Stream.of(
            "%2\r\n$2\r\nid\r\n:1\r\n$7\r\nmodules\r\n*0\r\n-ERR message\r\n$0\r\n\r\n",
            ">2\r\n$9\r\nkf.status\r\n+READY 3 cluster\r\n",
            "READY 3 cluster",
            "{\"key\":\"\\\"\",\"attempt\":3,\"version\":42,\"lag_ms\":-1,\"value\":null}",
            new String(new LocationTable("cluster", 1, List.of(worker)).encode(), ISO_8859_1))
        .map(seed -> seed.getBytes(ISO_8859_1));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "60s")
  void parsersIgnorePacketBoundariesAndThrowOnlyDeclaredExceptions(byte[] input) {
    assertThat(decodeReplies(input, 1)).isEqualTo(decodeReplies(input, input.length));
    List<Function<byte[], Object>> parsers =
        List.of(
            Envelope::parse,
            LocationTable::decode,
            bytes -> NodeStatus.parse(new String(bytes, ISO_8859_1)));
    for (Function<byte[], Object> parser : parsers) {
      try {
        assertThat(parser.apply(input)).isNotNull();
      } catch (IllegalArgumentException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
  }

  private static List<String> decodeReplies(byte[] input, int packetSize) {
    var channel = new EmbeddedChannel(new ReplyDecoder());
    List<String> replies = new ArrayList<>();
    try {
      for (int offset = 0; offset < input.length; offset += packetSize) {
        channel.writeInbound(Unpooled.buffer().writeBytes(input, offset, packetSize));
      }
    } catch (CorruptedFrameException e) {
      replies.add(e.getMessage());
    }
    for (Reply reply = channel.readInbound(); reply != null; reply = channel.readInbound()) {
      replies.add(reply.getType() + reply.getText());
    }
    return replies;
  }
}
