package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.Installation;
import io.keyflow.cli.local.AotCache;
import io.keyflow.cli.local.NodeProcesses;
import io.keyflow.cli.local.NodeRole;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class AotCacheIT {
  private static final String FROM_CACHE = "KeyflowCommand source: shared objects file";
  private static final String FROM_JAR = "KeyflowCommand source: file:";
  private static final String LOG_OPTION = "-Xlog:class+load";

  @Test
  void usesTheCacheOfAMovedInstallationUntilAJarChanges(@TempDir Path directory) throws Exception {
    Path firstHome = Files.createDirectory(directory.resolve("first"));
    for (String name : List.of("bin", "conf", "lib")) {
      NodeProcesses.runProgram(
          List.of(
              "cp", "-R", Installation.getHome().resolve(name).toString(), firstHome.toString()));
    }
    assertThat(runWorkerHelp(firstHome, LOG_OPTION)).contains(FROM_JAR);
    Path cache = AotCache.getPath(firstHome, NodeRole.WORKER);
    Files.createDirectories(cache.getParent());
    runWorkerHelp(firstHome, String.join(" ", AotCache.getRecordingOptions(firstHome, cache)));

    Path home = Files.move(firstHome, directory.resolve("second home"));

    assertThat(runWorkerHelp(home, LOG_OPTION)).contains(FROM_CACHE);
    assertThat(runWorkerHelp(home, LOG_OPTION + " -Xshare:off")).contains(FROM_JAR);
    try (var jars = Files.newDirectoryStream(home.resolve("lib"), "keyflow-worker-*.jar");
        var jar = FileSystems.newFileSystem(jars.iterator().next())) {
      Files.writeString(jar.getPath("added.txt"), "added");
    }
    assertThat(runWorkerHelp(home, LOG_OPTION)).contains(FROM_JAR);
  }

  private static String runWorkerHelp(Path home, String javaOptions) {
    return NodeProcesses.runProgram(
        List.of(
            "env",
            "KEYFLOW_JAVA_OPTIONS=" + javaOptions,
            "JAVA_HOME=" + System.getProperty("java.home"),
            home + "/bin/keyflow",
            "worker",
            "--help"));
  }
}
