package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * A RESP3 reply, reduced to its type and one payload: for an aggregate, that of its last element.
 */
final class Reply {
  static final char SIMPLE_STRING = '+';
  static final char ERROR = '-';
  static final char INTEGER = ':';
  static final char BULK_STRING = '$';
  static final char ARRAY = '*';
  static final char MAP = '%';
  static final char PUSH = '>';

  private final char type;
  private final byte[] payload;

  Reply(char type, byte[] payload) {
    this.type = type;
    this.payload = payload;
  }

  char getType() {
    return type;
  }

  byte[] getPayload() {
    return payload;
  }

  String getText() {
    return new String(payload, UTF_8);
  }

  boolean isRetryableError() {
    String text = getText();
    return text.startsWith("TRYAGAIN") || text.startsWith("CLUSTERDOWN");
  }
}
