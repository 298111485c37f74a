package io.keyflow.api.evolution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.SortedMapStateDescriptor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"UnusedVariable", "ArrayRecordComponent"})
class SortKeyFormatTest {
  enum Priority {
    LOW,
    HIGH
  }

  record Slot(Priority priority, Optional<Integer> dock, String parcelId) {}

  record AllTypes(
      boolean flag,
      long count,
      double weight,
      BigDecimal price,
      String name,
      byte[] bytes,
      UUID id,
      Instant time,
      LocalDate date) {}

  record Tagged(List<String> tags) {}

  @Test
  void ordersNumbers() {
    checkNaturalOrder(Boolean.class, Random::nextBoolean);
    checkNaturalOrder(Long.class, SortKeyFormatTest::drawLong, Long.MIN_VALUE, Long.MAX_VALUE);
    checkNaturalOrder(Integer.class, random -> (int) drawLong(random));
    checkNaturalOrder(Short.class, random -> (short) drawLong(random));
    checkNaturalOrder(
        Double.class,
        random -> Double.longBitsToDouble(drawLong(random)),
        0.0,
        -0.0,
        Double.NEGATIVE_INFINITY,
        Double.POSITIVE_INFINITY);
    checkNaturalOrder(Float.class, random -> Float.intBitsToFloat(random.nextInt()), 0f, -0f);
    checkNaturalOrder(
        BigInteger.class,
        random ->
            BigInteger.valueOf(drawLong(random)).multiply(BigInteger.TEN.pow(random.nextInt(70))));
    checkNaturalOrder(
        BigDecimal.class,
        random -> BigDecimal.valueOf(drawLong(random), random.nextInt(100) - 80),
        new BigDecimal("1.0"),
        new BigDecimal("1.00"),
        new BigDecimal("-0.000"));
  }

  @Test
  void ordersStringsLikeCompareTo() {
    String alphabet = "\0\1az~\u007f\u0080\u00ff\u0100\ud83d\ude00\uffff";
    checkNaturalOrder(
        String.class,
        random -> {
          var text = new StringBuilder();
          random
              .ints(random.nextInt(4), 0, alphabet.length())
              .forEach(index -> text.append(alphabet.charAt(index)));
          return text.toString();
        });
  }

  @Test
  void ordersTimesByValueAndNotByText() {
    checkNaturalOrder(
        Instant.class,
        random -> Instant.ofEpochSecond(drawLong(random) >> 10, random.nextInt(3) * 250_000_000L),
        Instant.MIN,
        Instant.MAX);
    checkNaturalOrder(Duration.class, random -> Duration.ofNanos(drawLong(random)));
    checkNaturalOrder(LocalDate.class, random -> LocalDate.ofEpochDay(drawLong(random) >> 30));
    checkNaturalOrder(LocalTime.class, random -> LocalTime.NOON.plusNanos(drawLong(random)));
    checkNaturalOrder(
        LocalDateTime.class,
        random -> LocalDate.EPOCH.atStartOfDay().plusNanos(drawLong(random)),
        LocalDateTime.MIN,
        LocalDateTime.MAX);
    checkNaturalOrder(Year.class, random -> Year.of(random.nextInt(3_000)));
    checkNaturalOrder(
        YearMonth.class, random -> YearMonth.of(0, 1).plusMonths(random.nextInt(-50, 30_000)));
  }

  @Test
  void ordersBytesAsUnsigned() {
    assertThat(
            Stream.of("", "00", "0000", "0001", "01", "7f", "80", "ff", "ff00")
                .map(hex -> encodeKey(Codecs.of(byte[].class), HexFormat.of().parseHex(hex))))
        .isSortedAccordingTo(Arrays::compareUnsigned);
  }

  @Test
  void ordersRecordsFieldByField() {
    assertThat(
            Stream.of(
                    new Slot(Priority.LOW, Optional.empty(), "z"),
                    new Slot(Priority.LOW, Optional.of(-1), "b"),
                    new Slot(Priority.LOW, Optional.of(2), "a"),
                    new Slot(Priority.LOW, Optional.of(2), "ab"),
                    new Slot(Priority.LOW, Optional.of(10), ""),
                    new Slot(Priority.HIGH, Optional.empty(), ""))
                .map(slot -> encodeKey(Codecs.of(Slot.class), slot)))
        .isSortedAccordingTo(Arrays::compareUnsigned);
  }

  @Test
  void keepsDocumentedBytes() {
    Codec<AllTypes> codec = Codecs.of(AllTypes.class);
    var key =
        new AllTypes(
            true,
            -300,
            1.0,
            new BigDecimal("-12.5"),
            "a\u00e9",
            new byte[] {0, 7},
            new UUID(1, 2),
            Instant.ofEpochSecond(256, 1),
            LocalDate.EPOCH);

    byte[] stored = encodeKey(codec, key);

    assertThat(HexFormat.of().formatHex(stored))
        .isEqualTo(
            "8101"
                + "7dfed4"
                + "883ff0000000000000"
                + "7f7efececdcaff"
                + "628000e900"
                + "0001070000"
                + "00000000000000010000000000000002"
                + "8201008101"
                + "80");
    assertThat(decodeKey(codec, stored)).usingRecursiveComparison().isEqualTo(key);
  }

  @Test
  void refusesKeyTypesWithoutOrder() {
    for (Class<?> type : List.of(Tagged.class, OffsetDateTime.class, Object.class)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new SortedMapStateDescriptor<>("queue", Codecs.of(type), Codecs.LONG))
          .withMessageContainingAll("'queue'", "has no order");
    }
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  private static <T extends Comparable<? super T>> void checkNaturalOrder(
      Class<T> type, Function<Random, T> generator, T... edgeCases) {
    Codec<T> codec = Codecs.of(type);
    var random = new Random(1);
    List<T> values =
        Stream.concat(
                Stream.generate(() -> generator.apply(random)).limit(2_000), Stream.of(edgeCases))
            .sorted()
            .toList();
    T previous = values.getFirst();
    for (T value : values) {
      byte[] stored = encodeKey(codec, value);
      assertThat(decodeKey(codec, stored)).isEqualByComparingTo(value);
      assertThat(Integer.signum(Arrays.compareUnsigned(encodeKey(codec, previous), stored)))
          .as("%s and %s", previous, value)
          .isEqualTo(Integer.signum(previous.compareTo(value)));
      previous = value;
    }
  }

  private static long drawLong(Random random) {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private static <T> byte[] encodeKey(Codec<T> codec, T value) {
    var output = new ByteWriter();
    codec.encode(value, output);
    return new SortKeyFormat("state", codec.getSchema()).toStoredKey(output.toByteArray());
  }

  private static <T> T decodeKey(Codec<T> codec, byte[] stored) {
    var format = new SortKeyFormat("state", codec.getSchema());
    return codec.decode(new ByteReader(format.toCurrentKey(stored)));
  }
}
