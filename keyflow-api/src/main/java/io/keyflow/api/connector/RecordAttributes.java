package io.keyflow.api.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.format.RecordHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key and the headers of the record that a reader is delivering, valid only during that call. A
 * reader can reuse one instance and parse the attributes only when they are requested.
 */
@FunctionalInterface
public interface RecordAttributes {
  /** A record without a key and without headers. */
  RecordAttributes NONE = _ -> {};

  /** Returns the attributes of a record that is already in memory. */
  static RecordAttributes of(byte @Nullable [] key, List<RecordHeader> headers) {
    return visitor -> {
      if (key != null) {
        visitor.onKey(key, 0, key.length);
      }
      for (RecordHeader header : headers) {
        byte[] name = header.name().getBytes(UTF_8);
        byte[] value = header.value();
        visitor.onHeader(name, 0, name.length, value, 0, value == null ? 0 : value.length);
      }
    };
  }

  /** Passes the key, unless it is null, and then each header in order. */
  void visitAttributes(Visitor visitor);

  /** Receives ranges of arrays that are valid only during the call. */
  interface Visitor {
    void onKey(byte[] array, int offset, int length);

    /**
     * Receives a header's UTF-8 name and its value. {@code valueArray} is null for a null value.
     */
    void onHeader(
        byte[] nameArray,
        int nameOffset,
        int nameLength,
        byte @Nullable [] valueArray,
        int valueOffset,
        int valueLength);
  }
}
