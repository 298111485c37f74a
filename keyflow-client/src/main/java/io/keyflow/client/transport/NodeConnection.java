package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.keyflow.client.router.Envelope;
import io.keyflow.routing.BootId;
import io.keyflow.routing.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pipelined connection. Commands of the same event loop iteration share a write. Any failure is
 * final and fails every pending command.
 *
 * <p>Thread ownership: confined to its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Write and close failures reach this handler.
@ChannelHandler.Sharable // Each address of the host gets a new channel.
final class NodeConnection extends ChannelInboundHandlerAdapter {
  private static final byte[] WITNESS = "KF.WITNESS".getBytes(US_ASCII);
  private static final byte[] RECORDS = "KF.RECORDS".getBytes(US_ASCII);
  private static final byte[] UNORDERED = "KF.UNORDERED".getBytes(US_ASCII);
  private static final long FIRST_REPLY_TIMEOUT_SECONDS = 3;

  private final EventLoop eventLoop;
  private final Runnable closeListener;
  private final Queue<ReplyHandler> pendingHandlers = new ArrayDeque<>();
  private final Map<String, ReplyHandler> detachedHandlersById = new LinkedHashMap<>();
  private final StatusSubscriptions subscriptions;
  private final PushSubscriptions keySubscriptions = new PushSubscriptions(this);
  private final SilenceMonitor silence;
  private @Nullable Channel channel;
  private @Nullable ByteBuf unsentCommands;
  private Set<String> jobRecords = Set.of();
  private long replyCount;
  private boolean isWitness;
  private boolean closed;

  NodeConnection(EventLoop eventLoop, Runnable closeListener, Consumer<Endpoint> joinListener) {
    subscriptions = new StatusSubscriptions(this, joinListener);
    this.eventLoop = eventLoop;
    this.closeListener = closeListener;
    silence =
        new SilenceMonitor(
            eventLoop, () -> !pendingHandlers.isEmpty(), cause -> close(cause, true));
  }

  /** Starts connecting. Commands may be sent at once. */
  void open(Endpoint node, Connector connector) {
    sendCommand(new ReplyHandler(reply -> {}, this::close), connector.getHelloCommand());
    offerClock();
    requestJobRecords();
    sendCommand(new ReplyHandler(reply -> {}, (cause, retryable) -> {}), UNORDERED);
    prepareConnection(node, HostResolver.resolveHost(node.host()), connector);
  }

  PushSubscriptions getKeySubscriptions() {
    return keySubscriptions;
  }

  StatusSubscriptions getSubscriptions() {
    return subscriptions;
  }

  /** Returns whether the node confirms its lease by the clock readings in this client's reads. */
  boolean isWitness() {
    return isWitness;
  }

  Envelope parseEnvelope(byte[] payload) {
    return Envelope.parse(payload, jobRecords);
  }

  void sendCommand(ReplyHandler handler, byte[]... arguments) {
    if (unsentCommands == null) {
      unsentCommands = ByteBufAllocator.DEFAULT.ioBuffer();
      eventLoop.execute(this::flushCommands);
    }
    CommandEncoder.writeCommand(unsentCommands, arguments);
    pendingHandlers.add(handler);
    silence.scheduleCheck();
  }

