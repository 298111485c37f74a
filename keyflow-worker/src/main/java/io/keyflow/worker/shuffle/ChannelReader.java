package io.keyflow.worker.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a channel. It keeps the writer's credit one window ahead of the bytes
 * consumed. The window is empty until {@link #setWindow}.
 *
 * <p>Thread ownership: the reader's thread.
 */
public final class ChannelReader {
  private static final long TRAFFIC_PERIOD_NANOS = 1_000_000_000;

  /** An idle channel has this fraction of its greatest window, but at least the minimum. */
  private static final int IDLE_WINDOW_DIVISOR = 128;

  private static final int MIN_IDLE_WINDOW_BYTES = 2048;

  private final Channel channel;
  private final BatchPool pool;
  private @Nullable StreamElement head;
  private int position;
  private long consumedBytes;
  private int windowBytes;
  private long periodEndNanos = Long.MIN_VALUE;

  private int periodCount;
  private long periodStartBytes;
  private long previousPeriodBytes;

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

  /** Returns the offset of the first unconsumed byte since the start of the channel. */
  public long getConsumedBytes() {
    return consumedBytes;
  }

  /** Returns the elements that have not been consumed entirely, until the next consumption. */
  public Iterable<StreamElement> listQueuedElements() {
    StreamElement first = peekElement();
    return first == null
        ? List.of()
        : () -> Stream.concat(Stream.of(first), channel.streamElements()).iterator();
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
   * Asks the tasks upstream, on all workers, to pause or to resume. Unlike a lack of credit, this
   * lets the records in flight, and the barriers behind them, arrive.
   */
  public void setPauseRequest(PauseRequest request) {
    channel.setPauseRequest(request);
  }

  /** Asks the tasks upstream, on all workers, to report {@link Progress#offsets} or to stop. */
  public void setOffsetsRequested(boolean isRequested) {
    channel.setOffsetsRequested(isRequested);
  }

  int getWindowBytes() {
    return windowBytes;
  }

  /** Returns about a second of the channel's traffic. */
  long getRecentBytes() {
    return Math.max(previousPeriodBytes, consumedBytes - periodStartBytes);
  }

  /** Returns what is still queued of an earlier, larger window. */
  long getExcessBytes() {
    return Math.max(0, channel.getQueuedBytes() - windowBytes);
  }

  /**
   * Sets the window to about a second of the channel's recent traffic, and at most {@code
   * maxWindowBytes}. In a burst it doubles with each round trip, so the queues do not fill before
   * the cost of the burst's records is known.
   */
  public void adaptWindow(int maxWindowBytes, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      previousPeriodBytes = consumedBytes - periodStartBytes;
      periodStartBytes = consumedBytes;
      periodEndNanos = nowNanos + TRAFFIC_PERIOD_NANOS;
      periodCount++;
    }
    // A new epoch, which may begin with a replay, gets its whole window.
    long trafficBytes = periodCount == 1 ? maxWindowBytes : getRecentBytes();
    int idleBytes = Math.max(MIN_IDLE_WINDOW_BYTES, maxWindowBytes / IDLE_WINDOW_DIVISOR);
    setWindow((int) Math.min(maxWindowBytes, idleBytes + trafficBytes));
  }

  /** Sets how many unconsumed bytes the writer may have in the channel. */
  private void setWindow(int newWindowBytes) {
    if (newWindowBytes != windowBytes) {
      windowBytes = newWindowBytes;
      channel.setCreditLimit(consumedBytes + windowBytes);
    }
  }
}
