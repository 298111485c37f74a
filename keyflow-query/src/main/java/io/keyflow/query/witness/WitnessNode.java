package io.keyflow.query.witness;

import io.keyflow.routing.BootId;
import io.keyflow.routing.Endpoint;

/** Another node whose clock this worker reads. Confined to one event loop. */
final class WitnessNode {
  /** Receives a reading after the node has recorded the reply's boot ID. */
  interface ReadingListener {
    void onReading(WitnessNode node, long sequence, long readingNanos);
  }

  private final Endpoint address;
  private final ReadingListener listener;
  private final WitnessTransport.Link link;
  private WitnessClock clock = new WitnessClock();
  private long bootId = BootId.UNKNOWN;
  private boolean hasReplied;

  WitnessNode(Endpoint address, WitnessTransport transport, ReadingListener listener) {
    this.address = address;
    this.listener = listener;
    link = transport.openLink(address, this::applyReply);
  }

  Endpoint getAddress() {
    return address;
  }

  WitnessTransport.Link getLink() {
    return link;
  }

  WitnessClock getClock() {
    return clock;
  }

  long getBootId() {
    return bootId;
  }

  boolean hasReplied() {
    return hasReplied;
  }

  private void applyReply(long sequence, long replyBootId, long readingNanos) {
    if (replyBootId != bootId) {
      bootId = replyBootId;
      clock = new WitnessClock();
    }
    hasReplied = true;
    listener.onReading(this, sequence, readingNanos);
  }
}
