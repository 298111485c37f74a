package io.keyflow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.ConvertWith;
import io.keyflow.api.codec.FieldConverter;
import io.keyflow.api.codec.JsonFallback;
import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.JsonNameStyle;
import io.keyflow.api.codec.JsonQuoted;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StoredValues;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passes each field type through a source, the shuffle, state, a restore, an export and a view. */
@SuppressWarnings({"ArrayRecordComponent", "UnusedVariable"})
class FieldTypesTest {
  @JsonNameStyle(JsonNameStyle.Style.KEBAB_CASE)
  enum Status {
    PRE_TRANSIT,
    @JsonName("done")
    DELIVERED,
    @JsonFallback
    UNKNOWN
  }

  sealed interface Proof {}

  record Photo(float size) implements Proof {}

  @JsonName("none")
  record NoProof() implements Proof {}

  static final class Cents implements FieldConverter<BigDecimal, Long> {
    @Override
    public Long fromWire(BigDecimal amount) {
      return amount.movePointRight(2).longValueExact();
    }

    @Override
    public BigDecimal toWire(Long cents) {
      return BigDecimal.valueOf(cents, 2);
    }
  }

  @JsonNameStyle(JsonNameStyle.Style.CAMEL_CASE)
  record Charge(@JsonQuoted long chargeId, @JsonQuoted @ConvertWith(Cents.class) long netAmount) {}

