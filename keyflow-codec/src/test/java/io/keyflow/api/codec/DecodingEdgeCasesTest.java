package io.keyflow.api.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Year;
import java.time.YearMonth;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodingEdgeCasesTest {
  enum Service {
    EXPRESS,
    @JsonFallback
    OTHER
  }

  sealed interface Proof {}

  @SuppressWarnings("ArrayRecordComponent")
  record Photo(byte[] image) implements Proof {}

  @JsonFallback
  record Other() implements Proof {}

  record Scan(
      @Nullable Set<Proof> proofs,
      @Nullable Set<byte[]> images,
      @Nullable Set<Service> services,
      @Nullable Map<Service, Integer> fees,
      @Nullable YearMonth month,
      @Nullable Year year) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'proofs':[{'type':'Other','type':'Photo'}]}",
        "{'proofs':[{'type':'Photo','image':'YQ=='},{'image':'YQ==','type':'Photo'}]}",
        "{'images':['YQ==','Yg==','YQ==']}",
        "{'services':['A', 'A']}",
        "{'services':['OTHER','A','OTHER']}",
        "{'fees':{'A':1,'A':1}}"
      })
  void rejectsDuplicates(String json) {
    assertThatThrownBy(() -> roundTripScan(json))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("more than once");
  }

  @Test
  void mergesDifferentUnknownNames() {
    assertThat(roundTripScan("{'services':['A','EXPRESS','B','OTHER']}"))
        .isEqualTo("{'services':['OTHER','EXPRESS']}");
    assertThat(roundTripScan("{'proofs':[{'type':'A','x':{'type':1}},{'type':'B'}]}"))
        .isEqualTo("{'proofs':[{'type':'Other'}]}");
    assertThat(roundTripScan("{'fees':{'A':1,'B':1}}")).isEqualTo("{'fees':{'OTHER':1}}");
  }

  @Test
  void rejectsUnknownKeysWithDifferentValues() {
    assertThatThrownBy(() -> roundTripScan("{'fees':{'A':1,'B':2}}"))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("@JsonFallback");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027", "20270", "-20270", "999999999"})
  void readsEveryYearThatItWrites(String year) {
    String json = "{'month':'%s-01','year':'%s'}".formatted(year, year);

    assertThat(roundTripScan(json)).isEqualTo(json);
  }

  private static String roundTripScan(String json) {
    return CodecFixtures.roundTripJson(Codecs.of(Scan.class), json.replace('\'', '"'))
        .replace('"', '\'');
  }
}
