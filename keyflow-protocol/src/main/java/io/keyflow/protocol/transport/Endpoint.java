package io.keyflow.protocol.transport;

/** A host name or IP address, and a TCP port. */
public record Endpoint(String host, int port) {
  public Endpoint {
    if (host.isEmpty() || port < 0 || port > 65_535) {
      throw new IllegalArgumentException(
          "Invalid address '%s:%d': expected a host and a port in 0..65535".formatted(host, port));
    }
  }

  /** Parses {@code HOST:PORT}. */
  public static Endpoint parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String port = text.substring(separatorIndex + 1);
    if (separatorIndex < 0 || !port.matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException(
          "Invalid address '%s': expected HOST:PORT".formatted(text));
    }
    return new Endpoint(text.substring(0, separatorIndex), Integer.parseInt(port));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
