package io.keyflow.bench.command;

import io.keyflow.bench.report.ReportSummary;
import io.keyflow.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Where a benchmark's result goes. */
final class ReportOptions {
  @Option(names = "--json", paramLabel = "FILE", description = "Writes all figures to this file.")
  private @Nullable Path jsonFile;

  /** Fails before a run whose result could not be saved. */
  void checkWritable() {
    if (jsonFile != null
        && (Files.isDirectory(jsonFile) || !Files.isWritable(jsonFile.resolveSibling(".")))) {
      throw new CommandException(
          "--json %s is not a file in a writable directory.".formatted(jsonFile));
    }
  }

  /** Prints the summary, writes the file and returns the exit code: 1 for an invalid run. */
  int publishReport(JsonNode report) throws IOException {
    System.out.println(ReportSummary.formatReport(report));
    writeFile(report);
    return report.path("valid").asBoolean() ? 0 : 1;
  }

  void writeFile(JsonNode report) throws IOException {
    if (jsonFile != null) {
      Files.writeString(jsonFile, report.toPrettyString() + "\n");
    }
  }
}
