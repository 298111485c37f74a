package io.keyflow.api.evolution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.CodecFixtures;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Omittable;
import io.keyflow.api.codec.RenamedFrom;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ValueConverterTest {
  enum OldStatus {
    ARRIVED,
    DELIVERED
  }

  enum NewStatus {
    DELIVERED,
    LOST,
    ARRIVED
  }

  record OldStop(String facility, double removedWeight, OldStatus status) {}

  record NewStop(NewStatus status, Optional<String> addedDock, @JsonName("facility") String site) {}

  record OldParcel(
      int count,
      List<OldStop> removedStops,
      Map<String, List<OldStop>> routes,
      JsonNumber lat,
      @Nullable String note) {}

  record ReducedStop(String facility, OldStatus status) {}

  record ReducedParcel(
      int count, Map<String, List<ReducedStop>> routes, JsonNumber lat, @Nullable String note) {}

  record Defaults(
      boolean flag, long total, double ratio, String text, JsonNumber number, List<String> tags) {}

  record NewParcel(
      Omittable<String> note,
      @Nullable JsonNumber lat,
      Defaults added,
      Map<String, List<NewStop>> routes,
      long count) {}

  record Counter(long count) {}

  record NarrowedCounter(int count) {}

  record RenamedCounter(long total) {}

  record OptionalCounter(@Nullable Long count) {}

  record CounterWithStatus(long count, NewStatus status) {}

  private static final String RENAMED =
      "\14RECORD\1\12total\1\16RENAMED\1\12count\20OPTIONAL\0\1\10LONG\0\0";

  @Test
  void rendersStoredBytesFromSchemaAlone() {
    var codec = Codecs.of(CodecFixtures.AllTypes.class);
    var value = CodecFixtures.parseJson(codec, CodecFixtures.ALL_TYPES_JSON);
    var output = new ByteWriter();

    StoredValues.renderJson(
        codec.getSchema(),
        new ByteReader(CodecFixtures.encode(codec, value)),
        new JsonWriter(output));

    assertThat(new String(output.toByteArray(), UTF_8)).isEqualTo(CodecFixtures.ALL_TYPES_JSON);
  }

  @Test
  void keepsAnAbsentFieldAbsentWhenItBecomesOmittable() {
    record OmittableCounter(Omittable<Long> count) {}
    var stored = Codecs.of(OptionalCounter.class);
    var current = Codecs.of(OmittableCounter.class);
    var converter = ValueConverter.create("counter", stored.getSchema(), current.getSchema());

    for (String json : List.of("{}", "{\"count\":7}")) {
      var output = new ByteWriter();
      converter.convert(
          new ByteReader(CodecFixtures.encode(stored, CodecFixtures.parseJson(stored, json))),
          output);
      assertThat(
              CodecFixtures.renderJson(
                  current, CodecFixtures.decode(current, output.toByteArray())))
          .isEqualTo(json);
    }
  }

  @Test
  void refusesARenameThatAlsoWidensTheField() {
    assertThatThrownBy(
            () ->
                ValueConverter.create(
                    "counter",
                    Codecs.of(NarrowedCounter.class).getSchema(),
                    Codecs.of(RenamedCounter.class).getSchema()))
        .hasMessageContaining("suggests a rename");
  }

  @Test
  void convertsAddedRemovedReorderedAndWidenedFields() {
    var stops =
        List.of(
            new OldStop("YYC", 1.5, OldStatus.ARRIVED),
            new OldStop("YVR", 2.5, OldStatus.DELIVERED));
    var stored =
        new OldParcel(-7, stops, Map.of("west", stops), JsonNumber.parse("1e2"), "fragile");
    var reduced = new ByteWriter(0);
    createConverter(OldParcel.class, ReducedParcel.class)
        .convert(new ByteReader(CodecFixtures.encode(Codecs.of(OldParcel.class), stored)), reduced);
    var output = new ByteWriter(0);

    createConverter(ReducedParcel.class, NewParcel.class)
        .convert(new ByteReader(reduced.toByteArray()), output);

    var expectedStops =
        List.of(
            new NewStop(NewStatus.ARRIVED, Optional.empty(), "YYC"),
            new NewStop(NewStatus.DELIVERED, Optional.empty(), "YVR"));
    var expectedDefaults = new Defaults(false, 0, 0, "", JsonNumber.parse("0"), List.of());
    assertThat(CodecFixtures.decode(Codecs.of(NewParcel.class), output.toByteArray()))
        .isEqualTo(
            new NewParcel(
                Omittable.of("fragile"),
                stored.lat(),
                expectedDefaults,
                Map.of("west", expectedStops),
                -7));
  }

  @Test
  void rejectsTypeChangesThatLoseData() {
    assertTypeRejected(Counter.class, NarrowedCounter.class, "stage/s.count: type long became int");
    assertTypeRejected(OptionalCounter.class, Counter.class, "type optional<long> became long");
    assertTypeRejected(Counter.class, RenamedCounter.class, "@RenamedFrom(\"count\")");
    assertTypeRejected(Counter.class, CounterWithStatus.class, "Make it @Nullable");
    assertTypeRejected(NewStatus.class, OldStatus.class, "enum constant LOST was removed");
  }

  @Test
  void keepsStoredBinaryFormats() {
    byte[] schema = createSchema(List.of(declareValue("s", Counter.class))).toBytes();
    byte[] value =
        CodecFixtures.encode(
            Codecs.of(Defaults.class),
            new Defaults(true, -300, 1.0, "é", JsonNumber.parse("0.1"), List.of("a")));

    String state = "\1\12stage\1\2s\12VALUE\0\14RECORD\1\12count\1\10LONG\0\0\0";
    assertThat(new String(schema, UTF_8)).isEqualTo("\2" + state + "\0\0\0\0\0");
    assertThat(JobSchema.fromBytes(("\1" + state).getBytes(UTF_8)).toBytes()).isEqualTo(schema);
    assertThat(new String(evolveToRenamedOptional(JobSchema.fromBytes(schema)).toBytes(), UTF_8))
        .isEqualTo(
            "\2\1\12stage\1\2s\12VALUE\0"
                + RENAMED
                + "\0\0\1\14RECORD\1\12count\1\10LONG\0\0"
                + RENAMED
                + "\0\0\0");
    assertThat(HexFormat.of().formatHex(value)).isEqualTo("01d704000000000000f03f0500c3a942010261");
  }

  private static JobSchema evolveToRenamedOptional(JobSchema stored) {
    record Total(@RenamedFrom("count") @Nullable Long total) {}
    return JobComparison.compare(
            stored, createSchema(List.of(declareValue("s", Total.class))), Removals.NONE, Set.of())
        .requireSchema();
  }

  private static void assertTypeRejected(
      Class<?> storedType, Class<?> currentType, String expectedMessage) {
    assertThatThrownBy(() -> createConverter(storedType, currentType))
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static StateDescriptor declareValue(String name, Class<?> type) {
    return new ValueStateDescriptor<>(name, Codecs.of(type));
  }

  private static ValueConverter createConverter(Class<?> storedType, Class<?> currentType) {
    return ValueConverter.create(
        "stage/s", Codecs.of(storedType).getSchema(), Codecs.of(currentType).getSchema());
  }

  private static JobSchema createSchema(List<StateDescriptor> states) {
    return new JobSchema(
        List.of(new StageSchema("stage", states.stream().map(StateSchema::of).toList())));
  }
}
