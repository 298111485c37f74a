package io.keyflow.cli.savepoint;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.coordinator.restore.RestoreRequest;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import java.io.Console;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code keyflow restore}. */
@Command(
    name = "restore",
    description = {
      "Replaces the job's state and input positions, and runs the job from there.",
      "By default it restores the latest checkpoint in checkpoint.uri."
    })
public final class RestoreCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(arity = "0..1", paramLabel = "URI", description = "The savepoint to restore.")
  private Optional<String> uri = Optional.empty();

  @Option(
      names = "--checkpoint",
      paramLabel = "ID",
      description = "Restores this checkpoint. Output after it is published again.")
  private Optional<Long> checkpointId = Optional.empty();

  @Option(
      names = "--empty",
      description = "Discards all state and reads the input again from its earliest offsets.")
  private boolean empty;

  @Option(names = "--yes", description = "Confirms --empty, which otherwise asks on the terminal.")
  private boolean isConfirmed;

  @Option(
      names = "--positions",
      paramLabel = "FILE",
      description =
          "Continues at these offsets instead of the state's own, as on a mirrored Kafka."
              + " FILE has the JSON Lines of `keyflow inspect --positions`; - is standard input.")
  private Optional<String> positionsFile = Optional.empty();

  @Option(
      names = "--positions-at",
      paramLabel = "TIME",
      description =
          "Continues at each partition's first record since TIME, such as 2027-01-09T14:30:00Z,"
              + " or at its start for `earliest`. Unlike offsets, a time can skip or repeat events.")
  private Optional<String> positionsAt = Optional.empty();

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Limits --positions-at to this source. Can be repeated.")
  private @Nullable List<String> sourceNames;

  @Option(
      names = "--skip-missing-input",
      description =
          "Continues although the source has lost unread input, and prints each lost range.")
  private boolean skipMissingInput;

  @Option(
      names = "--discard-unpublished-output",
      description = "Drops the output and rejected records that have not reached their sinks.")
  private boolean discardUnpublishedOutput;

  @Option(
      names = "--drop-stage",
      paramLabel = "NAME",
      description = "Discards this stored stage, which the job lacks. Can be repeated.")
  private @Nullable List<String> droppedStages;

  @Option(
      names = "--drop-state",
      paramLabel = "STAGE/STATE",
      description = "Discards this stored state, which the job lacks. Can be repeated.")
  private @Nullable List<String> droppedStates;

  @Option(
      names = "--configured-job",
      description = "Replaces a deployed job with the job and sources of the nodes' configuration.")
  private boolean usesConfiguredJob;

  @Option(
      names = "--take-over",
      paramLabel = "CLUSTER_ID",
      description =
          "Replaces this stopped cluster as the owner of checkpoint.uri, and publishes its remaining output.")
  private Optional<String> takeOver = Optional.empty();

  @Override
  public void run() {
    RestoreRequest request = createRequest();
    if (empty && !isConfirmed) {
      confirmDiscard();
    }
    JsonNode result = RemoteOperation.runOperation(clusterOptions, "/v1/restore", request);
    for (JsonNode change : result.path("state_changes")) {
      System.out.println("State: " + SafeText.escapeLine(change.asString()));
    }
    for (JsonNode range : result.path("skipped_input")) {
      System.out.println("Skipped input of " + SafeText.escapeLine(range.asString()));
    }
    for (JsonNode position : result.path("moved_positions")) {
      System.out.println("New position of " + SafeText.escapeLine(position.asString()));
    }
    for (JsonNode range : result.path("reread_input")) {
      System.out.println("Reading again from " + SafeText.escapeLine(range.asString()));
    }
    if (result.path("kept_record_count").asLong() > 0) {
      System.out.printf(
          "Held or rejected records kept: %d. `keyflow rejected list` shows them.%n",
          result.path("kept_record_count").asLong());
    }
    System.out.printf(
        "Restored %s as checkpoint %d. `keyflow status` shows when the job serves it.%n",
        empty ? "an empty state" : "checkpoint " + result.path("source_checkpoint_id").asLong(),
        result.path("checkpoint_id").asLong());
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 again has no console without a terminal.
  private static void confirmDiscard() {
    Console console = System.console();
    if (console == null
        || !"yes"
            .equals(
                console.readLine("This discards all state of the job. Type yes to continue: "))) {
      throw new CommandException(
          "Nothing was changed. --empty discards all state of the job; add --yes to confirm that.");
    }
  }

  private RestoreRequest createRequest() {
    try {
      return new RestoreRequest(
          uri.map(RemoteOperation::resolveUri).orElse(null),
          checkpointId.orElse(null),
          empty,
          skipMissingInput,
          discardUnpublishedOutput,
          takeOver.orElse(null),
          positionsFile.map(PositionsFile::readPositions).orElse(null),
          positionsAt.orElse(null),
          sourceNames,
          droppedStages,
          droppedStates,
          usesConfiguredJob);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    }
  }
}
