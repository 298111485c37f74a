package io.keyflow.query.witness;

import io.keyflow.routing.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.NetUtil;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link ClockDatagram}s on a socket of the event loop whose queries wait for them.
 *
 * <p>Thread ownership: that event loop.
 */
final class DatagramWitnessTransport extends SimpleChannelInboundHandler<DatagramPacket>
    implements WitnessTransport {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramWitnessTransport.class);
  private static final int MAX_REPLIES_PER_READ = 16;
  private static final long MIN_LOOKUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Name resolution blocks. Idle threads terminate. */
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("witness-resolver", true));

  private final DatagramChannel channel;
  private final FixedRecvByteBufAllocator receiveAllocator =
      new FixedRecvByteBufAllocator(ClockDatagram.RECEIVE_BUFFER_BYTES);
  private final LongObjectMap<DatagramLink> linksById = new LongObjectHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private long sentSequence;
  private boolean isLatestRequestAnswered;

  /** The caller adds this handler to the pipeline of {@code channel}, which must be bound. */
  DatagramWitnessTransport(DatagramChannel channel) {
    super(DatagramPacket.class);
    this.channel = channel;
    channel.config().setRecvByteBufAllocator(receiveAllocator).setAutoClose(false);
  }

  @Override
  public Link openLink(Endpoint node, ReplyListener listener) {
    var link = new DatagramLink(node, listener);
    linksById.put(link.id, link);
    return link;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    ByteBuf reply = packet.content().slice();
    if (reply.readableBytes() != ClockDatagram.SIZE_BYTES
        || reply.getLong(ClockDatagram.TYPE_OFFSET) != ClockDatagram.REPLY_TYPE) {
      return;
    }
    DatagramLink link = linksById.get(reply.getLong(ClockDatagram.LINK_ID_OFFSET));
    if (link != null) {
      long sequence = reply.getLong(ClockDatagram.SEQUENCE_OFFSET);
      isLatestRequestAnswered |= sequence == sentSequence;
      link.isAwaitingReply = false;
      link.listener.onReply(
          sequence,
          reply.getLong(ClockDatagram.BOOT_ID_OFFSET),
          reply.getLong(ClockDatagram.READING_OFFSET));
    }
  }

  /** A failed request counts as a lost one. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("A clock request failed", cause);
  }

  private final class DatagramLink implements Link {
    private final long id = random.nextLong();
    private final Endpoint node;
    private final ReplyListener listener;
    private final boolean hasHostName;
    private @Nullable InetSocketAddress address;
    private long nextLookupNanos = System.nanoTime();
    private boolean isLookupRunning;
    private boolean isAwaitingReply;

    DatagramLink(Endpoint node, ReplyListener listener) {
      this.node = node;
      this.listener = listener;
      InetAddress literal = NetUtil.createInetAddressFromIpAddressString(node.host());
      hasHostName = literal == null;
      address = hasHostName ? null : new InetSocketAddress(literal, node.port());
    }

    @Override
    public void sendRequest(long sequence) {
      // A silent node may have returned at another address.
      if (hasHostName && (address == null || isAwaitingReply)) {
        startLookup(sequence);
      }
      isAwaitingReply = true;
      writeRequest(sequence);
    }

    @Override
    public void close() {
      linksById.remove(id);
    }

    private void writeRequest(long sequence) {
      if (address == null || !channel.isWritable()) {
        return;
      }
      // With one request in flight, a second read of the socket would find nothing.
      receiveAllocator.maxMessagesPerRead(isLatestRequestAnswered ? 1 : MAX_REPLIES_PER_READ);
      isLatestRequestAnswered = false;
      sentSequence = sequence;
      ByteBuf request =
          channel
              .alloc()
              .directBuffer(ClockDatagram.SIZE_BYTES)
              .writeZero(ClockDatagram.SIZE_BYTES)
              .setLong(ClockDatagram.TYPE_OFFSET, ClockDatagram.REQUEST_TYPE)
              .setLong(ClockDatagram.LINK_ID_OFFSET, id)
              .setLong(ClockDatagram.SEQUENCE_OFFSET, sequence);
      var _ = channel.writeAndFlush(new DatagramPacket(request, address), channel.voidPromise());
    }

    private void startLookup(long sequence) {
      if (isLookupRunning || System.nanoTime() - nextLookupNanos < 0) {
        return;
      }
      isLookupRunning = true;
      var _ =
          CompletableFuture.supplyAsync(
                  () -> new InetSocketAddress(node.host(), node.port()), LOOKUP_THREADS)
              .thenAcceptAsync(result -> finishLookup(result, sequence), channel.eventLoop());
    }

    private void finishLookup(InetSocketAddress result, long sequence) {
      isLookupRunning = false;
      nextLookupNanos = System.nanoTime() + MIN_LOOKUP_INTERVAL_NANOS;
      if (!result.isUnresolved() && !result.equals(address)) {
        address = result;
        writeRequest(sequence);
      }
    }
  }
}
