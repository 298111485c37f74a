package io.keyflow.bench.command;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The option of the commands that compare timestamps of several machines. */
final class ClockToleranceOption {
  @Option(
      names = "--clock-tolerance",
      paramLabel = "DURATION",
      description = "How far the load machines' clocks may differ. Default: 100ms.")
  private Duration duration = Duration.ofMillis(100);

  Duration getDuration() {
    return duration;
  }
}
