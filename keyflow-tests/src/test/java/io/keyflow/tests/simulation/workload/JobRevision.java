package io.keyflow.tests.simulation.workload;

import io.keyflow.protocol.manifest.JobDescriptor;
import java.util.Map;

/**
 * One version of the simulated job. Its parameters select it, so the content of its jar is
 * arbitrary.
 *
 * @param number unique to a deployment, and 0 for the job of the nodes' configuration
 * @param hasWideState whether the elements of the audit stage's list have a further field
 * @param readsHistory whether the job has the source {@link CountingJob#HISTORY_SOURCE}
 */
public record JobRevision(
    int number, Audit audit, boolean hasWideState, boolean readsHistory, Defect defect) {
  public static final JobRevision CONFIGURED =
      new JobRevision(0, Audit.NONE, false, false, Defect.NONE);

  /** Where the job has the {@link AuditStage}. FIRST shifts the other stages, sinks and views. */
  public enum Audit {
    NONE,
    FIRST,
    LAST
  }

  /** Each of these must keep the job from running (J2). */
  public enum Defect {
    NONE,
    WORKER_CANNOT_LOAD,
    FUNCTION_THROWS,
    FUNCTION_LACKS_CLASS,
    FUNCTION_HANGS,
    FUNCTION_EXHAUSTS_HEAP,
    SOURCE_FUNCTION_EXHAUSTS_HEAP,
    SOURCE_FUNCTION_THROWS,
    SOURCE_FUNCTION_HANGS,
    VIEW_THROWS,
    VIEW_HANGS
  }

  public static JobRevision of(JobDescriptor job) {
    Map<String, String> parameters = job.getCode().getParametersMap();
    return job.hasCode()
        ? new JobRevision(
            Integer.parseInt(parameters.get("number")),
            Audit.valueOf(parameters.get("audit")),
            Boolean.parseBoolean(parameters.get("wide")),
            Boolean.parseBoolean(parameters.get("history")),
            Defect.valueOf(parameters.get("defect")))
        : CONFIGURED;
  }

  /** Returns the same graph in another order of declaration. */
  public JobRevision withMovedAudit() {
    Audit moved =
        switch (audit) {
          case NONE -> Audit.NONE;
          case FIRST -> Audit.LAST;
          case LAST -> Audit.FIRST;
        };
    return new JobRevision(number, moved, hasWideState, readsHistory, defect);
  }

  public Map<String, String> toParameters() {
    return Map.of(
        "number",
        "" + number,
        "audit",
        audit.name(),
        "wide",
        "" + hasWideState,
        "history",
        "" + readsHistory,
        "defect",
        defect.name());
  }
}
