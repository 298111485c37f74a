package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.Installation;
import io.keyflow.tests.process.KeyflowProgram;
import org.junit.jupiter.api.Test;

/** Ratis sends the exception of a failed call as a serialized Java object. */
class RaftDeserializationIT {
  @Test
  void coordinatorJvmDecodesAPeersExceptionWithoutDeserializingIt() throws Exception {
    var builder =
        new ProcessBuilder(
            Installation.getJavaExecutable(),
            "@" + Installation.getHome().resolve("conf/coordinator.jvm"),
            "-cp",
            System.getProperty("java.class.path"),
            PeerException.class.getName());

    assertThat(KeyflowProgram.runProcess(builder.redirectErrorStream(true)).assertSuccess())
        .contains("PeerException: refused")
        .doesNotContain("readObject was called");
  }
}