  record Fields(
      @Nullable Instant instant,
      @Nullable OffsetDateTime offset,
      @Nullable ZonedDateTime zoned,
      @Nullable LocalDateTime local,
      @Nullable LocalDate date,
      @Nullable Duration duration,
      @Nullable Float ratio,
      @Nullable Short count,
      byte @Nullable [] bytes,
      @Nullable Status status,
      @Nullable Map<Status, Integer> byStatus,
      @Nullable Map<Long, String> byId,
      @Nullable List<Proof> proofs,
      @Nullable Map<String, Object> extensions,
      @Nullable Charge charge,
      @JsonQuoted @Nullable List<BigDecimal> prices) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'instant':'2027-01-08T13:30:00+0800'         | 'instant':'2027-01-08T05:30:00Z'
      'instant':'2027-01-08 06:30:00,5+01'         | 'instant':'2027-01-08T05:30:00.500Z'
      'instant':'2027-01-08T02:00 -0330'           | 'instant':'2027-01-08T05:30:00Z'
      'offset':'2027-01-08T13:30+0800'             | 'offset':'2027-01-08T13:30:00+08:00'
      'zoned':'2027-01-08T06:30:00+01:00[Europe/Paris]' |
      'local':'2027-01-08 06:30'                   | 'local':'2027-01-08T06:30:00'
      'date':'2027-01-08','duration':'PT1H30M'     |
      'ratio':0.1,'count':-32768                   |
      'bytes':'-_8'                                | 'bytes':'+/8='
      'status':'pre-transit'                       |
      'status':'by-drone'                          | 'status':'unknown'
      'by_status':{'done':1},'by_id':{'-7':'a','8':'b'} |
      'proofs':[{'size':1.5,'type':'Photo'},{'type':'none'}] | 'proofs':[{'type':'Photo','size':1.5},{'type':'none'}]
      'extensions':{'a':[1.10,null,{'b':true}],'c':null,'d':'é'} |
      'charge':{'chargeId':'9007199254740993','netAmount':'12.5'} | 'charge':{'chargeId':9007199254740993,'netAmount':12.50}
      'prices':['1.10',2]                          | 'prices':[1.10,2]
      """)
  void returnsTheValueThatWasRead(String input, String expected) {
    String expectedJson = toJson(expected == null ? input : expected);
    try (var harness = createHarness(Fields.class).withRestoreAfterEachRecord()) {
      harness.sendRecord("events", toJson(input));
      assertThat(harness.getRejectedRecords()).isEmpty();
      assertThat(harness.queryJson("latest", "key")).contains(expectedJson);
    }
    Codec<Fields> codec = Codecs.of(Fields.class);
    byte[] json = toJson(input).getBytes(UTF_8);
    var stored = new ByteWriter();
    codec.encode(new JsonReader().readDocument(codec, json, 0, json.length), stored);
    var exported = new ByteWriter();
    StoredValues.renderJson(
        JobSchema.decodeSchema(JobSchema.encodeSchema(codec.getSchema())),
        new ByteReader(stored.toByteArray()),
        new JsonWriter(exported));
    assertThat(new String(exported.toByteArray(), UTF_8)).isEqualTo(expectedJson);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'instant':'2027-01-08T13:30:00'            | type instant
      'local':'2027-01-08T13:30:00Z'             | type local_date_time
      'date':'2027-02-30'                        | type local_date
      'ratio':1e39                               | float
      'ratio':16777217                           | float
      'ratio':'1'                                | Expected a number
      'count':32768                              | type short
      'bytes':'a b'                              | Base64
      'by_id':{'x':'a'}                          | Expected a number
      'by_status':{'new':1,'newer':2}            | several keys with different values
      'proofs':[{'size':1}]                      | 'type' is missing
      'proofs':[{'type':'Video'}]                | Expected one of [Photo, none]
      'charge':{'chargeId':'1x','netAmount':1}   | closing quote
      'charge':{'chargeId':'','netAmount':1}     | Expected a number
      'charge':{'chargeId':1,'netAmount':0.001}  | Field 'netAmount'
      'extensions':{'a':1,'a':2}                 | more than once
      """)
  void rejectsAValueThatItWouldChange(String input, String expectedCause) {
    try (var harness = createHarness(Fields.class)) {
      harness.sendRecord("events", toJson(input));
      assertThat(harness.getRejectedRecords().getFirst().cause()).contains(expectedCause);
    }
  }

  @Test
  void rejectsFreeFormJsonBeyondTheNestingLimit() {
    rejectsAValueThatItWouldChange("'extensions':{'a':" + "[".repeat(100_000), "nesting depth");
  }

  sealed interface NewProof {}

  record Signature(String name) implements NewProof {}

  @JsonName("none")
  record NewNoProof() implements NewProof {}

  @JsonName("Photo")
  record NewPhoto(double size, float angle, byte[] thumbnail) implements NewProof {}

  @Test
  void convertsASealedInterfaceThatGainedRecordsAndFields() {
    try (var previous = createHarness(Proof.class);
        var upgraded = createHarness(NewProof.class)) {
      previous.sendRecord("events", toJson("'type':'Photo','size':0.1"));
      upgraded.restoreCheckpoint(previous.takeCheckpoint());

      assertThat(upgraded.queryJson("latest", "key"))
          .contains(toJson("'type':'Photo','size':0.1,'angle':0.0,'thumbnail':''"));
      assertThatThrownBy(() -> previous.restoreCheckpoint(upgraded.takeCheckpoint()))
          .hasMessageContaining("Signature was removed");
    }
  }

  enum Color {
    RED,
    GREEN
  }

  enum NewColor {
    BLUE,
    GREEN,
    RED
  }

  @Test
  void convertsMapKeysWhoseEnumGainedAConstant() {
    try (var previous = createCounter(Color.class);
        var upgraded = createCounter(NewColor.class)) {
      previous.sendRecord("events", "\"RED\"");
      upgraded.restoreCheckpoint(previous.takeCheckpoint());
      upgraded.sendRecord("events", "\"RED\"");

      assertThat(upgraded.queryJson("counts", "key")).contains("\"{RED=2}\"");
      assertThatThrownBy(() -> previous.restoreCheckpoint(upgraded.takeCheckpoint()))
          .hasMessageContaining("map key type");
    }
  }

  private static <K> JobHarness createCounter(Class<K> type) {
    var counts = new MapStateDescriptor<>("counts", Codecs.of(type), Codecs.LONG);
    return new JobHarness(
        job ->
            job.readJson("events", type)
                .keyBy(type, _ -> "key")
                .process(
                    "count",
                    (K event, KeyedContext<Void> context) ->
                        context
                            .get(counts)
                            .put(event, context.get(counts).getOrDefault(event, 0L) + 1))
                .withState(counts)
                .withView("counts", Codecs.STRING, state -> state.get(counts).toMap().toString()));
  }

  private static <T> JobHarness createHarness(Class<T> type) {
    var latest = new ValueStateDescriptor<>("latest", Codecs.of(type));
    return new JobHarness(
        job ->
            job.readJson("events", type)
                .keyBy(type, _ -> "key")
                .process(
                    "store",
                    (T event, KeyedContext<Void> context) -> context.get(latest).set(event))
                .withState(latest)
                .withView("latest", latest));
  }

  private static String toJson(String members) {
    return "{" + members.replace('\'', '"') + "}";
  }
}
