package io.keyflow.api.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A header of a record. Its array must not be modified. */
@SuppressWarnings("ArrayRecordComponent") // equals and hashCode use the array's content.
public record RecordHeader(String name, byte @Nullable [] value) {
  /** Not compact, because the class file would then lack the annotation of {@code value}. */
  public RecordHeader(String name, byte @Nullable [] value) {
    this.name = requireNonNull(name, "name must not be null");
    this.value = value;
  }

  /** Returns a header whose value is {@code text} in UTF-8. */
  public static RecordHeader of(String name, String text) {
    return new RecordHeader(name, text.getBytes(UTF_8));
  }

  /**
   * Returns the value as text.
   *
   * @throws DecodeException if it is not UTF-8
   */
  public @Nullable String decodeText() {
    return value == null ? null : new ByteReader(value).readUtf8(value.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordHeader header
        && name.equals(header.name)
        && Arrays.equals(value, header.value);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Arrays.hashCode(value);
  }

  @Override
  public String toString() {
    return name + "=" + (value == null ? null : new String(value, UTF_8));
  }
}
