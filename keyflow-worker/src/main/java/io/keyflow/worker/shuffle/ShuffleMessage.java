package io.keyflow.worker.shuffle;

import io.keyflow.protocol.backup.TableVersions;
import java.util.List;

/** One transport frame between two workers. {@link ShuffleCodec} defines the encoding. */
sealed interface ShuffleMessage {
  /** The first message in each direction. An address can be reused by a later incarnation. */
  record Hello(long senderIncarnation, long receiverIncarnation) implements ShuffleMessage {}

  /** Asks a silent peer for a {@link Pong}. */
  record Ping() implements ShuffleMessage {}

  /** The reply to a {@link Ping}. */
  record Pong() implements ShuffleMessage {}

  /**
   * Elements of the channels to the receiver, and credit for the channels from it.
   *
   * @param hopCount reveals workers that disagree on {@code shuffle.exchange}
   */
  record Transfer(long epoch, int hopCount, List<Credit> credits, List<Delivery> deliveries)
      implements ShuffleMessage {}

  /** The table rows that the records of later transfers may have seen. */
  record TableUpdate(TableVersions versions) implements ShuffleMessage {}

  /** A new credit limit for one channel. */
  record Credit(
      int channelId, long limit, PauseRequest pauseRequest, boolean areOffsetsRequested) {}

  /** The next element of one channel. */
  record Delivery(int channelId, StreamElement element) {}
}
