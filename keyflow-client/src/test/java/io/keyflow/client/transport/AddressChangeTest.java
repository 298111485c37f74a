package io.keyflow.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.routing.Endpoint;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The POM gives this JVM a hosts file instead of DNS, and caches its addresses forever. */
class AddressChangeTest {
  private static final Path HOSTS_FILE = Path.of(System.getProperty("jdk.net.hosts.file"));
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void resolvesTheNewAddressWhileTheApplicationKeepsItsCachedOne() throws IOException {
    String host = "moved-worker.keyflow.test";
    setAddress(host, "127.0.0.1");
    assertThat(InetAddress.getByName(host).getHostAddress()).isEqualTo("127.0.0.1");

    setAddress(host, "127.0.0.2");

    await().atMost(TIMEOUT).until(() -> resolveHost(host), List.of(host + "/127.0.0.2")::equals);
    assertThat(InetAddress.getByName(host).getHostAddress()).isEqualTo("127.0.0.1");
  }

  @Test
  void resolvesAHostWhoseFailedLookupIsCached() throws IOException {
    String host = "new-worker.keyflow.test";
    setAddress("other.keyflow.test", "127.0.0.1");
    assertThat(resolveHost(host)).isEmpty();

    setAddress(host, "127.0.0.1");

    await().atMost(TIMEOUT).until(() -> resolveHost(host), List.of(host + "/127.0.0.1")::equals);
  }

  /** With the system's resolver, each spelling has its own entry in the JVM's cache. */
  @Test
  void spellsAHostNameDifferentlyInEachSecondOfTheCacheDuration() {
    assertThat(IntStream.range(0, 30).mapToObj(second -> HostResolver.varyCase("w-1.pods", second)))
        .doesNotHaveDuplicates()
        .allMatch("w-1.pods"::equalsIgnoreCase);
  }

  @Test
  void closesASilentConnectionWhoseHostHasMoved() throws Exception {
    String host = "lost-worker.keyflow.test";
    setAddress(host, "127.0.0.1");
    EventLoopGroup eventLoops = Connector.createEventLoops(1, Executors.defaultThreadFactory());
    var failureCause = new CompletableFuture<String>();
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
      EventLoop eventLoop = eventLoops.next();
      eventLoop.execute(
          () -> {
            var connection = new NodeConnection(eventLoop, () -> {}, worker -> {});
            connection.open(new Endpoint(host, server.getLocalPort()), new Connector(null, null));
            connection.sendCommand(
                new ReplyHandler(reply -> {}, (cause, retryable) -> failureCause.complete(cause)),
                new byte[] {'X'});
          });

      try (Socket silentConnection = server.accept()) {
        assertThat(silentConnection.getInputStream().read()).isEqualTo('*');
        setAddress(host, "127.0.0.2");

        assertThat(failureCause.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .isEqualTo("the host's address has changed");
      }
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void connectsToTheSecondAddressOfAHostIfTheFirstRefuses() throws Exception {
    String host = "seeds.keyflow.test";
    Files.write(HOSTS_FILE, List.of("127.0.0.2 " + host, "127.0.0.1 " + host));
    EventLoopGroup eventLoops = Connector.createEventLoops(1, Executors.defaultThreadFactory());
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
      EventLoop eventLoop = eventLoops.next();
      eventLoop.execute(
          () ->
              new NodeConnection(eventLoop, () -> {}, worker -> {})
                  .open(new Endpoint(host, server.getLocalPort()), new Connector(null, null)));

      try (Socket connection = server.accept()) {
        assertThat(connection.getInputStream().read()).isEqualTo('*');
      }
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void reconnectsToTheSecondAddressOfAHostIfTheFirstDoesNotReply() throws Exception {
    String host = "paused-seed.keyflow.test";
    Files.write(HOSTS_FILE, List.of("127.0.0.2 " + host, "127.0.0.1 " + host));
    InetAddress firstAddress = HostResolver.resolveHost(host).join().get(0);
    EventLoopGroup eventLoops = Connector.createEventLoops(1, Executors.defaultThreadFactory());
    try (var healthy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var paused = new ServerSocket(healthy.getLocalPort(), 100, firstAddress)) {
      healthy.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
      var node = new Endpoint(host, paused.getLocalPort());
      var connector = new Connector(null, null);
      EventLoop eventLoop = eventLoops.next();
      Runnable reconnect =
          () -> new NodeConnection(eventLoop, () -> {}, worker -> {}).open(node, connector);
      eventLoop.execute(
          () -> new NodeConnection(eventLoop, reconnect, worker -> {}).open(node, connector));

      try (Socket connection = healthy.accept()) {
        assertThat(connection.getInputStream().read()).isEqualTo('*');
      }
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static List<String> resolveHost(String host) {
    return HostResolver.resolveHost(host).join().stream().map(InetAddress::toString).toList();
  }

  private static void setAddress(String host, String address) throws IOException {
    Files.writeString(HOSTS_FILE, address + " " + host + "\n");
  }
}
