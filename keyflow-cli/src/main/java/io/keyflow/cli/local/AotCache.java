package io.keyflow.cli.local;

import io.keyflow.cli.Installation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Locates the ahead-of-time caches that {@code keyflow train} writes, as bin/keyflow does. */
public final class AotCache {
  private static final String SCRIPT = "bin/find-aot-cache";

  private AotCache() {}

  /** Returns the path of the cache for the running JDK, whether or not it exists. */
  public static Path getPath(Path home, NodeRole role) {
    List<String> command =
        List.of(home.resolve(SCRIPT).toString(), role.toString(), Installation.getJavaExecutable());
    // The shell's warnings precede the path.
    return Path.of(NodeProcesses.runProgram(command).lines().toList().getLast());
  }

  /** Returns the JVM options with which a node writes a cache to {@code file} when it exits. */
  public static List<String> getRecordingOptions(Path home, Path file) {
    return List.of(getOptionFile(home), "-XX:AOTCacheOutput=" + file);
  }

  /** Returns the JVM options that select the cache, or none if there is no current one. */
  static List<String> getLoadingOptions(Path home, NodeRole role) {
    if (role == NodeRole.KAFKA || !Files.exists(home.resolve(SCRIPT))) {
      return List.of();
    }
    Path file = getPath(home, role);
    return Files.isReadable(file)
        ? List.of(getOptionFile(home), "-XX:AOTCache=" + file)
        : List.of();
  }

  /** A cache requires the order of its training, and a wildcard has the file system's order. */
  static String createClassPath(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(Path::toString)
          .filter(name -> name.endsWith(".jar"))
          .sorted()
          .collect(Collectors.joining(File.pathSeparator));
    }
  }

  private static String getOptionFile(Path home) {
    return "@" + home.resolve("conf/aot.jvm");
  }
}
