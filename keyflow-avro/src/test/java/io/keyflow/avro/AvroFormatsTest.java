package io.keyflow.avro;

import static io.keyflow.testsupport.connector.FormatCalls.decodeRecord;
import static io.keyflow.testsupport.connector.FormatCalls.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonFallback;
import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.Omittable;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.format.ValueEncoder;
import io.keyflow.registry.SchemaRegistry;
import io.keyflow.testsupport.connector.FakeSchemaRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.specific.SpecificDatumReader;
import org.apache.avro.specific.SpecificDatumWriter;
import org.apache.avro.util.ClassSecurityValidator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Avro's own library writes the records that are read, and the bytes that are expected. */
@SuppressWarnings("UnusedVariable")
class AvroFormatsTest {
  enum Status {
    ARRIVED,
    @JsonName("out-for-delivery")
    OUT_FOR_DELIVERY,
    @JsonFallback
    UNKNOWN
  }

  sealed interface Proof {}

  record Photo(float size) implements Proof {}

  record Signature(String name) implements Proof {}

  record Scan(String parcelId, long count, Status status, Optional<String> note) {}

  sealed interface Event {}

  record Loaded(String truck) implements Event {}

  @JsonFallback
  record OtherEvent(Optional<String> parcelId, Instant time) implements Event {}

  record Events(List<Event> value) {}

  sealed interface Change {}

  record Created() implements Change {}

  @JsonName("returns.Created")
  record ReturnCreated() implements Change {}

  record InstantField(Instant value) {}

  record TextField(String value) {}

  record StatusField(Status value) {}

  record LongField(long value) {}

  record DoubleField(double value) {}

  record ObjectField(Object value) {}

  @SuppressWarnings("ArrayRecordComponent")
  record BytesField(byte[] value) {}

  record Delivery(
      Instant time,
      long rawTime,
      LocalDate date,
      LocalTime timeOfDay,
      LocalDateTime localTime,
      BigDecimal price,
      UUID id,
      List<Proof> proofs,
      Map<String, Double> weights,
      boolean isInsured,
      @Nullable String note,
      Status status) {}

  private static final Schema FIRST_VERSION =
      parseRecord(
          "Scan",
          """
      {'name':'parcelId','type':'string'},{'name':'count','type':'int'},
      {'name':'status','type':{'type':'enum','name':'Status','symbols':['OUT_FOR_DELIVERY','ARRIVED']}}""");
  private static final Schema SECOND_VERSION =
      parseRecord(
          "Scan",
          """
      {'name':'devices','type':{'type':'array','items':'string'}},{'name':'note','type':['null','string'],'default':null},
      {'name':'status','type':{'type':'enum','name':'Status','symbols':['BY_DRONE','ARRIVED']}},
      {'name':'count','type':'long'},{'name':'trackingNumber','aliases':['parcelId'],'type':'string'}""");
  private static final String FIRST_SCAN = "{'parcelId':'é','count':1,'status':'OUT_FOR_DELIVERY'}";

  @AutoClose private final FakeSchemaRegistry server = new FakeSchemaRegistry();
  private final SchemaRegistry registry = SchemaRegistry.of(server.getUrl());

  AvroFormatsTest() throws IOException {}

  @Test
  void readsEachVersionOfASubjectAsOneType() throws IOException {
    SourceFormat<Scan> format = AvroFormats.createFormat(registry, Scan.class);

    assertThat(decodeRecord(format, publishRecord(FIRST_VERSION, FIRST_SCAN)))
        .isEqualTo(new Scan("é", 1, Status.OUT_FOR_DELIVERY, Optional.empty()));
    assertThat(
            decodeRecord(
                format,
                publishRecord(
                    SECOND_VERSION,
                    "{'devices':['a','b'],'note':{'string':'n'},'status':'BY_DRONE','count':9007199254740993,'trackingNumber':'B'}")))
        .isEqualTo(new Scan("B", 9007199254740993L, Status.UNKNOWN, Optional.of("n")));
  }

