package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.JobStatus;
import io.keyflow.protocol.manifest.SplitPosition;
import java.time.Duration;
import java.util.List;

/** The progress of {@link Dataflow#prepareJob}. Confined to the control thread. */
public interface JobPreparation {
  /**
   * What a preparation does.
   *
   * @param isCandidate whether the job can still be refused. Otherwise it is ready also if a table
   *     is unreadable, because queries need not wait for that
   * @param warmUpSplits the input of the warm-up. Without any, there is none
   * @param warmUpDuration limits the warm-up
   * @param completionHandler runs on the control thread when the job is ready or has failed
   */
  record Plan(
      boolean isCandidate,
      List<SplitPosition> warmUpSplits,
      Duration warmUpDuration,
      Runnable completionHandler) {}

  JobStatus.State getState();

  /** Returns why the preparation has failed or waits, or an empty string. */
  String getError();
}
