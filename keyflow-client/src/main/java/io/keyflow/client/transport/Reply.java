package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * A RESP3 reply, reduced to its type and one payload: for an aggregate, that of its last element. A
 * push also keeps the elements before that.
 */
final class Reply {
  static final char SIMPLE_STRING = '+';
  static final char ERROR = '-';
  static final char INTEGER = ':';
  static final char BULK_STRING = '$';
  static final char ARRAY = '*';
  static final char MAP = '%';
  static final char PUSH = '>';
  static final String PENDING_PREFIX = "PENDING ";

  private final char type;
  private final char payloadType;
  private final byte[] payload;
  private final List<String> pushFields;

  Reply(char type, byte[] payload) {
    this(type, type, payload, List.of());
  }

  Reply(char type, char payloadType, byte[] payload, List<String> pushFields) {
    this.payloadType = payloadType;
    this.pushFields = pushFields;
    this.type = type;
    this.payload = payload;
  }

  char getType() {
    return type;
  }

  byte[] getPayload() {
    return payload;
  }

  /** Returns the kind of a push, and its channel if it has one. */
  List<String> getPushFields() {
    return pushFields;
  }

  /** Returns the last element of an aggregate as a reply of its own. */
  Reply getLastElement() {
    return new Reply(payloadType, payload);
  }

  String getText() {
    return new String(payload, UTF_8);
  }

  /** Returns whether this is an error other than the refusal of one read alone. */
  boolean isFailure() {
    return type == ERROR && !getText().startsWith(PENDING_PREFIX);
  }

  boolean isRetryableError() {
    String text = getText();
    return text.startsWith("TRYAGAIN")
        || text.startsWith("CLUSTERDOWN")
        || text.startsWith("MOVED");
  }
}