  @Test
  void readsAndWritesLogicalTypesUnionsAndContainers() throws IOException {
    Schema schema =
        parseRecord(
            "Delivery",
            """
        {'name':'time','type':{'type':'long','logicalType':'timestamp-micros'}},
        {'name':'raw_time','type':{'type':'long','logicalType':'timestamp-millis'}},
        {'name':'date','type':{'type':'int','logicalType':'date'}},
        {'name':'timeOfDay','type':{'type':'int','logicalType':'time-millis'}},
        {'name':'localTime','type':{'type':'long','logicalType':'local-timestamp-millis'}},
        {'name':'price','type':{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}},
        {'name':'id','type':{'type':'string','logicalType':'uuid'}},
        {'name':'proofs','type':{'type':'array','items':[
          {'type':'record','name':'Photo','fields':[{'name':'size','type':'float'}]},
          {'type':'record','name':'Signature','fields':[{'name':'name','type':'bytes'}]}]}},
        {'name':'weights','type':{'type':'map','values':'double'}},{'name':'isInsured','type':'boolean'},
        {'name':'note','type':['string','null'],'default':'none'},{'name':'version','type':'int','default':3},
        {'name':'status','type':{'type':'enum','name':'Status','symbols':['ARRIVED','OUT_FOR_DELIVERY']}}""");
    byte[] avro =
        encodeWithAvro(
            schema,
            """
        {'time':1799370000000001,'raw_time':5,'date':-1,'timeOfDay':60000,'localTime':0,'price':'AB',
         'id':'00000000-0000-0001-0000-000000000002','proofs':[{'Signature':{'name':'Ada'}},{'Photo':{'size':0.1}}],
         'weights':{'net':1.5},'isInsured':true,'note':null,'version':3,'status':'OUT_FOR_DELIVERY'}""");
    var expected =
        new Delivery(
            Instant.ofEpochSecond(1_799_370_000, 1000),
            5,
            LocalDate.of(1969, 12, 31),
            LocalTime.of(0, 1),
            LocalDate.EPOCH.atStartOfDay(),
            new BigDecimal("167.06"),
            new UUID(1, 2),
            List.of(new Signature("Ada"), new Photo(0.1f)),
            Map.of("net", 1.5),
            true,
            null,
            Status.OUT_FOR_DELIVERY);

    assertThat(decodeRecord(AvroFormats.createFormat(schema, Delivery.class), avro))
        .isEqualTo(expected);
    assertThat(
            encodeValue(
                AvroFormats.createEncoder(registry, "deliveries-value", schema, Delivery.class),
                expected))
        .isEqualTo(FakeSchemaRegistry.frameRecord(100_001, avro));
  }

  @Test
  void resolvesReferencesInATopicWithSeveralTypes() {
    server.addSchema(
        "photo", "AVRO", parseRecord("Photo", "{'name':'size','type':'float'}").toString());
    server.addSchema(
        "signature",
        "AVRO",
        parseRecord("Signature", "{'name':'name','type':'string'}").toString());
    int id =
        server.addSchema("proofs-value", "AVRO", "[\"Photo\",\"Signature\"]", "photo", "signature");

    assertThat(
            decodeRecord(
                AvroFormats.createFormat(registry, Proof.class),
                FakeSchemaRegistry.frameRecord(id, new byte[] {2, 2, 'A'})))
        .isEqualTo(new Signature("A"));
  }

  @Test
  void readsAndWritesGenericRecords() throws IOException {
    byte[] record = publishRecord(FIRST_VERSION, FIRST_SCAN);
    GenericRecord scan =
        decodeRecord(
            AvroFormats.createDatumFormat(registry, GenericDatumReader<GenericRecord>::new),
            record);

    assertThat(scan.get("count")).isEqualTo(1);
    assertThat(
            encodeValue(
                AvroFormats.createDatumEncoder(
                    registry,
                    "scans-value",
                    FIRST_VERSION,
                    new GenericDatumWriter<>(FIRST_VERSION)),
                scan))
        .isEqualTo(record);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0241", "0241020000", "0241020a", "80808080084100", "01"})
  void rejectsBytesThatDoNotMatchTheirSchema(String hex) {
    byte[] record =
        FakeSchemaRegistry.frameRecord(
            server.addSchema("scans-value", "AVRO", FIRST_VERSION.toString()),
            HexFormat.of().parseHex(hex));
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> decodeRecord(AvroFormats.createFormat(registry, Scan.class), record))
        .isInstanceOf(DecodeException.class);
    assertThatThrownBy(
            () ->
                decodeRecord(
                    AvroFormats.createDatumFormat(registry, GenericDatumReader::new), record))
        .isInstanceOf(DecodeException.class);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(256 << 20);
  }

