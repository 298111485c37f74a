package io.keyflow.cli.admin;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.runtime.SafeText;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code keyflow wait}. */
@Command(
    name = "wait",
    description =
        "Returns when one machine can be lost: every key group has a backup, no handoff runs and every coordinator is ready.")
public final class WaitCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

  /** The leader's view of a coordinator that has just stopped can be half a second old. */
  private static final int CONFIRMATION_COUNT = 3;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "After this time, names the reason and exits with 1. Default: 10m.")
  private Duration timeout = Duration.ofMinutes(10);

  private List<String> gaps = List.of();
  private int confirmationCount;

  @Override
  public void run() {
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      Polling.waitUntil(
          timeout,
          POLL_INTERVAL,
          () -> {
            gaps = fetchGaps(client);
            confirmationCount = gaps.isEmpty() ? confirmationCount + 1 : 0;
            return confirmationCount == CONFIRMATION_COUNT;
          });
    }
    if (!gaps.isEmpty()) {
      throw new CommandException(
          "Redundancy is still reduced after %d ms:\n  %s"
              .formatted(timeout.toMillis(), String.join("\n  ", gaps)));
    }
    System.out.println(
        "Every key group has a backup, no handoff runs and every coordinator is ready.");
  }

  /** Adds the wait reasons to any gaps, because they usually name the cause. */
  private static List<String> fetchGaps(AdminClient client) {
    JsonNode status;
    try {
      status = client.getStatus();
    } catch (CommandException e) {
      return List.of(String.valueOf(e.getMessage()));
    }
    if (!status.has("redundancy_gaps")) {
      throw new CommandException(
          "The leader's status has no redundancy_gaps. This command needs a cluster of version 0.2.0 or later.");
    }
    if (status.path("redundancy_gaps").isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            status.path("redundancy_gaps").valueStream(),
            status.path("wait_reasons").valueStream().map(reason -> reason.path("message")))
        .map(message -> SafeText.escapeLine(message.asString()))
        .distinct()
        .toList();
  }
}
