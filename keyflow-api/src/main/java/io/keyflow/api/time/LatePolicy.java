package io.keyflow.api.time;

/**
 * What a stage does with a late event: one whose timestamp is at most the watermark or, in a window
 * stage, one that belongs to a closed window.
 */
public enum LatePolicy {
  /** Processes it like any other event. */
  PROCESS,
  /** Keeps it among the job's rejected records. */
  REJECT,
  /** Discards it. */
  DROP
}
