package io.keyflow.worker.dataflow;

/**
 * How far a worker's replay has got (R2).
 *
 * @param lagMillis estimates the age of the input that has not passed all of its tasks. An event
 *     that an earlier stage holds counts as passed, because a recovery does not wait for it
 * @param isReplayed whether all of its keyed tasks have finished their replay (R4)
 * @param isAwaitingWatermark whether a replay waits for a watermark that leaves out idle splits
 * @param backlogReadNanos when the last of its source tasks had read all input from before its
 *     epoch
 */
public record CatchUpSample(
    long lagMillis, boolean isReplayed, boolean isAwaitingWatermark, long backlogReadNanos) {}
