package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
  @Test
  void reportsARedirectAsRetryable() {
    var channel = new EmbeddedChannel();
    var connection = new NodeConnection(channel.eventLoop(), () -> {}, worker -> {});
    channel.pipeline().addLast(new ReplyDecoder(), connection);
    List<Boolean> retryableFlags = new ArrayList<>();
    connection.sendCommand(
        new ReplyHandler(reply -> {}, (cause, retryable) -> retryableFlags.add(retryable)),
        "KF.SUBSCRIBE".getBytes(US_ASCII));

    channel.writeInbound(Unpooled.copiedBuffer("-MOVED 3584 worker:7000\r\n", US_ASCII));

    assertThat(retryableFlags).containsExactly(true);
  }

  @Test
  void waitsForReplyThatArrivesSlowly() {
    var channel = new EmbeddedChannel();
    var connection = new NodeConnection(channel.eventLoop(), () -> {}, worker -> {});
    channel.pipeline().addLast(new ReplyDecoder(), connection);
    List<String> results = new ArrayList<>();
    connection.sendCommand(
        new ReplyHandler(
            reply -> results.add(reply.getText()), (cause, retryable) -> results.add(cause)),
        "PING".getBytes(US_ASCII));

    for (byte value : "$4\r\nPONG\r\n".getBytes(US_ASCII)) {
      channel.advanceTimeBy(6, TimeUnit.SECONDS);
      channel.runPendingTasks();
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {value}));
    }

    assertThat(results).containsExactly("PONG");
  }
}
