package io.keyflow.tests.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherSignalTest {
  @ParameterizedTest
  @ValueSource(strings = {"worker", "coordinator"})
  void startsANodeWithSighupIgnored(String role, @TempDir Path home) throws Exception {
    Path bin = Files.createDirectory(home.resolve("bin"));
    Path launcher = Files.copy(Path.of("../keyflow-dist/src/bin/keyflow"), bin.resolve("keyflow"));
    writeScript(bin.resolve("java"), "kill -HUP $$");
    writeScript(bin.resolve("find-java"), "echo '%s'".formatted(bin.resolve("java")));
    writeScript(bin.resolve("find-aot-cache"), "exit 1");

    Process process =
        new ProcessBuilder("env", "--default-signal=HUP", "bash", launcher.toString(), role)
            .start();

    assertThat(process.waitFor()).isZero();
  }

  private static void writeScript(Path file, String command) throws IOException {
    Files.writeString(file, "#!/bin/sh\n" + command + "\n");
    assertThat(file.toFile().setExecutable(true)).isTrue();
  }
}
