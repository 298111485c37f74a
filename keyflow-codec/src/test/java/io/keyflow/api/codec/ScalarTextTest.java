package io.keyflow.api.codec;

import static io.keyflow.api.codec.CodecFixtures.renderJson;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the text of instants and doubles with that of the JDK. */
class ScalarTextTest {
  @Test
  void formatsAndParsesInstantsLikeTheJdk() {
    var random = new SplittableRandom(1);
    List<ChronoUnit> units =
        List.of(
            ChronoUnit.NANOS,
            ChronoUnit.MICROS,
            ChronoUnit.MILLIS,
            ChronoUnit.SECONDS,
            ChronoUnit.MINUTES);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      Instant instant =
          Instant.ofEpochSecond(
                  random.nextLong(-70_000_000_000L, 260_000_000_000L), random.nextInt())
              .truncatedTo(units.get(iteration % units.size()));
      var mutated = new StringBuilder(instant.toString());
      int index = random.nextInt(mutated.length());
      mutated.replace(
          index, index + random.nextInt(3), "0123569.:-TZz ".split("", -1)[random.nextInt(15)]);

      assertThat(InstantText.formatInstant(instant)).isEqualTo(instant.toString());
      assertThat(InstantText.parseInstant(instant.toString())).isEqualTo(instant);
      compareParsers(mutated.toString());
    }
    Stream.of(
            "",
            "2027-01-08T24:00:00Z",
            "2027-02-29T00:00:00Z",
            "2027-01-08T00:00:00.Z",
            "2027-01-08T00:00:00+01:00")
        .forEach(ScalarTextTest::compareParsers);
  }

  private static void compareParsers(String text) {
    // Of the further forms that it reads, one mutation can produce only these two.
    String strictText =
        text.replaceFirst("(-\\d\\d) (\\d\\d:)", "$1T$2").replaceFirst("(\\d) Z$", "$1Z");
    assertThat(describeResult(InstantText::parseInstant, text))
        .as(text)
        .isEqualTo(describeResult(Instant::parse, strictText));
  }

  private static String describeResult(Function<String, Instant> parser, String text) {
    try {
      return parser.apply(text).toString();
    } catch (DateTimeParseException e) {
      return "error at index " + e.getErrorIndex();
    }
  }

  @Test
  void rendersDoublesLikeTheJdk() {
    var random = new SplittableRandom(1);
    Stream.of(
            DoubleStream.of(0, -0.0, Double.MAX_VALUE, 2e23),
            IntStream.range(-1074, 1024).mapToDouble(exponent -> Math.scalb(1.0, exponent)),
            IntStream.range(-323, 309).mapToDouble(exponent -> Double.parseDouble("1e" + exponent)),
            random.ints(20_000).mapToDouble(value -> value / 1e4),
            random
                .longs(100_000)
                .mapToDouble(
                    bits ->
                        (double) (bits >> random.nextInt(8, 64)) / Math.pow(10, (int) bits & 15))
                .flatMap(value -> DoubleStream.of(Math.nextDown(value), value, Math.nextUp(value))),
            DoubleStream.of(0.00099999, 0.00100001, 9_999_999.99999999, -9_999_999),
            random.longs(20_000).mapToDouble(Double::longBitsToDouble))
        .flatMapToDouble(values -> values.filter(Double::isFinite))
        .forEach(
            value ->
                assertThat(renderJson(Codecs.DOUBLE, value)).isEqualTo(Double.toString(value)));
  }
}
