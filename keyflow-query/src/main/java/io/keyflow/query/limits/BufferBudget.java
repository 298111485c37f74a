package io.keyflow.query.limits;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the memory of the unread replies and unanswered requests of one event loop's connections,
 * by closing those that hold the most.
 *
 * <p>Thread ownership: confined to the event loop.
 */
public final class BufferBudget {
  /** The last handler of a connection's pipeline, which holds its requests. */
  public interface RequestHolder {
    /** Returns the memory of the incomplete and the unanswered requests. */
    long getRetainedBytes();

    /** Returns the memory of the unsent replies that another limit has admitted. */
    default long getReservedReplyBytes() {
      return 0;
    }
  }

  /** The memory of one ordinary request, which the limit on connections bounds instead. */
  private static final int UNCOUNTED_REQUEST_BYTES = 8 << 10;

  private final long maxBytes;
  private final Runnable evictionListener;
  private final Set<Account> accounts = new HashSet<>();

  /** An upper bound: a connection's share is updated when it reads or flushes, not as it drains. */
  private long totalBytes;

  public BufferBudget(long maxBytes, Runnable evictionListener) {
    this.maxBytes = maxBytes;
    this.evictionListener = evictionListener;
  }

  /** Accounts for {@code channel} until it closes. */
  public void addConnection(Channel channel) {
    var account = new Account(channel);
    accounts.add(account);
    channel.config().setMessageSizeEstimator(() -> BufferBudget::estimateSize);
    channel.pipeline().addFirst(account);
  }

  /** Counts a queued buffer by its capacity, because a short reply retains all of it. */
  private static int estimateSize(Object message) {
    return message instanceof ByteBuf buffer ? buffer.capacity() : 0;
  }

  private void closeLargestConnections() {
    List<Account> candidates = new ArrayList<>(accounts);
    candidates.forEach(Account::updateBufferedBytes);
    candidates.sort(Comparator.comparingLong(account -> account.bufferedBytes));
    // Freeing a quarter of the budget keeps this scan rare.
    while (totalBytes > maxBytes - maxBytes / 4 && !candidates.isEmpty()) {
      Account largest = candidates.removeLast();
      largest.release();
      var _ = largest.channel.pipeline().firstContext().close();
      evictionListener.run();
    }
  }

  private final class Account extends ChannelDuplexHandler {
    private final Channel channel;
    private long bytesReadSinceReply;
    private long bufferedBytes;
    private boolean released;

    Account(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      bytesReadSinceReply += ((ByteBuf) message).readableBytes();
      if (released) {
        ((ByteBuf) message).release();
        return;
      }
      context.fireChannelRead(message);
      // After the client has shut down its output, Netty reads the whole socket buffer at once.
      enforceBudget();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      bytesReadSinceReply = 0;
      context.flush();
      enforceBudget();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      release();
    }

    void release() {
      released = true;
      accounts.remove(this);
      updateBufferedBytes();
    }

    void updateBufferedBytes() {
      long currentBytes =
          released || !channel.isActive()
              ? 0
              : getRequestBytes() + Math.max(0, getUnsentBytes() - getExemptBytes());
      totalBytes += currentBytes - bufferedBytes;
      bufferedBytes = currentBytes;
    }

    private void enforceBudget() {
      updateBufferedBytes();
      if (totalBytes > maxBytes) {
        closeLargestConnections();
      }
    }

    /** The bytes on the wire cover a TLS handshake or record that is incomplete. */
    private long getRequestBytes() {
      return channel.pipeline().last() instanceof RequestHolder holder
          ? Math.max(bytesReadSinceReply, holder.getRetainedBytes() - UNCOUNTED_REQUEST_BYTES)
          : bytesReadSinceReply;
    }

    /** The factor covers the unused capacity of TLS buffers. */
    private long getExemptBytes() {
      return channel.pipeline().last() instanceof RequestHolder holder
          ? 2 * holder.getReservedReplyBytes()
          : 0;
    }

    private long getUnsentBytes() {
      return channel.isWritable()
          ? Math.max(
              0, channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable())
          : channel.config().getWriteBufferLowWaterMark() + channel.bytesBeforeWritable();
    }
  }
}
