package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.client.router.Cancellable;
import io.keyflow.client.router.QueryTransport.PushListener;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The key subscriptions of all clients that share a connection.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
final class PushSubscriptions {
  private static final byte[] SUBSCRIBE = "KF.SUBSCRIBE".getBytes(US_ASCII);
  private static final byte[] UNSUBSCRIBE = "KF.UNSUBSCRIBE".getBytes(US_ASCII);
  private static final byte[] ERROR_PREFIX = "{\"error\":".getBytes(US_ASCII);
  private static final ReplyHandler IGNORED_REPLY =
      new ReplyHandler(reply -> {}, (cause, retryable) -> {});

  private final NodeConnection connection;
  private final Map<String, PushListener> listenersById = new HashMap<>();
  private long lastId;

  PushSubscriptions(NodeConnection connection) {
    this.connection = connection;
  }

  Cancellable subscribe(byte[] key, byte[] viewName, byte[] clusterId, PushListener listener) {
    String id = Long.toString(++lastId);
    listenersById.put(id, listener);
    var handler =
        new ReplyHandler(reply -> {}, (cause, retryable) -> endSubscription(id, cause, retryable));
    connection.sendCommand(handler, SUBSCRIBE, key, viewName, clusterId, id.getBytes(US_ASCII));
    return () -> {
      if (listenersById.remove(id) != null) {
        connection.sendCommand(IGNORED_REPLY, UNSUBSCRIBE, id.getBytes(US_ASCII));
      }
    };
  }

  /** Delivers an {@code smessage} or {@code sunsubscribe} push. */
  void onPush(Reply push) {
    String id = push.getPushFields().get(1);
    PushListener listener = listenersById.get(id);
    byte[] payload = push.getPayload();
    if (listener == null || push.getPushFields().get(0).equals("sunsubscribe")) {
      endSubscription(id, "the worker no longer owns the key", true);
    } else if (Arrays.mismatch(payload, ERROR_PREFIX) == ERROR_PREFIX.length) {
      listener.onViewFailure(parseError(payload));
    } else {
      listener.onAnswer(connection.parseEnvelope(payload));
    }
  }

  void onFailure(String cause, boolean retryable) {
    List<PushListener> listeners = List.copyOf(listenersById.values());
    listenersById.clear();
    listeners.forEach(listener -> listener.onFailure(cause, retryable));
  }

  /** The first use of Jackson's mapper would block the event loop while it loads its classes. */
  private static String parseError(byte[] payload) {
    int length = payload.length - ERROR_PREFIX.length - "}".length();
    return new JsonReader().readDocument(Codecs.STRING, payload, ERROR_PREFIX.length, length);
  }

  private void endSubscription(String id, String cause, boolean retryable) {
    PushListener listener = listenersById.remove(id);
    if (listener != null) {
      listener.onFailure(cause, retryable);
    }
  }
}
