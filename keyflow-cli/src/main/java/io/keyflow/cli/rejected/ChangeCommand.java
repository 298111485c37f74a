package io.keyflow.cli.rejected;

import io.keyflow.cli.TerminalText;
import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.cli.savepoint.RemoteOperation;
import io.keyflow.runtime.config.ConfigException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * A subcommand of {@code keyflow rejected} that changes the selected records. It exits with 1
 * unless it has seen that succeed for all of them.
 */
abstract class ChangeCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private SelectionOptions selection = new SelectionOptions();

  @Option(names = "--all", description = "Selects every record.")
  private boolean all;

  @Option(names = "--json", description = "Prints the admin API's JSON.")
  private boolean json;

  abstract String getPath();

  abstract String formatResult(JsonNode result);

  @Override
  public final Integer call() {
    Map<String, Object> request = new TreeMap<>(selection.getConditions());
    if (!selection.getIds().isEmpty()) {
      request.put("ids", selection.getIds());
    }
    if (request.isEmpty() && !all) {
      throw new ConfigException(
          "Select records with IDs, --kind, --source, --stage, --sink, --key or --cause, or give --all");
    }
    JsonNode result =
        RemoteOperation.runOperation(
            clusterOptions, getPath(), request.isEmpty() ? Map.of("all", true) : request);
    System.out.println(json ? TerminalText.formatJson(result) : formatResult(result));
    boolean hasFailures =
        Stream.of("skipped_count", "failed_count", "waiting_failed_count")
            .anyMatch(name -> result.path(name).asLong() > 0);
    return hasFailures || isPending(result) ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  static boolean isPending(JsonNode result) {
    return result.path("pending").asBoolean();
  }

  static String formatPendingSetAside(JsonNode result) {
    if (result.path("waiting_record_count").asLong() == 0) {
      return "Any held events are unchanged, because the job is not running. Repeat the command once it runs.";
    }
    return "Records to set aside: "
        + result.path("waiting_record_count").asLong()
        + ". Not all are stored yet; `keyflow status` shows the cause.";
  }

  /** Returns {@code format} with the count {@code name}, or empty text if that is 0. */
  static String formatCount(JsonNode result, String name, String format) {
    long count = result.path(name).asLong();
    return count == 0 ? "" : format.replace("%d", Long.toString(count));
  }

  @Command(
      name = "replay",
      description =
          "Feeds stored records to the job exactly once, and retries held events and refused output now.")
  static final class Resubmit extends ChangeCommand {
    @Override
    String getPath() {
      return "/v1/rejected/replay";
    }

    @Override
    String formatResult(JsonNode result) {
      long recordCount =
          result.path("record_count").asLong() - result.path("failed_count").asLong();
      return (isPending(result)
              ? "Records queued: "
                  + recordCount
                  + ". The outcome is not known yet. The job applies them by itself, but retries no held event while it is stopped; see `keyflow status` and `keyflow rejected list`."
              : "Records replayed: " + recordCount + ".")
          + formatCount(
              result,
              "failed_count",
              " Failed again: %d. `keyflow rejected list` shows the causes.")
          + formatCount(result, "skipped_count", " Kept, because they cannot be replayed: %d.")
          + formatCount(result, "waiting_record_count", " Held or refused records retried: %d.")
          + formatCount(result, "waiting_failed_count", " Of those, failed again: %d.");
    }
  }

  @Command(
      name = "delete",
      description =
          "Deletes stored records for good. Held events and refused output are set aside.")
  static final class Delete extends ChangeCommand {
    @Override
    String getPath() {
      return "/v1/rejected/delete";
    }

    @Override
    String formatResult(JsonNode result) {
      return "Records deleted: "
          + result.path("record_count").asLong()
          + "."
          + (isPending(result)
              ? " " + formatPendingSetAside(result)
              : formatCount(
                  result,
                  "waiting_record_count",
                  " Held or refused records set aside: %d. They are stored under new IDs."));
    }
  }

  @Command(
      name = "set-aside",
      description =
          "Moves held events and refused output to the stored records, so that their keys and sinks continue.")
  static final class SetAside extends ChangeCommand {
    @Override
    String getPath() {
      return "/v1/rejected/set-aside";
    }

    @Override
    String formatResult(JsonNode result) {
      return isPending(result)
          ? formatPendingSetAside(result)
          : "Records set aside: " + result.path("waiting_record_count").asLong() + ".";
    }
  }
}
