package io.keyflow.api.connector;

import java.util.Map;
import java.util.Set;

/**
 * The result of {@link SplitEnumerator#compareSplits}. Positions are given by their index in its
 * argument.
 *
 * <p>A split that continues no position, does not wait and is not changed is new input.
 *
 * @param splitIdsByPosition for each position that continues, the split that starts with its
 *     records. No split occurs twice
 * @param endedPositions those whose split was read to its end and then deleted. A new split may
 *     take the ID of such a position
 * @param waitCausesBySplit why a split is not read at present, such as "it may be a copy of 'a'"
 * @param changesBySplit why a split is not read until an operator gives its position
 * @param prefixPositionsBySplit for a new split, a position whose records it starts with, although
 *     another split continues that position. It is read once a later checkpoint confirms that
 * @param isStopped whether no new split may be read, because any may have records of a split that
 *     is changed or missing
 */
public record SplitComparison(
    Map<Integer, String> splitIdsByPosition,
    Set<Integer> endedPositions,
    Map<String, String> waitCausesBySplit,
    Map<String, String> changesBySplit,
    Map<String, Integer> prefixPositionsBySplit,
    boolean isStopped) {}
