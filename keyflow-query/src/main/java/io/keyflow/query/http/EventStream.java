package io.keyflow.query.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.http.ApiResponse;
import io.keyflow.query.execution.AnswerEncoder;
import io.keyflow.query.subscription.PushWriter;
import io.keyflow.query.subscription.Subscription;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.concurrent.TimeUnit;

/**
 * The server-sent events of one subscription. The response lasts until its connection closes.
 *
 * <p>Thread ownership: confined to the channel's event loop.
 */
final class EventStream implements PushWriter {
  private static final String MEDIA_TYPE = "text/event-stream";
  private static final String DATA_FIELD = "data: ";
  private static final String EVENT_END = "\n\n";
  private static final int RECONNECT_DELAY_MILLIS = 250;

  /** Lets a client tell a lost machine from a key that does not change. */
  private static final long HEARTBEAT_INTERVAL_SECONDS = 1;

  private final Channel channel;
  private final Runnable closeAction;
  private boolean isInsideEvent;

  /** {@code closeAction} closes the connection after the events so far. */
  EventStream(Channel channel, Runnable closeAction) {
    this.channel = channel;
    this.closeAction = closeAction;
  }

  static boolean isRequested(HttpRequest request) {
    return request.method().equals(HttpMethod.GET)
        && AsciiString.containsIgnoreCase(
            request.headers().get(HttpHeaderNames.ACCEPT, ""), MEDIA_TYPE);
  }

  static HttpResponse createHead() {
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    head.headers()
        .set("Content-Type", MEDIA_TYPE)
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .set("X-Accel-Buffering", "no");
    return head;
  }

  /** Starts the body, after the head. */
  void startBody() {
    writeText("retry: " + RECONNECT_DELAY_MILLIS + EVENT_END);
    var timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::sendHeartbeat,
                HEARTBEAT_INTERVAL_SECONDS,
                HEARTBEAT_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    var _ = channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  public void writeAnswer(Subscription subscription, AnswerEncoder envelope) {
    ByteBuf data =
        channel.alloc().ioBuffer(DATA_FIELD.length() + envelope.getLength() + EVENT_END.length());
    data.writeCharSequence(DATA_FIELD, UTF_8);
    envelope.writeTo(data);
    writeData(data, /* endsEvent= */ true);
  }

  @Override
  public void startAnswer(Subscription subscription, int envelopeBytes) {
    writeText(DATA_FIELD);
  }

  /**
   * Writes a part of an envelope. JSON has line breaks only as white space, which would end the
   * field.
   */
  void writeData(ByteBuf data, boolean endsEvent) {
    for (int index = data.readerIndex(); index < data.writerIndex(); index++) {
      byte value = data.getByte(index);
      if (value == '\n' || value == '\r') {
        data.setByte(index, ' ');
      }
    }
    if (endsEvent) {
      data.writeCharSequence(EVENT_END, UTF_8);
    }
    isInsideEvent = !endsEvent;
    writeContent(data);
  }

  @Override
  public void writeFailure(Subscription subscription, String message) {
    writeErrorEvent("failure", message);
  }

  @Override
  public void sendEnd(Subscription subscription) {
    endStream("This worker no longer owns the key. Subscribe again.");
  }

  /** A client discards an event that is incomplete. */
  void endStream(String cause) {
    if (!isInsideEvent) {
      writeErrorEvent("end", cause);
    }
    closeAction.run();
  }

  private void sendHeartbeat() {
    if (!isInsideEvent && channel.isWritable()) {
      writeText(":" + EVENT_END);
      channel.flush();
    }
  }

  private void writeErrorEvent(String type, String message) {
    writeText(
        "event: "
            + type
            + "\n"
            + DATA_FIELD
            + new String(ApiResponse.encodeError(message), UTF_8)
            + EVENT_END);
  }

  private void writeText(String text) {
    writeContent(ByteBufUtil.writeUtf8(channel.alloc(), text));
  }

  private void writeContent(ByteBuf content) {
    var _ = channel.write(new DefaultHttpContent(content));
  }
}
