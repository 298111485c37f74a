package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;

/** Decodes the RESP3 types that a node sends, one element per call and without recursion. */
final class ReplyDecoder extends ByteToMessageDecoder {
  private static final int MAX_LINE_BYTES = 8 * 1024;
  private static final int MAX_LENGTH = 512 * 1024 * 1024;
  private static final int MAX_PUSH_FIELD_COUNT = 2;
  private static final int CRLF_LENGTH = 2;
  private static final byte[] NO_PAYLOAD = {};

  private final List<String> pushFields = new ArrayList<>(MAX_PUSH_FIELD_COUNT);
  private char replyType;

  /** Elements that the current reply still needs, nested ones included; 0 between replies. */
  private long remainingElementCount;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int start = input.readerIndex();
    int newlineIndex =
        input.indexOf(start, start + Math.min(input.readableBytes(), MAX_LINE_BYTES), (byte) '\n');
    if (newlineIndex < 0) {
      checkFrame(input.readableBytes() < MAX_LINE_BYTES);
      return;
    }
    int lineEnd = newlineIndex - 1;
    checkFrame(lineEnd > start && input.getByte(lineEnd) == '\r');
    char type = (char) input.getByte(start);
    int end = newlineIndex + 1;
    byte[] payload = NO_PAYLOAD;
    long childCount = 0;
    switch (type) {
      case Reply.SIMPLE_STRING, Reply.ERROR, Reply.INTEGER ->
          payload = ByteBufUtil.getBytes(input, start + 1, lineEnd - start - 1);
      case Reply.ARRAY, Reply.PUSH -> childCount = parseLength(input, start + 1, lineEnd);
      case Reply.MAP -> childCount = 2L * parseLength(input, start + 1, lineEnd);
      case Reply.BULK_STRING -> {
        int length = parseLength(input, start + 1, lineEnd);
        if (input.writerIndex() - end < length + CRLF_LENGTH) {
          return;
        }
        payload = ByteBufUtil.getBytes(input, end, length);
        end += length + CRLF_LENGTH;
      }
      default -> checkFrame(false);
    }
    input.readerIndex(end);
    if (remainingElementCount == 0) {
      replyType = type;
      remainingElementCount = 1;
    }
    remainingElementCount += childCount - 1;
    if (remainingElementCount == 0) {
      output.add(
          new Reply(
              replyType,
              type,
              payload,
              pushFields.isEmpty() ? List.of() : List.copyOf(pushFields)));
      pushFields.clear();
    } else if (replyType == Reply.PUSH
        && type == Reply.BULK_STRING
        && pushFields.size() < MAX_PUSH_FIELD_COUNT) {
      pushFields.add(new String(payload, UTF_8));
    }
  }

  private static int parseLength(ByteBuf input, int start, int end) {
    checkFrame(start < end);
    long length = 0;
    for (int index = start; index < end; index++) {
      int digit = input.getByte(index) - '0';
      length = length * 10 + digit;
      checkFrame(digit >= 0 && digit <= 9 && length <= MAX_LENGTH);
    }
    return (int) length;
  }

  private static void checkFrame(boolean valid) {
    if (!valid) {
      throw new CorruptedFrameException(
          "the reply is not RESP of at most 512 MiB; check that the address is a node's RESP port");
    }
  }
}
