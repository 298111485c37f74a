package io.keyflow.microbench;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.ValueEncoder;
import io.keyflow.avro.AvroFormats;
import io.keyflow.protobuf.ProtobufFormats;
import io.keyflow.protobuf.ScanMessages;
import io.keyflow.registry.SchemaRegistry;
import io.keyflow.testsupport.connector.FakeSchemaRegistry;
import io.keyflow.testsupport.connector.FormatCalls;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Times each record format, with a registry's prefix, on records of one scan and of ten. JSON and
 * Avro give the job's records, and Protocol Buffers its generated classes.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(
    value = 3,
    jvmArgsAppend = {
      "--add-opens=java.base/java.lang=ALL-UNNAMED",
      "--sun-misc-unsafe-memory-access=allow",
      "-XX:+UseSerialGC"
    })
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 2, time = 1)
@SuppressWarnings("NullAway.Init")
public class FormatBenchmark {
  /** The encoding of a record. */
  public enum Format {
    JSON,
    AVRO,
    /** Avro's own {@code GenericRecord}. */
    AVRO_GENERIC,
    PROTOBUF
  }

  record Scan(
      String parcelId,
      long scanId,
      long eventTime,
      String facility,
      String status,
      double lat,
      double lon) {}

  record Batch(List<Scan> scans) {}

  private static final int RECORD_COUNT = 1 << 12;
  private static final Schema AVRO_SCHEMA =
      SchemaBuilder.record("Batch")
          .fields()
          .name("scans")
          .type()
          .array()
          .items(
              SchemaBuilder.record("Scan")
                  .fields()
                  .requiredString("parcelId")
                  .requiredLong("scanId")
                  .requiredLong("eventTime")
                  .requiredString("facility")
                  .requiredString("status")
                  .requiredDouble("lat")
                  .requiredDouble("lon")
                  .endRecord())
          .noDefault()
          .endRecord();

  @Param public Format format;

  @Param({"1", "10"})
  public int scanCount;

  private final byte[][] records = new byte[RECORD_COUNT][];
  private final Object[] values = new Object[RECORD_COUNT];
  private final ByteWriter output = new ByteWriter();
  private RecordDecoder<?> decoder;
  private ValueEncoder<Object> encoder;
  private int recordIndex;

  @Setup
  @SuppressWarnings("unchecked") // The encoder receives the values of its own decoder.
  public void generateRecords() throws IOException {
    try (var server = new FakeSchemaRegistry()) {
      SchemaRegistry registry = SchemaRegistry.of(server.getUrl());
      ScanMessages.ScanBatch prototype = ScanMessages.ScanBatch.getDefaultInstance();
      server.addSchema(
          "protobuf",
          "PROTOBUF",
          Base64.getEncoder().encodeToString(ScanMessages.getDescriptor().toProto().toByteArray()));
      ValueEncoder<Batch> avroEncoder =
          AvroFormats.createEncoder(registry, "avro", AVRO_SCHEMA, Batch.class);
      SourceFormat<?> sourceFormat =
          switch (format) {
            case JSON -> Formats.json(Codecs.of(Batch.class));
            case AVRO -> AvroFormats.createFormat(registry, Batch.class);
            case AVRO_GENERIC ->
                AvroFormats.createDatumFormat(registry, GenericDatumReader<Object>::new);
            case PROTOBUF -> ProtobufFormats.createFormat(registry, prototype);
          };
      ValueEncoder<?> formatEncoder =
          switch (format) {
            case JSON -> registry.createJsonEncoder("json", "{}", Batch.class);
            case AVRO -> avroEncoder;
            case AVRO_GENERIC ->
                AvroFormats.createDatumEncoder(
                    registry, "avro", AVRO_SCHEMA, new GenericDatumWriter<Object>(AVRO_SCHEMA));
            case PROTOBUF -> ProtobufFormats.createEncoder(registry, "protobuf", prototype);
          };
      encoder = (ValueEncoder<Object>) formatEncoder;
      var random = new SplittableRandom();
      for (int index = 0; index < RECORD_COUNT; index++) {
        var batch =
            new Batch(Stream.generate(() -> generateScan(random)).limit(scanCount).toList());
        values[index] =
            switch (format) {
              case JSON, AVRO -> batch;
              case AVRO_GENERIC ->
                  FormatCalls.decodeRecord(
                      sourceFormat, FormatCalls.encodeValue(avroEncoder, batch));
              case PROTOBUF -> convertToMessage(batch);
            };
        records[index] = FormatCalls.encodeValue(encoder, values[index]);
        if (!FormatCalls.decodeRecord(sourceFormat, records[index]).equals(values[index])) {
          throw new IllegalStateException(format + " changes " + batch);
        }
      }
      decoder = sourceFormat.createDecoder();
    }
  }

  @Benchmark
  public Object decodeRecord() {
    byte[] record = records[recordIndex++ & (RECORD_COUNT - 1)];
    return decoder.decode(record, 0, record.length);
  }

  @Benchmark
  public ByteWriter encodeRecord() {
    output.reset();
    encoder.encode(values[recordIndex++ & (RECORD_COUNT - 1)], output);
    return output;
  }

  private static Scan generateScan(SplittableRandom random) {
    return new Scan(
        "1Z%016d".formatted(random.nextLong(1L << 53)),
        random.nextLong(1L << 53),
        1_799_370_000_000L + random.nextInt(86_400_000),
        "YYC-SORT-" + random.nextInt(200),
        random.nextBoolean() ? "ARRIVED" : "OUT_FOR_DELIVERY",
        random.nextInt(420_000, 600_000) / 1e4,
        random.nextInt(-1_300_000, -600_000) / 1e4);
  }

  private static ScanMessages.ScanBatch convertToMessage(Batch batch) {
    ScanMessages.ScanBatch.Builder message = ScanMessages.ScanBatch.newBuilder();
    for (Scan scan : batch.scans()) {
      message
          .addScansBuilder()
          .setParcelId(scan.parcelId())
          .setScanId(scan.scanId())
          .setEventTime(scan.eventTime())
          .setFacility(scan.facility())
          .setStatus(scan.status())
          .setLat(scan.lat())
          .setLon(scan.lon());
    }
    return message.build();
  }
}
