package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.ConvertWith;
import io.keyflow.api.codec.FieldConverter;
import io.keyflow.api.codec.JsonDiscriminator;
import io.keyflow.api.codec.JsonFallback;
import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.JsonNameStyle;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Omittable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

class CodecRulesTest {
  @Retention(RetentionPolicy.RUNTIME)
  @interface SerializedName {
    String value();
  }

  enum Status {
    @JsonName("pre-transit")
    PRE_TRANSIT,
    DELIVERED;

    @Override
    public String toString() {
      return "status " + name();
    }
  }

  record Names(
      @JsonName("statusCode") String statusCode,
      String lastUSPSFacility,
      boolean isActive,
      int x2Y,
      String URL,
      String aName,
      String _internal,
      String getTotal,
      @JsonName("second") String first,
      @JsonName("first") String second,
      @JsonName("é\"") String escaped) {}

  record Optionals(
      @Nullable Long count,
      Optional<String> label,
      Omittable<Status> status,
      Omittable<List<UUID>> ids) {}

  record Numbers(
      List<JsonNumber> exact, List<Double> rounded, double ratio, BigDecimal price, long count) {}

  record Pair<A, B>(A first, B second) {}

  @JsonDiscriminator("kind")
  sealed interface Proof {}

  @JsonName("photo")
  record Photo(float sizeMegabytes) implements Proof {}

  @JsonFallback
  record OtherProof() implements Proof {}

  @JsonNameStyle(JsonNameStyle.Style.KEBAB_CASE)
  enum Service {
    NEXT_DAY,
    @JsonFallback
    OTHER
  }

  static final class EpochSeconds implements FieldConverter<Long, Instant> {
    @Override
    public Instant fromWire(Long seconds) {
      return Instant.ofEpochSecond(seconds);
    }

    @Override
    public Long toWire(Instant time) {
      return time.getEpochSecond();
    }
  }

  @JsonNameStyle(JsonNameStyle.Style.PASCAL_CASE)
  record Delivery(
      List<Proof> allProofs,
      Photo photo,
      Map<Service, Short> counts,
      Map<Long, LocalDate> dates,
      @ConvertWith(EpochSeconds.class) Instant time,
      @ConvertWith(EpochSeconds.class) @Nullable Instant absentTime,
      OffsetDateTime offsetTime,
      ZonedDateTime zonedTime,
      LocalTime localTime,
      Duration duration,
      Year year,
      Object extension) {}

  static final class ProofAsList implements FieldConverter<Proof, List<Proof>> {
    @Override
    public List<Proof> fromWire(Proof proof) {
      return List.of(proof);
    }

    @Override
    public Proof toWire(List<Proof> proofs) {
      return proofs.get(0);
    }
  }

  record OmittableProof(Omittable<Proof> proof) {}

  record ConvertedProof(@ConvertWith(ProofAsList.class) List<Proof> proofs) {}

  record WithIgnored(@JsonIgnore String note) {}

  @JsonIgnoreProperties("note")
  record WithIgnoredProperties(String note) {}

  static final class ProofAsSize implements FieldConverter<Float, Proof> {
    @Override
    public Proof fromWire(Float size) {
      return new Photo(size);
    }

    @Override
    public Float toWire(Proof proof) {
      return ((Photo) proof).sizeMegabytes();
    }
  }

  record ConvertedInterface(@ConvertWith(ProofAsSize.class) Proof proof) {}

  record WithIgnoredGetters(boolean fragile, String note) {
    @JsonIgnore
    public boolean isFragile() {
      return fragile;
    }

    @JsonIgnore
    public String getNote() {
      return note;
    }
  }

  record WithReadOnly(@JsonProperty(access = JsonProperty.Access.READ_ONLY) String note) {}

  @JsonIncludeProperties("id")
  record WithIncluded(String id, String note) {}

  record Note(String text) {}

  record WithBackReference(@JsonBackReference Note parent) {}

  record WithFilteredContent(
      @JsonIgnoreProperties("text") List<Note> list,
      @JsonIgnoreProperties("text") Optional<Note> optional,
      @JsonIgnoreProperties("text") Omittable<Note> omittable,
      @JsonIgnoreProperties("text") Map<String, String> map) {}

  record WithAmbiguousPatterns(
      @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss'Z'", timezone = "Asia/Shanghai") Instant time,
      @JsonFormat(pattern = "yyyy-dd-MM") LocalDate date) {}

  record WithTextShape(@JsonFormat(shape = JsonFormat.Shape.STRING) Instant time) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record WithArrayShape(String id, String note) {}

