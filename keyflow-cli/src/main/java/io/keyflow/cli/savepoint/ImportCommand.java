package io.keyflow.cli.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.Progress;
import io.keyflow.cli.SetOption;
import io.keyflow.cli.local.ClusterFile;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.connectors.Connectors;
import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.coordinator.savepoint.SavepointTarget;
import io.keyflow.coordinator.source.InputBounds;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.config.ByteSize;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.server.LoadedJob;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.server.config.KeyflowConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow savepoint import}. */
@Command(
    name = "import",
    description =
        "Writes a savepoint from the JSON Lines of `keyflow inspect --export`. Needs the job's jar, but no cluster.")
public final class ImportCommand implements Runnable {
  private static final int MAX_CHUNK_BYTES = 16 << 10;

  @Parameters(paramLabel = "URI", description = "An empty directory or s3://BUCKET/PREFIX.")
  private String uri = "";

  @Option(
      names = "--state",
      required = true,
      paramLabel = "FILE",
      description = "Keys and timers, in any order; - is standard input. Can be repeated.")
  private List<String> stateFiles = new ArrayList<>();

  @Option(
      names = "--positions",
      paramLabel = "FILE",
      description =
          "The first record of each partition that the state does not reflect, as the JSON Lines of `keyflow inspect --positions`.")
  private Optional<String> positionsFile = Optional.empty();

  @Option(
      names = "--unread-source",
      paramLabel = "NAME",
      description = "A source of which the state reflects no record. Can be repeated.")
  private List<String> unreadSources = new ArrayList<>();

  @Option(
      names = "--hot-size",
      paramLabel = "SIZE",
      description =
          "The most state that a restore loads into memory, besides about 64 bytes for each cold key. Default: 256MiB.")
  private String hotSize = "256MiB";

  @Option(
      names = "--temporary-directory",
      paramLabel = "D",
      description = "Needs room for the state in binary form. Default: ${DEFAULT-VALUE}.")
  private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir", "."));

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A node's configuration file, for its job and s3 sections.")
  private Optional<Path> configFile = Optional.empty();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Uses the configuration of this local cluster.")
  private Optional<Path> clusterDirectory = Optional.empty();

  @Mixin private SetOption setOption = new SetOption();

