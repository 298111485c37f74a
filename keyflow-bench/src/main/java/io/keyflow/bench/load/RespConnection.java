package io.keyflow.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.routing.Endpoint;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * A minimal blocking RESP2 connection that shares no code with the product's client. One thread may
 * send while another reads.
 */
final class RespConnection implements Closeable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** A bulk string, a simple string or an error; {@code type} is its first byte. */
  record Reply(char type, String text) {}

  private final Socket socket;
  private final DataInputStream input;

  RespConnection(SocketFactory socketFactory, Endpoint endpoint) throws IOException {
    socket = socketFactory.createSocket();
    try {
      if (socket instanceof SSLSocket sslSocket) {
        SSLParameters parameters = sslSocket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        sslSocket.setSSLParameters(parameters);
      }
      socket.setTcpNoDelay(true);
      socket.connect(
          new InetSocketAddress(endpoint.host(), endpoint.port()), CONNECT_TIMEOUT_MILLIS);
      input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    } catch (IOException exception) {
      socket.close();
      throw exception;
    }
  }

  void sendCommand(String name, String argument) throws IOException {
    String command =
        "*2\r\n$"
            + name.length()
            + "\r\n"
            + name
            + "\r\n$"
            + argument.getBytes(UTF_8).length
            + "\r\n"
            + argument
            + "\r\n";
    socket.getOutputStream().write(command.getBytes(UTF_8));
  }

  Reply readReply() throws IOException {
    char type = (char) input.readUnsignedByte();
    String line = readLine();
    if (type != '$' || line.startsWith("-")) {
      return new Reply(type, line);
    }
    byte[] content = input.readNBytes(Integer.parseInt(line));
    readLine();
    return new Reply(type, new String(content, UTF_8));
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int next = input.readUnsignedByte(); next != '\n'; next = input.readUnsignedByte()) {
      line.append((char) next);
    }
    return line.toString().stripTrailing();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
