package io.keyflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;

/** Runs a codec on whole arrays and strings. */
public final class CodecFixtures {
  private CodecFixtures() {}

  public static <T> byte[] encode(Codec<T> codec, T value) {
    var output = new ByteWriter(0);
    codec.encode(value, output);
    return output.toByteArray();
  }

  public static <T> T decode(Codec<T> codec, byte[] bytes) {
    var input = new ByteReader(bytes);
    T value = codec.decode(input);
    assertThat(input.getRemaining()).as("unread byte count").isZero();
    return value;
  }

  public static <T> T parseJson(Codec<T> codec, String json) {
    return parseJson(codec, json.getBytes(UTF_8));
  }

  /** Surrounds {@code json} with digits, which change the result if the reader leaves its range. */
  public static <T> T parseJson(Codec<T> codec, byte[] json) {
    byte[] padded = new byte[json.length + 20];
    Arrays.fill(padded, (byte) '7');
    System.arraycopy(json, 0, padded, 10, json.length);
    return new JsonReader().readDocument(codec, padded, 10, json.length);
  }

  public static <T> String renderJson(Codec<T> codec, T value) {
    var output = new ByteWriter(0);
    codec.writeJson(value, new JsonWriter(output));
    return new String(output.toByteArray(), UTF_8);
  }

  /** Parses, encodes, decodes and renders {@code json}. */
  public static <T> String roundTripJson(Codec<T> codec, String json) {
    return renderJson(codec, decode(codec, encode(codec, parseJson(codec, json))));
  }
}
