package io.keyflow.cli.admin;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code keyflow feature-level}. */
@Command(
    name = "feature-level",
    description = "Shows the cluster's feature level and each node's version, or raises the level.")
public final class FeatureLevelCommand extends ReportCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Option(
      names = "--raise",
      description =
          "Ends an upgrade: raises the level once all nodes run the new version. Earlier versions can then no longer join.")
  private boolean shouldRaise;

  @Override
  JsonNode fetchReport(AdminClient client) {
    return shouldRaise
        ? client.postUntilComplete("/v1/feature-level/raise", TIMEOUT)
        : client.getJson("/v1/feature-level", TIMEOUT);
  }

  @Override
  String formatReport(JsonNode report) {
    return "The cluster is at feature level %d.\n\n%s"
        .formatted(
            report.path("feature_level").asInt(),
            formatFields(
                report.path("nodes"),
                List.of("name", "role", "version", "min_feature_level", "max_feature_level")));
  }
}
