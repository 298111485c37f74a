package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client is the JDK's implementation of TLS. */
class DirectTlsHandlerTest {
  private static final String TLS_1_3 = "TLSv1.3";
  private static final String PASSWORD = "password";

  private static PrivateKey privateKey;
  private static X509Certificate certificate;

  private final Random random = new Random(1);
  private EmbeddedChannel client;
  private EmbeddedChannel server;

  @BeforeAll
  static void createCertificate(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("keys.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair -alias node -dname CN=node -keyalg EC".split(" ")));
    command.addAll(List.of("-storepass", PASSWORD, "-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    privateKey = (PrivateKey) store.getKey("node", PASSWORD.toCharArray());
    certificate = (X509Certificate) store.getCertificate("node");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", TLS_1_3})
  void preservesBothStreamsAcrossSplitRecordsAndKeyUpdates(String protocol) throws Exception {
    connectChannels(protocol);
    for (int round = 0; round < 200; round++) {
      if (protocol.equals(TLS_1_3) && round % 10 == 5) {
        client.pipeline().get(SslHandler.class).engine().beginHandshake();
      }
      sendAndVerify(client, server);
      sendAndVerify(server, client);
    }
  }

  @Test
  void closesOnlyTheConnectionWithACorruptRecord() throws Exception {
    connectChannels(TLS_1_3);
    client.writeOutbound(Unpooled.wrappedBuffer(new byte[100]));
    byte[] record = takeBytes(client.outboundMessages());
    record[50] ^= 1;

    assertThatThrownBy(
            () ->
                server.writeInbound(Unpooled.wrappedBuffer(record), Unpooled.wrappedBuffer(record)))
        .isInstanceOf(SSLException.class);

    assertThat(server.isOpen()).isFalse();
    assertThat(server.inboundMessages()).isEmpty();
    connectChannels(TLS_1_3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", TLS_1_3})
  void deliversTheRequestBeforeACloseNotify(String protocol) throws Exception {
    connectChannels(protocol);
    List<Object> events = new ArrayList<>();
    server
        .pipeline()
        .addLast(
            new ChannelDuplexHandler() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                events.add(event);
              }
            });
    client.writeOutbound(Unpooled.wrappedBuffer(new byte[] {1, 2}));
    var _ = client.pipeline().get(SslHandler.class).closeOutbound();

    server.writeInbound(Unpooled.wrappedBuffer(takeBytes(client.outboundMessages())));

    assertThat(takeBytes(server.inboundMessages())).containsExactly(1, 2);
    assertThat(events).containsExactly(ChannelInputShutdownEvent.INSTANCE);
    assertThat(server.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).isSuccess()).isTrue();
  }

  @Test
  void sendsACloseNotifyAfterTheLastReply() throws Exception {
    connectChannels(TLS_1_3);
    var _ = server.write(Unpooled.wrappedBuffer(new byte[] {1, 2}));
    var _ = server.close();

    transferFragments(server, client);

    assertThat(takeBytes(client.inboundMessages())).containsExactly(1, 2);
    assertThat(client.pipeline().get(SslHandler.class).sslCloseFuture().isSuccess()).isTrue();
  }

  @Test
  void requestsNoInputWhileReadsArePaused() throws Exception {
    connectChannels(TLS_1_3);
    server.config().setAutoRead(false);
    int[] readCount = {0};
    server
        .pipeline()
        .addFirst(
            new ChannelDuplexHandler() {
              @Override
              public void read(ChannelHandlerContext context) {
                readCount[0]++;
              }
            });

    sendAndVerify(client, server);

    assertThat(readCount[0]).isZero();
  }

  private void connectChannels(String protocol) throws SSLException {
    var allocator = ByteBufAllocator.DEFAULT;
    client =
        new EmbeddedChannel(
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .protocols(protocol)
                .endpointIdentificationAlgorithm(null)
                .trustManager(certificate)
                .build()
                .newHandler(allocator));
    server =
        new EmbeddedChannel(
            (DirectTlsHandler)
                DirectTlsHandler.create(
                    SslContextBuilder.forServer(privateKey, certificate)
                        .sslProvider(SslProvider.OPENSSL)
                        .build(),
                    allocator));
    for (int flight = 0; flight < 3; flight++) {
      transferFragments(client, server);
      transferFragments(server, client);
    }
    sendAndVerify(client, server);
  }

  private void sendAndVerify(EmbeddedChannel sender, EmbeddedChannel receiver) {
    var expected = new ByteArrayOutputStream();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      byte[] content = new byte[drawSize()];
      random.nextBytes(content);
      expected.writeBytes(content);
      var _ = sender.write(allocateBuffer().writeBytes(content));
    }
    sender.flush();
    transferFragments(sender, receiver);
    assertThat(takeBytes(receiver.inboundMessages())).isEqualTo(expected.toByteArray());
  }

  private void transferFragments(EmbeddedChannel sender, EmbeddedChannel receiver) {
    ByteBuf bytes = Unpooled.wrappedBuffer(takeBytes(sender.outboundMessages()));
    while (bytes.isReadable()) {
      receiver.writeInbound(
          allocateBuffer().writeBytes(bytes, Math.min(drawSize(), bytes.readableBytes())));
    }
  }

  private ByteBuf allocateBuffer() {
    return random.nextBoolean() ? server.alloc().directBuffer() : server.alloc().heapBuffer();
  }

  private int drawSize() {
    return 1 + random.nextInt(1 << random.nextInt(18));
  }

  private static byte[] takeBytes(Queue<Object> messages) {
    var bytes = new ByteArrayOutputStream();
    while (messages.poll() instanceof ByteBuf buffer) {
      bytes.writeBytes(ByteBufUtil.getBytes(buffer));
      buffer.release();
    }
    return bytes.toByteArray();
  }
}
