package io.keyflow.query.resp;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The supported commands, the most frequent first. */
enum Command {
  GET(2, 2, 1),
  KF_GET(4, 5, 1),
  HGET(3, 3, 1),
  MGET(2, RespRequest.MAX_ARGUMENT_COUNT, 1),
  EXISTS(2, RespRequest.MAX_ARGUMENT_COUNT, 1),
  SSUBSCRIBE(2, RespRequest.MAX_ARGUMENT_COUNT, 1),
  SUNSUBSCRIBE(1, RespRequest.MAX_ARGUMENT_COUNT, 1),
  KF_SUBSCRIBE(5, 5, 1),
  KF_UNSUBSCRIBE(2, 2, 0),
  KF_WATCH(1, 1, 0),
  KF_JOINING(1, 1, 0),
  KF_WITNESS(3, 3, 0),
  KF_LOCATIONS(1, 1, 0),
  KF_COORDINATORS(1, 1, 0),
  KF_RECORDS(1, 1, 0),
  KF_UNORDERED(1, 1, 0),
  PING(1, 2, 0),
  CLUSTER(2, 3, 0),
  HELLO(1, 7, 0),
  AUTH(2, 3, 0),
  CLIENT(2, RespRequest.MAX_ARGUMENT_COUNT, 0),
  INFO(1, RespRequest.MAX_ARGUMENT_COUNT, 0),
  COMMAND(1, RespRequest.MAX_ARGUMENT_COUNT, 0),
  ECHO(2, 2, 0),
  SELECT(2, 2, 0),
  READONLY(1, 1, 0),
  READWRITE(1, 1, 0),
  QUIT(1, 1, 0);

  private static final Command[] ALL = values();

  private final String wireName = name().toLowerCase(Locale.ROOT).replace('_', '.');
  private final int minArgumentCount;
  private final int maxArgumentCount;

  /** The index of the key argument, or 0 if there is none. */
  private final int keyIndex;

  Command(int minArgumentCount, int maxArgumentCount, int keyIndex) {
    this.minArgumentCount = minArgumentCount;
    this.maxArgumentCount = maxArgumentCount;
    this.keyIndex = keyIndex;
  }

  /** Returns the command that {@code request} names in any case. Does not allocate. */
  static @Nullable Command find(RespRequest request) {
    for (Command command : ALL) {
      if (command.hasName(request.getBuffer(), request.getOffset(0), request.getLength(0))) {
        return command;
      }
    }
    return null;
  }

  /** Writes the reply to {@code COMMAND}, from which clients learn the position of each key. */
  static void writeDescriptions(RespWriter writer) {
    writer.startArray(ALL.length);
    for (Command command : ALL) {
      command.writeDescription(writer);
    }
  }

  String getWireName() {
    return wireName;
  }

  boolean acceptsArgumentCount(int count) {
    return count >= minArgumentCount && count <= maxArgumentCount;
  }

  boolean readsOneKey() {
    return this == GET || this == KF_GET || this == HGET;
  }

  boolean requiresOneKeyGroup() {
    return this == MGET || this == EXISTS;
  }

  boolean requiresAuthentication() {
    return this != HELLO && this != AUTH && this != QUIT;
  }

  private boolean hasName(ByteBuf buffer, int offset, int length) {
    if (length != wireName.length()) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      if (AsciiString.toLowerCase((char) buffer.getByte(offset + index))
          != wireName.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  private void writeDescription(RespWriter writer) {
    int arity = minArgumentCount == maxArgumentCount ? minArgumentCount : -minArgumentCount;
    writer.startArray(10).writeBulkString(wireName).writeInteger(arity);
    writer.startArray(1).writeSimpleString(keyIndex > 0 ? "readonly" : "fast");
    // First key, last key and step.
    boolean hasKeyList = keyIndex > 0 && maxArgumentCount == RespRequest.MAX_ARGUMENT_COUNT;
    writer
        .writeInteger(keyIndex)
        .writeInteger(hasKeyList ? -1 : keyIndex)
        .writeInteger(Integer.signum(keyIndex));
    // ACL categories, tips, key specifications and subcommands.
    writer.startArray(0).startArray(0).startArray(0).startArray(0);
  }
}
