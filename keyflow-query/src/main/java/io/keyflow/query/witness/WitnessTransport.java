package io.keyflow.query.witness;

import io.keyflow.routing.Endpoint;

/** Reads other nodes' clocks. Messages may be lost or reordered. Confined to one event loop. */
public interface WitnessTransport {
  /** The requests to one node. */
  interface Link {
    void sendRequest(long sequence);

    /** Releases the link. Later replies may be dropped. */
    default void close() {}
  }

  /** Receives a node's replies on the event loop, never inside {@link Link#sendRequest}. */
  interface ReplyListener {
    /** Receives a reading that the node took after it received the request {@code sequence}. */
    void onReply(long sequence, long bootId, long readingNanos);
  }

  Link openLink(Endpoint node, ReplyListener listener);
}
