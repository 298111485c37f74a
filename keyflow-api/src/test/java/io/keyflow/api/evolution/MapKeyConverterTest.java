package io.keyflow.api.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.CodecFixtures;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.RenamedFrom;
import io.keyflow.api.evolution.StateSchema.Conversion;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A map key has one stored form in all jobs, and different keys have different ones. */
class MapKeyConverterTest {
  record First(String site, List<Float> weights) {}

  record Second(@Nullable Long dock, List<Double> weights, @RenamedFrom("site") String facility) {}

  record Third(@Nullable Long dock, List<Double> weights, @Nullable String facility) {}

  private static final Conversion TO_SECOND = createConversion(First.class, Second.class);
  private static final MapKeyConverter SECOND = new MapKeyConverter(List.of(TO_SECOND));
  private static final MapKeyConverter THIRD =
      new MapKeyConverter(List.of(TO_SECOND, createConversion(Second.class, Third.class)));

  @Test
  void findsTheEntriesOfEveryEarlierJob() {
    assertThat(THIRD.toStoredKey(encodeKey(new Third(null, List.of(0.1), "A"))))
        .isEqualTo(SECOND.toStoredKey(encodeKey(new Second(null, List.of(0.1), "A"))))
        .isEqualTo(encodeKey(new First("A", List.of(0.1f))));
    assertThat(THIRD.toStoredKey(encodeKey(new Third(4L, List.of(), "A"))))
        .isEqualTo(SECOND.toStoredKey(encodeKey(new Second(4L, List.of(), "A"))));
  }

  @Test
  void keepsKeysDistinctThatAnEarlierTypeCannotRepresent() {
    List<byte[]> keys =
        Stream.of(
                new Third(null, List.of(), ""),
                new Third(null, List.of(), null),
                new Third(0L, List.of(), ""),
                new Third(null, List.of(0.1), ""),
                new Third(null, List.of(0.1000000001), ""))
            .map(MapKeyConverterTest::encodeKey)
            .toList();

    assertThat(keys.stream().map(THIRD::toStoredKey).map(HexFormat.of()::formatHex))
        .containsExactly(
            "0000",
            "000002000000",
            "00000101000000",
            "0001cdcccc3d",
            "0000010001198d079a9999b93f00");
    keys.forEach(key -> assertThat(THIRD.toCurrentKey(THIRD.toStoredKey(key))).isEqualTo(key));
  }

  private static Conversion createConversion(Class<?> from, Class<?> to) {
    return new Conversion(Codecs.of(from).getSchema(), Codecs.of(to).getSchema());
  }

  @SuppressWarnings("unchecked")
  private static byte[] encodeKey(Record key) {
    return CodecFixtures.encode((Codec<Record>) Codecs.of(key.getClass()), key);
  }
}
