package io.keyflow.state;

/**
 * The size of one store.
 *
 * @param keyCount keys that have state
 * @param timerCount registered timers
 * @param stateBytes memory of the live entries and their indexes: what a restore needs
 * @param allocatedBytes {@code stateBytes} plus the space that compaction has not reclaimed yet
 * @param dirtyBytes the estimated size of the changes since the last barrier
 * @param unstoredBytes what the next stored snapshot holds besides: the changes of earlier barriers
 *     since the last one, and the key groups that it cannot store as deltas
 * @param undoLogBytes memory held for in-memory rollback
 * @param largestKeyGroupBytes the largest part of {@code stateBytes} that one key group has
 * @param undoTurnover all that the undo log has ever recorded, in multiples of its limit
 */
public record StateStatistics(
    long keyCount,
    long timerCount,
    long stateBytes,
    long allocatedBytes,
    long dirtyBytes,
    long unstoredBytes,
    long undoLogBytes,
    long largestKeyGroupBytes,
    double undoTurnover) {}
