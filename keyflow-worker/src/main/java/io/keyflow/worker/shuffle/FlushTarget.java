package io.keyflow.worker.shuffle;

import java.util.List;

/**
 * Links and inputs of keyed tasks whose partly filled batches and watermarks are sent together.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class FlushTarget {
  /** The waiting content for which a link or an input is flushed. A flush sends all that it has. */
  enum Trigger {
    ANY_CONTENT,
    MORE_THAN_OFFSETS,
    ONLY_OFFSETS
  }

  private final PeerLink[] links;
  private final ChannelWriter[] taskInputs;
  private final Trigger trigger;

  FlushTarget(List<PeerLink> links, List<ChannelWriter> taskInputs) {
    this(links, taskInputs, Trigger.ANY_CONTENT);
  }

  FlushTarget(List<PeerLink> links, List<ChannelWriter> taskInputs, Trigger trigger) {
    this.links = links.toArray(PeerLink[]::new);
    this.taskInputs = taskInputs.toArray(ChannelWriter[]::new);
    this.trigger = trigger;
  }

  boolean hasContent() {
    for (PeerLink link : links) {
      if (needsFlush(link)) {
        return true;
      }
    }
    for (ChannelWriter taskInput : taskInputs) {
      if (needsFlush(taskInput)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of links and inputs that had content. */
  int flushContent() {
    int flushCount = 0;
    for (PeerLink link : links) {
      if (needsFlush(link)) {
        link.sendContent();
        flushCount++;
      }
    }
    for (ChannelWriter taskInput : taskInputs) {
      if (needsFlush(taskInput)) {
        taskInput.flush();
        flushCount++;
      }
    }
    return flushCount;
  }

  private boolean needsFlush(PeerLink link) {
    return switch (trigger) {
      case ANY_CONTENT -> link.hasDeferrableContent() || link.hasPendingOffsets();
      case MORE_THAN_OFFSETS -> link.hasDeferrableContent();
      case ONLY_OFFSETS -> link.hasPendingOffsets() && !link.hasDeferrableContent();
    };
  }

  private boolean needsFlush(ChannelWriter input) {
    return switch (trigger) {
      case ANY_CONTENT -> input.hasPendingElements() || input.hasPendingOffsets();
      case MORE_THAN_OFFSETS -> input.hasPendingElements();
      case ONLY_OFFSETS -> input.hasPendingOffsets() && !input.hasPendingElements();
    };
  }
}
