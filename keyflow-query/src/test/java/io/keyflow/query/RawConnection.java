package io.keyflow.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.routing.Endpoint;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** A blocking socket on which each character stands for one byte. */
public final class RawConnection implements AutoCloseable {
  private final Socket socket;
  private final InputStream input;

  public RawConnection(Endpoint address) throws IOException {
    this(new Socket(address.host(), address.port()));
  }

  public RawConnection(Socket socket) throws IOException {
    this.socket = socket;
    this.input = new BufferedInputStream(socket.getInputStream());
    socket.setSoTimeout(60_000);
  }

  public static String encodeCommand(String... arguments) {
    var command = new StringBuilder("*" + arguments.length + "\r\n");
    for (String argument : arguments) {
      command.append('$').append(argument.length()).append("\r\n").append(argument).append("\r\n");
    }
    return command.toString();
  }

  public void sendBytes(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  public String executeCommand(String... arguments) throws IOException {
    sendBytes(encodeCommand(arguments));
    return readReply();
  }

  /** Sends the connection's last HTTP request, and returns all responses. */
  public String executeHttp(String methodAndTarget, String... headers) throws IOException {
    var request = new StringBuilder(methodAndTarget + " HTTP/1.1\r\nConnection: close\r\n");
    for (String header : headers) {
      request.append(header).append("\r\n");
    }
    sendBytes(request + "\r\n");
    return readUntilClosed();
  }

  /**
   * Returns a bulk string's content, an aggregate as {@code *[a, b]}, or any other reply's line.
   */
  public String readReply() throws IOException {
    String line = readLine();
    char type = line.charAt(0);
    if (type == '$') {
      String content = new String(input.readNBytes(Integer.parseInt(line.substring(1))), UTF_8);
      readLine();
      return content;
    }
    if ("*%>".indexOf(type) < 0) {
      return line;
    }
    List<String> elements = new ArrayList<>();
    while (elements.size() < Integer.parseInt(line.substring(1)) * (type == '%' ? 2 : 1)) {
      elements.add(readReply());
    }
    return type + elements.toString();
  }

  public String readUntilClosed() throws IOException {
    return new String(input.readAllBytes(), UTF_8);
  }

  public void shutDownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Returns the text before the next {@code delimiter}, and consumes both. */
  public String readUntil(String delimiter) throws IOException {
    var text = new StringBuilder();
    while (text.indexOf(delimiter, text.length() - delimiter.length()) < 0) {
      int value = input.read();
      if (value < 0) {
        throw new EOFException("The connection closed after: " + text);
      }
      text.append((char) value);
    }
    return text.substring(0, text.length() - delimiter.length());
  }

  private String readLine() throws IOException {
    return readUntil("\r\n");
  }
}
