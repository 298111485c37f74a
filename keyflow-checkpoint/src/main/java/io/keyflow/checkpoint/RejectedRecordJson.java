package io.keyflow.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.SplitId;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Builds the JSON object that preserves a rejected record or a refused output record, as
 * docs/formats/rejected.md describes it.
 *
 * <p>Invariant: the object is one line of at most {@link #MAX_LINE_BYTES}.
 */
public final class RejectedRecordJson implements RecordAttributes.Visitor {
  /** Of a larger value or key, only a prefix is kept. */
  public static final int MAX_CONTENT_BYTES = 16 << 20;

  public static final int MAX_LINE_BYTES = 64 << 20;
  public static final int PREFIX_BYTES = 1024;

  private static final int MAX_CAUSE_LENGTH = 4096;
  private static final int MAX_HEADER_BYTES = 8 << 20;

  /** JSON escapes may add this much, or half the content's size, before Base64 is used instead. */
  private static final int FREE_ESCAPE_BYTES = 64 << 10;

  private final JsonWriter json = new JsonWriter(new ByteWriter());
  private int headersStart = -1;
  private boolean isTruncated;
  private boolean hasOmittedHeaders;

  public RejectedRecordJson() {
    json.beginObject();
  }

  public static RejectedRecordJson formatHeldRecord(SplitId split, HeldRecord record) {
    return new RejectedRecordJson().addHeldRecord(split, record);
  }

  public RejectedRecordJson addHeldRecord(SplitId split, HeldRecord record) {
    return addOrigin(split.getSource(), split.getSplit(), record.getOffset())
        .addCause(record.getCause())
        .addNumber("timestamp", record.getTimestampMillis())
        .addAttributes(AttributeBuffer.getAttributes(record))
        .addBytes("value", record.hasValue() ? record.getValue().toByteArray() : null);
  }

  public RejectedRecordJson addOrigin(String source, String partition, long offset) {
    return addText("source", source).addText("partition", partition).addNumber("offset", offset);
  }

  /** Adds nothing if {@code identity} is empty. Must precede {@link #addOrigin}. */
  public RejectedRecordJson addSplitIdentity(String identity) {
    return identity.isEmpty() ? this : addText("split_identity", identity);
  }

  /**
   * Notes that the record derives from a resubmission or from a held event, so that another split
   * can have taken its origin's name. Must precede {@link #addOrigin}.
   */
  public RejectedRecordJson addHistory(boolean isResubmitted, boolean wasHeld) {
    addFlag("from_replay", isResubmitted);
    addFlag("was_held", wasHeld);
    return this;
  }

  public RejectedRecordJson addCause(String cause) {
    return addText("cause", cause.substring(0, Math.min(cause.length(), MAX_CAUSE_LENGTH)));
  }

  public RejectedRecordJson addNumber(String name, long number) {
    json.writeName(name);
    json.writeLong(number);
    return this;
  }

  /** Adds text, in which an unpaired surrogate becomes '?'. */
  public RejectedRecordJson addText(String name, String text) {
    boolean isTooLong = text.length() > MAX_CONTENT_BYTES;
    isTruncated |= isTooLong;
    return addBytes(name, (isTooLong ? text.substring(0, PREFIX_BYTES) : text).getBytes(UTF_8));
  }

  /** Adds nothing if {@code content} is null. */
  public RejectedRecordJson addBytes(String name, byte @Nullable [] content) {
    return addBytes(name, content, 0, content == null ? 0 : content.length);
  }

  /** Adds content as {@code name} if it is UTF-8 text, and otherwise as {@code name_base64}. */
  public RejectedRecordJson addBytes(String name, byte @Nullable [] array, int offset, int length) {
    if (array == null) {
      return this;
    }
    if (length > MAX_CONTENT_BYTES) {
      return markTruncated().addBytes(name, array, offset, PREFIX_BYTES);
    }
    String text = decodeText(array, offset, length);
    json.writeName(text == null ? name + "_base64" : name);
    json.writeString(
        text == null
            ? Base64.getEncoder().encodeToString(Arrays.copyOfRange(array, offset, offset + length))
            : text);
    return this;
  }

  /** Adds content as {@code name_base64}. */
  public RejectedRecordJson addBinary(String name, byte[] content) {
    if (content.length > MAX_CONTENT_BYTES) {
      return markTruncated();
    }
    json.writeName(name + "_base64");
    json.writeString(Base64.getEncoder().encodeToString(content));
    return this;
  }

  public RejectedRecordJson addAttributes(RecordAttributes attributes) {
    attributes.visitAttributes(this);
    if (headersStart >= 0) {
      json.endArray();
    }
    return this;
  }

  /** Declares that the content is incomplete, so that the record is never resubmitted. */
  public RejectedRecordJson markTruncated() {
    isTruncated = true;
    return this;
  }

  public ByteWriter finishJson() {
    addFlag("truncated", isTruncated);
    addFlag("headers_truncated", hasOmittedHeaders);
    json.endObject();
    return json.getOutput();
  }

  @Override
  public void onKey(byte[] array, int offset, int length) {
    addBytes("key", array, offset, length);
  }

  @Override
  public void onHeader(
      byte[] nameArray,
      int nameOffset,
      int nameLength,
      byte @Nullable [] valueArray,
      int valueOffset,
      int valueLength) {
    if (headersStart < 0) {
      json.writeName("headers");
      json.beginArray();
      headersStart = json.getOutput().getPosition();
    }
    long headerBytes =
        (long) json.getOutput().getPosition() - headersStart + nameLength + valueLength;
    hasOmittedHeaders |= headerBytes > MAX_HEADER_BYTES;
    if (!hasOmittedHeaders) {
      json.beginElement();
      json.beginObject();
      addBytes("name", nameArray, nameOffset, nameLength);
      addBytes("value", valueArray, valueOffset, valueLength);
      json.endObject();
    }
  }

  void addFlag(String name, boolean isSet) {
    if (isSet) {
      json.writeName(name);
      json.writeBoolean(true);
    }
  }

  private static @Nullable String decodeText(byte[] array, int offset, int length) {
    long escapeBytes = 0;
    for (int index = offset; index < offset + length; index++) {
      escapeBytes +=
          switch (array[index]) {
            case '"', '\\', '\n', '\r', '\t' -> 1;
            default -> array[index] >= 0 && array[index] < ' ' ? 5 : 0;
          };
    }
    if (escapeBytes > Math.max(FREE_ESCAPE_BYTES, length / 2)) {
      return null;
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(array, offset, length)).toString();
    } catch (CharacterCodingException _) {
      return null;
    }
  }
}
