package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.Installation;
import io.keyflow.protocol.level.FeatureLevel;
import io.keyflow.protocol.level.FeatureLevels;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A copy of the distribution that also supports one more feature level, with later formats. */
final class NextLevelBuild {
  static final FeatureLevel PRESENT_LEVEL = FeatureLevels.getHighestLevel();
  static final FeatureLevel NEXT_LEVEL =
      new FeatureLevel(
          PRESENT_LEVEL.number() + 1,
          PRESENT_LEVEL.metadataFormat() + 1,
          PRESENT_LEVEL.manifestFormat() + 1);

  private static final String CLASS_FILE = "io/keyflow/protocol/level/SupportedLevels.class";

  private NextLevelBuild() {}

  /** Returns the home of the new distribution, which is in {@code directory}. */
  static Path createDistribution(Path directory) throws IOException {
    Path home = Files.createDirectories(directory.resolve("next-build"));
    for (String name : new String[] {"bin", "conf", "examples"}) {
      Files.createSymbolicLink(home.resolve(name), Installation.getHome().resolve(name));
    }
    Path libraries = Files.createDirectory(home.resolve("lib"));
    try (Stream<Path> jars = Files.list(Installation.getHome().resolve("lib"))) {
      for (Path jar : jars.toList()) {
        Path target = libraries.resolve(jar.getFileName());
        if (jar.getFileName().toString().startsWith("keyflow-protocol-")) {
          replaceLevels(Files.copy(jar, target), directory);
        } else {
          Files.createSymbolicLink(target, jar);
        }
      }
    }
    return home;
  }

  private static void replaceLevels(Path jar, Path directory) throws IOException {
    Path source =
        Files.writeString(
            directory.resolve("SupportedLevels.java"),
            """
            package io.keyflow.protocol.level;
            final class SupportedLevels {
              static final java.util.List<FeatureLevel> LEVELS = java.util.List.of(%s, %s);
            }
            """
                .formatted(formatLevel(PRESENT_LEVEL), formatLevel(NEXT_LEVEL)));
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-cp",
                jar.toString(),
                "-d",
                directory.toString(),
                source.toString());
    assertThat(exitCode).as("the exit code of javac").isZero();
    try (FileSystem archive = FileSystems.newFileSystem(jar)) {
      Files.copy(
          directory.resolve(CLASS_FILE),
          archive.getPath(CLASS_FILE),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static String formatLevel(FeatureLevel level) {
    return "new FeatureLevel(%d, %d, %d)"
        .formatted(level.number(), level.metadataFormat(), level.manifestFormat());
  }
}
