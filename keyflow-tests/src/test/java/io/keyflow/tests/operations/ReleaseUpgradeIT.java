package io.keyflow.tests.operations;

import io.keyflow.cli.Installation;
import io.keyflow.protocol.level.FeatureLevels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Upgrades the released jars of 0.3.0 to this build. */
class ReleaseUpgradeIT extends RollingUpgradeIT {
  private static final Path RELEASE_DIRECTORY =
      Path.of("src/test/resources/release-0.3.0/ed64f5b8").toAbsolutePath();

  @Override
  Upgrade createUpgrade() throws IOException {
    Path home = directory.resolve("released-build");
    for (String name : List.of("bin", "conf")) {
      copyFiles(listFiles(Installation.getHome().resolve(name)), home.resolve(name));
    }
    List<Path> libraries =
        listFiles(Installation.getHome().resolve("lib")).stream()
            .filter(jar -> !jar.getFileName().toString().startsWith("keyflow-"))
            .toList();
    copyFiles(libraries, home.resolve("lib"));
    for (String name : List.of("api", "engine")) {
      copyFiles(listFiles(RELEASE_DIRECTORY.resolve(name)), home.resolve("lib"));
    }
    return new Upgrade(home, Installation.getHome(), FeatureLevels.getHighestLevel());
  }

  private static void copyFiles(List<Path> files, Path targetDirectory) throws IOException {
    Files.createDirectories(targetDirectory);
    for (Path file : files) {
      Files.copy(file, targetDirectory.resolve(file.getFileName()));
    }
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }
}
