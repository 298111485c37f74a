package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.routing.Endpoint;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SilenceMonitorTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  private final EventLoopGroup eventLoops =
      Connector.createEventLoops(1, Executors.defaultThreadFactory());
  private final CompletableFuture<String> result = new CompletableFuture<>();
  private ServerSocket server;
  private Socket acceptedSocket;

  @BeforeEach
  void sendCommand() throws IOException {
    server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    server.setSoTimeout(TIMEOUT_MILLIS);
    eventLoops.execute(
        () -> {
          var connection = new NodeConnection(eventLoops.next(), () -> {}, worker -> {});
          connection.open(
              new Endpoint("127.0.0.1", server.getLocalPort()), new Connector(null, null));
          connection.sendCommand(
              new ReplyHandler(
                  reply -> result.complete(reply.getText()),
                  (cause, retryable) -> result.complete(cause + ", retryable: " + retryable)),
              "PING".getBytes(US_ASCII));
        });
    acceptedSocket = server.accept();
  }

  @AfterEach
  void closeSockets() throws Exception {
    acceptedSocket.close();
    server.close();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
  }

  /** The first probes fill the accept queue, after which the kernel drops connection requests. */
  @Test
  void closesASilentConnectionWhenAProbeIsUnanswered() throws Exception {
    assertThat(result.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
        .isEqualTo("the node's machine does not answer, retryable: true");
  }

  @Test
  void waitsForASlowNodeThatAcceptsProbesAndDoesNotKnowTheWitnessCommand() throws Exception {
    for (int probeCount = 0; probeCount < 3; probeCount++) {
      server.accept().close();
    }

    acceptedSocket
        .getOutputStream()
        .write(("+OK\r\n" + "-ERR unknown command\r\n".repeat(3) + "+PONG\r\n").getBytes(US_ASCII));

    assertThat(result.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)).isEqualTo("PONG");
  }
}
