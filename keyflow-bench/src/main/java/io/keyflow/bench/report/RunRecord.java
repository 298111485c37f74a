package io.keyflow.bench.report;

import io.keyflow.bench.Json;
import io.keyflow.cli.CommandException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The file that {@code keyflow bench load} writes. Only load process 0 observes the cluster. */
public record RunRecord(LoadRecord load, @Nullable ClusterRecord cluster) {
  public static RunRecord readFile(Path file) {
    try {
      return Json.MAPPER.readValue(file, RunRecord.class);
    } catch (JacksonException exception) {
      throw new CommandException(
          "Cannot read the record %s: %s".formatted(file, exception.getOriginalMessage()),
          exception);
    }
  }
}
