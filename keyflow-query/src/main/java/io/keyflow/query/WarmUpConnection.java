package io.keyflow.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.TlsContexts;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The RESP connection of a {@link QueryWarmUp}. It is a blocking socket, so that Netty's code is
 * compiled only for the types that the server uses. Confined to one thread.
 */
final class WarmUpConnection implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 15_000;

  private final Socket socket;
  private final InputStream input;
  private final ByteArrayOutputStream commands = new ByteArrayOutputStream();
  private int commandCount;

  WarmUpConnection(SocketAddress address, NodeSecurity security) throws IOException {
    var plain = new Socket();
    try {
      plain.setTcpNoDelay(true);
      plain.setSoTimeout(TIMEOUT_MILLIS);
      plain.connect(address, TIMEOUT_MILLIS);
      // Sessions are cached by peer port, so the local port makes each handshake a full one.
      TlsContexts tls = security.getTls().orElse(null);
      socket =
          tls != null
              ? tls.socketClient()
                  .getSocketFactory()
                  .createSocket(plain, "localhost", plain.getLocalPort(), /* autoClose= */ true)
              : plain;
      input = new BufferedInputStream(socket.getInputStream());
    } catch (IOException e) {
      plain.close();
      throw e;
    }
  }

  void addCommand(String... arguments) {
    addCommand(List.of(arguments));
  }

  /** Adds a command whose last arguments are binary 64-bit integers. */
  void addCommand(List<String> arguments, long... numbers) {
    commands.writeBytes(("*" + (arguments.size() + numbers.length) + "\r\n").getBytes(UTF_8));
    for (String argument : arguments) {
      commands.writeBytes(
          ("$" + argument.getBytes(UTF_8).length + "\r\n" + argument + "\r\n").getBytes(UTF_8));
    }
    for (long number : numbers) {
      commands.writeBytes("$8\r\n".getBytes(UTF_8));
      commands.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
      commands.writeBytes("\r\n".getBytes(UTF_8));
    }
    commandCount++;
  }

  /** Sends the added commands and discards their replies. Returns false if one was {@code ERR}. */
  boolean executeCommands() throws IOException {
    commands.writeTo(socket.getOutputStream());
    commands.reset();
    boolean hasFailed = false;
    for (; commandCount > 0; commandCount--) {
      String header = skipValue();
      while (header.startsWith(">")) {
        header = skipValue();
      }
      hasFailed |= header.startsWith("-ERR");
    }
    return !hasFailed;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Returns the value's first line. */
  private String skipValue() throws IOException {
    String header = readLine();
    char type = header.charAt(0);
    if (type == '$') {
      input.skipNBytes(Long.parseLong(header.substring(1)) + "\r\n".length());
    } else if (type == '*' || type == '>' || type == '%') {
      int valueCount = Integer.parseInt(header.substring(1)) * (type == '%' ? 2 : 1);
      for (int index = 0; index < valueCount; index++) {
        var _ = skipValue();
      }
    }
    return header;
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int next = input.read(); next != '\r'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("The server closed the connection");
      }
      line.append((char) next);
    }
    input.skipNBytes(1);
    return line.toString();
  }
}