  @Override
  public void run() {
    if (Stream.concat(stateFiles.stream(), positionsFile.stream()).filter("-"::equals).count()
        > 1) {
      throw new ConfigException("Only one of the files of --state and --positions can be -");
    }
    if (!Files.isDirectory(temporaryDirectory)) {
      throw new ConfigException(
          "--temporary-directory %s is no directory".formatted(temporaryDirectory));
    }
    long hotBytes = parseHotBytes();
    KeyflowConfig config = loadConfig();
    Function<String, CheckpointStore> storeFactory =
        location -> Connectors.createCheckpointStore(location, config.s3());
    try (LoadedJob job = LoadedJob.load(config.job(), Installation.getExamplesJar());
        CheckpointStore target = openTarget(storeFactory)) {
      ImportedInput input =
          positionsFile.map(PositionsFile::readInput).orElse(ImportedInput.fromOffsets(List.of()));
      checkPositions(job.graph(), input);
      checkWatermarks(job.graph(), input);
      input.rejectedRecords().ifPresent(link -> link.verifyRecords(storeFactory));
      new SavepointTarget(target, storeFactory).checkTarget(target, uri);
      System.out.println(
          Progress.runWithProgress(
              "Importing",
              () ->
                  job.callInContext(
                      () -> importState(job.graph(), target, storeFactory, input, hotBytes))));
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Returns the summary. */
  private String importState(
      JobGraph graph,
      CheckpointStore target,
      Function<String, CheckpointStore> storeFactory,
      ImportedInput input,
      long hotBytes) {
    int threadCount = Runtime.getRuntime().availableProcessors();
    int chunkBytes =
        Integer.highestOneBit(
            Math.clamp(Runtime.getRuntime().maxMemory() / 8 / KeyGroups.COUNT, 1, MAX_CHUNK_BYTES));
    try (var spill = new KeyGroupSpill(temporaryDirectory, chunkBytes)) {
      var files = new StateFiles(graph.stages(), stateFiles, spill, System.currentTimeMillis());
      StateFiles.Counts counts = files.readFiles(threadCount);
      if (counts.keyCount() + counts.timerCount() == 0) {
        throw new ConfigException("--state has no key and no timer");
      }
      var options =
          new SavepointImport.Options(
              "import-" + UUID.randomUUID(),
              spill.getRecordBytes() <= hotBytes ? Long.MAX_VALUE : hotBytes,
              threadCount);
      var savepoint = new SavepointImport(graph, target, options);
      Manifest part;
      Manifest rejectedRecords = Manifest.getDefaultInstance();
      try {
        part = savepoint.writePart(KeyGroupRange.ALL, files);
        if (input.rejectedRecords().isPresent()) {
          rejectedRecords =
              input
                  .rejectedRecords()
                  .get()
                  .copyRecords(storeFactory, target, savepoint.getRejectedRecordsName());
        }
      } catch (IOException | RuntimeException failure) {
        deleteParts(savepoint, failure);
        throw failure;
      }
      Manifest manifest =
          savepoint.commit(List.of(part), input, rejectedRecords, files.getJobTimeMillis());
      return describeResult(counts, files.getExpiredCount(), manifest)
          + describeMissingEnds(graph, input);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private static void deleteParts(SavepointImport savepoint, Exception failure) {
    try {
      savepoint.deleteParts();
    } catch (IOException deletionFailure) {
      failure.addSuppressed(deletionFailure);
    }
  }

  /** Without its positions, a source would apply again the records that the state reflects. */
  private void checkPositions(JobGraph graph, ImportedInput input) {
    List<String> sources = graph.sources().stream().map(SourceNode::name).toList();
    Set<List<String>> partitions = new HashSet<>();
    for (SplitOffset position : input.offsets()) {
      if (!partitions.add(List.of(position.source(), position.partition()))) {
        throw new ConfigException(
            "--positions lists partition %s of source %s twice"
                .formatted(position.partition(), position.source()));
      }
    }
    List<String> positioned = input.offsets().stream().map(SplitOffset::source).distinct().toList();
    for (String name : Stream.concat(positioned.stream(), unreadSources.stream()).toList()) {
      if (!sources.contains(name)) {
        throw new ConfigException(
            "The job has no source '%s', expected one of %s".formatted(name, sources));
      }
    }
    for (String name : sources) {
      if (input.hasPositions(name) == unreadSources.contains(name)) {
        throw new ConfigException(
            "Source '%s' needs either its partitions in --positions FILE or, if the state reflects none of its records, --unread-source %s"
                .formatted(name, name));
      }
    }
  }

  /** A renamed stage without its watermark would open its closed windows again. */
  private static void checkWatermarks(JobGraph graph, ImportedInput input) {
    List<String> exportedNames =
        input.stored().getWatermarksList().stream().map(StageWatermark::getStage).toList();
    List<String> names =
        graph.stages().stream()
            .map(StageNode::name)
            .filter(name -> !IndexNode.isGeneratedName(name))
            .toList();
    if (!names.containsAll(exportedNames) && !exportedNames.containsAll(names)) {
      throw new ConfigException(
          "--positions has watermarks for the stages %s, but the job has %s. Rename or remove the others in each line"
              .formatted(exportedNames, names));
    }
  }

  private static String describeMissingEnds(JobGraph graph, ImportedInput input) {
    return graph.sources().stream()
        .filter(SourceNode::isBounded)
        .map(SourceNode::name)
        .filter(
            name ->
                InputBounds.selectPositions(name, input.stored()).stream()
                    .noneMatch(SplitPosition::hasEndOffset))
        .map(
            "\nSource %s is bounded and --positions has no ends for it, so it reads up to its ends at the restore."
                ::formatted)
        .collect(Collectors.joining());
  }

  private long parseHotBytes() {
    try {
      return ByteSize.parse(hotSize).bytes();
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new ConfigException(
          "--hot-size is '%s', expected a size such as 4GiB".formatted(hotSize), e);
    }
  }

  private KeyflowConfig loadConfig() {
    if (configFile.isPresent() && clusterDirectory.isPresent()) {
      throw new ConfigException("--config and --dir exclude each other");
    }
    Optional<Path> file = configFile.or(() -> clusterDirectory.map(ImportCommand::findConfigFile));
    Map<String, String> settings =
        new HashMap<>(file.map(ConfigFile::readSettings).orElse(Map.of()));
    settings.put("checkpoint.uri", uri);
    return KeyflowConfig.load(settings, setOption.getSettings());
  }

  private static Path findConfigFile(Path directory) {
    return ClusterFile.readFrom(directory).nodes().stream()
        .filter(node -> node.role() == NodeRole.COORDINATOR)
        .findFirst()
        .orElseThrow()
        .getConfigFile();
  }

  private CheckpointStore openTarget(Function<String, CheckpointStore> storeFactory) {
    try {
      return storeFactory.apply(uri);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }

  private String describeResult(StateFiles.Counts counts, long expiredCount, Manifest manifest) {
    String summary =
        "Wrote %d keys and %d timers to %s. They take %d bytes of memory, and %d bytes in %d segments."
            .formatted(
                counts.keyCount(),
                counts.timerCount(),
                uri,
                manifest.getStateBytes(),
                SegmentSets.sumSizeBytes(manifest.getSegments()),
                manifest.getSegments().getNoncesCount());
    return expiredCount == 0
        ? summary
        : summary
            + "\nThe updated_at of %d keys is older than their stage's TTL, so they expire after the restore."
                .formatted(expiredCount);
  }

  private CommandException createFailure(IOException failure) {
    return new CommandException(
        "Cannot import to %s: %s".formatted(uri, Failures.describeFailure(failure)), failure);
  }
}