  record Containers(
      Map<String, Set<Status>> groups,
      Pair<Instant, Omittable<UUID>> pair,
      List<@Nullable String> texts) {}

  record WithSerializedName(@SerializedName("code") String status) {}

  record WithConflict(@JsonName("a") @JsonProperty("b") String status) {}

  @JsonNaming(PropertyNamingStrategies.KebabCaseStrategy.class)
  record WithStrategyConflict(@JsonName("a") String status) {}

  record WithoutCodec(@JsonProperty("d") LocalDate date, float ratio, String absent) {}

  record Formatted(
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate date,
      @JsonFormat(shape = JsonFormat.Shape.STRING) long id) {}

  record OptionalNumbers(
      OptionalInt present, OptionalInt absent, OptionalInt empty, OptionalDouble ratio) {}

  static final class Bean {
    public String lastUSPSFacility;

    @JsonName("code")
    public String status;
  }

  static Stream<Record> listRecords() {
    var id = new UUID(-1, 2);
    return Stream.of(
        new Delivery(
            List.of(new Photo(0.1f), new OtherProof()),
            new Photo(2),
            Map.of(Service.NEXT_DAY, (short) 2),
            Map.of(-7L, LocalDate.EPOCH),
            Instant.ofEpochSecond(5),
            null,
            OffsetDateTime.parse("2027-01-08T13:30+08:00"),
            ZonedDateTime.parse("2027-01-08T06:30+01:00[Europe/Paris]"),
            LocalTime.NOON,
            Duration.ofMinutes(90),
            Year.of(2027),
            Map.of("a", List.of(true, "b"))),
        new OmittableProof(Omittable.of(new Photo(1))),
        new ConvertedProof(List.of(new Photo(1))),
        new WithIgnored("fragile"),
        new WithFactory("a", 7),
        new WithNestedNulls(Optional.of(Arrays.asList("a", null))),
        new WithWireParameter(new BigDecimal("12.50")),
        new WithImplicitNames("a", "fragile"),
        new WithSecondConstructor("a", "fragile"),
        new WithImplicitOrder(Instant.EPOCH, Instant.MAX),
        new WithSkippedNulls(Omittable.of(null), Arrays.asList("a", null), List.of("b")),
        new WithAnySetter("a", Map.of("b", "c")),
        new WithMisnamedParameter("a"),
        new WithRequired(null, Optional.empty(), Omittable.absent(), 1),
        new WithSubtypes(
            List.of(new Pickup("a"), new Return("b", null), new Extension("c", Map.of("d", "e"))),
            new Pickup("c"),
            List.of(new Deletion("d")),
            new Insertion("e"),
            new WithGenericFactory<>("f", new Photo(1), Instant.EPOCH, Omittable.absent())),
        new WithIgnoredProperties("fragile"),
        new ConvertedInterface(new Photo(1)),
        new WithIgnoredGetters(true, "fragile"),
        new WithArrayShape("a", "b"),
        new WithReadOnly("fragile"),
        new WithIncluded("a", "fragile"),
        new WithBackReference(new Note("a")),
        new WithFilteredContent(
            List.of(new Note("a")),
            Optional.of(new Note("b")),
            Omittable.of(new Note("c")),
            Map.of("text", "d")),
        new WithAmbiguousPatterns(Instant.ofEpochSecond(1), LocalDate.of(2027, 1, 9)),
        new Formatted(LocalDate.EPOCH, 12),
        new Names("a", "b", true, 1, "c", "d", "e", "f", "g", "h", "i"),
        new Optionals(null, Optional.empty(), Omittable.absent(), Omittable.of(null)),
        new Optionals(
            1L, Optional.of(""), Omittable.of(Status.PRE_TRANSIT), Omittable.of(List.of(id))),
        new Numbers(
            Stream.of("51.10", "-0", "-0.0", "1E+400", "9".repeat(1000))
                .map(JsonNumber::parse)
                .toList(),
            List.of(Double.NaN, Double.NEGATIVE_INFINITY, -0.0, Double.MIN_VALUE, Double.MAX_VALUE),
            Double.POSITIVE_INFINITY,
            new BigDecimal("0.100000000000000000000000000010"),
            Long.MIN_VALUE),
        new Containers(
            Map.of(
                "camelCase",
                Set.of(Status.values()),
                "k".repeat(60_000),
                Set.of(),
                "é📦",
                Set.of()),
            new Pair<>(Instant.MAX, Omittable.of(id)),
            Arrays.asList("\udce6\0é📦", null, "")));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listRecords")
  @SuppressWarnings("unchecked")
  void readsTheRecordOfAJobAsAnEqualRecord(Record expected) {
    var json = new ByteWriter();
    Codecs.of((Class<Record>) expected.getClass()).writeJson(expected, new JsonWriter(json));

    assertThat(readValue(expected.getClass(), new String(json.toByteArray(), UTF_8)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long              | 1.5
          int               | 3000000000
          short             | 1.5
          byte              | 200
          float             | 1e300
          float             | 1e-300
          double            | 1e400
          double            | 9007199254740993
          boolean           | 5
          java.lang.Long    | ""
          java.util.UUID    | "AAAAAAAAAAAAAAAAAAAAAA=="
          java.time.Instant | 1799370000000
          java.time.Instant | "2016-12-31T23:59:60Z"
          int               | "01234"
          long              | "1234"
          short             | "01234"
          double            | "1.50"
          float             | 16777217
          char              | 65
          java.lang.Number  | "01234"
          java.lang.Integer | "null"
          java.lang.Boolean | "null"
          int[]             | ["01234"]
          byte[]            | [200]
          float[]           | [16777217]
          double[]          | [1e400]
          java.math.BigDecimal     | "01234"
          java.util.OptionalInt    | "01234"
          java.util.OptionalDouble | 9007199254740993
          java.util.Date           | "2027-01-08T23:30:00.000001Z"
          java.time.OffsetDateTime | 1799370000000
          java.time.ZonedDateTime  | 1799370000000
          java.time.Duration       | 90000
          java.time.LocalDate      | 90000
          java.time.LocalDate      | "2027-01-08T23:30:00Z"
          java.time.LocalDateTime  | "2027-01-08T23:30:00Z"
          java.time.LocalTime      | "2027-01-08T23:30:00"
          java.util.Set     | [[1],[1]]
          io.keyflow.client.CodecRulesTest$Status | 1
          """)
  void refusesAValueThatTheTypeWouldChange(Class<?> type, String json) {
    assertThatThrownBy(() -> readValue(type, json)).isInstanceOf(KeyflowException.class);
  }

  @ParameterizedTest
  @ValueSource(classes = {WithSerializedName.class, WithConflict.class, WithStrategyConflict.class})
  void refusesANamingAnnotationThatItWouldIgnore(Class<?> type) {
    assertThatThrownBy(() -> readValue(type, "{}")).hasMessageContaining("contradicts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"01234", "+1234", "1234.0", "-0"})
  void refusesAMapKeyThatTheTypeWouldChange(String key) {
    Type type = new TypeReference<Map<Integer, Boolean>>() {}.getType();

    assertThatThrownBy(() -> readValue(type, "{\"%s\":true}".formatted(key)))
        .isInstanceOf(KeyflowException.class)
        .hasMessageContaining(key);
  }

  @Test
  void convertsAValueAsJsonFormatAsks() {
    assertThat(readValue(Formatted.class, "{\"date\":\"08.01.2027\",\"id\":\"12\"}"))
        .isEqualTo(new Formatted(LocalDate.of(2027, 1, 8), 12));
  }

  @Test
  void refusesANumberIfJsonFormatAsksForText() {
    assertThatThrownBy(() -> readValue(WithTextShape.class, "{\"time\":1799370000000}"))
        .isInstanceOf(KeyflowException.class);
  }

  @Test
  void readsTheNamesOfANewerJobAsFallbacks() {
    assertThat(readValue(Service.class, "\"drone\"")).isEqualTo(Service.OTHER);
    assertThat(readValue(Proof.class, "{\"pin\":1,\"kind\":\"code\"}")).isEqualTo(new OtherProof());
  }

  @Test
  void bindsTypesThatHaveNoCodec() {
    assertThat(readValue(WithoutCodec.class, "{\"d\":\"2027-01-08\",\"ratio\":0.1,\"other\":1}"))
        .isEqualTo(new WithoutCodec(LocalDate.of(2027, 1, 8), 0.1f, null));
    assertThat(readValue(Bean.class, "{\"last_usps_facility\":\"a\",\"code\":\"b\"}"))
        .extracting("lastUSPSFacility", "status")
        .containsExactly("a", "b");
    assertThat(readValue(new TypeReference<List<Status>>() {}.getType(), "[\"status DELIVERED\"]"))
        .isEqualTo(List.of(Status.DELIVERED));
    assertThat(readValue(long.class, "2.0")).isEqualTo(2L);
    assertThat(readValue(OptionalNumbers.class, "{\"present\":1,\"empty\":null,\"ratio\":\"NaN\"}"))
        .isEqualTo(
            new OptionalNumbers(
                OptionalInt.of(1),
                OptionalInt.empty(),
                OptionalInt.empty(),
                OptionalDouble.of(Double.NaN)));
    assertThat(readValue(float[].class, "[0.1,\"NaN\"]")).isEqualTo(new float[] {0.1f, Float.NaN});
    assertThat(readValue(byte[].class, "\"AQI=\"")).isEqualTo(new byte[] {1, 2});
    assertThat(readValue(AtomicLong.class, "1799370000000")).hasToString("1799370000000");
  }

  public static final class AbsentText implements FieldConverter<Optional<String>, String> {
    @Override
    public String fromWire(Optional<String> text) {
      return text.orElse("");
    }

    @Override
    public Optional<String> toWire(String text) {
      return text.isEmpty() ? Optional.empty() : Optional.of(text);
    }
  }

  record WithAbsentText(@ConvertWith(AbsentText.class) String note) {}

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"note\":null}"})
  void convertsAnEmptyWireValue(String json) {
    assertThat(readValue(WithAbsentText.class, json)).isEqualTo(new WithAbsentText(""));
  }

  enum CreatedLevel {
    HIGH,
    UNKNOWN;

    @JsonCreator
    static CreatedLevel parseCode(String code) {
      return code.equals("h") ? HIGH : UNKNOWN;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"HIGH\"", "\"h\""})
  void callsTheCreatorOfAnEnumOnlyForOtherNames(String json) {
    assertThat(readValue(CreatedLevel.class, json)).isEqualTo(CreatedLevel.HIGH);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = Insertion.class)
  sealed interface Mutation {}

  record Insertion(String id) implements Mutation {}

  record Deletion(String id) implements Mutation {}

  @Test
  void readsASubtypeThatJacksonsAnnotationsDoNotList() {
    assertThat(readValue(Mutation.class, "{\"type\":\"Deletion\",\"id\":\"7\"}"))
        .isEqualTo(new Deletion("7"));
  }

  record WithFactory(String id, long scanCount) {
    @JsonCreator
    static WithFactory createRecord(@JsonProperty("id") String id) {
      return new WithFactory(id, id.length());
    }
  }

  record WithAnySetter(String id, @JsonAnySetter Map<String, Object> extras) {}

  record WithGenericFactory<T>(
      String id, T content, @ConvertWith(EpochSeconds.class) Instant time, Omittable<String> note) {
    @JsonCreator
    static <T> WithGenericFactory<T> createRecord(@JsonProperty("id") String id) {
      return new WithGenericFactory<>(id, null, Instant.MAX, Omittable.absent());
    }
  }

  record WithImplicitNames(String parcelId, @Nullable String note) {
    @JsonCreator
    static WithImplicitNames createRecord(String parcelId) {
      return new WithImplicitNames(parcelId, null);
    }
  }

  record WithSecondConstructor(String id, @Nullable String note) {
    WithSecondConstructor(@JsonProperty("id") String id, @JsonProperty("code") Integer code) {
      this(id, "code " + code);
    }
  }

  record WithImplicitOrder(@ConvertWith(EpochSeconds.class) Instant startTime, Instant endTime) {
    @JsonCreator
    static WithImplicitOrder createRecord(Instant endTime, Instant startTime, Instant deadline) {
      return new WithImplicitOrder(startTime, endTime == null ? deadline : endTime);
    }
  }

  record WithSkippedNulls(
      @JsonSetter(nulls = Nulls.SKIP) Omittable<String> note,
      @JsonSetter(contentNulls = Nulls.SKIP) List<@Nullable String> tags,
      @JsonSetter(contentNulls = Nulls.SKIP) List<String> labels) {}

  @Test
  void skipsANullThatTheElementTypeExcludes() {
    assertThat(readValue(WithSkippedNulls.class, "{\"tags\":[],\"labels\":[null]}"))
        .isEqualTo(new WithSkippedNulls(Omittable.absent(), List.of(), List.of()));
  }

  record WithNestedNulls(
      @JsonSetter(contentNulls = Nulls.SKIP) Optional<List<@Nullable String>> tags) {}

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

  record WithWireParameter(@ConvertWith(Cents.class) BigDecimal price) {
    @JsonCreator
    static WithWireParameter createRecord(@JsonProperty("price") Number cents) {
      return new WithWireParameter(BigDecimal.valueOf(cents.longValue(), 2));
    }
  }

  record WithRequired(
      @JsonProperty(required = true) @Nullable String lastNote,
      @JsonProperty(required = true) Optional<String> label,
      @JsonProperty(required = true) Omittable<String> change,
      @JsonProperty(required = true) Integer count) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  sealed interface Deduced {}

  record Pickup(String id) implements Deduced {}

  record Return(String id, @Nullable String reason) implements Deduced {}

  record Extension(String name, @JsonAnySetter Map<String, Object> extras) implements Deduced {}

  record WithSubtypes(
      List<Deduced> deduced,
      Pickup pickup,
      List<Deletion> deletions,
      Insertion insertion,
      WithGenericFactory<Proof> generic) {}

  @Test
  void deducesTheSubtypeOfAnObjectWithoutTheDiscriminator() {
    assertThat(readValue(Deduced.class, "{\"id\":\"a\",\"reason\":\"b\"}"))
        .isEqualTo(new Return("a", "b"));
  }

  @Test
  void refusesTheDiscriminatorOfAnotherSubtype() {
    assertThatThrownBy(() -> readValue(Deletion.class, "{\"type\":\"moved\",\"id\":\"7\"}"))
        .isInstanceOf(KeyflowException.class);
  }

  @Test
  void requiresAComponentThatTheJobAlwaysWrites() {
    assertThatThrownBy(() -> readValue(WithRequired.class, "{}")).hasMessageContaining("'count'");
  }

  @Test
  void refusesAHiddenComponentInAnObjectOfAnotherType() {
    assertThatThrownBy(() -> readValue(WithFactory.class, "{\"scan_count\":7}"))
        .hasMessageContaining("scan_count");
    assertThatThrownBy(() -> readValue(WithAnySetter.class, "{\"extras\":{\"a\":\"b\"}}"))
        .hasMessageContaining("extras");
    assertThatThrownBy(() -> readValue(WithAnySetter.class, "{\"id\":\"a\",\"extras\":{},\"b\":1}"))
        .hasMessageContaining("extras");
  }

  @Test
  void appliesACreatorOrAnAnySetterThatHidesNothing() {
    assertThat(readValue(WithFactory.class, "{\"id\":\"a\",\"other\":{\"scan_count\":7}}"))
        .isEqualTo(new WithFactory("a", 1));
    assertThat(readValue(WithAnySetter.class, "{\"id\":\"a\",\"b\":\"c\"}"))
        .isEqualTo(new WithAnySetter("a", Map.of("b", "c")));
  }

  record WithTextCreator(long x, long y) {
    @JsonCreator
    static WithTextCreator parseText(String text) {
      return new WithTextCreator(text.length(), 0);
    }
  }

  record WithReorderedCreator(@ConvertWith(AbsentText.class) String note, @Nullable String id) {
    @JsonCreator
    static WithReorderedCreator createRecord(
        @JsonProperty("id") String id, @JsonProperty("note") String note) {
      return new WithReorderedCreator(note, id);
    }
  }

  record WithMisnamedParameter(String parcelId) {
    @JsonCreator
    static WithMisnamedParameter createRecord(@JsonProperty("parcelId") String parcelId) {
      return new WithMisnamedParameter(parcelId);
    }
  }

  @JsonName("moved")
  record Relocation(String id) implements Mutation {}

  @Test
  void readsARecordWhoseCreatorIsForText() {
    assertThat(readValue(WithTextCreator.class, "{\"x\":1,\"y\":2}"))
        .isEqualTo(new WithTextCreator(1, 2));
  }

  @Test
  void findsTheConverterOfACreatorsParameterByName() {
    assertThat(readValue(WithReorderedCreator.class, "{}"))
        .isEqualTo(new WithReorderedCreator("", null));
  }

  @Test
  void refusesAnObjectWithTheNamesOfBothAComponentAndACreator() {
    assertThatThrownBy(
            () ->
                readValue(WithMisnamedParameter.class, "{\"parcel_id\":\"a\",\"parcelId\":\"b\"}"))
        .hasMessageContaining("parcel_id");
  }

  @Test
  void readsEnumKeysWithoutTheirCreator() {
    assertThat(readValue(new TypeReference<Map<CreatedLevel, Long>>() {}.getType(), "{\"HIGH\":7}"))
        .isEqualTo(Map.of(CreatedLevel.HIGH, 7L));
  }

  @Test
  void readsAnUnlistedSubtypeByItsJsonName() {
    assertThat(readValue(Mutation.class, "{\"type\":\"moved\",\"id\":\"7\"}"))
        .isEqualTo(new Relocation("7"));
  }

  private static Object readValue(Type type, String json) {
    byte[] bytes = json.getBytes(UTF_8);
    return new JsonValueDecoder<>(JsonValueDecoder.createReader(type))
        .decodeValue(bytes, 0, bytes.length);
  }
}
