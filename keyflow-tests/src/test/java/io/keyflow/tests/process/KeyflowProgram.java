package io.keyflow.tests.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the distribution's {@code bin/keyflow}, as a user does. */
public final class KeyflowProgram {
  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  /** {@code output} is standard output and standard error together. */
  public record Result(int exitCode, String output) {
    /** Asserts that the command's operation failed, and returns its output. */
    public String assertFailure() {
      assertThat(exitCode).as(output).isOne();
      return output;
    }

    /** Asserts that the command succeeded, and returns its output. */
    public String assertSuccess() {
      assertThat(exitCode).as(output).isZero();
      return output;
    }
  }

  private KeyflowProgram() {}

  /** Each argument is converted with {@code toString}. */
  public static ProcessBuilder createProcessBuilder(Object... arguments) {
    return new ProcessBuilder(
            Stream.concat(
                    Stream.of(Installation.getHome().resolve("bin/keyflow")), Stream.of(arguments))
                .map(Object::toString)
                .toList())
        .redirectErrorStream(true);
  }

  public static Result runKeyflow(Object... arguments) throws IOException, InterruptedException {
    return runProcess(createProcessBuilder(arguments));
  }

  public static Result runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile("keyflow", ".out");
    Process process = builder.redirectOutput(outputFile.toFile()).start();
    try {
      process.getOutputStream().close();
      boolean hasExited = process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      String output = new String(Files.readAllBytes(outputFile), UTF_8);
      assertThat(hasExited).as("exit within %s; output: %s", TIMEOUT, output).isTrue();
      return new Result(process.exitValue(), output);
    } finally {
      process.destroy();
      Files.delete(outputFile);
    }
  }
}
