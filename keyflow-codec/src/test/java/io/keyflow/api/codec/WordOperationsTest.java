package io.keyflow.api.codec;

import static io.keyflow.api.codec.CodecFixtures.decode;
import static io.keyflow.api.codec.CodecFixtures.encode;
import static io.keyflow.api.codec.CodecFixtures.parseJson;
import static io.keyflow.api.codec.CodecFixtures.renderJson;
import static io.keyflow.api.codec.CodecFixtures.roundTripJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Compares the operations that work on eight bytes at once with bytewise references. */
class WordOperationsTest {
  private static final JsonMapper JACKSON = new JsonMapper();

  /** Returns the neighbors of every power of two and of ten, and random values of every size. */
  private static long[] createLongs() {
    var random = new SplittableRandom(1);
    LongStream powers =
        LongStream.concat(
            LongStream.range(0, Long.SIZE).map(exponent -> 1L << exponent),
            LongStream.iterate(1, power -> power * 10).limit(19));
    return LongStream.concat(powers, random.longs(300).map(bits -> bits >>> random.nextInt(64)))
        .flatMap(value -> LongStream.of(value - 1, value, value + 1))
        .flatMap(value -> LongStream.of(value, -value))
        .toArray();
  }

  @Test
  void encodesSignedVarLongsLikeUnsignedOnes() {
    for (long value : createLongs()) {
      var expected = new ByteWriter();
      expected.writeVarLong((value << 1) ^ (value >> 63));
      byte[] bytes = encode(Codecs.LONG, value);
      byte[] padded = Arrays.copyOf(bytes, 20);

      assertThat(bytes).isEqualTo(expected.toByteArray());
      assertThat(decode(Codecs.LONG, bytes)).isEqualTo(value);
      assertThat(new ByteReader(padded).readSignedVarLong()).isEqualTo(value);
      assertThatThrownBy(new ByteReader().wrap(padded, 0, bytes.length - 1)::readSignedVarLong)
          .isInstanceOf(DecodeException.class);
    }
  }

  @Test
  void parsesAndRendersIntegers() {
    for (long value : createLongs()) {
      assertThat(parseJson(Codecs.LONG, Long.toString(value))).isEqualTo(value);
      assertThat(renderJson(Codecs.LONG, value)).isEqualTo(Long.toString(value));
    }
  }

  @Test
  void parsesAndRendersDecimalsOfEveryScale() {
    for (long value : createLongs()) {
      for (int scale = 0; scale < 20; scale++) {
        BigDecimal expected = BigDecimal.valueOf(value, scale);
        String text = expected.toPlainString();

        assertThat(JsonNumber.parse(text).toBigDecimal()).isEqualTo(expected);
        assertThat(roundTripJson(Codecs.of(JsonNumber.class), text)).isEqualTo(text);
      }
    }
  }

  @Test
  void classifiesEveryByteAtEveryIndex() {
    for (int value = 0; value < 256; value++) {
      boolean isPlain = value >= ' ' && value < 0x80 && value != '"' && value != '\\';
      boolean isDigit = value >= '0' && value <= '9';
      for (int index = 0; index < Long.BYTES; index++) {
        byte[] bytes = Arrays.copyOf("90909090".getBytes(UTF_8), 2 * Long.BYTES);
        bytes[index] = (byte) value;

        assertThat(ByteScanner.findEndOfPlainText(bytes, 0)).isEqualTo(isPlain ? 8 : index);
        assertThat(DecimalDigits.countLeadingDigits(ByteScanner.getWord(bytes, 0)))
            .isEqualTo(isDigit ? 8 : index);
      }
    }
  }

  @Test
  void writesSpecialCharacterAtEveryIndexOfEveryLength() {
    // The low byte of U+0141 is the ASCII letter A.
    int[] codePoints = "a\"\\\0\u001f\u007f\u0080éŁ\u07ff\u0800\uffff📦".codePoints().toArray();
    for (int length = 0; length < 68; length++) {
      String plainText =
          new String(
              IntStream.range(0, length).map(index -> 'a' + index % 26).toArray(), 0, length);
      for (int index = 0; index <= length; index++) {
        for (int codePoint : codePoints) {
          checkString(
              new StringBuilder(plainText).insert(index, Character.toString(codePoint)).toString());
        }
      }
    }
  }

  @Test
  void readsAndWritesStringsWithSeveralEscapes() {
    String alphabet = "abcdefghijklmnop\"\\\\/\n\r\t";
    var random = new SplittableRandom(1);
    var reader = new JsonReader();
    for (int round = 0; round < 5_000; round++) {
      var text = new StringBuilder();
      random
          .ints(random.nextInt(40), 0, alphabet.length())
          .forEach(index -> text.append(alphabet.charAt(index)));
      if (round % 4 == 0) {
        text.insert(random.nextInt(text.length() + 1), List.of("\0", "é", "Ł").get(round % 3));
      }
      checkString(text.toString());

      // One reader decodes all, so each string must hide what the previous one left in its buffers.
      byte[] json = JACKSON.writeValueAsString(text + "\b\f").replace("/", "\\/").getBytes(UTF_8);
      assertThat(reader.readDocument(Codecs.STRING, json, 0, json.length)).isEqualTo(text + "\b\f");
      int truncatedLength = random.nextInt(json.length);
      assertThatThrownBy(() -> reader.readDocument(Codecs.STRING, json, 0, truncatedLength))
          .isInstanceOf(DecodeException.class);
    }
  }

  private static void checkString(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    var expected = new ByteWriter();
    if (utf8.length == text.length() && utf8.length < 64) {
      expected.writeVarInt(utf8.length << 1);
    } else {
      expected.writeVarInt((utf8.length << 1) | 1);
      expected.writeBoolean(false);
    }
    expected.writeBytes(utf8);
    var unprefixed = new ByteWriter(0);

    assertThat(unprefixed.writeUtf8(text)).isEqualTo(utf8.length);
    assertThat(unprefixed.toByteArray()).isEqualTo(utf8);
    assertThat(encode(Codecs.STRING, text)).isEqualTo(expected.toByteArray());
    assertThat(decode(Codecs.STRING, expected.toByteArray())).isEqualTo(text);
    assertThat(JACKSON.readValue(renderJson(Codecs.STRING, text), String.class)).isEqualTo(text);
    assertThat(parseJson(Codecs.STRING, JACKSON.writeValueAsString(text))).isEqualTo(text);
    for (String suffix : new String[] {"", "\"plain text"}) {
      var json = new ByteWriter(0);
      new JsonWriter(json).writeUtf8String(("\"" + text + suffix).getBytes(UTF_8), 1, utf8.length);
      assertThat(json.toByteArray()).asString(UTF_8).isEqualTo(renderJson(Codecs.STRING, text));
    }
  }

  @Test
  void rejectsMalformedUtf8Strings() {
    byte[] malformed = {'a', (byte) 0xC3, '('};

    assertThatThrownBy(() -> new JsonWriter(new ByteWriter()).writeUtf8String(malformed, 0, 3))
        .isInstanceOf(DecodeException.class);
  }
}
