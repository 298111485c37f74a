package io.keyflow.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.protocol.manifest.JobCode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DefinitionTrialTest {
  public static final class HarmfulJob implements Job {
    @Override
    public void define(JobBuilder job) {
      switch (job.getParameter("action", "")) {
        case "exit" -> Runtime.getRuntime().halt(0);
        case "allocate" -> System.out.println(new long[Integer.MAX_VALUE - 10].length);
        default -> throw new IllegalStateException("The leader reports this when it loads the job");
      }
    }
  }

  @TempDir Path directory;

  @Test
  void refusesOnlyADefinitionThatWouldEndTheProcess() throws IOException {
    assertThatThrownBy(() -> runTrial("exit")).hasMessageContaining("exit code 0");
    assertThatThrownBy(() -> runTrial("allocate")).hasMessageContaining("coordinator's heap");
    runTrial("throw");
  }

  private void runTrial(String action) throws IOException {
    DefinitionTrial.runTrial(
        directory,
        JobCode.newBuilder()
            .setClassName(HarmfulJob.class.getName())
            .putParameters("action", action)
            .build());
  }
}
