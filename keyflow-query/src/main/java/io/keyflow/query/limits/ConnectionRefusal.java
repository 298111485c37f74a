package io.keyflow.query.limits;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.TimeUnit;

/** Answers the first bytes of a connection over the limit with an error, and closes it. */
public final class ConnectionRefusal extends SimpleChannelInboundHandler<Object> {
  private static final long CLOSE_TIMEOUT_MILLIS = 1_000;

  private final String reply;
  private boolean refused;

  /** Creates a handler that sends {@code reply}, a complete message in the listener's protocol. */
  public ConnectionRefusal(String reply) {
    this.reply = reply;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var timer =
        context
            .executor()
            .schedule(
                () -> {
                  sendRefusal(context);
                  var _ = context.close();
                },
                CLOSE_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
    var _ = context.channel().closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    sendRefusal(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionFailures.closeAfterFailure(context, cause);
  }

  private void sendRefusal(ChannelHandlerContext context) {
    if (!refused) {
      refused = true;
      var _ =
          context
              .writeAndFlush(Unpooled.copiedBuffer(reply, UTF_8))
              .addListener(ChannelFutureListener.CLOSE);
    }
  }
}
