package io.keyflow.cli.savepoint;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.time.TimeDomain;
import org.jspecify.annotations.Nullable;

/**
 * One verified line of an import: a key's states, or one of its timers.
 *
 * @param timerDomain null unless the line is a timer
 * @param timestamp that of the timer, or of the key's last change, or {@link #NO_TIMESTAMP}
 * @param jobTimeMillis that of the exported savepoint, or {@link #NO_JOB_TIME}
 * @param elements for each value, list element and map entry: the index of its state in the stage,
 *     then the length and the bytes of any map key, and of the value
 */
@SuppressWarnings("ArrayRecordComponent")
record StateLine(
    Origin origin,
    int stageIndex,
    byte[] key,
    @Nullable TimeDomain timerDomain,
    long version,
    long timestamp,
    long jobTimeMillis,
    byte[] elements) {
  static final long NO_JOB_TIME = Long.MIN_VALUE;
  static final long NO_TIMESTAMP = Long.MIN_VALUE;

  /** Where a line is in the input. */
  record Origin(int fileIndex, long lineNumber) implements Comparable<Origin> {
    @Override
    public int compareTo(Origin other) {
      return fileIndex != other.fileIndex
          ? Integer.compare(fileIndex, other.fileIndex)
          : Long.compare(lineNumber, other.lineNumber);
    }
  }

  static StateLine readFrom(ByteReader input) {
    return new StateLine(
        new Origin(input.readVarInt(), input.readVarLong()),
        input.readVarInt(),
        input.readBytes(input.readVarInt()),
        input.readBoolean() ? TimeDomain.valueOf(input.readString()) : null,
        input.readVarLong(),
        input.readLong(),
        input.readLong(),
        input.readBytes(input.readVarInt()));
  }

  void writeTo(ByteWriter output) {
    output.writeVarInt(origin.fileIndex());
    output.writeVarLong(origin.lineNumber());
    output.writeVarInt(stageIndex);
    output.writeVarInt(key.length);
    output.writeBytes(key);
    output.writeBoolean(timerDomain != null);
    if (timerDomain != null) {
      output.writeString(timerDomain.name());
    }
    output.writeVarLong(version);
    output.writeLong(timestamp);
    output.writeLong(jobTimeMillis);
    output.writeVarInt(elements.length);
    output.writeBytes(elements);
  }
}
