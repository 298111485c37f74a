package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.Tasklet;
import io.keyflow.runtime.security.NodeSecurity;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProcessEnvironmentTest {
  private final ProcessEnvironment environment =
      new ProcessEnvironment(
          "127.0.0.1", NodeSecurity.DISABLED, (_, _) -> {}, new SimpleMeterRegistry());

  @Test
  void sharesTheThreadWithATaskletThatStartedBeforeTheTransport() {
    var sharedStep = new CompletableFuture<Boolean>();
    Tasklet.Handle handle =
        environment.startTasklet(
            "own",
            new Tasklet() {
              @Override
              public long runStep() {
                if (Thread.currentThread().getName().startsWith("shared")) {
                  sharedStep.complete(true);
                }
                return 1_000_000;
              }

              @Override
              public boolean canShareThread() {
                return true;
              }
            });

    environment.createSharedTransport("shared").setThreadShared(true);

    assertThat(sharedStep).succeedsWithin(Duration.ofSeconds(60));
    handle.stop();
  }
}
