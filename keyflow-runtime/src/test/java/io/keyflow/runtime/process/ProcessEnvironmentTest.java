package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.keyflow.runtime.Tasklet;
import io.keyflow.runtime.security.NodeSecurity;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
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

  @Test
  void appliesTheReservationToDataThreadsButNotToControlThreads() {
    assumeTrue(
        NativeFunctions.isLinux()
            && environment.getProcessorCount() >= CoreReservation.CORES_PER_RESERVED_CORE);
    Set<String> threadNames = ConcurrentHashMap.newKeySet();
    environment.reserveQueryCores(
        () -> threadNames.add(Thread.currentThread().getName().replaceAll("[-0-9]", "")));

    var step = new CompletableFuture<Boolean>();
    Tasklet.Handle handle =
        environment.startTasklet(
            "task",
            () -> {
              step.complete(true);
              return Tasklet.WAIT_FOR_WAKE_UP;
            });
    step.join();
    handle.stop();
    for (Executor executor :
        List.of(
            environment.getBlockingExecutor(),
            environment.createTransport("transfer").getScheduler(),
            environment.createControlTransport("control").getScheduler())) {
      CompletableFuture.runAsync(() -> {}, executor).join();
    }

    assertThat(threadNames).containsExactlyInAnyOrder("task", "blocking", "transfer");
  }
}
