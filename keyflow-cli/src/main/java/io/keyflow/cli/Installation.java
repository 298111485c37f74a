package io.keyflow.cli;

import java.nio.file.Path;

/** Locates the files of the Keyflow distribution. */
public final class Installation {
  private Installation() {}

  public static Path getHome() {
    String home = System.getProperty("keyflow.home");
    if (home == null) {
      throw new CommandException(
          "The system property keyflow.home is not set. Start Keyflow with bin/keyflow.");
    }
    return Path.of(home).toAbsolutePath().normalize();
  }

  public static Path getExamplesJar() {
    return getHome().resolve("examples/keyflow-examples.jar");
  }

  public static String getJavaExecutable() {
    return System.getProperty("java.home") + "/bin/java";
  }
}
