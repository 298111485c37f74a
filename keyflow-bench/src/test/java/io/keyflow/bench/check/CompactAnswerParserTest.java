package io.keyflow.bench.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.bench.Json;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactAnswerParserTest {
  private static final String ANSWER_START =
      """
      {"key":"P1","attempt":3,"version":1742,"lag_ms":0,"value":{"scan_count":2147483647,\
      "scan_checksum":900719925474099199,"latest":{"parcel_id":"P1","scan_id":7,\
      "event_time":1799370000000,"facility":"A","status":"B","lat":51.131512345678,"lon":-0.1\
      """;
  private static final String INSERTED_CHARACTERS = "0019-+.eE\"\\,:{} \n\0\177\303";

  @ParameterizedTest
  @ValueSource(strings = {"}}}", ",\"note\":\"\303\251\\n\\\\\\\"text\"}}}"})
  void acceptsOnlyWhatJacksonReadsAsTheSameAnswer(String answerEnd) {
    assertThat(checkAgainstJackson(ANSWER_START + answerEnd)).isTrue();

    var random = new Random(1);
    for (int iteration = 0; iteration < 100_000; iteration++) {
      var json = new StringBuilder(ANSWER_START + answerEnd);
      for (int editCount = 1 + random.nextInt(2); editCount > 0; editCount--) {
        int index = random.nextInt(json.length());
        int characterIndex = random.nextInt(INSERTED_CHARACTERS.length());
        json.replace(
            index,
            index + random.nextInt(3),
            INSERTED_CHARACTERS.substring(characterIndex, characterIndex + random.nextInt(2)));
      }
      checkAgainstJackson(json.toString());
    }
  }

  /** Returns whether the parser accepted {@code json}. */
  private static boolean checkAgainstJackson(String json) {
    byte[] bytes = json.getBytes(ISO_8859_1);
    LocationAnswer answer = CompactAnswerParser.tryParse(bytes);
    if (answer != null) {
      assertThat(answer).as(json).isEqualTo(Json.MAPPER.readValue(bytes, LocationAnswer.class));
    }
    return answer != null;
  }
}
