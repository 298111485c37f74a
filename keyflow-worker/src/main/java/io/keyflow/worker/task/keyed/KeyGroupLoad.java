package io.keyflow.worker.task.keyed;

/** One stage's records for a key group since the previous sample, and the size of its state. */
public record KeyGroupLoad(int keyGroup, long recordCount, long stateBytes) {}
