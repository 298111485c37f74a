package io.keyflow.tests.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.process.ProcessEnvironment;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.CallSupervisor;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.SourceConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call of the job's code that hangs on the thread that a task shares with a transport. */
@Timeout(120)
class SharedThreadTest {
  private static final class HangingTask extends MailboxTask {
    private final CompletableFuture<Boolean> started = new CompletableFuture<>();
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final CompletableFuture<CallTimeoutException> failure = new CompletableFuture<>();

    @Override
    public boolean canShareThread() {
      return true;
    }

    @Override
    protected long processInput() {
      if (Thread.currentThread().getName().startsWith("shared") && started.complete(true)) {
        CallGuard guard = getCallGuard();
        guard.beginCall();
        release.join();
        var _ = guard.endCall(null);
      }
      return 1_000_000;
    }

    @Override
    protected void recoverFromAbandonedCall(CallTimeoutException timeout) {
      failure.complete(timeout);
    }
  }

  @Test
  void abandonsTheCallWhileTheTransportContinues() throws Exception {
    var environment =
        new ProcessEnvironment(
            "127.0.0.1", NodeSecurity.DISABLED, (_, _) -> {}, new SimpleMeterRegistry());
    Transport transport = environment.createSharedTransport("shared");
    transport.setThreadShared(true);
    var task = new HangingTask();
    task.startThread(environment, "own");
    var tables =
        new ReferenceTables(
            environment, List.of(), Map.of(), Settings.bind(SourceConfig.class, Map.of()));
    environment.startTasklet(
        "supervisor",
        new CallSupervisor(List.of(task), tables, environment, Duration.ofMillis(200)));
    task.started.get();

    CompletableFuture.runAsync(() -> {}, transport.getScheduler()).get();

    assertThat(task.failure.get().getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("processInput"));
    assertThat(task.getAbandonedThreadCount()).isOne();
    task.release.complete(true);
    while (task.getAbandonedThreadCount() > 0) {
      Thread.sleep(1);
    }
    CompletableFuture.runAsync(() -> {}, transport.getScheduler()).get();
    task.stopThread();
  }
}
