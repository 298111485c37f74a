package io.keyflow.cli.admin;

import java.util.List;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** {@code keyflow checkpoints}. */
@Command(name = "checkpoints", description = "Lists the recent checkpoints, oldest first.")
public final class CheckpointsCommand extends ReportCommand {
  @Override
  JsonNode fetchReport(AdminClient client) {
    return client.getCheckpoints();
  }

  @Override
  String formatReport(JsonNode report) {
    return formatFields(
        report.path("checkpoints"),
        List.of("id", "attempt", "status", "duration_ms", "size_bytes", "failure"));
  }
}
