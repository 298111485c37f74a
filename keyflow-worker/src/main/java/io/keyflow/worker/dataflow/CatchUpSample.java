package io.keyflow.worker.dataflow;

/**
 * Counters whose change shows that a worker's replay advances (R2).
 *
 * @param regainDistance how far the worker's splits are before their regain offsets, in total
 * @param processedRecordCount the records that its keyed tasks have processed
 * @param backlogReadNanos when the last of its source tasks had read all input from before its
 *     epoch
 */
public record CatchUpSample(
    long regainDistance, long processedRecordCount, long backlogReadNanos) {}
