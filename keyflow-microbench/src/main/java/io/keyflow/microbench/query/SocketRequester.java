package io.keyflow.microbench.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntConsumer;

/** Has one loopback connection per slot, on which it pipelines the keys of a request. */
final class SocketRequester implements Requester {
  private record Connection(SocketChannel socket, ByteBuffer input, Queue<String> pendingKeys) {}

  private static final int INPUT_BYTES = 128 * 1024;
  private static final int MAX_HEADER_BYTES = 192;

  private final WireFormat format;
  private final Selector selector;
  private final List<Connection> connections = new ArrayList<>();

  SocketRequester(int port, WireFormat format) throws IOException {
    this.format = format;
    selector = Selector.open();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      var socket =
          SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      socket.register(selector, SelectionKey.OP_READ, slot);
      connections.add(new Connection(socket, ByteBuffer.allocate(INPUT_BYTES), new ArrayDeque<>()));
    }
  }

  @Override
  public void sendRequest(int slot, List<String> keys) throws IOException {
    Connection connection = connections.get(slot);
    var requests = new StringBuilder();
    for (String key : keys) {
      requests.append(format.requestFormatter().apply(key));
      connection.pendingKeys().add(key);
    }
    var output = ByteBuffer.wrap(requests.toString().getBytes(ISO_8859_1));
    while (output.hasRemaining()) {
      connection.socket().write(output);
    }
  }

  @Override
  public void pollAnswers(IntConsumer completedSlotConsumer) throws IOException {
    if (selector.selectNow() == 0) {
      return;
    }
    for (SelectionKey selected : selector.selectedKeys()) {
      int slot = (Integer) Objects.requireNonNull(selected.attachment());
      Connection connection = connections.get(slot);
      if (connection.socket().read(connection.input()) < 0) {
        throw new IOException("The server closed the connection");
      }
      consumeReplies(connection.input().flip(), connection.pendingKeys());
      connection.input().compact();
      if (connection.pendingKeys().isEmpty()) {
        completedSlotConsumer.accept(slot);
      }
    }
    selector.selectedKeys().clear();
  }

  @Override
  public void close() throws IOException {
    selector.close();
    for (Connection connection : connections) {
      connection.socket().close();
    }
  }

  private void consumeReplies(ByteBuffer input, Queue<String> pendingKeys) throws IOException {
    while (input.hasRemaining()) {
      int offset = input.arrayOffset() + input.position();
      var start =
          new String(
              input.array(), offset, Math.min(input.remaining(), MAX_HEADER_BYTES), ISO_8859_1);
      int headerEndIndex = start.indexOf(format.headerEnd());
      if (headerEndIndex < 0 && start.length() < MAX_HEADER_BYTES) {
        return;
      }
      int prefixIndex = start.indexOf(format.lengthPrefix());
      if (prefixIndex < 0 || prefixIndex > headerEndIndex) {
        throw new IOException("Expected an answer, but received " + start);
      }
      int lengthIndex = prefixIndex + format.lengthPrefix().length();
      int answerBytes = Integer.parseInt(start, lengthIndex, start.indexOf('\r', lengthIndex), 10);
      int headerBytes = headerEndIndex + format.headerEnd().length();
      int replyBytes = headerBytes + answerBytes + format.trailerBytes();
      if (input.remaining() < replyBytes) {
        return;
      }
      ParcelKeys.checkAnswer(
          pendingKeys.remove(), input.array(), offset + headerBytes, answerBytes);
      input.position(input.position() + replyBytes);
    }
  }
}
