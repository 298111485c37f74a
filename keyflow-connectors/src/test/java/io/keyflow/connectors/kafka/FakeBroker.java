package io.keyflow.connectors.kafka;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** A loopback server of Kafka's protocol, for responses that a real broker rarely sends. */
final class FakeBroker implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final Function<AbstractRequest, ApiMessage> handler;

  private volatile int chunkDelayMillis;

  /** {@code handler} runs on the connection's thread, and returns null to close the connection. */
  FakeBroker(Function<AbstractRequest, ApiMessage> handler) throws IOException {
    this.handler = handler;
    Thread.startVirtualThread(this::serveNextConnection);
  }

  String getHost() {
    return server.getInetAddress().getHostAddress();
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  /** Pauses after each KiB of a response. */
  void setChunkDelay(int delayMillis) {
    chunkDelayMillis = delayMillis;
  }

  int getPort() {
    return server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void serveNextConnection() {
    try (Socket socket = server.accept()) {
      connectionCount.incrementAndGet();
      Thread.startVirtualThread(this::serveNextConnection);
      socket.setTcpNoDelay(true);
      var input = new DataInputStream(socket.getInputStream());
      var output = new DataOutputStream(socket.getOutputStream());
      byte[] response;
      while ((response = handleRequest(input.readNBytes(input.readInt()))) != null) {
        output.writeInt(response.length);
        int offset = 0;
        for (; chunkDelayMillis > 0 && offset + 1024 < response.length; offset += 1024) {
          output.write(response, offset, 1024);
          Utils.sleep(chunkDelayMillis);
        }
        output.write(response, offset, response.length - offset);
      }
    } catch (IOException _) {
      // The server or the client has closed its socket.
    }
  }

  private byte[] handleRequest(byte[] request) {
    ByteBuffer buffer = ByteBuffer.wrap(request);
    RequestHeader header = RequestHeader.parse(buffer);
    short version = header.apiVersion();
    ApiMessage body =
        handler.apply(
            AbstractRequest.parseRequest(header.apiKey(), version, new ByteBufferAccessor(buffer))
                .request);
    ResponseHeader responseHeader = header.toResponseHeader();
    return body == null
        ? null
        : Utils.toArray(
            RequestUtils.serialize(
                responseHeader.data(), responseHeader.headerVersion(), body, version));
  }
}
