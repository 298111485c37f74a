package io.keyflow.bench.command;

import io.keyflow.bench.check.AttemptSpans;
import io.keyflow.bench.check.Event;
import io.keyflow.bench.check.EventLogChecker;
import io.keyflow.bench.check.HistoryChecker;
import io.keyflow.bench.check.StoreChecker;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.report.MergedLoad;
import io.keyflow.bench.report.RunRecord;
import io.keyflow.cli.Subcommand;
import io.keyflow.connectors.Connectors;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keyflow check}. */
@Command(
    name = "check",
    description =
        "Checks the files that a run left, from any number of machines, against the promises.")
public final class CheckCommand implements Subcommand {
  @Option(
      names = "--history",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Every scan, query and answer of a load process (P3, P4, P5).")
  private List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--records",
      arity = "1..*",
      paramLabel = "FILE",
      description = "The records of all `bench load` processes of a run (P3, P4, P5).")
  private List<Path> recordFiles = new ArrayList<>();

  @Option(
      names = "--events",
      arity = "1..*",
      paramLabel = "PATH",
      description = "An event log, a data directory or a directory of those (P1, P2, P4, P6).")
  private List<Path> eventPaths = new ArrayList<>();

  @Option(
      names = "--store",
      paramLabel = "URI",
      description = "The stopped cluster's checkpoint store (P6). Needs --events.")
  private @Nullable String storeUri;

  @Option(
      names = "--s3",
      paramLabel = "KEY=VALUE",
      description = "A key of the s3 section for --store, such as endpoint.")
  private Map<String, String> s3Options = new HashMap<>();

  @Mixin private final ClockToleranceOption clockTolerance = new ClockToleranceOption();

  @Override
  public Integer call() throws IOException {
    if (eventPaths.isEmpty()
        && (storeUri != null || (historyFiles.isEmpty() && recordFiles.isEmpty()))) {
      throw new ConfigException(
          "Give at least one of --history, --records and --events. --store needs --events.");
    }
    var violations = new Violations();
    violations.getRolledBackReads().setClockTolerance(clockTolerance.getDuration());
    checkHistories(violations);
    if (!recordFiles.isEmpty()) {
      var load =
          MergedLoad.mergeRecords(
              recordFiles.stream().map(file -> RunRecord.readFile(file).load()).toList(),
              clockTolerance.getDuration(),
              violations);
      System.out.printf(
          "Checked %d records that cover %,d parcels.%n",
          recordFiles.size(), load.totals().verifiedParcelCount());
    }
    if (eventPaths.isEmpty()) {
      EventLogChecker.checkEvents(List.of(), violations);
    } else {
      checkEvents(violations);
    }
    return ViolationPrinter.printViolations(violations.getSummary());
  }

  private void checkHistories(Violations violations) throws IOException {
    var spans = new AttemptSpans();
    for (Path file : historyFiles) {
      HistoryChecker.Result result = HistoryChecker.checkFile(file, violations);
      result.attemptSpans().forEach(spans::addSpan);
      System.out.printf("Checked %,d answers in %s.%n", result.answerCount(), file);
    }
    if (historyFiles.size() > 1) {
      spans.checkOrder(clockTolerance.getDuration(), violations);
    }
  }

  private void checkEvents(Violations violations) throws IOException {
    List<Event> events = Event.readLogs(eventPaths);
    EventLogChecker.checkEvents(events, violations);
    System.out.printf(
        "Checked %,d events of %d nodes.%n",
        events.size(), events.stream().map(Event::node).distinct().count());
    if (storeUri != null) {
      try (var store = Connectors.createCheckpointStore(storeUri, s3Options)) {
        StoreChecker.checkLatestCheckpoint(events, store, violations);
      }
    }
  }
}
