package io.keyflow.query;

import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A {@link FakeNode} in a process with 48 MiB of heap and as much direct memory. */
final class NodeProcess {
  private NodeProcess() {}

  /** Prints the RESP port, and runs until standard input ends. */
  public static void main(String[] arguments) throws IOException {
    try (var node =
        new FakeNode(Map.of("thread-count", "1", "max-queue-delay", "1m"), NodeSecurity.DISABLED)) {
      List<InputStream> files = new ArrayList<>();
      while (files.size() < Integer.parseInt(arguments[0])) {
        files.add(Files.newInputStream(Path.of("/dev/null")));
      }
      System.out.println(node.getAddress().port());
      var _ = System.in.readAllBytes();
      for (InputStream file : files) {
        file.close();
      }
    }
  }

  /** Starts a node that first opens {@code openFileCount} files. */
  static Process startProcess(int maxDescriptorCount, int openFileCount, Path logFile)
      throws IOException {
    return new ProcessBuilder(
            "sh",
            "-c",
            "ulimit -n " + maxDescriptorCount + " && LC_ALL=C exec \"$0\" \"$@\"",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Xmx48m",
            "-XX:+UseSerialGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            NodeProcess.class.getName(),
            Integer.toString(openFileCount))
        .redirectError(logFile.toFile())
        .start();
  }
}