  /** Passes the reply that the node has announced as {@code id} to {@code handler}. */
  void awaitDetachedReply(String id, ReplyHandler handler) {
    detachedHandlersById.put(id, handler);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    flushCommands();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closed) {
      return;
    }
    var reply = (Reply) message;
    replyCount++;
    List<String> pushFields = reply.getPushFields();
    if (pushFields.size() > 1 && pushFields.get(0).equals("kf.reply")) {
      String id = pushFields.get(1);
      deliverReply(
          reply.getLastElement(),
          Objects.requireNonNull(detachedHandlersById.get(id), "the node replied to no read"));
      detachedHandlersById.remove(id);
    } else if (pushFields.size() > 1) {
      keySubscriptions.onPush(reply);
    } else if (reply.getType() == Reply.PUSH) {
      subscriptions.onPush(reply);
    } else if (reply.isFailure()) {
      deliverReply(reply, pendingHandlers.remove());
    } else {
      // If the payload is malformed, the handler stays pending and fails with the connection.
      pendingHandlers.element().replyListener().accept(reply);
      pendingHandlers.poll();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    silence.recordRead();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close(
        replyCount > 0
            ? "the connection was closed"
            : "the connection was closed before the first reply; check whether the cluster requires TLS",
        true);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        close("the node's certificate is not trusted: " + cause.getMessage(), false);
      } else if (cause instanceof NotSslRecordException) {
        close("the client uses TLS, but the node does not", false);
      }
    }
    closeAfterException(failure);
  }

  private static void deliverReply(Reply reply, ReplyHandler handler) {
    if (reply.isFailure()) {
      handler.failureListener().onFailure(reply.getText(), reply.isRetryableError());
    } else {
      handler.replyListener().accept(reply);
    }
  }

  /** A node that declines, or does not know the command, finds another witness (L11). */
  private void offerClock() {
    sendCommand(
        new ReplyHandler(
            reply -> isWitness = reply.getText().equals("1"), (cause, retryable) -> {}),
        WITNESS,
        CommandEncoder.encodeLong(BootId.LOCAL),
        CommandEncoder.encodeLong(System.nanoTime()));
  }

  /** The reply precedes every answer. A node that does not know the command lists no record. */
  private void requestJobRecords() {
    sendCommand(
        new ReplyHandler(
            reply -> {
              if (reply.getPayload().length > 0) {
                jobRecords = Set.copyOf(List.of(reply.getText().split(" ", -1)));
              }
            },
            (cause, retryable) -> {}),
        RECORDS);
  }

  private void prepareConnection(
      Endpoint node, CompletableFuture<List<InetAddress>> lookup, Connector connector) {
    lookup
        .thenAcceptBothAsync(
            connector.prepareTls(node),
            (addresses, tls) ->
                connect(
                    connector.getUnresponsiveAddresses().sortAddresses(addresses, node.port()),
                    node,
                    tls,
                    connector),
            eventLoop)
        .exceptionallyAsync(
            failure -> {
              closeAfterException(failure);
              return null;
            },
            eventLoop);
  }

  /** Tries the addresses in order, until one accepts the connection. */
  private void connect(
      List<InetAddress> addresses, Endpoint node, Optional<SslHandler> tls, Connector connector) {
    if (addresses.isEmpty()) {
      close("the host name cannot be resolved", true);
    } else if (!closed) {
      var address = new InetSocketAddress(addresses.get(0), node.port());
      List<InetAddress> remaining = addresses.subList(1, addresses.size());
      // The monitor would end the whole connection before the connect timeout.
      if (remaining.isEmpty()) {
        silence.setRemoteAddress(address);
      }
      ChannelFuture connecting = connector.connect(eventLoop, address, tls, this);
      channel = connecting.channel();
      Runnable resultHandler =
          () -> {
            if (connecting.isSuccess()) {
              silence.setRemoteAddress(address);
              if (!remaining.isEmpty()) {
                eventLoop.schedule(
                    () -> checkFirstReply(address, remaining, connector.getUnresponsiveAddresses()),
                    FIRST_REPLY_TIMEOUT_SECONDS,
                    TimeUnit.SECONDS);
              }
            } else if (remaining.isEmpty()) {
              closeAfterException(connecting.cause());
            } else if (!closed) {
              prepareConnection(node, CompletableFuture.completedFuture(remaining), connector);
            }
          };
      // Netty reports a failure to create the socket on another thread.
      connecting.addListener(result -> eventLoop.execute(resultHandler));
    }
  }

  /** A kernel accepts connections for a paused node. The next connection avoids its address. */
  private void checkFirstReply(
      InetSocketAddress address, List<InetAddress> remaining, UnresponsiveAddresses unresponsive) {
    if (replyCount > 0) {
      unresponsive.recordReply(address);
      return;
    }
    unresponsive.recordTimeout(address);
    if (!unresponsive.containsAll(remaining, address.getPort())) {
      close("no reply from %s for %d s".formatted(address, FIRST_REPLY_TIMEOUT_SECONDS), true);
    }
  }

  private void flushCommands() {
    ByteBuf commands = unsentCommands;
    if (commands != null && channel != null && channel.isActive()) {
      unsentCommands = null;
      channel.writeAndFlush(commands, channel.voidPromise());
    }
  }

  private void closeAfterException(Throwable failure) {
    close(Objects.requireNonNullElse(failure.getMessage(), failure.toString()), true);
  }

  private void close(String cause, boolean retryable) {
    if (closed) {
      return;
    }
    closed = true;
    closeListener.run();
    if (unsentCommands != null) {
      unsentCommands.release();
      unsentCommands = null;
    }
    if (channel != null && channel.isRegistered()) {
      channel.close();
    }
    while (!pendingHandlers.isEmpty()) {
      pendingHandlers.remove().failureListener().onFailure(cause, retryable);
    }
    List.copyOf(detachedHandlersById.values())
        .forEach(handler -> handler.failureListener().onFailure(cause, retryable));
    subscriptions.onFailure(cause, retryable);
    keySubscriptions.onFailure(cause, retryable);
  }
}
