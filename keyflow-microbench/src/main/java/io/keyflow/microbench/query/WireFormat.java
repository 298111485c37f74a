package io.keyflow.microbench.query;

import java.util.function.UnaryOperator;

/**
 * A protocol whose replies have a header with the length of the answer.
 *
 * @param requestFormatter returns the request for a key
 * @param lengthPrefix the text before the length, which a CRLF follows
 * @param headerEnd the text that ends the header
 * @param trailerBytes the size of what follows the answer
 */
record WireFormat(
    UnaryOperator<String> requestFormatter,
    String lengthPrefix,
    String headerEnd,
    int trailerBytes) {
  /** {@code GET} of the key with {@code keyPrefix} before it. */
  static WireFormat createGet(String keyPrefix) {
    return new WireFormat(key -> formatCommand("GET", keyPrefix + key), "$", "\r\n", 2);
  }

  static WireFormat createHashGet(String viewName) {
    return new WireFormat(key -> formatCommand("HGET", key, viewName), "$", "\r\n", 2);
  }

  static WireFormat createHttp(String viewName) {
    return new WireFormat(
        key -> "GET /v1/state/" + viewName + "/" + key + " HTTP/1.1\r\nHost: localhost\r\n\r\n",
        "Content-Length: ",
        "\r\n\r\n",
        0);
  }

  /** Encodes a RESP command whose characters are one byte each. */
  static String formatCommand(String... arguments) {
    var command = new StringBuilder(64).append('*').append(arguments.length).append("\r\n");
    for (String argument : arguments) {
      command.append('$').append(argument.length()).append("\r\n").append(argument).append("\r\n");
    }
    return command.toString();
  }
}
