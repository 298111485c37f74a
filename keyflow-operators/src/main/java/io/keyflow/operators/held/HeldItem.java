package io.keyflow.operators.held;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StoredValues;
import io.keyflow.api.evolution.ValueConverter;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.FunctionContext;
import io.keyflow.operators.record.RecordOrigin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event or a timer that waits for its key. See docs/formats/state.md for the stored forms. */
public sealed interface HeldItem {
  long timestamp();

  /** Appends what distinguishes the item from others of its key, equally in every attempt. */
  void writeIdentity(ByteWriter output);

  /** A timer that has become due. */
  record Timer(TimeDomain domain, long timestamp) implements HeldItem {
    @Override
    public void writeIdentity(ByteWriter output) {
      output.writeByte(FunctionContext.getDomainId(domain));
      output.writeLong(timestamp);
    }

    static Timer readFrom(ByteReader input) {
      return new Timer(FunctionContext.getDomain(input.readByte()), input.readLong());
    }
  }

  /**
   * The times that the stage had when an event arrived. Timers were due up to {@code
   * processingTime}.
   */
  record Clocks(long watermark, long sourceTime, long processingTime) {
    long getTime(TimeDomain domain) {
      return domain == TimeDomain.EVENT_TIME ? watermark : processingTime;
    }
  }

  /**
   * An event with all that is needed to apply it later as it would have been applied on arrival.
   *
   * @param inputNames see {@link InputMatcher#getInputNames}; empty before release 0.2.1
   * @param sourceTimestamp the job time of its arrival, if it {@link #hasJobTime}
   * @param origin null if the event derives from a timer
   * @param schema the stored form of the payload's schema
   * @param readUpToMillis the wall-clock time up to which a {@code mapAsync} stage had all its
   *     input at the event's arrival (Q3); 0 in another stage, and before the input's first
   *     confirmed time
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Event(
      Clocks clocks,
      int inputIndex,
      List<String> inputNames,
      long timestamp,
      long sourceTimestamp,
      @Nullable RecordOrigin origin,
      long sourceOffset,
      byte[] schema,
      byte[] payload,
      long readUpToMillis)
      implements HeldItem {
    /** Precedes {@link #readUpToMillis}, and is no input index. */
    private static final byte INPUT_TIME_TAG = -1;

    /** Returns this event with the times up to which all input precedes it. */
    Event withInputTimes(long newReadUpToMillis, long dueMillis) {
      return new Event(
          new Clocks(clocks.watermark, clocks.sourceTime, dueMillis),
          inputIndex,
          inputNames,
          timestamp,
          sourceTimestamp,
          origin,
          sourceOffset,
          schema,
          payload,
          newReadUpToMillis);
    }

    @Override
    public void writeIdentity(ByteWriter output) {
      output.writeByte(inputIndex);
      output.writeBoolean(origin != null);
      if (origin != null) {
        output.writeString(origin.source());
        output.writeString(origin.partition());
      }
      output.writeLong(sourceOffset);
      output.writeVarInt(payload.length);
      output.writeBytes(payload);
    }

    /** A fallback of release 0.2.1 stored checkpoint IDs instead, after this prefix. */
    boolean hasJobTime() {
      return sourceTimestamp >>> 48 != 0x8001;
    }

    byte[] toBytes() {
      var output = new ByteWriter(payload.length + schema.length + 128);
      if (readUpToMillis != 0) {
        output.writeByte(INPUT_TIME_TAG);
        output.writeLong(readUpToMillis);
      }
      writeIdentity(output);
      output.writeLong(timestamp);
      output.writeLong(sourceTimestamp);
      output.writeLong(clocks.watermark);
      output.writeLong(clocks.sourceTime);
      output.writeLong(clocks.processingTime);
      output.writeBytes(schema);
      inputNames.forEach(output::writeString);
      return output.toByteArray();
    }

    /** Parses {@link #toBytes}, much faster if the schema is one of {@code expectedSchemas}. */
    public static Event fromBytes(byte[] bytes, List<byte[]> expectedSchemas) {
      var input = new ByteReader(bytes);
      long readUpToMillis = 0;
      if (bytes.length > 0 && bytes[0] == INPUT_TIME_TAG) {
        input.skipBytes(1);
        readUpToMillis = input.readLong();
      }
      int inputIndex = input.readByte();
      RecordOrigin origin =
          input.readBoolean() ? new RecordOrigin(input.readString(), input.readString()) : null;
      long sourceOffset = input.readLong();
      byte[] payload = input.readBytes(input.readVarInt());
      long timestamp = input.readLong();
      long sourceTimestamp = input.readLong();
      var clocks = new Clocks(input.readLong(), input.readLong(), input.readLong());
      byte[] schema = readSchema(bytes, input.getPosition(), expectedSchemas);
      input.skipBytes(schema.length);
      List<String> inputNames = new ArrayList<>();
      while (input.hasRemaining()) {
        inputNames.add(input.readString());
      }
      return new Event(
          clocks,
          inputIndex,
          inputNames,
          timestamp,
          sourceTimestamp,
          origin,
          sourceOffset,
          schema,
          payload,
          readUpToMillis);
    }

    /** A schema has no length of its own, and none is a prefix of another. */
    private static byte[] readSchema(byte[] bytes, int start, List<byte[]> expectedSchemas) {
      for (byte[] schema : expectedSchemas) {
        int end = Math.min(bytes.length, start + schema.length);
        if (Arrays.equals(bytes, start, end, schema, 0, schema.length)) {
          return schema;
        }
      }
      return JobSchema.encodeSchema(
          JobSchema.decodeSchema(Arrays.copyOfRange(bytes, start, bytes.length)));
    }

    /**
     * Returns the payload in the binary form of {@code currentSchema}.
     *
     * @throws io.keyflow.api.evolution.IncompatibleSchemaException if it cannot be converted
     */
    byte[] convertPayload(byte[] currentSchema) {
      if (Arrays.equals(schema, currentSchema)) {
        return payload;
      }
      var output = new ByteWriter();
      ValueConverter.createForEvent(
              "the held event", parseSchema(), JobSchema.decodeSchema(currentSchema))
          .convert(new ByteReader(payload), output);
      return output.toByteArray();
    }

    <I> byte[] renderJson(Codec<I> codec, byte[] currentSchema) {
      var output = new ByteWriter();
      codec.writeJson(
          codec.decode(new ByteReader(convertPayload(currentSchema))), new JsonWriter(output));
      return output.toByteArray();
    }

    /** Renders the payload by its stored schema, without the job's code. */
    byte[] renderStoredJson() {
      var output = new ByteWriter();
      StoredValues.renderJson(parseSchema(), new ByteReader(payload), new JsonWriter(output));
      return output.toByteArray();
    }

    private Schema parseSchema() {
      return JobSchema.decodeSchema(schema);
    }
  }
}