  record Counts(List<Long> value) {}

  @Test
  void readsArrayBlocksWithAndWithoutTheirSize() {
    SourceFormat<Counts> format =
        AvroFormats.createFormat(parseField("{'type':'array','items':'long'}"), Counts.class);

    assertThat(decodeRecord(format, HexFormat.of().parseHex("03040204" + "0206" + "00")))
        .isEqualTo(new Counts(List.of(1L, 2L, 3L)));
    assertThatThrownBy(
            () -> decodeRecord(format, HexFormat.of().parseHex("ffffffffffffffffff01" + "00")))
        .isInstanceOf(DecodeException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0102", "0402", "808080802002"})
  void rejectsAUnionIndexOutsideItsBranches(String hex) {
    SourceFormat<LongField> format =
        AvroFormats.createFormat(parseField("['long','null']"), LongField.class);

    assertThatThrownBy(() -> decodeRecord(format, HexFormat.of().parseHex(hex)))
        .isInstanceOf(DecodeException.class);
  }

  @Test
  void rejectsShortRecordsThatStandForUnboundedValues() {
    Schema nulls = parseRecord("Scan", "{'name':'unknown','type':{'type':'array','items':'null'}}");
    Schema chain = parseRecord("Scan", "{'name':'next','type':['Scan','null']}");

    assertThatThrownBy(
            () ->
                decodeRecord(
                    AvroFormats.createFormat(nulls, Scan.class),
                    HexFormat.of().parseHex("808080800400")))
        .isInstanceOf(DecodeException.class)
        .hasMessageNotContaining("Required field");
    assertThatThrownBy(
            () -> decodeRecord(AvroFormats.createFormat(chain, Scan.class), new byte[100_000]))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("nested");
  }

  @Test
  void refusesToWriteAValueThatTheSchemaCannotHold() {
    ValueEncoder<Scan> encoder = AvroFormats.createEncoder(FIRST_VERSION, Scan.class);

    assertThatThrownBy(
            () -> encodeValue(encoder, new Scan("A", 1, Status.ARRIVED, Optional.of("n"))))
        .hasMessageContaining("lacks the fields [note]");
    assertThatThrownBy(
            () -> encodeValue(encoder, new Scan("A", 1L << 31, Status.ARRIVED, Optional.empty())))
        .hasMessageContaining("Scan.count");
    assertThatThrownBy(
            () -> encodeValue(encoder, new Scan("A", 1, Status.UNKNOWN, Optional.empty())))
        .hasMessageContaining("no symbol UNKNOWN");
  }

  @Test
  void convertsBetweenTextAndBytesAsUtf8() throws IOException {
    String fixed = "{'type':'fixed','name':'Code','size':7}";

    assertThat(readField(fixed, "'ARRIVED'", TextField.class).value()).isEqualTo("ARRIVED");
    assertThat(readField("'bytes'", "'ARRIVED'", StatusField.class).value())
        .isEqualTo(Status.ARRIVED);
    assertWritesField(new TextField("ARRIVED"), fixed, "'ARRIVED'");
    assertWritesField(new StatusField(Status.ARRIVED), "'bytes'", "'ARRIVED'");
    assertWritesField(new BytesField(new byte[] {'A'}), "'string'", "'A'");
  }

  @Test
  void selectsTheUnionBranchThatKeepsTheValue() throws IOException {
    assertWritesField(
        new DoubleField(0.1234567891), "['float','double']", "{'double':0.1234567891}");
    assertWritesField(new DoubleField(2), "['int','double']", "{'double':2}");
    assertWritesField(new DoubleField(Double.NaN), "['string','double']", "{'double':'NaN'}");
    assertWritesField(
        new LongField(9007199254740993L), "['double','long']", "{'long':9007199254740993}");
    assertWritesField(new BytesField(new byte[] {'A'}), "['string','bytes']", "{'bytes':'A'}");
    assertWritesField(new ObjectField("text"), "['bytes','string']", "{'string':'text'}");
  }

  @Test
  void writesAMapAndARecordInTheirOwnBranches() throws IOException {
    record MapField(Map<String, Integer> value) {}
    record RecordField(Opened value) {}
    String recordBranch =
        "{'type':'record','name':'Opened','fields':[{'name':'id','type':'int','default':7}]}";
    String mapBranch = "{'type':'map','values':'int'}";

    assertWritesField(
        new MapField(Map.of()), "[" + recordBranch + "," + mapBranch + "]", "{'map':{}}");
    assertWritesField(
        new RecordField(new Opened(1)),
        "[" + mapBranch + "," + recordBranch + "]",
        "{'Opened':{'id':1}}");
  }

  @Test
  void selectsTheRecordBranchIfTheMapBranchRoundsANumber() throws IOException {
    record Doubles(Map<String, List<Double>> value) {}
    String union =
        formatRecordAndMap(
            "{'type':'array','items':'double'}", "{'type':'array','items':['null','float']}");

    assertWritesField(new Doubles(Map.of("x", List.of(0.1))), union, "{'Point':{'x':[0.1]}}");
    assertWritesField(
        new Doubles(Map.of("x", List.of(0.5))), union, "{'map':{'x':[{'float':0.5}]}}");
    assertWritesField(
        new Doubles(Map.of("y", List.of(0.1))), union, "{'map':{'y':[{'float':0.1}]}}");
  }

  @Test
  void selectsTheRecordBranchIfTheMapBranchTruncatesATime() throws IOException {
    record Times(Map<String, Instant> value) {}
    String union =
        formatRecordAndMap(
            "{'type':'long','logicalType':'timestamp-micros'}",
            "{'type':'long','logicalType':'timestamp-millis'}");

    assertWritesField(
        new Times(Map.of("x", Instant.ofEpochSecond(0, 1_500_000))), union, "{'Point':{'x':1500}}");
    assertWritesField(new Times(Map.of("x", Instant.ofEpochMilli(2))), union, "{'map':{'x':2}}");
  }

  @Test
  void selectsTheMapBranchIfTheRecordBranchAddsADefault() throws IOException {
    String union = formatRecordAndMap("'string','default':'A'", "'string'");

    assertWritesField(new ObjectField(Map.of()), union, "{'map':{}}");
    assertWritesField(new ObjectField(Map.of("x", "B")), union, "{'Point':{'x':'B'}}");
  }

  @Test
  void selectsTheRecordBranchIfTheMapBranchRoundsADecimal() throws IOException {
    record Decimals(Map<String, BigDecimal> value) {}
    String digits = "0.12345678901234567891";
    String decimalUnion =
        formatRecordAndMap(
            "{'type':'bytes','logicalType':'decimal','precision':20,'scale':20}", "'double'");

    assertThat(writeField(new Decimals(Map.of("x", new BigDecimal(digits))), decimalUnion)[0])
        .as("index of the branch")
        .isZero();
    assertWritesField(
        new Decimals(Map.of("x", new BigDecimal("0.1"))), decimalUnion, "{'map':{'x':0.1}}");
  }

  @Test
  void selectsTheMapBranchIfTheRecordBranchRoundsAComponent() throws IOException {
    record Precise(double x) {}
    record Holder(Precise value) {}

    assertThat(
            writeField(new Holder(new Precise(0.1)), formatRecordAndMap("'float'", "'double'"))[0])
        .as("index of the branch")
        .isNotZero();
  }

  private static String formatRecordAndMap(String fieldType, String mapValueType) {
    return "[{'type':'record','name':'Point','fields':[{'name':'x','type':%s}]},{'type':'map','values':%s}]"
        .formatted(fieldType, mapValueType);
  }

  @Test
  void refusesToWriteANumberThatFloatingPointWouldChange() {
    assertThatThrownBy(() -> writeField(new LongField(9007199254740993L), "'double'"))
        .hasMessageContaining("9007199254740993");
    assertThatThrownBy(() -> writeField(new LongField(16777217), "'float'"))
        .hasMessageContaining("16777217");
    assertThatThrownBy(() -> writeField(new DoubleField(1e300), "'float'"))
        .hasMessageContaining("1.0E300");
  }

  @Test
  void bindsTheFieldsOfAnUnknownRecordToTheFallback() throws IOException {
    String type =
        """
        {'type':'array','items':{'type':'record','name':'Weighed','fields':[{'name':'parcelId','type':'string'},
         {'name':'type','type':'int'},{'name':'time','type':{'type':'long','logicalType':'timestamp-millis'}}]}}""";

    assertThat(readField(type, "[{'parcelId':'A','type':1,'time':5}]", Events.class).value())
        .containsExactly(new OtherEvent(Optional.of("A"), Instant.ofEpochMilli(5)));
  }

  @Test
  void framesTopLevelBytesWithoutALength() {
    Schema schema = Schema.create(Schema.Type.BYTES);
    byte[] value = {4, 'a', 'b'};
    byte[] record =
        FakeSchemaRegistry.frameRecord(server.addSchema("raw", "AVRO", schema.toString()), value);

    assertThat(decodeRecord(AvroFormats.createFormat(registry, byte[].class), record))
        .isEqualTo(value);
    assertThat(encodeValue(AvroFormats.createEncoder(registry, "raw", schema, byte[].class), value))
        .isEqualTo(record);
    assertThat(
            decodeRecord(
                AvroFormats.<ByteBuffer>createDatumFormat(registry, GenericDatumReader::new),
                record))
        .isEqualTo(ByteBuffer.wrap(value));
    assertThat(
            encodeValue(
                AvroFormats.createDatumEncoder(
                    registry, "raw", schema, new GenericDatumWriter<>(schema)),
                ByteBuffer.wrap(value)))
        .isEqualTo(record);
  }

  @Test
  void ignoresTheContentOfUnknownFields() {
    Schema schema =
        parseRecord(
            "Scan",
            """
        {'name':'latin','type':{'type':'map','values':{'type':'record','name':'Note','fields':[{'name':'text','type':'string'}]}}},
        {'name':'price','type':{'type':'bytes','logicalType':'decimal','precision':9}},
        {'name':'value','type':'string'}""");

    assertThat(
            decodeRecord(
                AvroFormats.createFormat(schema, TextField.class),
                HexFormat.of().parseHex("0202e902e900" + "00" + "0241")))
        .isEqualTo(new TextField("A"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'name':'Value'", "'name':'text','aliases':['value']"})
  void bindsOnlyTheClosestFieldName(String name) {
    Schema schema =
        parseRecord(
            "Scan",
            "{'name':'_value','type':'string','default':'A'},{" + name + ",'type':'string'}");
    byte[] record = {2, 'A', 2, 'B'};

    assertThat(decodeRecord(AvroFormats.createFormat(schema, TextField.class), record))
        .isEqualTo(new TextField("B"));
    assertThat(encodeValue(AvroFormats.createEncoder(schema, TextField.class), new TextField("B")))
        .isEqualTo(record);
  }

  @Test
  void prefersTheFullNameOfARecord() {
    Schema schema =
        Schema.createUnion(parseRecord("returns.Created", ""), parseRecord("orders.Created", ""));
    SourceFormat<Change> format = AvroFormats.createFormat(schema, Change.class);

    assertThat(decodeRecord(format, new byte[] {0})).isEqualTo(new ReturnCreated());
    assertThat(decodeRecord(format, new byte[] {2})).isEqualTo(new Created());
    assertThat(encodeValue(AvroFormats.createEncoder(schema, Change.class), new Created()))
        .containsExactly(2);
  }

  @Test
  void selectsATimeBranchOnlyIfItKeepsTheValue() throws IOException {
    String union = "[{'type':'long','logicalType':'timestamp-millis'},'string']";

    assertWritesField(new InstantField(Instant.ofEpochMilli(5)), union, "{'long':5}");
    assertWritesField(
        new InstantField(Instant.ofEpochSecond(0, 1)),
        union,
        "{'string':'1970-01-01T00:00:00.000000001Z'}");
    assertWritesField(
        new TextField("1970-01-01T01:00:00+01:00"),
        union,
        "{'string':'1970-01-01T01:00:00+01:00'}");
  }

  @Test
  void truncatesTimesBeforeTheEpochDownward() throws IOException {
    assertWritesField(
        new InstantField(Instant.EPOCH.minusNanos(1)),
        "{'type':'long','logicalType':'timestamp-millis'}",
        "-1");
    assertWritesField(
        new TextField("1969-12-31T23:59:59.9999985"),
        "{'type':'long','logicalType':'local-timestamp-micros'}",
        "-2");
  }

  @Test
  void refusesToWriteTextThatWouldChange() {
    String text = "a\ud83d";

    assertThatThrownBy(() -> writeField(new TextField(text), "['string','bytes']"))
        .hasMessageContaining("unpaired surrogate");
    assertThatThrownBy(
            () ->
                writeField(new ObjectField(Map.of(text, "b")), "{'type':'map','values':'string'}"))
        .hasMessageContaining("unpaired surrogate");
    assertThatThrownBy(
            () ->
                writeField(
                    new TextField("1-2-3-4-5"),
                    "{'type':'fixed','name':'Id','size':16,'logicalType':'uuid'}"))
        .hasMessageContaining("Expected a UUID");
  }

  @Test
  void refusesToWriteADatumWithAnUnpairedSurrogate() {
    Schema schema = Schema.create(Schema.Type.STRING);
    ValueEncoder<String> encoder =
        AvroFormats.createDatumEncoder(registry, "text", schema, new GenericDatumWriter<>(schema));

    assertThat(encodeValue(encoder, "é")).endsWith(4, 0xc3, 0xa9);
    assertThatThrownBy(() -> encodeValue(encoder, "a\ud83d"))
        .hasMessageContaining("unpaired surrogate");
  }

  @Test
  void usesTheFirstReferenceOfEachNameEvenIfItIsDeleted() {
    server.addSchema(
        "text", "AVRO", parseRecord("Text", "{'name':'value','type':'string'}").toString());
    server.addSchema(
        "text", "AVRO", parseRecord("Text", "{'name':'name','type':'string'}").toString());
    server.addSchema(
        "note",
        "AVRO",
        "{'type':'record','name':'Note','fields':[{'name':'text','type':'Text'}]}"
            .replace('\'', '"'),
        "text");
    int id = server.addSchema("notes-value", "AVRO", "[\"Text\",\"Note\"]", "text@2", "note");

    assertThat(
            decodeRecord(
                AvroFormats.createFormat(registry, Object.class),
                FakeSchemaRegistry.frameRecord(id, new byte[] {2, 2, 'A'})))
        .isEqualTo(Map.of("text", Map.of("name", "A")));
    assertThat(server.getRequests()).contains("GET /subjects/note/versions/1?deleted=true");
  }

  @Test
  void readsAndWritesGeneratedClasses() throws IOException {
    Schema schema = GeneratedScan.SCHEMA$;
    byte[] record = publishRecord(schema, "{'parcel':'A'}");
    GeneratedScan scan =
        decodeRecord(
            AvroFormats.createDatumFormat(
                registry, writer -> new SpecificDatumReader<GeneratedScan>(writer, schema)),
            record);

    assertThat(scan.get(0)).hasToString("A");
    assertThat(
            encodeValue(
                AvroFormats.createDatumEncoder(
                    registry,
                    "scans-value",
                    schema,
                    new SpecificDatumWriter<>(GeneratedScan.class)),
                scan))
        .isEqualTo(record);
    assertThat(ClassSecurityValidator.getGlobal().isTrusted(ProcessBuilder.class)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'type':'array','items':'long'}", "{'type':'map','values':'long'}", "'bytes'"})
  void rejectsACorruptCountInADatumWithoutAllocatingIt(String type) {
    byte[] record =
        FakeSchemaRegistry.frameRecord(
            server.addSchema("scans-value", "AVRO", parseField(type).toString()),
            HexFormat.of().parseHex("80808080020000"));
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(
            () ->
                decodeRecord(
                    AvroFormats.createDatumFormat(registry, GenericDatumReader::new), record))
        .isInstanceOf(DecodeException.class);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(256 << 20);
  }

  @Test
  void prefersASimilarNameToTheAliasOfAnotherField() throws IOException {
    record Identified(String parcelId) {}
    Schema schema =
        parseRecord(
            "Scan",
            "{'name':'parcelId','type':'string'},{'name':'legacy','aliases':['parcel_id'],'type':'string'}");
    byte[] record = encodeWithAvro(schema, "{'parcelId':'A','legacy':'B'}");

    assertThat(decodeRecord(AvroFormats.createFormat(schema, Identified.class), record))
        .isEqualTo(new Identified("A"));
  }

  record Opened(int id) {}

  record Closed(int id) {}

  record Wrapper<T>(T item) {}

  @Test
  void writesARecordOrAnEnumInTheBranchWithItsName() throws IOException {
    record Single(Closed value) {}
    record Nested(List<Wrapper<Optional<Closed>>> value) {}
    record First(Opened value) {}
    record Symbol(Status value) {}
    String branch = "{'type':'record','name':'%s','fields':[{'name':'id','type':'int'}]}";
    String union =
        "[" + branch.replace("%s", "Opened") + "," + branch.replace("%s", "Closed") + "]";

    assertWritesField(new First(new Opened(1)), union, "{'Opened':{'id':1}}");
    assertWritesField(new Single(new Closed(1)), union, "{'Closed':{'id':1}}");
    assertWritesField(
        new Nested(List.of(new Wrapper<>(Optional.of(new Closed(1))))),
        "{'type':'array','items':{'type':'record','name':'Wrapper','fields':[{'name':'item','type':"
            + union
            + "}]}}",
        "[{'item':{'Closed':{'id':1}}}]");
    assertWritesField(
        new Symbol(Status.ARRIVED),
        "[{'type':'enum','name':'Phase','symbols':['ARRIVED']},{'type':'enum','name':'Status','symbols':['ARRIVED']}]",
        "{'Status':'ARRIVED'}");
  }

  @Test
  void prefersTheBranchThatKeepsAnOffset() throws IOException {
    record Offset(OffsetDateTime value) {}
    var time = new Offset(OffsetDateTime.parse("1970-01-01T08:00:01+08:00"));
    String millis = "{'type':'long','logicalType':'timestamp-millis'}";

    assertWritesField(time, "[" + millis + ",'string']", "{'string':'1970-01-01T08:00:01+08:00'}");
    assertWritesField(time, "[" + millis + ",'boolean']", "{'long':1000}");
  }

  @Test
  void refusesAnAbsentComponent() throws IOException {
    record Patch(Omittable<String> value) {}
    record Patches(List<Patch> value) {}
    var absent = new Patch(Omittable.absent());
    assertWritesField(new Patch(Omittable.of(null)), "['null','string']", "null");

    for (String avroType :
        List.of(
            "['null','string']", "['null','string'],'default':null", "'string','default':'A'")) {
      assertThatThrownBy(() -> writeField(absent, avroType))
          .hasMessageContainingAll("Field.value", "absent");
    }
    String withField =
        "{'type':'record','name':'Set','fields':[{'name':'value','type':['null','string']}]}";
    assertWritesField(
        new Patches(List.of(absent, new Patch(Omittable.of(null)))),
        "{'type':'array','items':[" + withField + ",{'type':'record','name':'Keep','fields':[]}]}",
        "[{'Keep':{}},{'Set':{'value':null}}]");
  }

  @Test
  void refusesATypeWithNestedOptionalTypes() {
    record Patch(Optional<Optional<String>> value) {}

    assertThatThrownBy(
            () -> AvroFormats.createEncoder(parseField("['null','string']"), Patch.class))
        .hasMessageContaining("Patch.value");
  }

  @Test
  void selectsTheRecordBranchThatKeepsAComponent() throws IOException {
    record Precise(double x) {}
    record Holder(Precise value) {}
    String union =
        "[{'type':'record','name':'A','fields':[{'name':'x','type':'float'}]},"
            + "{'type':'record','name':'B','fields':[{'name':'x','type':'double'}]}]";

    assertWritesField(new Holder(new Precise(0.1)), union, "{'B':{'x':0.1}}");
    assertWritesField(new Holder(new Precise(0.5)), union, "{'A':{'x':0.5}}");
    assertWritesField(
        new Holder(new Precise(0.5)),
        formatRecordAndMap("'float'", "'double'"),
        "{'Point':{'x':0.5}}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'type':'bytes','precision':64,'scale':127 | 19.25",
        "'type':'bytes','precision':2,'scale':4 | 0.0065",
        "'type':'bytes','precision':38,'scale':-2 | -1200",
        "'type':'bytes','scale':2 | 1.5",
        "'type':'fixed','name':'F','size':4,'precision':20,'scale':2 | -1.5"
      })
  void readsAndWritesADecimalThatAvrosParserIgnores(String properties, BigDecimal number)
      throws IOException {
    record Amount(BigDecimal value) {}
    String avroType = "{'logicalType':'decimal'," + properties + "}";
    Schema schema = parseField(avroType);
    int scale = (Integer) schema.getField("value").schema().getObjectProp("scale");

    byte[] avro = writeField(new Amount(number), avroType);

    assertThat(decodeRecord(AvroFormats.createFormat(schema, Amount.class), avro).value())
        .isEqualByComparingTo(number);
    assertThat(
            new BigInteger(
                decodeRecord(AvroFormats.createFormat(schema, BytesField.class), avro).value()))
        .isEqualTo(number.setScale(scale).unscaledValue());
    assertThatThrownBy(() -> writeField(new Amount(BigDecimal.valueOf(1, scale + 1)), avroType))
        .hasMessageContaining("Field.value");
  }

  @Test
  void readsAKeyAndAValueWhoseSchemaIdsAreInHeaders() throws IOException {
    record Note(Optional<String> value) {}
    Schema schema = parseField("['null','string']");
    int keyId = server.addSchema("scans-key", "AVRO", "\"string\"");
    int valueId = server.addSchema("scans-value", "AVRO", schema.toString());

    TopicRecord<String, Note> record =
        decodeRecord(
            AvroFormats.createFormat(registry, String.class).map(String::strip),
            AvroFormats.createFormat(registry, Note.class),
            new byte[] {2, 'A'},
            encodeWithAvro(schema, "{'value':null}"),
            new RecordHeader("__value_schema_id", FakeSchemaRegistry.encodeGuidHeader(keyId)),
            new RecordHeader("__key_schema_id", FakeSchemaRegistry.frameRecord(keyId, new byte[0])),
            new RecordHeader("__value_schema_id", FakeSchemaRegistry.encodeGuidHeader(valueId)));

    assertThat(record.key()).isEqualTo("A");
    assertThat(record.value()).isEqualTo(new Note(Optional.empty()));
  }

  private static <T> T readField(String avroType, String json, Class<T> type) throws IOException {
    Schema schema = parseField(avroType);
    return decodeRecord(
        AvroFormats.createFormat(schema, type), encodeWithAvro(schema, "{'value':" + json + "}"));
  }

  private static void assertWritesField(Object record, String avroType, String expectedJson)
      throws IOException {
    assertThat(writeField(record, avroType))
        .as(avroType)
        .isEqualTo(encodeWithAvro(parseField(avroType), "{'value':" + expectedJson + "}"));
  }

  @SuppressWarnings("unchecked")
  private static byte[] writeField(Object record, String avroType) {
    return encodeValue(
        AvroFormats.createEncoder(parseField(avroType), (Class<Object>) record.getClass()), record);
  }

  private static Schema parseField(String avroType) {
    return parseRecord("Field", "{'name':'value','type':" + avroType + "}");
  }

  private byte[] publishRecord(Schema schema, String json) throws IOException {
    return FakeSchemaRegistry.frameRecord(
        server.addSchema("scans-value", "AVRO", schema.toString()), encodeWithAvro(schema, json));
  }

  private static byte[] encodeWithAvro(Schema schema, String json) throws IOException {
    Object datum =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, json.replace('\'', '"')));
    var bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  private static Schema parseRecord(String name, String fields) {
    return new Schema.Parser()
        .parse(
            "{'type':'record','name':'%s','fields':[%s]}"
                .formatted(name, fields)
                .replace('\'', '"'));
  }
}
