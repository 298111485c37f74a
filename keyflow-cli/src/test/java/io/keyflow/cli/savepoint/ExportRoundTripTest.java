package io.keyflow.cli.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.Omittable;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.connectors.Connectors;
import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** An export and an import of a savepoint give an equal one. */
class ExportRoundTripTest {
  record Event(String key) {}

  record Patch(
      @Nullable Omittable<String> note,
      List<Omittable<String>> notes,
      Map<String, Omittable<Long>> limits,
      List<Omittable<Object>> values) {}

  /** Has the source {@code events} and the stage {@code s}, whose TTL is a minute. */
  public static final class TestJob implements Job {
    @Override
    public void define(JobBuilder job) {
      job.readJson("events", Event.class)
          .keyBy(Event.class, Event::key)
          .<String>process("s", (_, _) -> {})
          .withState(COUNT, PATCH, PRICES)
          .withTimeToLive(Duration.ofMinutes(1))
          .withView("count", COUNT);
    }
  }

  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);
  private static final ValueStateDescriptor<Patch> PATCH =
      new ValueStateDescriptor<>("patch", Codecs.of(Patch.class));
  private static final SortedMapStateDescriptor<BigDecimal, Long> PRICES =
      new SortedMapStateDescriptor<>("prices", Codecs.of(BigDecimal.class), Codecs.LONG);

  /** Years behind the wall clock, as after long stops. */
  private static final long JOB_MILLIS = 1_600_000_000_000L;

  private static final long WRITE_MILLIS = JOB_MILLIS - 20_000;
  private static final SplitId SPLIT_ID =
      SplitId.newBuilder().setSource("events").setSplit("events-0").build();

  /** The fields that an import need not copy. Every other one must arrive unchanged. */
  private static final Set<String> REPLACED_FIELDS =
      Set.of(
          // They identify the new savepoint, and the job that the import is given.
          "Manifest.format_version",
          "Manifest.cluster_id",
          "Manifest.checkpoint_id",
          "Manifest.attempt",
          "Manifest.trigger_time_millis",
          "Manifest.job",
          // They locate the state, which is compared by its export.
          "Manifest.objects",
          "Manifest.state_bytes",
          "Manifest.parent",
          "Manifest.segments",
          "Manifest.removed_segments",
          "Manifest.segment_generation",
          "Manifest.min_pending_segment_checkpoint_id",
          // A savepoint's output is published, and a restore reads none of these.
          "Manifest.unpublished_manifest_names",
          "Manifest.sink_uris",
          "Manifest.sinks_with_progress",
          "Manifest.ownership_change_checkpoint_ids",
          // These are compared by their contents.
          "Manifest.input",
          "Manifest.imported_offsets",
          "Manifest.rejected_records",
          "InputPosition.watermarks",
          // The rejected records include those whose resubmission the state lacks.
          "InputPosition.resubmission",
          // Only a plan has these.
          "InputPosition.job_time_millis",
          "InputPosition.awaits_memory_check",
          // The export omits the keys that have expired by these.
          "StageWatermark.source_time_millis",
          "StageWatermark.max_expired_time_millis",
          "StageWatermark.expiry_limits",
          // An import refuses held events, and the job fills its indexes again.
          "StageWatermark.snapshot_times",
          "StageWatermark.index_fills");

  @TempDir private Path directory;
  private @Nullable String previousHome;

  @BeforeEach
  void createJar() throws IOException {
    previousHome = System.setProperty("keyflow.home", directory.toString());
    new JarOutputStream(Files.newOutputStream(directory.resolve("job.jar"))).close();
  }

  @AfterEach
  void restoreHome() {
    if (previousHome == null) {
      System.clearProperty("keyflow.home");
    } else {
      System.setProperty("keyflow.home", previousHome);
    }
  }

  @Test
  void keepsEveryFieldOfTheManifest() throws IOException {
    SplitPosition.Builder split = SplitPosition.newBuilder();
    StageWatermark.Builder clocks = StageWatermark.newBuilder();
    fillFields(split);
    fillFields(clocks);
    clocks.setStage("s").setJobTimeMillis(JOB_MILLIS).clearExpiryLimits();
    CheckpointObject records = writeRejectedRecords("a", "b");
    Manifest original =
        writeOriginal(
            manifest ->
                manifest
                    .setRejectedRecords(records)
                    .setRejectedRecordCount(5)
                    .getInputBuilder()
                    .setSplits(0, split.setId(SPLIT_ID))
                    .setWatermarks(0, clocks));

    Manifest imported = exportAndImport();

    assertFieldsKept(original, imported);
    assertFieldsKept(original.getInput(), imported.getInput());
    assertFieldsKept(original.getInput().getWatermarks(0), imported.getInput().getWatermarks(0));
    assertThat(imported.getImportedOffsetsList())
        .containsExactly(new SplitOffset("events", "events-0", split.getNextOffset()).toMessage());
    assertThat(exportState("imported")).isEqualTo(exportState("original"));
    List<String> lines = new ArrayList<>();
    Savepoints.openRejectedRecords(openStore("imported"), imported)
        .readOutput(
            OutputRecords.REJECTED_SINK,
            (_, line) -> lines.add(line == null ? "" : new String(line, UTF_8)));
    assertThat(lines).containsExactly("a", "b");
  }

  @Test
  @ExpectedFailure(bug = "208", message = "the segments of cold keys")
  void importMakesKeysColdWhoseStateInMemoryExceedsTheHotSize() throws IOException {
    // The hot size allows 35 bytes for each key, which suffice only in the temporary file.
    String state =
        IntStream.range(0, 30_000)
            .mapToObj(key -> "{\"stage\":\"s\",\"key\":\"" + key + "\",\"states\":{\"count\":1}}\n")
            .collect(Collectors.joining());

    runCommand(
        new ImportCommand(),
        directory.resolve("imported").toString(),
        "--state=" + Files.writeString(directory.resolve("state.jsonl"), state),
        "--unread-source=events",
        "--hot-size=1MiB",
        "--temporary-directory=" + directory,
        "--set=job.jar=" + directory.resolve("job.jar"),
        "--set=job.class-name=" + TestJob.class.getName());

    assertThat(readManifest("imported").getSegments().getNoncesCount())
        .as("the segments of cold keys")
        .isPositive();
  }

  @Test
  void continuesTheJobTimeSoThatNoKeyAges() throws IOException {
    writeOriginal(_ -> {});

    assertThat(getStartMillis(exportAndImport())).isEqualTo(JOB_MILLIS);
    assertThat(exportState("imported")).contains("\"updated_at\":" + WRITE_MILLIS);
  }

  @Test
  void continuesAnExportWithoutJobTimeAtItsLatestChange() throws IOException {
    writeOriginal(_ -> {});

    Manifest imported =
        importFiles(
            """
            {"stage":"s","key":"a","version":1,"updated_at":1600000000000,"states":{"count":1}}
            {"stage":"s","key":"b","version":1,"updated_at":1599999000000,"states":{"count":1}}""",
            exportPositions("original"));

    assertThat(getStartMillis(imported)).isEqualTo(JOB_MILLIS);
    assertThat(exportState("imported")).contains("\"updated_at\":1599999000000");
  }

  @Test
  void keepsTheAgesOfLinesWithDifferentClocks() throws IOException {
    writeOriginal(_ -> {});

    importFiles(
        exportState("original")
            + """
            {"stage":"s","key":"a","updated_at":1499999999000,"job_time":1500000000000,"states":{"count":1}}
            {"stage":"s","key":"b","states":{"count":1}}""",
        exportPositions("original"));

    assertThat(exportState("imported"))
        .contains(
            "\"k\",\"version\":1,\"updated_at\":" + WRITE_MILLIS,
            "\"a\",\"version\":1,\"updated_at\":" + (JOB_MILLIS - 1000),
            "\"b\",\"version\":1,\"updated_at\":" + JOB_MILLIS);
  }

  @Test
  void omitsAnExpiredKeyUnlessItsKeyGroupIsLimited() throws IOException {
    Manifest.Builder manifest =
        writeOriginal(
            original ->
                original
                    .getInputBuilder()
                    .getWatermarksBuilder(0)
                    .setMaxExpiredTimeMillis(WRITE_MILLIS))
            .toBuilder();
    assertThat(exportState("original")).isEmpty();

    var keyGroups = new BitSet();
    keyGroups.set(KeyGroups.getKeyGroup("k"));
    manifest
        .getInputBuilder()
        .getWatermarksBuilder(0)
        .addExpiryLimits(JobTime.createExpiryLimit(keyGroups, WRITE_MILLIS - 1));
    writeManifest(manifest.build());
    assertThat(exportState("original")).contains("\"key\":\"k\"");
  }

  @Test
  void keepsHeldRecordsEndsAndThePositionsOfRemovedSources() throws IOException {
    Manifest original =
        writeOriginal(
            manifest ->
                manifest
                    .getInputBuilder()
                    .setSplits(
                        0,
                        createSplit("events", "events-0")
                            .addHeldRecords(HeldRecord.newBuilder().setOffset(3)))
                    .addSplits(createSplit("events", "events-1").setEndOffset(7))
                    .addSplits(createSplit("removed", "returns-0")));

    Manifest imported = exportAndImport();

    assertThat(imported.getInput().getSplitsList()).isEqualTo(original.getInput().getSplitsList());
    assertThat(exportPositions("imported")).isEqualTo(exportPositions("original"));
    assertThat(PositionsFile.readPositions(directory.resolve("positions.jsonl").toString()))
        .containsExactly(
            new SplitOffset("events", "events-0", 7), new SplitOffset("events", "events-1", 7));
  }

  @Test
  void doesNotClaimToKnowTheRejectedRecordsOfPlainPositions() throws IOException {
    writeOriginal(_ -> {});

    assertThat(exportAndImport().hasRejectedRecords()).isFalse();
  }

  @Test
  void refusesToImportWithoutTheRejectedRecords() throws IOException {
    CheckpointObject records = writeRejectedRecords("a", "b");
    writeOriginal(manifest -> manifest.setRejectedRecords(records));
    String state = exportState("original");
    String positions = exportPositions("original");
    openStore("original").deleteObject(records.getName());

    assertThatThrownBy(() -> importFiles(state, positions))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("Cannot copy the 2 rejected records");
    assertThat(openStore("imported").listAllObjects("")).isEmpty();
  }

  @Test
  void refusesTheWatermarkOfARenamedStage() throws IOException {
    writeOriginal(
        manifest ->
            manifest.getInputBuilder().getWatermarksBuilder(0).setStage("t").setEventTimeMillis(5));

    assertThatThrownBy(this::exportAndImport)
        .hasMessageContaining("watermarks for the stages [t], but the job has [s]");
  }

  @Test
  void distinguishesANestedNullFromAnAbsentValue() throws IOException {
    writeOriginal(_ -> {});

    exportAndImport();

    assertThat(exportState("imported"))
        .contains(
            """
            "patch":{"note":"$null:1","notes":[null,"$null:1","$$null:1","a"],\
            "limits":{"daily":"$null:1"},"values":[null,"$null:1","$$null:1",[null]]}""");
  }

  @Test
  void refusesSortedKeysThatDifferOnlyInTheirScale() throws IOException {
    writeOriginal(_ -> {});
    String line =
        """
        {"stage":"s","key":"k","states":{"prices":[{"key":1.5,"value":1},{"key":1.50,"value":2}]}}""";

    assertThatThrownBy(() -> importFiles(line, exportPositions("original")))
        .hasMessageContaining("An earlier entry has the same key");
  }

  private static void assertFieldsKept(Message original, Message imported) {
    for (FieldDescriptor field : original.getDescriptorForType().getFields()) {
      String name = field.getContainingType().getName() + "." + field.getName();
      if (!REPLACED_FIELDS.contains(name)) {
        assertThat(original.getAllFields())
            .as("An export must carry %s, or REPLACED_FIELDS must say why it need not", name)
            .containsKey(field);
        assertThat(imported.getField(field))
            .as("An export must carry %s, or REPLACED_FIELDS must say why it need not", name)
            .isEqualTo(original.getField(field));
      }
    }
  }

  /** Gives each field of {@code message} a value other than its default. */
  private static void fillFields(Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      Object value =
          switch (field.getJavaType()) {
            case INT -> field.getNumber();
            case LONG -> (long) field.getNumber();
            case FLOAT -> 1f;
            case DOUBLE -> 1d;
            case BOOLEAN -> true;
            case STRING -> field.getName();
            case BYTE_STRING -> ByteString.copyFromUtf8(field.getName());
            case ENUM -> field.getEnumType().getValues().getLast();
            case MESSAGE -> {
              Message.Builder child = message.newBuilderForField(field);
              fillFields(child);
              yield child.build();
            }
          };
      message.setField(field, field.isRepeated() ? List.of(value) : value);
    }
  }

  private static SplitPosition.Builder createSplit(String source, String split) {
    return SplitPosition.newBuilder()
        .setId(SplitId.newBuilder().setSource(source).setSplit(split))
        .setIdentity("topic of " + source)
        .setNextOffset(7);
  }

  private static long getStartMillis(Manifest manifest) {
    return JobTime.selectStartMillis(manifest.getInput(), manifest.getTriggerTimeMillis());
  }

  /** Writes a savepoint with the key {@code k}, whose manifest is that of a cluster. */
  private Manifest writeOriginal(Consumer<Manifest.Builder> editor) throws IOException {
    var patch =
        new Patch(
            Omittable.of(null),
            List.of(
                Omittable.absent(), Omittable.of(null), Omittable.of("$null:1"), Omittable.of("a")),
            Map.of("daily", Omittable.of(null)),
            List.of(
                Omittable.absent(),
                Omittable.of(null),
                Omittable.of("$null:1"),
                Omittable.of(Collections.singletonList(null))));
    var savepoint =
        new SavepointImport(
            JobBuilder.buildGraph(new TestJob()),
            openStore("original"),
            new SavepointImport.Options("cluster", Long.MAX_VALUE, 1));
    int keyGroup = KeyGroups.getKeyGroup("k");
    Manifest part =
        savepoint.writePart(
            new KeyGroupRange(keyGroup, keyGroup + 1),
            (_, writer) -> {
              var key = writer.beginKey("s", "k");
              key.set(PATCH, patch);
              key.commit(1, WRITE_MILLIS);
            });
    Manifest.Builder manifest =
        savepoint.commit(List.of(part), List.of()).toBuilder()
            .clearInput()
            .setRejectedRecords(CheckpointObject.getDefaultInstance());
    manifest.getJobBuilder().addSources("events");
    manifest
        .getInputBuilder()
        .addSplits(createSplit("events", "events-0"))
        .addWatermarksBuilder()
        .setStage("s")
        .setEventTimeMillis(Long.MIN_VALUE)
        .setJobTimeMillis(JOB_MILLIS);
    editor.accept(manifest);
    writeManifest(manifest.build());
    return manifest.build();
  }

  private void writeManifest(Manifest manifest) throws IOException {
    openStore("original").deleteObject(Savepoints.MANIFEST_NAME);
    new ManifestStore(openStore("original")).writeManifest(Savepoints.MANIFEST_NAME, manifest);
  }

  private CheckpointObject writeRejectedRecords(String... lines) throws IOException {
    var block = new ByteWriter();
    for (String line : lines) {
      OutputRecords.appendRecord(block, null, 0, line.getBytes(UTF_8), line.length());
    }
    try (var writer = new CheckpointObjectWriter(openStore("original"), "rejected.data", 9)) {
      writer.writeOutputBlock(
          OutputRecords.REJECTED_SINK,
          9,
          lines.length,
          BlockContent.wrapArray(block.getArray()),
          block.getPosition());
      return writer.commitObject();
    }
  }

  private Manifest exportAndImport() throws IOException {
    return importFiles(exportState("original"), exportPositions("original"));
  }

  private String exportState(String name) throws IOException {
    Path file = directory.resolve("export.jsonl");
    Files.deleteIfExists(file);
    runCommand(new InspectCommand(), directory.resolve(name).toString(), "--export=" + file);
    return Files.readString(file);
  }

  private String exportPositions(String name) throws IOException {
    var output = new ByteArrayOutputStream();
    PositionsFile.writePositions(readManifest(name), directory.resolve(name).toString(), output);
    return output.toString(UTF_8);
  }

  private Manifest importFiles(String state, String positions) throws IOException {
    runCommand(
        new ImportCommand(),
        directory.resolve("imported").toString(),
        "--state=" + Files.writeString(directory.resolve("state.jsonl"), state),
        "--positions=" + Files.writeString(directory.resolve("positions.jsonl"), positions),
        "--temporary-directory=" + directory,
        "--set=job.jar=" + directory.resolve("job.jar"),
        "--set=job.class-name=" + TestJob.class.getName());
    return readManifest("imported");
  }

  private static void runCommand(Runnable command, String... arguments) {
    new CommandLine(command).parseArgs(arguments);
    command.run();
  }

  private Manifest readManifest(String name) throws IOException {
    return new ManifestStore(openStore(name)).readManifest(Savepoints.MANIFEST_NAME);
  }

  private CheckpointStore openStore(String name) {
    return Connectors.createCheckpointStore(directory.resolve(name).toString(), Map.of());
  }
}
