package io.keyflow.worker.shuffle;

import io.keyflow.worker.shuffle.ShuffleMessage.Credit;

/**
 * The local half of a channel from another worker. It decides when credit is worth a message of its
 * own; otherwise credit travels with data.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class InboundChannel {
  private final int channelId;
  private final Channel channel;
  private final ChannelReader reader;
  private long receivedBytes;
  private long announcedLimit;
  private PauseRequest announcedPauseRequest = PauseRequest.NONE;
  private boolean hasRequestedOffsets;

  InboundChannel(int channelId, Channel channel, ChannelReader reader) {
    this.channelId = channelId;
    this.channel = channel;
    this.reader = reader;
  }

  int getChannelId() {
    return channelId;
  }

  void receiveElement(StreamElement element) {
    receivedBytes += element.getSizeBytes();
    channel.addElement(element);
  }

  /**
   * Returns whether the sender is about to run out of credit that it could have, or is filling a
   * queue whose window has shrunk. A sender without credit flushes, so it always gets an answer.
   */
  boolean isCreditUrgent() {
    if (channel.getPauseRequest() != announcedPauseRequest
        || (channel.areOffsetsRequested() && !hasRequestedOffsets)) {
      return true;
    }
    int windowBytes = reader.getWindowBytes();
    long increase = channel.getCreditLimit() - announcedLimit;
    long unusedCredit = announcedLimit - receivedBytes;
    return increase > 0
        ? unusedCredit < windowBytes / 2 && increase >= windowBytes / 4
        : -increase > windowBytes && unusedCredit > 0 && channel.hasElements();
  }

  Credit announceCredit() {
    announcedLimit = channel.getCreditLimit();
    announcedPauseRequest = channel.getPauseRequest();
    hasRequestedOffsets = channel.areOffsetsRequested();
    return new Credit(channelId, announcedLimit, announcedPauseRequest, hasRequestedOffsets);
  }
}
