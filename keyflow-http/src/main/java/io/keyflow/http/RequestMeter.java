package io.keyflow.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Estimates the memory of one connection's decoder and unanswered requests, and limits the number
 * of a request's headers. It precedes the decoder in the pipeline.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
public final class RequestMeter extends ChannelInboundHandlerAdapter {
  /** Includes the trailers. */
  public static final int MAX_HEADER_COUNT = 100;

  /** The decoder's line buffer doubles as it grows, and never shrinks. */
  private static final int LINE_BUFFER_FACTOR = 2;

  /** Input is in a buffer that doubles as it grows, and then in a string. */
  private static final int INCOMPLETE_INPUT_FACTOR = 3;

  private long lastReadBytes;
  private long incompleteBytes;
  private int incompleteHeaderCount;
  private long maxRequestBytes;
  private long queuedBytes;

  /** Returns a configuration whose decoder reports each header to this meter. */
  public HttpDecoderConfig createDecoderConfig() {
    return new HttpDecoderConfig()
        .setHeadersFactory(new CountingFactory(DefaultHttpHeadersFactory.headersFactory()))
        .setTrailersFactory(new CountingFactory(DefaultHttpHeadersFactory.trailersFactory()));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastReadBytes = ((ByteBuf) message).readableBytes();
    incompleteBytes += lastReadBytes;
    maxRequestBytes = Math.max(maxRequestBytes, incompleteBytes);
    context.fireChannelRead(message);
  }

  /** Counts a request that the decoder has completed, until {@link #removeRequest}. */
  public void addRequest(FullHttpRequest request) {
    queuedBytes += RequestSizes.estimateBytes(request);
    incompleteBytes = lastReadBytes; // The same read may contain the start of the next request.
    incompleteHeaderCount = 0;
  }

  public void removeRequest(FullHttpRequest request) {
    queuedBytes -= RequestSizes.estimateBytes(request);
  }

  public long getRetainedBytes() {
    return queuedBytes
        + LINE_BUFFER_FACTOR * maxRequestBytes
        + INCOMPLETE_INPUT_FACTOR * incompleteBytes
        + (long) RequestSizes.BYTES_PER_FIELD * incompleteHeaderCount;
  }

  private final class CountingFactory implements HttpHeadersFactory {
    private final DefaultHttpHeadersFactory defaults;

    CountingFactory(DefaultHttpHeadersFactory defaults) {
      this.defaults = defaults;
    }

    @Override
    public HttpHeaders newHeaders() {
      return new DefaultHttpHeaders(defaults.getNameValidator(), defaults.getValueValidator()) {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
          if (++incompleteHeaderCount > MAX_HEADER_COUNT) {
            throw new TooLongHttpHeaderException();
          }
          return super.add(name, value);
        }
      };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
      return newHeaders();
    }
  }
}
