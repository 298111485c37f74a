package io.keyflow.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.format.RecordDecoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the schema ID of a key or a value, and passes the payload to that schema's decoder. As in
 * the deserializers of Confluent and Apicurio, the last header of a name takes precedence over a
 * prefix. Confined to one thread.
 */
final class FramedDecoder<T> implements RecordDecoder<T>, RecordAttributes.Visitor {
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;
  private static final int GUID_HEADER_BYTES = 1 + 2 * Long.BYTES;

  private enum Header {
    CONFLUENT_ID("__%s_schema_id"),
    GLOBAL_ID("apicurio.%s.globalId"),
    CONTENT_ID("apicurio.%s.contentId"),
    CONTENT_HASH("apicurio.%s.contentHash"),
    ARTIFACT_ID("apicurio.%s.artifactId"),
    ENCODING("apicurio.%s.encoding");

    private final String pattern;

    Header(String pattern) {
      this.pattern = pattern;
    }

    String getName(boolean isKey) {
      return pattern.formatted(isKey ? "key" : "value");
    }
  }

  private static final List<Header> HEADERS = List.of(Header.values());
  private static final List<byte[]> KEY_HEADER_NAMES = encodeNames(true);
  private static final List<byte[]> VALUE_HEADER_NAMES = encodeNames(false);

  private final Function<SchemaId, RecordDecoder<T>> payloadDecoders;
  private final Map<Header, byte @Nullable []> headerValues = new EnumMap<>(Header.class);
  private boolean isKey;

  // The latest ID in a prefix, which most records repeat, and its decoder.
  private int prefixId;
  private @Nullable RecordDecoder<T> prefixDecoder;

  FramedDecoder(Function<SchemaId, RecordDecoder<T>> payloadDecoders) {
    this.payloadDecoders = payloadDecoders;
  }

  @Override
  public T decode(byte[] array, int offset, int length) {
    if (length < PREFIX_BYTES || array[offset] != 0) {
      throw new DecodeException(
          "Expected a zero byte and a schema ID, found the bytes [%s]"
              .formatted(formatStart(array, offset, length)));
    }
    int id = ByteBuffer.wrap(array).getInt(offset + 1);
    if (prefixDecoder == null || id != prefixId) {
      prefixDecoder = payloadDecoders.apply(new SchemaId.Numeric(id));
      prefixId = id;
    }
    return prefixDecoder.decode(array, offset + PREFIX_BYTES, length - PREFIX_BYTES);
  }

  @Override
  public T decodeWithHeaders(
      byte[] array, int offset, int length, RecordAttributes attributes, boolean isKey) {
    this.isKey = isKey;
    headerValues.clear();
    attributes.visitAttributes(this);
    byte[] confluentId = headerValues.get(Header.CONFLUENT_ID);
    if (confluentId != null) {
      return decodeWithConfluentId(confluentId, array, offset, length);
    }
    SchemaId apicurioId = headerValues.isEmpty() ? null : findApicurioId();
    return apicurioId == null
        ? decode(array, offset, length)
        : payloadDecoders.apply(apicurioId).decode(array, offset, length);
  }

  @Override
  public void onKey(byte[] array, int offset, int length) {}

  @Override
  public void onHeader(
      byte[] nameArray,
      int nameOffset,
      int nameLength,
      byte @Nullable [] valueArray,
      int valueOffset,
      int valueLength) {
    List<byte[]> names = isKey ? KEY_HEADER_NAMES : VALUE_HEADER_NAMES;
    for (int index = 0; index < names.size(); index++) {
      byte[] name = names.get(index);
      if (name.length == nameLength
          && Arrays.equals(name, 0, nameLength, nameArray, nameOffset, nameOffset + nameLength)) {
        headerValues.put(
            HEADERS.get(index),
            valueArray == null
                ? null
                : Arrays.copyOfRange(valueArray, valueOffset, valueOffset + valueLength));
      }
    }
  }

  /** The message indexes of Protocol Buffers follow the ID, in a header as in a prefix. */
  private T decodeWithConfluentId(byte[] header, byte[] array, int offset, int length) {
    ByteBuffer input = ByteBuffer.wrap(header);
    int version = input.hasRemaining() ? input.get() : -1;
    SchemaId id;
    if (version == 0 && header.length >= PREFIX_BYTES) {
      id = new SchemaId.Numeric(input.getInt());
    } else if (version == 1 && header.length >= GUID_HEADER_BYTES) {
      id = new SchemaId.Guid(new UUID(input.getLong(), input.getLong()));
    } else {
      throw createHeaderError(
          Header.CONFLUENT_ID, header, "the byte 0 and a 32-bit ID, or the byte 1 and a GUID");
    }
    RecordDecoder<T> decoder = payloadDecoders.apply(id);
    if (!input.hasRemaining()) {
      return decoder.decode(array, offset, length);
    }
    byte[] payload =
        ByteBuffer.allocate(input.remaining() + length)
            .put(input)
            .put(array, offset, length)
            .array();
    return decoder.decode(payload, 0, payload.length);
  }

  private @Nullable SchemaId findApicurioId() {
    byte[] encoding = headerValues.get(Header.ENCODING);
    if (encoding != null && !new String(encoding, UTF_8).equals("BINARY")) {
      throw createHeaderError(Header.ENCODING, encoding, "the text BINARY");
    }
    for (Header header : List.of(Header.GLOBAL_ID, Header.CONTENT_ID)) {
      byte[] id = headerValues.get(header);
      if (id != null && id.length != Long.BYTES) {
        throw createHeaderError(header, id, "a 64-bit ID");
      } else if (id != null) {
        return new SchemaId.Apicurio(header == Header.GLOBAL_ID, ByteBuffer.wrap(id).getLong());
      }
    }
    for (Header header : List.of(Header.CONTENT_HASH, Header.ARTIFACT_ID)) {
      if (headerValues.get(header) != null) {
        throw new DecodeException(
            "The header %s names the record's schema, expected %s or %s"
                .formatted(
                    header.getName(isKey),
                    Header.GLOBAL_ID.getName(isKey),
                    Header.CONTENT_ID.getName(isKey)));
      }
    }
    return null;
  }

  private DecodeException createHeaderError(Header header, byte[] value, String expected) {
    return new DecodeException(
        "The header %s has %d bytes and starts with [%s], expected %s"
            .formatted(
                header.getName(isKey),
                value.length,
                formatStart(value, 0, value.length),
                expected));
  }

  private static String formatStart(byte[] array, int offset, int length) {
    return HexFormat.ofDelimiter(" ")
        .formatHex(array, offset, offset + Math.min(length, PREFIX_BYTES));
  }

  private static List<byte[]> encodeNames(boolean isKey) {
    return HEADERS.stream().map(header -> header.getName(isKey).getBytes(UTF_8)).toList();
  }
}
