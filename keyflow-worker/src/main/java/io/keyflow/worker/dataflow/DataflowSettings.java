package io.keyflow.worker.dataflow;

import io.keyflow.worker.memory.OffloadSettings;
import io.keyflow.worker.shuffle.ShuffleConfig;
import io.keyflow.worker.task.FailureSettings;
import io.keyflow.worker.task.SourceConfig;

/**
 * What is constant for the data plane of one worker process.
 *
 * @param shufflePort the port of the worker's internal endpoint, on which the shuffle listens
 * @param transferPort the port to which owners send copies of their key groups
 * @param keyedTaskCount tasks per keyed stage
 * @param sourceTaskCount tasks per source
 */
public record DataflowSettings(
    long incarnation,
    int shufflePort,
    int transferPort,
    int keyedTaskCount,
    int sourceTaskCount,
    ShuffleConfig shuffle,
    SourceConfig source,
    FailureSettings failures,
    OffloadSettings offload) {
  DataflowSettings withJobFingerprint(String fingerprint) {
    return new DataflowSettings(
        incarnation,
        shufflePort,
        transferPort,
        keyedTaskCount,
        sourceTaskCount,
        shuffle,
        source,
        new FailureSettings(failures.functionTimeout(), failures.maxHeldBytes(), fingerprint),
        offload);
  }
}
