package io.keyflow.cli.savepoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Progress;
import io.keyflow.cli.SetOption;
import io.keyflow.cli.TerminalText;
import io.keyflow.connectors.Connectors;
import io.keyflow.coordinator.config.DeployedSettings;
import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.server.config.KeyflowConfig;
import io.keyflow.state.CorruptBlockException;
import io.keyflow.state.cold.CorruptSegmentException;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow inspect}. */
@Command(
    name = "inspect",
    description =
        "Verifies and describes a savepoint or checkpoint. Needs neither a cluster nor the job's jar.")
public final class InspectCommand implements Runnable {
  @Parameters(paramLabel = "URI", description = "A savepoint, or a cluster's checkpoint.uri.")
  private String uri = "";

  @Option(
      names = "--checkpoint",
      paramLabel = "ID",
      description = "The checkpoint in a checkpoint.uri. Default: the highest.")
  private Optional<Long> checkpointId = Optional.empty();

  @Option(
      names = "--export",
      paramLabel = "FILE",
      description =
          "Writes every key and timer as JSON Lines to a new FILE, or to standard output for -.")
  private Optional<String> exportFile = Optional.empty();

  @Option(
      names = "--stage",
      paramLabel = "NAME",
      description = "Limits --export, and its verification, to this stage. Can be repeated.")
  private List<String> stageNames = new ArrayList<>();

  @Option(
      names = "--positions",
      description =
          "Prints only the input positions, as the JSON Lines that `keyflow restore --positions` reads.")
  private boolean printsPositions;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A node's configuration file, for its s3 section.")
  private Optional<Path> configFile = Optional.empty();

  @Mixin private SetOption setOption = new SetOption();

  @Override
  public void run() {
    if (printsPositions && exportFile.isPresent()) {
      throw new ConfigException("--positions and --export exclude each other");
    }
    if (!stageNames.isEmpty() && exportFile.isEmpty()) {
      throw new ConfigException("--stage needs --export");
    }
    try (CheckpointStore store = openStore()) {
      var manifests = new ManifestStore(store);
      Manifest manifest =
          manifests.readManifest(
              checkpointId.isEmpty() && Savepoints.isSavepoint(store)
                  ? Savepoints.findManifestName(store)
                  : manifests.findManifestName(checkpointId.orElse(null)));
      if (printsPositions) {
        PositionsFile.writePositions(
            manifest, RemoteOperation.resolveUri(uri), new FileOutputStream(FileDescriptor.out));
        return;
      }
      long storedBytes =
          Progress.runWithProgress(
              "Verifying checkpoint " + manifest.getCheckpointId(),
              () -> scanState(new CheckpointReader(store, manifest)));
      (isExportingToStandardOutput() ? System.err : System.out)
          .println(SafeText.escapeControls(describeCheckpoint(manifest, storedBytes)));
    } catch (IOException
        | UncheckedIOException
        | DecodeException
        | CorruptSegmentException
        | CorruptBlockException e) {
      Throwable cause = e instanceof UncheckedIOException ? requireNonNull(e.getCause()) : e;
      throw new CommandException(
          "Cannot inspect %s: %s".formatted(uri, Failures.describeFailure(cause)), e);
    }
  }

  private CheckpointStore openStore() {
    Map<String, String> settings =
        new HashMap<>(configFile.map(ConfigFile::readSettings).orElse(Map.of()));
    settings.put("checkpoint.uri", uri);
    try {
      return Connectors.createCheckpointStore(
          uri, KeyflowConfig.load(settings, setOption.getSettings()).s3());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }

  private long scanState(CheckpointReader reader) {
    List<StageSchema> stages = selectStages(reader.getManifest());
    try {
      var scanner = new StateScanner(reader);
      long storedBytes =
          exportFile.isEmpty() ? scanner.verifyStages(stages) : exportStages(scanner, stages);
      reader.verifyOutput();
      return storedBytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<StageSchema> selectStages(Manifest manifest) {
    List<StageSchema> stages =
        JobSchema.fromBytes(manifest.getJob().getSchema().toByteArray()).stages();
    List<String> storedNames = stages.stream().map(StageSchema::name).toList();
    for (String name : stageNames) {
      if (!storedNames.contains(name)) {
        throw new ConfigException(
            "--stage is '%s', expected one of %s".formatted(name, storedNames));
      }
    }
    return stages.stream()
        .filter(stage -> stageNames.isEmpty() || stageNames.contains(stage.name()))
        .toList();
  }

  /** Leaves no incomplete file, which an import could not tell from a complete one. */
  private long exportStages(StateScanner scanner, List<StageSchema> stages) throws IOException {
    if (isExportingToStandardOutput()) {
      try (var output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out))) {
        return scanner.exportStages(stages, output);
      }
    }
    Path path = Path.of(exportFile.orElseThrow());
    var output =
        new BufferedOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE_NEW));
    try (output) {
      return scanner.exportStages(stages, output);
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(path);
      throw failure;
    }
  }

  private boolean isExportingToStandardOutput() {
    return exportFile.equals(Optional.of("-"));
  }

  private String describeCheckpoint(Manifest manifest, long storedBytes) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SOURCE", "SPLIT", "NEXT OFFSET"));
    for (PositionLine line : PositionsFile.listLines(manifest, uri)) {
      SplitOffset offset = line.offset();
      rows.add(List.of(offset.source(), offset.partition(), Long.toString(offset.offset())));
    }
    return """
        Checkpoint %d of cluster %s is valid%s.
        Triggered: %s
        Job:       %s (fingerprint %s)
        State:     %d bytes, stored as %d bytes in %d objects
        Cold keys: %d bytes in %d segments
        %s
        %s"""
        .formatted(
            manifest.getCheckpointId(),
            manifest.getClusterId(),
            stageNames.isEmpty() ? "" : " in stages " + stageNames,
            Instant.ofEpochMilli(manifest.getTriggerTimeMillis()),
            manifest.getJob().getName(),
            manifest.getJob().getFingerprint(),
            manifest.getStateBytes(),
            storedBytes,
            manifest.getObjectsCount(),
            SegmentSets.sumSizeBytes(manifest.getSegments()),
            manifest.getSegments().getNoncesCount(),
            describeDeployedSettings(manifest),
            TerminalText.formatTable(rows).stripTrailing());
  }

  /** A new cluster needs them in its configuration. */
  private static String describeDeployedSettings(Manifest manifest) {
    var text = new StringBuilder();
    if (manifest.getJob().hasCode()) {
      DeployedSettings.listSettings(manifest.getJob().getCode())
          .forEach(
              (key, value) ->
                  text.append("Deployed:  ")
                      .append(SafeText.escapeLine(SafeText.maskSecrets(key + "=" + value)))
                      .append('\n'));
    }
    return text.toString();
  }
}
