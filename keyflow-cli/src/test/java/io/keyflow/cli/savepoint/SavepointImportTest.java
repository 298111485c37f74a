package io.keyflow.cli.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.Omittable;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.connectors.Connectors;
import io.keyflow.operators.ImportedKey;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.config.ConfigException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SavepointImportTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Shape {}

  record Circle(double radius) implements Shape {}

  record Box(int width, Optional<String> label) implements Shape {}

  record Item(
      long id,
      Color color,
      Optional<Instant> time,
      Omittable<String> note,
      List<Shape> shapes,
      Map<Integer, List<String>> tags,
      Optional<Object> extra) {
    Item {
      if (id < 0) {
        throw new IllegalArgumentException("id must not be negative");
      }
    }
  }

  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final ValueStateDescriptor<Item> ITEM =
      new ValueStateDescriptor<>("item", Codecs.of(Item.class));
  private static final ValueStateDescriptor<Optional<String>> MAYBE =
      new ValueStateDescriptor<>("maybe", Codecs.ofGeneric(Optional.class, Codecs.STRING));
  private static final ListStateDescriptor<String> LOG =
      new ListStateDescriptor<>("log", Codecs.STRING, 3);
  private static final MapStateDescriptor<String, Long> COUNTS =
      new MapStateDescriptor<>("counts", Codecs.STRING, Codecs.LONG);
  private static final SortedMapStateDescriptor<Long, String> NAMES =
      new SortedMapStateDescriptor<>("names", Codecs.LONG, Codecs.STRING);
  private static final JobGraph GRAPH =
      JobBuilder.buildGraph(
          job ->
              job.readJson("events", Box.class)
                  .keyBy(box -> "k" + box.width(), Box.class, box -> box)
                  .<String>process("s", (_, _) -> {})
                  .withState(ITEM, MAYBE, LOG, COUNTS, NAMES)
                  .withTimeToLive(Duration.ofDays(1))
                  .withView("log", Codecs.listOf(Codecs.STRING), key -> key.get(LOG).toList()));

  private static final String FULL_LINE =
      """
      {"stage":"s","key":"%s","version":9007199254740992,"updated_at":1799999999000,"job_time":1800000000000,"states":{\
      "item":{"id":7,"color":"GREEN","time":"2027-01-01T00:00:00Z","note":null,\
      "shapes":[{"type":"Circle","radius":0.5},{"type":"Circle","radius":"NaN"},{"type":"Box","width":3}],\
      "tags":{"-1":["ü"],"2":[]},"extra":{"a":[null,1.50]}},"maybe":null,"log":["a","b"],\
      "counts":[{"key":"x","value":-4}],"names":[{"key":-1,"value":"m"},{"key":5,"value":"p"}]}}""";

  @TempDir private Path directory;
  private CheckpointStore target;

  @BeforeEach
  void createTarget() {
    target = Connectors.createCheckpointStore(directory.resolve("savepoint").toString(), Map.of());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void exportsWhatItHasImportedWhetherKeysAreColdOrHot(long hotBytes) throws IOException {
    List<String> lines =
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    index % 4 > 0
                        ? FULL_LINE.formatted("{" + index % 5 + "}" + index)
                        : """
                        {"stage":"s","key":"{%d}%d","timer":{"domain":"EVENT_TIME","timestamp":%d}}"""
                            .formatted((index + 1) % 5, index + 1, index))
            .toList();

    Manifest manifest = importText(String.join("\n", lines), hotBytes);

    assertThat(manifest.getSegments().getNoncesCount()).isEqualTo(hotBytes == 0 ? 5 : 0);
    assertThat(exportLines()).containsExactlyInAnyOrderElementsOf(lines);
  }

  @Test
  void acceptsFieldsInAnyOrderAndFilesAsEditorsSaveThem() throws IOException {
    importText(
        """
        \uFEFF{"states": {"log": null, "index:any": 1, "item": {"tags": {}, "time": \
        "2027-01-01T01:00:00+01:00", "shapes": [{"width": 1, "type": "Box", "label": "l"}], \
        "color": "RED", "id": 1}}, "key": "k", "stage": "s"}\r
        \r
        {"stage":"s","key":"empty","states":{}}""",
        Long.MAX_VALUE);

    assertThat(exportLines())
        .containsExactly(
            """
            {"stage":"s","key":"k","version":1,"updated_at":1800000000000,"job_time":1800000000000,"states":{"item":\
            {"id":1,"color":"RED","time":"2027-01-01T00:00:00Z",\
            "shapes":[{"type":"Box","width":1,"label":"l"}],"tags":{}}}}""");
  }

  @Test
  void lineWithoutATimeDoesNotAgeTheOtherKeys() throws IOException {
    importText(
        """
        {"stage":"s","key":"exported","updated_at":1700000000000,"states":{"log":["a"]}}
        {"stage":"s","key":"added","states":{"log":["a"]}}""",
        Long.MAX_VALUE);

    assertThat(exportLines())
        .hasSize(2)
        .allMatch(line -> line.contains("\"updated_at\":1700000000000,\"job_time\":1700000000000"));
  }

  @Test
  void importsAMapThatNeedsSeveralTransactions() throws IOException {
    String line =
        IntStream.range(0, 25_000)
            .mapToObj("{\"key\":%d,\"value\":\"v\"}"::formatted)
            .collect(
                Collectors.joining(
                    ",",
                    "{\"stage\":\"s\",\"key\":\"k\",\"version\":3,\"updated_at\":1799999999000,\"job_time\":1800000000000,\"states\":{\"names\":[",
                    "]}}"));

    importText(line, 0);

    assertThat(exportLines()).containsExactly(line);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "stage":"s"       | "stage":"t"             | no stage "t", expected one of [s]
          "stage":"s"       | "stage":"s:v2"          | no stage "s:v2"
          "log"             | "my:log"                | no such state
          "second"          | "\\ud800"               | unpaired surrogate
          1799999999000     | 2799999999000           | up to about now
          "NaN"             | "0.5"                   | Expected a number
          "key":"second",   | ``                      | Required field 'key' is missing
          "key":"second"    | "key":"first"           | already has its states in line 1
          "log"             | "logs"                  | no such state, expected one of [item, maybe
          "time"            | "tiem"                  | Unknown field "tiem"
          "id":7,           | ``                      | Required field 'id' is missing
          "id":7            | "id":-7                 | id must not be negative
          "id":7            | "id":7,"id":7           | appears more than once
          "GREEN"           | "BLUE"                  | Expected one of [RED, GREEN]
          T00:00:00Z        | ` at noon`              | Expected a value of type instant
          "width":3         | "width":3000000000      | Field 'width'
          "Circle"          | "Oval"                  | Expected one of [
          "-1":             | "02":                   | without leading zeros
          ["a","b"]         | ["a","b","c","d"]       | keeps only the latest 3 elements
          "key":5           | "key":-1                | An earlier entry has the same key
          1799999999000     | 1799999999              | expected milliseconds
          9007199254740992  | 0                       | version is 0
          "version"         | "held_event"            | A held event cannot be imported
          "version"         | "revision"              | Unknown field
          "p"}]}}           | "p"}]                   | Expected
          """)
  void namesTheLineAndTheCauseOfInvalidInput(String original, String replacement, String cause) {
    String text =
        FULL_LINE.formatted("first")
            + "\n\n"
            + FULL_LINE.formatted("second").replace(original, replacement);

    assertThatThrownBy(() -> importText(text, 0))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("Line 3 of --state", cause);
  }

  @Test
  void joinsThePartsOfSeveralProcesses() throws IOException {
    var options = new SavepointImport.Options("import", 0, 2);
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "k" + index).toList();
    SavepointImport.KeyGroupSource source =
        (keyGroup, writer) -> {
          for (String key : keys) {
            if (KeyGroups.getKeyGroup(key) == keyGroup) {
              ImportedKey state = writer.beginKey("s", key);
              state.add(LOG, key.repeat(100));
              state.put(COUNTS, key, 1L);
              state.commit(1, NOW_MILLIS);
            }
          }
        };
    Manifest first =
        new SavepointImport(GRAPH, target, options).writePart(new KeyGroupRange(0, 5000), source);
    var savepoint = new SavepointImport(GRAPH, target, options);
    Manifest second = savepoint.writePart(new KeyGroupRange(5000, KeyGroups.COUNT), source);

    savepoint.commit(List.of(first, second), List.of());

    assertThat(exportLines()).hasSize(keys.size());
  }

  @Test
  void inspectionNamesAMissingSegment() throws IOException {
    Manifest manifest = importText(FULL_LINE.formatted("k"), 0);
    String name =
        SegmentDirectory.of(manifest)
            .getObjectName(SegmentSets.decode(manifest.getSegments()).getFirst().id());
    target.deleteObject(name);

    assertThatThrownBy(() -> createScanner().verifyStages(JobSchema.of(GRAPH).stages()))
        .hasMessageContaining(name);
    assertThatThrownBy(this::exportLines).hasMessageContaining(name);
  }

  private Manifest importText(String text, long hotBytes) throws IOException {
    Path file = Files.writeString(directory.resolve("state.jsonl"), text);
    try (var spill = new KeyGroupSpill(directory, 1024)) {
      var files = new StateFiles(GRAPH.stages(), List.of(file.toString()), spill, NOW_MILLIS);
      files.readFiles(3);
      var savepoint =
          new SavepointImport(GRAPH, target, new SavepointImport.Options("import", hotBytes, 3));
      return savepoint.commit(
          List.of(savepoint.writePart(KeyGroupRange.ALL, files)),
          ImportedInput.fromOffsets(List.of()),
          Manifest.getDefaultInstance(),
          files.getJobTimeMillis());
    }
  }

  private List<String> exportLines() throws IOException {
    var output = new ByteArrayOutputStream();
    createScanner().exportStages(JobSchema.of(GRAPH).stages(), output);
    return output.toString(UTF_8).lines().toList();
  }

  private StateScanner createScanner() throws IOException {
    return new StateScanner(
        new CheckpointReader(
            target, new ManifestStore(target).readManifest(Savepoints.MANIFEST_NAME)));
  }
}
