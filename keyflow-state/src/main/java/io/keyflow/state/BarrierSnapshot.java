package io.keyflow.state;

/**
 * The blocks of one store at one barrier. The receiver closes each part; a part without blocks
 * holds no memory.
 *
 * @param stored the blocks for the checkpoint store, relative to the durable base checkpoint
 * @param changes the blocks for backups: for each changed key group a delta on the store's previous
 *     barrier, its last rollback or the key group's adoption, whichever is latest. A seed is a
 *     self-contained block that follows its key group's delta, so that other holders need only the
 *     delta
 */
public record BarrierSnapshot(StateSnapshot stored, StateSnapshot changes) {}
