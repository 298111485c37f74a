package io.keyflow.worker.control;

import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects the reports of all components, and sends them to the leader when they have changed. New
 * statistics are such a change. Neither the lease nor the worker's liveness depends on them (S1).
 *
 * <p>Thread ownership: the control thread.
 */
final class ReportSender {
  private static final Duration STEADY_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration TRANSITION_POLL_INTERVAL = Duration.ofMillis(50);
  private static final long MIN_REPORTED_LAG_CHANGE_MILLIS = 250;

  private final Scheduler scheduler;
  private final CoordinatorLink link;
  private final LeaseRenewer renewer;
  private final List<Consumer<WorkerReport.Builder>> reporters = new ArrayList<>();
  private WorkerReport sentFields = WorkerReport.getDefaultInstance();
  private long sentLagMillis;
  private long sequence;
  private boolean isKnownToLeader;
  private boolean isRequested;
  private boolean isStopped;

  ReportSender(Scheduler scheduler, CoordinatorLink link, LeaseRenewer renewer) {
    this.scheduler = scheduler;
    this.link = link;
    this.renewer = renewer;
  }

  /** Lets {@code reporter} add its fields to every report. */
  void addReporter(Consumer<WorkerReport.Builder> reporter) {
    reporters.add(reporter);
  }

  /** Sends one report for all changes of the current task. */
  void requestReport() {
    if (!isRequested) {
      isRequested = true;
      scheduler.execute(this::sendChanges);
    }
  }

  /** Sends a report even if nothing has changed. */
  void sendReport() {
    isKnownToLeader = false;
    sendChanges();
  }

  void sendChanges() {
    isRequested = false;
    WorkerReport.Builder report = WorkerReport.newBuilder();
    if (isStopped) {
      renewer.applyReport(report.build());
      return;
    }
    reporters.forEach(reporter -> reporter.accept(report));
    WorkerReport fields = report.clone().clearLagMillis().clearStatistics().build();
    renewer.applyReport(fields);
    if (!isKnownToLeader
        || report.hasStatistics()
        || !fields.equals(sentFields)
        || Math.abs(report.getLagMillis() - sentLagMillis) >= MIN_REPORTED_LAG_CHANGE_MILLIS) {
      sentFields = fields;
      sentLagMillis = report.getLagMillis();
      isKnownToLeader = link.trySendReport(report.setSequence(++sequence).build());
    }
  }

  /** Returns how soon to look for changes for which no component requests a report. */
  Duration getPollInterval() {
    boolean isInTransition =
        sentFields.hasHandoff()
            || sentFields.hasFailure()
            || sentFields.getPhase() == WorkerPhase.WORKER_PHASE_RESTORING
            || sentFields.getPhase() == WorkerPhase.WORKER_PHASE_CATCHING_UP;
    return isInTransition ? TRANSITION_POLL_INTERVAL : STEADY_POLL_INTERVAL;
  }

  void stop() {
    isStopped = true;
  }
}
