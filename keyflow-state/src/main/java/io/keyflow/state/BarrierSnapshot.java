package io.keyflow.state;

/**
 * The blocks of one store at one barrier. The receiver closes each part; a part without blocks
 * holds no memory.
 *
 * @param stored the blocks of a snapshot in the checkpoint store, relative to the latest snapshot.
 *     A key group without a block keeps those of the checkpoint log
 * @param logged the blocks of an entry of the checkpoint log, relative to the durable checkpoint
 * @param changes the blocks for backups: for each changed key group a delta on the store's previous
 *     barrier, its last rollback or the key group's adoption, whichever is latest. A seed is a
 *     self-contained block that follows its key group's delta, so that other holders need only the
 *     delta
 */
public record BarrierSnapshot(StateSnapshot stored, StateSnapshot logged, StateSnapshot changes) {}
