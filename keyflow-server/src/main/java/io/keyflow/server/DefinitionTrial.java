package io.keyflow.server;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Builds a job's graph in a process of its own, so that no definition can end the leader (J2). The
 * errors that leave a process running are reported when the leader then loads the job itself.
 */
public final class DefinitionTrial {
  /**
   * The leader holds the configured job, the running one and the candidate, beside its own data.
   */
  private static final int HEAP_SHARE_COUNT = 4;

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** A job that calls {@code System.exit(0)} must not pass. */
  private static final int COMPLETED_EXIT_CODE = 77;

  private static final int OUT_OF_MEMORY_EXIT_CODE = 3;

  private DefinitionTrial() {}

  /** The argument is the jar. Standard input has the {@link JobCode}, which can contain secrets. */
  public static void main(String[] arguments) throws IOException {
    JobCode code = JobCode.parseFrom(System.in);
    ProcessHandle.current()
        .parent()
        .ifPresent(
            leader -> {
              var _ = leader.onExit().thenRun(() -> Runtime.getRuntime().halt(1));
            });
    try {
      var _ =
          LoadedJob.loadTemporaryJar(
              Path.of(arguments[0]),
              code.getClassName(),
              new TreeMap<>(code.getParametersMap()),
              "");
    } finally {
      Runtime.getRuntime().halt(COMPLETED_EXIT_CODE);
    }
  }

  /** Throws {@link ConfigException} unless the job's definition returns or throws. Blocks. */
  static void runTrial(Path jar, JobCode code) throws IOException {
    long heapMebibytes = (Runtime.getRuntime().maxMemory() / HEAP_SHARE_COUNT) >> 20;
    var builder =
        new ProcessBuilder(createCommand(jar, heapMebibytes))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // They can start an agent on a port that this process has bound.
    builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
    Process process = builder.start();
    try {
      try (OutputStream input = process.getOutputStream()) {
        code.writeTo(input);
      }
      if (!process.waitFor(TIMEOUT)) {
        throw createRefusal(code, "has not returned after %d s.".formatted(TIMEOUT.toSeconds()));
      }
      switch (process.exitValue()) {
        case COMPLETED_EXIT_CODE -> {}
        case OUT_OF_MEMORY_EXIT_CODE ->
            throw createRefusal(
                code,
                "needs over %d MiB, a quarter of a coordinator's heap. Create large objects when a function first needs them, or give the coordinators a larger heap."
                    .formatted(heapMebibytes));
        default ->
            throw createRefusal(
                code, "has ended its process with exit code %d.".formatted(process.exitValue()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("The trial of the job's definition was interrupted", e);
    } finally {
      process.destroyForcibly();
    }
  }

  private static List<String> createCommand(Path jar, long heapMebibytes) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(requireNonNull(System.getProperty("java.home")), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("--") || option.startsWith("-D"))
        .filter(option -> !option.startsWith("-Dcom.sun.management"))
        .forEach(command::add);
    command.addAll(
        List.of(
            "-Xmx%dm".formatted(heapMebibytes),
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseG1GC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-cp",
            requireNonNull(System.getProperty("java.class.path")),
            DefinitionTrial.class.getName(),
            jar.toString()));
    return command;
  }

  private static ConfigException createRefusal(JobCode code, String cause) {
    return new ConfigException("The definition of job %s %s".formatted(code.getClassName(), cause));
  }
}
