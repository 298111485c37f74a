package io.keyflow.worker.task;

import io.keyflow.protocol.id.CheckpointId;

/**
 * A block of output with the first checkpoint that contains it (M3).
 *
 * @param sink the name under which the block is stored. The output can outlive the job that wrote
 *     it
 */
public record TaggedOutput(CheckpointId checkpointId, String sink, OutputBlock block) {}
