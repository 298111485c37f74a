package io.keyflow.worker.shuffle;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a channel. It keeps the writer's credit one window ahead of the bytes
 * consumed. The window is empty until {@link #setWindow}.
 *
 * <p>Thread ownership: the reader's thread.
 */
public final class ChannelReader {
  private final Channel channel;
  private final BatchPool pool;
  private @Nullable StreamElement head;
  private int position;
  private long consumedBytes;
  private int windowBytes;

  ChannelReader(Channel channel, BatchPool pool) {
    this.channel = channel;
    this.pool = pool;
  }

  /** Returns the first element that has not been consumed entirely, or null. */
  public @Nullable StreamElement peekElement() {
    if (head == null) {
      head = channel.pollElement();
    }
    return head;
  }

  /** Returns the index of the first unconsumed record in the batch that was last peeked. */
  public int getPosition() {
    return position;
  }

  /** Consumes the peeked batch up to the record at {@code newPosition}, or to its end. */
  public void consumeUpTo(int newPosition) {
    StreamElement element = requireNonNull(head, "no element has been peeked");
    consumedBytes += newPosition - position;
    position = newPosition;
    if (position == element.getSizeBytes()) {
      head = null;
      position = 0;
      if (element instanceof RecordBatch batch) {
        pool.releaseBatch(batch);
      }
    }
    channel.setCreditLimit(consumedBytes + windowBytes);
  }

  /** Consumes the whole peeked element. */
  public void consumeElement() {
    consumeUpTo(requireNonNull(head, "no element has been peeked").getSizeBytes());
  }

  /**
   * Asks every source upstream, on all workers, to pause or to resume. Unlike a lack of credit,
   * this lets the records in flight, and the barriers behind them, arrive.
   */
  public void setSourcePauseRequested(boolean isRequested) {
    channel.setSourcePauseRequested(isRequested);
  }

  int getWindowBytes() {
    return windowBytes;
  }

  /** Sets how many unconsumed bytes the writer may have in the channel. */
  public void setWindow(int newWindowBytes) {
    if (newWindowBytes != windowBytes) {
      windowBytes = newWindowBytes;
      channel.setCreditLimit(consumedBytes + windowBytes);
    }
  }
}
