package io.keyflow.worker.task.source;

/**
 * How far a source task has sent a split that no other task has read since. Once a later attempt
 * has sent as much, the split has nothing left that an earlier answer can have reflected (R4).
 *
 * @param readUpToNanos the {@link SplitLag#getReadUpToNanos} at {@code nextOffset}
 */
record SentPosition(String identity, long nextOffset, long readUpToNanos) {}
