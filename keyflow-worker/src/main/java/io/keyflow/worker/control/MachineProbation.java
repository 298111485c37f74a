package io.keyflow.worker.control;

import io.keyflow.protocol.control.ProbingLoad;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.runtime.NodeEnvironment;
import java.time.Duration;

/**
 * A standby's part in testing its drained machine (S4). A hypervisor or a quota delays only a
 * machine that demands CPU time, so the standby uses as much as a member. Confined to the control
 * thread.
 */
final class MachineProbation {
  private final NodeEnvironment environment;
  private final AttemptLifecycle lifecycle;
  private boolean isDrained;

  MachineProbation(NodeEnvironment environment, AttemptLifecycle lifecycle) {
    this.environment = environment;
    this.lifecycle = lifecycle;
  }

  void applyLoad(ProbingLoad load) {
    isDrained = true;
    environment.generateCpuLoad(load.getCoreCount(), Duration.ofMillis(load.getDurationMillis()));
  }

  void addReport(WorkerReport.Builder report) {
    isDrained &= lifecycle.getProgress().workerIndex < 0;
    report.setMachineDrained(isDrained);
  }
}
