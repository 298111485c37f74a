package io.keyflow.api.codec;

import static io.keyflow.api.codec.CodecFixtures.ALL_TYPES_JSON;
import static io.keyflow.api.codec.CodecFixtures.decode;
import static io.keyflow.api.codec.CodecFixtures.encode;
import static io.keyflow.api.codec.CodecFixtures.parseJson;
import static io.keyflow.api.codec.CodecFixtures.renderJson;
import static io.keyflow.api.codec.CodecFixtures.roundTripJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.CodecFixtures.AllTypes;
import io.keyflow.api.codec.CodecFixtures.Point;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodecTest {
  record Optionals(@Nullable Long count, Optional<String> label, Omittable<String> note) {}

  record Empty() {}

  record Names(
      @JsonName("") int empty,
      @JsonName("é\"") int escaped,
      int aVeryLongNameThatDiffersOnly1AfterItsFirstWords,
      int aVeryLongNameThatDiffersOnly2AfterItsFirstWords) {}

  /** Has too many fields for a generated JSON decoder, and for one bit set. */
  record Wide(
      int f0,
      int f1,
      int f2,
      int f3,
      int f4,
      int f5,
      int f6,
      int f7,
      int f8,
      int f9,
      int f10,
      int f11,
      int f12,
      int f13,
      int f14,
      int f15,
      int f16,
      int f17,
      int f18,
      int f19,
      int f20,
      int f21,
      int f22,
      int f23,
      int f24,
      int f25,
      int f26,
      int f27,
      int f28,
      int f29,
      int f30,
      int f31,
      int f32,
      long f33,
      Omittable<String> note,
      @Nullable Point point) {
    Wide {
      if (f0 < 0) {
        throw new IllegalArgumentException("f0 must not be negative");
      }
    }
  }

  record Tree(List<Tree> children) {}

  record Unsupported(Map<Double, String> names) {}

  private static final List<String> WIDE_MEMBERS =
      IntStream.range(0, 34).mapToObj(index -> "\"f" + index + "\":" + index).toList();

  @Test
  void reportsCheckedExceptionOfConstructorAsInvalidInput() {
    record Link(String uri) {
      @SuppressWarnings("UnusedMethod") // The codec calls it.
      Link {
        throwUndeclared(new URISyntaxException(uri, "No scheme"));
      }
    }

    assertThatThrownBy(() -> parseJson(Codecs.of(Link.class), "{\"uri\":\"x\"}"))
        .isInstanceOf(DecodeException.class)
        .hasMessage("Invalid Link: No scheme: x");
  }

  /** Throws a checked exception without declaring it, as Kotlin and Lombok code can. */
  @SuppressWarnings("unchecked")
  private static <E extends Exception> void throwUndeclared(Exception exception) throws E {
    throw (E) exception;
  }

  @Test
  void roundTripsEverySupportedType() {
    AllTypes value = parseJson(Codecs.of(AllTypes.class), ALL_TYPES_JSON);

    assertThat(value.points()).containsExactly(new Point(1, 2), new Point(3, 4));
    assertThat(roundTripJson(Codecs.of(AllTypes.class), ALL_TYPES_JSON)).isEqualTo(ALL_TYPES_JSON);
  }

  @Test
  void rejectsEveryTruncatedEncoding() {
    Codec<AllTypes> codec = Codecs.of(AllTypes.class);
    byte[] bytes = encode(codec, parseJson(codec, ALL_TYPES_JSON));
    for (int length = 0; length < bytes.length; length++) {
      ByteReader input = new ByteReader().wrap(bytes, 0, length);
      assertThatThrownBy(() -> codec.decode(input)).isInstanceOf(DecodeException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{\"note\":null}",
        "{\"note\":\"\"}",
        "{\"count\":0,\"label\":\"a\",\"note\":\"b\"}"
      })
  void distinguishesAbsentNullAndEmptyFields(String json) {
    assertThat(roundTripJson(Codecs.of(Optionals.class), json)).isEqualTo(json);
  }

  @Test
  void readsNullAsEmptyForNullableAndOptionalFields() {
    assertThat(parseJson(Codecs.of(Optionals.class), "{\"count\":null,\"label\":null}"))
        .isEqualTo(new Optionals(null, Optional.empty(), Omittable.absent()));
  }

  @Test
  void acceptsAnyFieldOrderWhitespaceAndUnknownFields() {
    String json =
        "\uFEFF { \"z\":{\"x\":[1,\"]}\",{}]} ,\"y\" : 2.0e1,\r\n\"w\":null,\"\\u0078\":1}\r\n";

    assertThat(parseJson(Codecs.of(Point.class), json)).isEqualTo(new Point(1, 20));
    assertThat(roundTripJson(Codecs.of(Empty.class), json)).isEqualTo("{}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"x":1}                  | Required field 'y' is missing
          {"x":1,"y":2,"x":3}      | Field 'x': The field appears more than once
          {"x":null,"y":2}         | Field 'x': Expected a number at byte 5, found "null
          {"x":"1","y":2}          | Field 'x': Expected a number at byte 5
          {"x":1.5,"y":2}          | Field 'x': Expected a 64-bit integer, found 1.5
          {"x":1e999999999,"y":2}  | Field 'x': Expected a 64-bit integer
          {"x":1e-999999999,"y":2} | Field 'x': Expected a 64-bit integer
          {"x":18446744073709551617,"y":2} | Field 'x': Expected a 64-bit integer
          {"x":2147483648,"y":2}   | Field 'x': Expected a 32-bit integer, found 2147483648
          {"x":01,"y":2}           | Expected ',' or '}' at byte 6
          {"x":1,"y":2,}           | Expected a string at byte 13
          {"x":1,"y":2} {}         | Expected the end of the record at byte 14
          {"x":1,"y":2             | found the end of the record
          {"x":13,"y":2}           | Invalid Point: x must not be 13
          null                     | Expected an object at byte 0
          """)
  void namesCauseOfInvalidJson(String json, String expectedMessage) {
    assertThatThrownBy(() -> parseJson(Codecs.of(Point.class), json))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void matchesUnusualNamesInAnyOrder() {
    Codec<Names> codec = Codecs.of(Names.class);
    var expected = new Names(1, 2, 3, 4);
    List<String> members =
        Arrays.asList(renderJson(codec, expected).replaceAll("[{}]", "").split(",", -1));
    var random = new SplittableRandom(1);

    for (int iteration = 0; iteration < 200; iteration++) {
      Collections.shuffle(members, random);
      assertThat(parseJson(codec, joinMembers(members))).isEqualTo(expected);
    }
  }

  @Test
  void namesEachMissingOrDuplicateFieldOfWideRecord() {
    Codec<Wide> codec = Codecs.of(Wide.class);
    List<String> members = WIDE_MEMBERS;
    assertThat(roundTripJson(codec, joinMembers(members))).isEqualTo(joinMembers(members));

    for (int index = 0; index < members.size(); index++) {
      var changed = new ArrayList<>(members);
      String member = changed.remove(index);
      assertThatThrownBy(() -> parseJson(codec, joinMembers(changed)))
          .hasMessage("Required field 'f%d' is missing", index);
      changed.addAll(List.of(member, member));
      assertThatThrownBy(() -> parseJson(codec, joinMembers(changed)))
          .hasMessage("Field 'f%d': The field appears more than once", index);
    }
  }

  @Test
  void readsWideRecordInAnyOrderAndRunsItsConstructor() {
    Codec<Wide> codec = Codecs.of(Wide.class);
    var members = new ArrayList<>(WIDE_MEMBERS);
    members.addAll(List.of("\"note\":null", "\"point\":{\"x\":1,\"y\":2}"));
    String expected = joinMembers(members);
    members.add(" \"unknown\" : [] ");
    Collections.shuffle(members, new SplittableRandom(1));

    assertThat(roundTripJson(codec, joinMembers(members))).isEqualTo(expected);
    assertThatThrownBy(() -> parseJson(codec, expected.replace("\"f0\":0", "\"f0\":-1")))
        .isInstanceOf(DecodeException.class)
        .hasMessage("Invalid Wide: f0 must not be negative");
  }

  private static String joinMembers(List<String> members) {
    return "{" + String.join(",", members) + "}";
  }

  @Test
  void rejectsEveryTruncatedDocumentAfterReadingTheWholeOne() {
    Codec<AllTypes> codec = Codecs.of(AllTypes.class);
    byte[] json = ALL_TYPES_JSON.getBytes(UTF_8);
    var reader = new JsonReader();

    for (int length : IntStream.range(0, json.length).toArray()) {
      assertThat(reader.readDocument(codec, json, 0, json.length))
          .isEqualTo(parseJson(codec, json));
      assertThatThrownBy(() -> reader.readDocument(codec, json, 0, length))
          .isInstanceOf(DecodeException.class);
      assertThatThrownBy(() -> parseJson(codec, Arrays.copyOf(json, length)))
          .isInstanceOf(DecodeException.class);
    }
  }

  @Test
  void rejectsZeroByteAfterDocument() {
    assertThatThrownBy(() -> parseJson(Codecs.LONG, "1\0"))
        .hasMessageContaining("Expected the end of the record at byte 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\x", "\\u12", "\\u+123", "\\u12g4", "\\é"})
  void namesInvalidEscapeSequence(String sequence) {
    assertThatThrownBy(() -> parseJson(Codecs.STRING, "\"" + sequence + "\""))
        .hasMessage(
            "The string has the invalid escape sequence " + JsonWriter.quoteString(sequence));
  }

  @Test
  void rejectsExcessiveNestingInUnknownField() {
    assertThatThrownBy(() -> parseJson(Codecs.of(Empty.class), "{\"z\":" + "[".repeat(100_000)))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("nesting depth");
  }

  @ParameterizedTest
  @ValueSource(strings = {"22c32222", "22c08022", "22eda08022", "22ff22", "225c6eff22"})
  void rejectsMalformedUtf8(String hex) {
    assertThatThrownBy(() -> parseJson(Codecs.STRING, HexFormat.of().parseHex(hex)))
        .hasMessageContaining("not valid UTF-8");
  }

  @Test
  void roundTripsArbitraryStrings() {
    var random = new SplittableRandom(1);
    String alphabet = "ab \"\\/\n\0\u007f\u0080é中\uFFFD\uD83D\uDCE6";
    for (int iteration = 0; iteration < 20_000; iteration++) {
      var text = new StringBuilder("x".repeat(random.nextInt(70)));
      random
          .ints(random.nextInt(6), 0, alphabet.length())
          .forEach(index -> text.insert(random.nextInt(text.length() + 1), alphabet.charAt(index)));
      String expected = text.toString();

      assertThat(decode(Codecs.STRING, encode(Codecs.STRING, expected))).isEqualTo(expected);
      assertThat(parseJson(Codecs.STRING, renderJson(Codecs.STRING, expected))).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-0",
        "-0.0",
        "0.00",
        "51",
        "51.10",
        "-0.0001",
        "-114.0106",
        "99999999999999999",
        "-9.9999999999999999",
        "0.30000000000000004",
        "51.131500000000000000001",
        "1E+400",
        "1.0e-5"
      })
  void keepsTextOfNumbers(String text) {
    assertThat(roundTripJson(Codecs.of(JsonNumber.class), text)).isEqualTo(text);
    assertThat(JsonNumber.parse(text)).hasToString(text);
    assertThat(JsonNumber.parse(text).toDouble()).isEqualTo(Double.valueOf(text));
  }

  @Test
  void namesNullComponent() {
    assertThatThrownBy(() -> encode(Codecs.of(Optionals.class), new Optionals(null, null, null)))
        .hasMessageContaining("Optionals.label is null");
  }

  @Test
  void namesUnsupportedComponent() {
    assertThatThrownBy(() -> Codecs.of(Unsupported.class))
        .hasMessageContaining("Unsupported.names: No codec for java.util.Map");
    assertThatThrownBy(() -> Codecs.of(Tree.class)).hasMessageContaining("Recursive record");
  }
}
