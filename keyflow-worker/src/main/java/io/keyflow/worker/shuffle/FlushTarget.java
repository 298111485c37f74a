package io.keyflow.worker.shuffle;

import java.util.List;

/**
 * Links and inputs of keyed tasks whose partly filled batches and watermarks are sent together.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class FlushTarget {
  private final PeerLink[] links;
  private final ChannelWriter[] taskInputs;

  FlushTarget(List<PeerLink> links, List<ChannelWriter> taskInputs) {
    this.links = links.toArray(PeerLink[]::new);
    this.taskInputs = taskInputs.toArray(ChannelWriter[]::new);
  }

  boolean hasContent() {
    for (PeerLink link : links) {
      if (link.hasDeferrableContent()) {
        return true;
      }
    }
    for (ChannelWriter taskInput : taskInputs) {
      if (taskInput.hasPendingElements()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of links and inputs that had content. */
  int flushContent() {
    int flushCount = 0;
    for (PeerLink link : links) {
      if (link.hasDeferrableContent()) {
        link.sendContent();
        flushCount++;
      }
    }
    for (ChannelWriter taskInput : taskInputs) {
      if (taskInput.hasPendingElements()) {
        taskInput.flush();
        flushCount++;
      }
    }
    return flushCount;
  }
}
