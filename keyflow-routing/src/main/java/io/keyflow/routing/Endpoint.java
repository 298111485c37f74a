package io.keyflow.routing;

import static java.util.Objects.requireNonNull;

import java.util.regex.Pattern;

/**
 * An unresolved TCP address. Its text is safe to embed in a URL, a header or a RESP error.
 *
 * @param host a DNS name, an IPv4 address, or an IPv6 address without brackets
 */
public record Endpoint(String host, int port) {
  private static final int MAX_HOST_LENGTH = 253;
  private static final Pattern HOST_AND_PORT = Pattern.compile("(?:\\[(.+)]|([^:]+)):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  public Endpoint {
    if (!isValidHost(host)) {
      throw new IllegalArgumentException(
          "Invalid host \"%s\": expected a DNS name or an IP address".formatted(host));
    }
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "Invalid port %d for host %s: expected 1 to %d".formatted(port, host, MAX_PORT));
    }
  }

  /** Parses {@code host:port} or {@code [IPv6 address]:port}. */
  public static Endpoint parse(String address) {
    var matcher = HOST_AND_PORT.matcher(address.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "Invalid address \"%s\": expected HOST:PORT, such as 127.0.0.1:7000".formatted(address));
    }
    int hostGroup = matcher.start(1) >= 0 ? 1 : 2;
    return new Endpoint(
        requireNonNull(matcher.group(hostGroup)),
        Integer.parseInt(requireNonNull(matcher.group(3))));
  }

  /**
   * A regular expression took a third of a worker's time to prepare a recovery of 2,000 workers.
   */
  private static boolean isValidHost(String host) {
    for (int index = 0; index < host.length(); index++) {
      char character = host.charAt(index);
      if (character > 'z'
          || !(Character.isLetterOrDigit(character) || "._:%-".indexOf(character) >= 0)) {
        return false;
      }
    }
    return !host.isEmpty() && host.length() <= MAX_HOST_LENGTH;
  }

  /** Returns the form that {@link #parse} accepts. */
  @Override
  public String toString() {
    return (host.indexOf(':') >= 0 ? "[" + host + "]" : host) + ":" + port;
  }
}
