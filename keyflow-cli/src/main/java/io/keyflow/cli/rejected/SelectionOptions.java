package io.keyflow.cli.rejected;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that select records. A record must meet all of them. */
final class SelectionOptions {
  @Parameters(paramLabel = "ID", description = "Record IDs, as `keyflow rejected list` shows them.")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description =
          "rejected, held, refused (blocks its sink), output (set aside) or ambiguous (a restore may have repeated it).")
  private Optional<String> kind = Optional.empty();

  @Option(names = "--source", paramLabel = "NAME", description = "Records from this source.")
  private Optional<String> source = Optional.empty();

  @Option(names = "--stage", paramLabel = "NAME", description = "Events of this keyed stage.")
  private Optional<String> stage = Optional.empty();

  @Option(names = "--sink", paramLabel = "NAME", description = "Output for this sink.")
  private Optional<String> sink = Optional.empty();

  @Option(names = "--key", paramLabel = "KEY", description = "Records with this key.")
  private Optional<String> key = Optional.empty();

  @Option(
      names = "--cause",
      paramLabel = "TEXT",
      description = "Records whose cause contains TEXT.")
  private Optional<String> cause = Optional.empty();

  List<String> getIds() {
    return ids;
  }

  /** Returns the given options, other than the IDs, by their names in the admin API. */
  Map<String, String> getConditions() {
    Map<String, String> conditions = new TreeMap<>();
    Map.of("kind", kind, "source", source, "stage", stage, "sink", sink, "key", key, "cause", cause)
        .forEach((name, value) -> value.ifPresent(text -> conditions.put(name, text)));
    return conditions;
  }
}
