package io.keyflow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

class WholeRecordTest {
  record Manifest(String service) {}

  private static final String MANIFEST = "{\"service\":\"air\"}";
  private static final ValueStateDescriptor<Manifest> STATE =
      new ValueStateDescriptor<>("manifest", Codecs.of(Manifest.class));

  @Test
  void keepsKeysHeadersTimestampsAndTombstonesFromSourceToSink() {
    Job mirror =
        job ->
            job.readRecords("input", Manifest.class)
                .keyBy(
                    TopicRecord.createCodec(Codecs.STRING, Codecs.of(Manifest.class)), _ -> "key")
                .<TopicRecord<String, Manifest>>process(
                    "mirror", (record, context) -> context.emit(record))
                .writeRecords("output", Manifest.class, record -> record);
    List<RecordHeader> headers =
        List.of(
            RecordHeader.of("a", "é"),
            new RecordHeader("a", null),
            new RecordHeader("", new byte[] {-1}));
    List<TopicRecord<byte[], byte[]>> records =
        List.of(
            new TopicRecord<>(
                "é".getBytes(UTF_8), MANIFEST.getBytes(UTF_8), Long.MAX_VALUE, headers),
            new TopicRecord<>(new byte[0], null, 0, headers),
            new TopicRecord<>(null, MANIFEST.getBytes(UTF_8), 7, List.of()));
    try (var harness = new JobHarness(mirror).withRestoreAfterEachRecord()) {
      records.forEach(record -> harness.sendBinaryRecord("input", record));
      harness.sendBinaryRecord("input", TopicRecord.ofTombstone(new byte[] {-1}));

      assertThat(harness.getBinaryOutput("output")).usingRecursiveComparison().isEqualTo(records);
      assertThat(harness.getRejectedRecords())
          .extracting(RejectedRecord::cause)
          .containsExactly("The record's key: The string is not valid UTF-8");
    }
  }

  @Test
  void tombstoneDeletesTheStateOfItsKey() {
    Job manifests =
        job ->
            job.readChanges("input", Manifest.class)
                .<Void>process(
                    "store",
                    (change, context) ->
                        change.ifPresentOrElse(context.get(STATE)::set, context.get(STATE)::clear))
                .withState(STATE)
                .withView("manifest", STATE);
    try (var harness = new JobHarness(manifests)) {
      harness.sendTextRecord("input", TopicRecord.of("A", MANIFEST));
      assertThat(harness.queryJson("manifest", "A")).contains(MANIFEST);

      harness.sendTextRecord("input", TopicRecord.ofTombstone("A"));
      harness.sendRecord("input", MANIFEST);

      assertThat(harness.queryJson("manifest", "A")).isEmpty();
      assertThat(harness.getRejectedRecords())
          .containsExactly(new RejectedRecord(MANIFEST, "The key is null"));
    }
  }

  @Test
  void sourceOfValuesSkipsTombstonesAndARegistryPrefix() {
    try (var harness =
        new JobHarness(
            job ->
                job.readJson("input", Manifest.class)
                    .writeJson("output", Manifest.class, Manifest::service))) {
      harness.sendTextRecord("input", TopicRecord.ofTombstone("A"));
      harness.sendRecord("input", "\0\0\0\0\7" + MANIFEST);

      assertThat(harness.getRejectedRecords()).isEmpty();
      assertThat(harness.getOutput("output"))
          .containsExactly(new OutputRecord("output", "air", MANIFEST));
    }
  }

  @Test
  void valueThatEncodesToNoBytesIsNotATombstone() {
    Job job =
        builder ->
            builder
                .readRecords("input", Manifest.class)
                .writeTo("output", Formats.sinkRecords(Formats.textEncoder(), (_, _) -> {}));
    try (var harness = new JobHarness(job)) {
      harness.sendRecord("input", MANIFEST);

      assertThat(harness.getBinaryOutput("output").getFirst().value()).isEmpty();
    }
  }
}
