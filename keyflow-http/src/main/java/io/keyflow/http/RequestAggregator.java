package io.keyflow.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpContentException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's aggregator without its own responses, which would overtake those of queued requests. An
 * oversized request is passed on as a decoder failure and its body is discarded. An unknown
 * expectation is ignored, as RFC 9110 permits.
 */
public final class RequestAggregator extends HttpObjectAggregator {
  /** Beyond this many parts, a body is copied into one buffer. */
  private static final int MAX_BODY_PART_COUNT = 16;

  private final Runnable continueListener;

  /** Runs {@code continueListener} when the incomplete request awaits {@code 100 Continue}. */
  public RequestAggregator(int maxBodyBytes, Runnable continueListener) {
    super(maxBodyBytes);
    this.continueListener = continueListener;
    setMaxCumulationBufferComponents(MAX_BODY_PART_COUNT);
  }

  /** Copies each part of a body, because a part of one byte would retain a whole read buffer. */
  @Override
  protected void decode(ChannelHandlerContext context, HttpObject message, List<Object> output)
      throws Exception {
    if (message instanceof HttpContent part && part.content().isReadable()) {
      HttpContent copy = part.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(part.content())));
      try {
        super.decode(context, copy, output);
      } finally {
        copy.release();
      }
    } else {
      super.decode(context, message, output);
    }
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxBodyBytes, ChannelPipeline pipeline) {
    if (HttpUtil.is100ContinueExpected(start)
        && start.decoderResult().isSuccess()
        && !isContentLengthInvalid(start, maxBodyBytes)) {
      continueListener.run();
    }
    return null;
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    var start = (HttpRequest) oversized;
    var request = new DefaultFullHttpRequest(start.protocolVersion(), start.method(), start.uri());
    request.headers().set(start.headers());
    request.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException()));
    if (HttpUtil.is100ContinueExpected(request)) {
      // The client may omit the body, so the start of the next request is unknown.
      HttpUtil.setKeepAlive(request, false);
    }
    context.fireChannelRead(request);
  }
}
