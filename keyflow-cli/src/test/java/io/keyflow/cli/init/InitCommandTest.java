package io.keyflow.cli.init;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.KeyflowCommand;
import io.keyflow.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  @Test
  void configuresACoordinatorsHostWithItsPort(@TempDir Path directory) {
    int exitCode =
        KeyflowCommand.createCommandLine()
            .execute(
                "init",
                "--dir=" + directory,
                "--coordinators=127.0.0.1:7100",
                "--checkpoint-uri=file:///store");

    assertThat(exitCode).isZero();
    assertThat(ConfigFile.readSettings(directory.resolve("hosts/127.0.0.1/keyflow.yaml")))
        .containsEntry("node.port", "7100");
  }

  @Test
  void givesAJoiningCoordinatorItsRoleAndThePresentMembers(@TempDir Path directory)
      throws IOException {
    String members = "c0.test:7000,c1.test:7000,c2.test:7000";
    int exitCode =
        KeyflowCommand.createCommandLine()
            .execute(
                "init",
                "--dir=" + directory,
                "--coordinators=" + members,
                "--joining-coordinators=c3.test:7100",
                "--checkpoint-uri=file:///store");

    assertThat(exitCode).isZero();
    assertThat(ConfigFile.readSettings(directory.resolve("hosts/c3.test/keyflow.yaml")))
        .containsEntry("cluster.coordinators", members)
        .containsEntry("node.advertised-host", "c3.test")
        .containsEntry("node.port", "7100");
    assertThat(
            PemFiles.readCertificates(directory.resolve("hosts/c3.test/node.pem"))
                .getFirst()
                .getSubject())
        .hasToString("CN=Keyflow node");
  }
}
