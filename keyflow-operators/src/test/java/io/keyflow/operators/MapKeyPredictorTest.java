package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.time.TimeDomain;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MapKeyPredictorTest {
  private record Position(double latitude, boolean isExact, TimeDomain domain) {}

  private record Visit(
      String note, long time, Position position, String page, List<String> tags, String user) {}

  private static final Codec<Visit> CODEC = Codecs.of(Visit.class);

  @ParameterizedTest
  @ValueSource(strings = {"", "ascii", "é中📦", "\ud83d"})
  void predictsTheObservedFieldAfterFieldsOfOtherLengths(String text) {
    var predictor = new MapKeyPredictor(CODEC.getSchema(), 0);
    observeMapKey(predictor, encodeVisit("note", 1, "home"), "home");

    assertThat(predictMapKey(predictor, encodeVisit(text, Long.MIN_VALUE, text + "2")))
        .isEqualTo(text + "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"computed", "user"})
  void predictsNothingAfterAKeyThatIsNoLeadingScalarField(String mapKey) {
    var predictor = new MapKeyPredictor(CODEC.getSchema(), 0);
    byte[] event = encodeVisit("note", 1, "home");
    observeMapKey(predictor, event, "home");
    observeMapKey(predictor, event, mapKey);

    assertThat(predictMapKey(predictor, event)).isNull();
  }

  @Test
  void predictsNothingForAnEventThatContradictsItsSchema() {
    var predictor = new MapKeyPredictor(CODEC.getSchema(), 0);
    observeMapKey(predictor, new byte[] {100}, "home");
    observeMapKey(predictor, encodeVisit("note", 1, "home"), "home");

    assertThat(predictMapKey(predictor, new byte[] {100})).isNull();
  }

  private static byte[] encodeVisit(String note, long time, String page) {
    var output = new ByteWriter();
    CODEC.encode(
        new Visit(
            note,
            time,
            new Position(-1.5, true, TimeDomain.EVENT_TIME),
            page,
            List.of("tag"),
            "user"),
        output);
    return output.toByteArray();
  }

  private static void observeMapKey(MapKeyPredictor predictor, byte[] event, String mapKey) {
    var output = new ByteWriter();
    Codecs.STRING.encode(mapKey, output);
    predictor.observeMapKey(event, 0, event.length, output.toByteArray());
  }

  private static @Nullable String predictMapKey(MapKeyPredictor predictor, byte[] event) {
    ByteReader field = predictor.predictMapKey(event, 0, event.length);
    if (field == null) {
      return null;
    }
    String mapKey = field.readString();
    assertThat(field.getRemaining()).isZero();
    return mapKey;
  }
}
