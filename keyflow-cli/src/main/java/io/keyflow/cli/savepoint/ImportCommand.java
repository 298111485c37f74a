package io.keyflow.cli.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SourceNode;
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
import io.keyflow.protocol.manifest.Manifest;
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
      List<SplitOffset> positions =
          positionsFile.map(PositionsFile::readPositions).orElse(List.of());
      checkPositions(job.graph(), positions);
      new SavepointTarget(target, storeFactory).checkTarget(target, uri);
      System.out.println(
          Progress.runWithProgress(
              "Importing",
              () ->
                  job.callInContext(() -> importState(job.graph(), target, positions, hotBytes))));
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Returns the summary. */
  private String importState(
      JobGraph graph, CheckpointStore target, List<SplitOffset> positions, long hotBytes) {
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
      return describeResult(
          counts, savepoint.commit(List.of(writeState(savepoint, files)), positions));
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private static Manifest writeState(SavepointImport savepoint, StateFiles files)
      throws IOException {
    try {
      return savepoint.writePart(KeyGroupRange.ALL, files);
    } catch (IOException | RuntimeException failure) {
      try {
        savepoint.deleteParts();
      } catch (IOException deletionFailure) {
        failure.addSuppressed(deletionFailure);
      }
      throw failure;
    }
  }

  /** Without its positions, a source would apply again the records that the state reflects. */
  private void checkPositions(JobGraph graph, List<SplitOffset> positions) {
    List<String> sources = graph.sources().stream().map(SourceNode::name).toList();
    Set<List<String>> partitions = new HashSet<>();
    for (SplitOffset position : positions) {
      if (!partitions.add(List.of(position.source(), position.partition()))) {
        throw new ConfigException(
            "--positions lists partition %s of source %s twice"
                .formatted(position.partition(), position.source()));
      }
    }
    List<String> positioned = positions.stream().map(SplitOffset::source).distinct().toList();
    for (String name : Stream.concat(positioned.stream(), unreadSources.stream()).toList()) {
      if (!sources.contains(name)) {
        throw new ConfigException(
            "The job has no source '%s', expected one of %s".formatted(name, sources));
      }
    }
    for (String name : sources) {
      if (positioned.contains(name) == unreadSources.contains(name)) {
        throw new ConfigException(
            "Source '%s' needs either its partitions in --positions FILE or, if the state reflects none of its records, --unread-source %s"
                .formatted(name, name));
      }
    }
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

  private String describeResult(StateFiles.Counts counts, Manifest manifest) {
    String summary =
        "Wrote %d keys and %d timers to %s. They take %d bytes of memory, and %d bytes in %d segments."
            .formatted(
                counts.keyCount(),
                counts.timerCount(),
                uri,
                manifest.getStateBytes(),
                SegmentSets.sumSizeBytes(manifest.getSegments()),
                manifest.getSegments().getNoncesCount());
    return counts.expiredCount() == 0
        ? summary
        : summary
            + "\nThe updated_at of %d keys is older than their stage's TTL, so they expire after the restore."
                .formatted(counts.expiredCount());
  }

  private CommandException createFailure(IOException failure) {
    return new CommandException(
        "Cannot import to %s: %s".formatted(uri, Failures.describeFailure(failure)), failure);
  }
}
