package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.ConvertWith;
import io.keyflow.api.codec.FieldConverter;
import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Omittable;
import io.keyflow.codec.JobRecords;
import java.beans.ConstructorProperties;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.NullAndEmptySource;
import org.junit.jupiter.params.provider.ValueSource;

class AnnotatedRecordTest {
  record Scan(@JsonProperty(required = true) @Nullable String note) {}

  static final class OmittedText implements FieldConverter<Omittable<String>, String> {
    @Override
    public String fromWire(Omittable<String> text) {
      return text.isPresent() ? "present" : "";
    }

    @Override
    public Omittable<String> toWire(String text) {
      return text.isEmpty() ? Omittable.absent() : Omittable.of(text);
    }
  }

  record Change(@ConvertWith(OmittedText.class) String note) {}

  record NullableChange(@ConvertWith(OmittedText.class) @Nullable String note) {}

  record Changes(
      @ConvertWith(OmittedText.class) String first,
      int count,
      @ConvertWith(OmittedText.class) String last) {}

  @Test
  void readsAnAbsentWireValue() {
    var output = new ByteWriter();
    Codecs.of(Change.class).writeJson(new Change(""), new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Change.class));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition()))
        .as("the absent wire value")
        .isEqualTo(new Change(""));
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "present, ''", "'', present", "present, present"})
  void jobAndClientReadEachCombinationOfAbsentWireValues(String first, String last) {
    var expected = new Changes(first, 1, last);
    var output = new ByteWriter();
    Codecs.of(Changes.class).writeJson(expected, new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Changes.class));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition())).isEqualTo(expected);
    assertThat(
            new JsonReader()
                .readDocument(Codecs.of(Changes.class), output.getArray(), 0, output.getPosition()))
        .isEqualTo(expected);
  }

  @Test
  void readsAnAbsentWireValueOfANullableComponent() {
    var output = new ByteWriter();
    Codecs.of(NullableChange.class).writeJson(new NullableChange(""), new JsonWriter(output));
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(NullableChange.class));

    assertThat(decoder.decodeValue(output.getArray(), 0, output.getPosition()))
        .as("the absent wire value")
        .isEqualTo(new NullableChange(""));
  }

  @Test
  void readsANullComponentThatOnlyJacksonRequires() {
    byte[] json = "{}".getBytes(UTF_8);
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Scan.class));

    assertThatCode(() -> decoder.decodeValue(json, 0, json.length))
        .as("reading the job's record")
        .doesNotThrowAnyException();
  }

  static final class OptionalText implements FieldConverter<Optional<String>, String> {
    @Override
    public String fromWire(Optional<String> text) {
      return text.orElse("");
    }

    @Override
    public Optional<String> toWire(String text) {
      return text.isEmpty() ? Optional.empty() : Optional.of(text);
    }
  }

  static final class PatchText implements FieldConverter<Omittable<String>, String> {
    @Override
    public String fromWire(Omittable<String> text) {
      return text.isPresent() ? Objects.requireNonNullElse(text.value(), "cleared") : "unchanged";
    }

    @Override
    public Omittable<String> toWire(String text) {
      return text.equals("unchanged")
          ? Omittable.absent()
          : Omittable.of(text.equals("cleared") ? null : text);
    }
  }

  record Patch(
      @ConvertWith(OptionalText.class) @Nullable String optional,
      @ConvertWith(OmittedText.class) @Nullable String omitted,
      @ConvertWith(PatchText.class) @Nullable String patched) {}

  record NullableOmittable(@Nullable Omittable<String> note, int count) {}

  record OmittableElements(List<Omittable<String>> notes) {}

  @Test
  void readsEachEmptyWireValueOfNullableComponents() {
    for (String optional : Arrays.asList(null, "", "a")) {
      for (String omitted : Arrays.asList(null, "", "present")) {
        for (String patched : Arrays.asList(null, "cleared", "a")) {
          assertRoundTrip(Patch.class, new Patch(optional, omitted, patched));
        }
      }
    }
  }

  @Test
  void omitsAnAbsentValueOfANullableOmittable() {
    assertRoundTrip(NullableOmittable.class, new NullableOmittable(Omittable.absent(), 1));
    assertRoundTrip(NullableOmittable.class, new NullableOmittable(Omittable.of(null), 1));
  }

  @Test
  void refusesToWriteAnAbsentValueThatWouldBeReadAsNull() {
    assertThatThrownBy(() -> assertRoundTrip(Patch.class, new Patch(null, null, "unchanged")))
        .hasMessageContaining("Omittable.absent() has no JSON form");
    assertThatThrownBy(
            () ->
                assertRoundTrip(
                    OmittableElements.class, new OmittableElements(List.of(Omittable.absent()))))
        .hasMessageContaining("Omittable.absent() has no JSON form");
  }

  record Defaulted(String id, @Nullable String note) {
    Defaulted(@JsonProperty("id") String id) {
      this(id, "default note");
    }
  }

  @Test
  void keepsAnEmptyComponentThatACreatorOmits() {
    assertRoundTrip(Defaulted.class, new Defaulted("a", null));
  }

  record DefaultedOptional(Optional<String> note, String id) {
    @JsonCreator
    static DefaultedOptional createDefault(@JsonProperty("id") String id) {
      return new DefaultedOptional(Optional.of("default note"), id);
    }
  }

  record DefaultedPatch(
      String id,
      Omittable<String> note,
      @ConvertWith(OptionalText.class) @Nullable String label,
      @ConvertWith(PatchText.class) String change) {
    DefaultedPatch(@JsonProperty("id") String id) {
      this(id, Omittable.of("default note"), "default label", "default change");
    }
  }

  record Extensible(String id, @JsonAnySetter @Nullable Map<String, String> extras) {}

  @Test
  void keepsAnEmptyOptionalThatAFactoryOmits() {
    assertRoundTrip(DefaultedOptional.class, new DefaultedOptional(Optional.empty(), "a"));
  }

  @Test
  void keepsHiddenComponentsThatDistinguishNullFromAbsent() {
    assertRoundTrip(
        DefaultedPatch.class, new DefaultedPatch("a", Omittable.absent(), null, "unchanged"));
    assertRoundTrip(
        DefaultedPatch.class, new DefaultedPatch("a", Omittable.of(null), "", "cleared"));
  }

  @Test
  void keepsANullComponentWithAnAnySetter() {
    assertRoundTrip(Extensible.class, new Extensible("a", null));
  }

  @Test
  void omitsAnEmptyHiddenComponentOutsideViews() {
    var output = new ByteWriter();
    Codecs.of(Defaulted.class).writeJson(new Defaulted("a", null), new JsonWriter(output));

    assertThat(output.toByteArray()).asString(UTF_8).isEqualTo("{\"id\":\"a\"}");
  }

  @Test
  void derivesAComponentThatTheRecordOfTheJobLacks() {
    byte[] json = "{\"id\":\"a\"}".getBytes(UTF_8);
    var decoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(Defaulted.class));

    assertThat(decoder.decodeValue(json, 0, json.length))
        .isEqualTo(new Defaulted("a", "default note"));
  }

  static final class Cents implements FieldConverter<Long, BigDecimal> {
    @Override
    public BigDecimal fromWire(Long cents) {
      return BigDecimal.valueOf(cents, 2);
    }

    @Override
    public Long toWire(BigDecimal price) {
      return price.movePointRight(2).longValueExact();
    }
  }

  record Priced(@ConvertWith(Cents.class) BigDecimal price) {
    @JsonCreator
    static Priced fromNumber(@JsonProperty("price") Number price) {
      return new Priced(new BigDecimal(price.toString()));
    }
  }

  record Items<T extends @Nullable Object>(
      @JsonSetter(contentNulls = Nulls.SKIP) List<T> items,
      @JsonSetter(nulls = Nulls.AS_EMPTY) T first) {}

  record NullElements(
      @JsonSetter(contentNulls = Nulls.SKIP) List<Object> values, Items<@Nullable String> page) {}

  record Delegating(Map<String, Object> values) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Delegating {}
  }

  record Disabled(String id) {
    @JsonCreator(mode = JsonCreator.Mode.DISABLED)
    Disabled {}
  }

  record BeanNamed(String parcelId, List<JsonNumber> offsets) {
    @ConstructorProperties("parcelId")
    BeanNamed(String id) {
      this(id, List.of());
    }
  }

  @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
  record Trade(@JsonName("t") long id, @JsonName("T") long time) {}

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  record Depot(String id) {}

  record Route(
      Depot origin,
      Depot destination,
      @JacksonInject String tenant,
      @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Object payload) {}

  static List<Record> listAnnotatedRecords() {
    return List.of(
        new Priced(new BigDecimal("12.34")),
        new NullElements(
            Arrays.asList("a", null), new Items<@Nullable String>(Arrays.asList("a", null), null)),
        new Delegating(Map.of("a", "b")),
        new Disabled("a"),
        new BeanNamed("a", List.of(JsonNumber.parse("-0"), JsonNumber.parse("1.10"))),
        new Trade(1, 2),
        new Route(new Depot("a"), new Depot("a"), "b", Map.of("c", "d")));
  }

  @ParameterizedTest
  @MethodSource("listAnnotatedRecords")
  @SuppressWarnings("unchecked")
  void readsAnAnnotatedRecordAsAnEqualOne(Record expected) {
    assertRoundTrip((Class<Record>) expected.getClass(), expected);
  }

  record Weighed(long weight) {
    @JsonCreator
    static Weighed fromKilograms(@JsonProperty("weight") long kilograms) {
      return new Weighed(kilograms * 1000);
    }
  }

  @Test
  void keepsAValueThatACreatorWouldChange() {
    assertRoundTripWithJobRecords(Weighed.class, new Weighed(5));
  }

  record DelegatedWeight(long weight) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static DelegatedWeight fromProperties(Map<String, Long> properties) {
      return new DelegatedWeight(properties.get("weight") * 1000);
    }
  }

  sealed interface Load {}

  record Pallet(List<Weighed> parts, Optional<DelegatedWeight> tare, @Nullable String label)
      implements Load {
    @JsonCreator
    static Pallet create(
        @JsonProperty("parts") List<Weighed> parts,
        @JsonProperty("tare") Optional<DelegatedWeight> tare,
        @JsonProperty("label") @Nullable String label) {
      return new Pallet(parts.reversed(), tare, label == null ? "none" : label);
    }
  }

  @Test
  void ignoresTheCreatorsOfNestedRecordsAndSubtypes() {
    assertRoundTripWithJobRecords(
        Load.class,
        new Pallet(
            List.of(new Weighed(1), new Weighed(2)), Optional.of(new DelegatedWeight(3)), null));
  }

  record Cell<T>(T item, int count) {
    @JsonCreator
    static <T> Cell<T> create(@JsonProperty("item") T item) {
      return new Cell<>(item, 0);
    }
  }

  record Tagged<T>(String id, T tag) {
    @JsonCreator
    static Tagged<Omittable<String>> create(@JsonProperty("id") String id) {
      return new Tagged<>(id, Omittable.of("default"));
    }
  }

  record Cells(
      Cell<Optional<String>> optional,
      Cell<@Nullable String> nullable,
      Tagged<Omittable<String>> omittable) {}

  @Test
  void keepsEmptyTypeArgumentsOfRecordsWithCreators() {
    assertRoundTripWithJobRecords(
        Cells.class,
        new Cells(
            new Cell<>(Optional.empty(), 1),
            new Cell<>(null, 2),
            new Tagged<>("id", Omittable.absent())));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", visible = true)
  sealed interface Cargo {}

  record Crate(long weight) implements Cargo {
    @JsonCreator
    static Crate create(@JsonProperty("type") String type, @JsonProperty("weight") long kilograms) {
      return new Crate(type.isEmpty() ? 0 : kilograms * 1000);
    }
  }

  @Test
  void ignoresACreatorThatTakesTheDiscriminator() {
    assertRoundTripWithJobRecords(Cargo.class, new Crate(5));
  }

  sealed interface Notice {}

  record Delay(Optional<String> reason) implements Notice {
    @JsonCreator
    static Delay create(@JsonProperty("reason") Optional<String> reason) {
      return new Delay(reason.or(() -> Optional.of("default")));
    }
  }

  @Test
  void ignoresTheCreatorIfTheObjectHasOnlyADiscriminator() {
    assertRoundTripWithJobRecords(Notice.class, new Delay(Optional.empty()));
  }

  record TwoCreators(long weight) {
    @JsonCreator
    static TwoCreators fromKilograms(@JsonProperty("weight") long kilograms) {
      return new TwoCreators(kilograms * 1000);
    }

    @JsonCreator
    static TwoCreators fromTons(@JsonProperty("tons") int tons) {
      return new TwoCreators(tons * 1_000_000L);
    }
  }

  @Test
  void readsARecordWhoseCreatorsJacksonRefuses() {
    assertRoundTripWithJobRecords(TwoCreators.class, new TwoCreators(5));
  }

  record CanonicalAndShort(String id, long weight) {
    @JsonCreator
    CanonicalAndShort {}

    @JsonCreator
    CanonicalAndShort(@JsonProperty("id") String id) {
      this(id, 0);
    }
  }

  record TwoDelegates(String id, long weight) {
    @JsonCreator
    static TwoDelegates fromMap(Map<String, Object> fields) {
      return new TwoDelegates("", fields.size());
    }

    @JsonCreator
    static TwoDelegates fromCrate(Crate crate) {
      return new TwoDelegates("", crate.weight());
    }
  }

  record CanonicalDelegating(String id, long weight) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    CanonicalDelegating {}
  }

  record DuplicateName(String id, long weight) {
    @JsonCreator
    static DuplicateName create(@JsonProperty("id") String id, @JsonProperty("id") String suffix) {
      return new DuplicateName(id + suffix, 0);
    }
  }

  record UnreadableParameter(String id, long weight) {
    @JsonCreator
    static UnreadableParameter create(@JsonProperty("weight") Map<DuplicateName, Long> weights) {
      return new UnreadableParameter("", weights.size());
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        CanonicalAndShort.class,
        TwoDelegates.class,
        CanonicalDelegating.class,
        DuplicateName.class,
        UnreadableParameter.class
      })
  <T> void readsARecordWithAnInvalidCreatorDefinition(Class<T> type)
      throws ReflectiveOperationException {
    assertRoundTripWithJobRecords(
        type, type.getDeclaredConstructor(String.class, long.class).newInstance("a", 5L));
  }

  static final class BlankAsNull implements FieldConverter<@Nullable String, String> {
    @Override
    public String fromWire(@Nullable String wireValue) {
      return wireValue == null ? "" : wireValue;
    }

    @Override
    public @Nullable String toWire(String value) {
      return value.isEmpty() ? null : value;
    }
  }

  record Remark(@ConvertWith(BlankAsNull.class) String text) {}

  @Test
  void convertsANullWireValue() {
    assertRoundTrip(Remark.class, new Remark(""));
  }

  record NullableRemark(@ConvertWith(BlankAsNull.class) @Nullable String text) {}

  record CreatedRemark(String id, @ConvertWith(BlankAsNull.class) @Nullable String text) {
    @JsonCreator
    static CreatedRemark create(@JsonProperty("id") String id) {
      return new CreatedRemark(id, "default");
    }
  }

  @ParameterizedTest
  @NullAndEmptySource
  @ValueSource(strings = "text")
  void distinguishesANullWireValueFromANullComponent(@Nullable String text) {
    assertRoundTrip(NullableRemark.class, new NullableRemark(text));
    assertRoundTrip(CreatedRemark.class, new CreatedRemark("a", text));
  }

  record NestedOptionals(Optional<Omittable<String>> note, Optional<Optional<String>> label) {}

  @Test
  void keepsAnEmptyOptionalOfAnOptionalType() {
    assertRoundTrip(NestedOptionals.class, new NestedOptionals(Optional.empty(), Optional.empty()));
    assertRoundTrip(
        NestedOptionals.class,
        new NestedOptionals(Optional.of(Omittable.of(null)), Optional.of(Optional.empty())));
    assertRoundTrip(
        NestedOptionals.class,
        new NestedOptionals(Optional.of(Omittable.of("a")), Optional.of(Optional.of("b"))));
  }

  @Test
  void appliesTheCreatorOfAnotherVersionOfTheJobsRecord() {
    var reader =
        JsonValueDecoder.createReader(
            Weighed.class, Set.of(Weighed.class.getName() + "(weight,unit)"));

    assertThat(reader.<Weighed>readValue("{\"weight\":5}")).isEqualTo(new Weighed(5000));
  }

  private static <T> void assertRoundTrip(Class<T> type, T expected) {
    assertThat(encodeAndDecode(type, expected, Set.of())).isEqualTo(expected);
    assertRoundTripWithJobRecords(type, expected);
  }

  private static <T> void assertRoundTripWithJobRecords(Class<T> type, T expected) {
    var _ = Codecs.of(type);
    assertThat(encodeAndDecode(type, expected, Set.copyOf(JobRecords.listSignatures())))
        .isEqualTo(expected);
  }

  private static <T> T encodeAndDecode(Class<T> type, T value, Set<String> jobRecords) {
    var output = new ByteWriter();
    Codecs.of(type).writeJson(value, JsonWriter.createForView(output));
    return new JsonValueDecoder<T>(JsonValueDecoder.createReader(type, jobRecords))
        .decodeValue(output.getArray(), 0, output.getPosition());
  }
}
