package io.keyflow.worker.restore;

import io.keyflow.checkpoint.CheckpointReader.ChainLink;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the blocks that key groups have been given with those that a checkpoint lists. */
final class ChainPrefixes {
  private ChainPrefixes() {}

  /**
   * Removes the blocks of {@code applied} from {@code needed}, for each key group whose needed
   * blocks start with exactly those. Returns the other key groups of {@code applied}.
   */
  static BitSet removePrefixes(List<ChainLink> needed, List<ChainLink> applied) {
    Map<String, BitSet> appliedByName = new HashMap<>();
    applied.forEach(link -> appliedByName.put(link.object().getName(), link.keyGroups()));
    Map<String, BitSet> matchedByName = new HashMap<>();
    var pastPrefix = new BitSet();
    for (ChainLink link : needed) {
      String name = link.object().getName();
      var matched = (BitSet) link.keyGroups().clone();
      matched.and(appliedByName.getOrDefault(name, new BitSet()));
      matched.andNot(pastPrefix);
      matchedByName.put(name, matched);
      pastPrefix.or(subtractSet(link.keyGroups(), matched));
    }
    var diverged = new BitSet();
    for (ChainLink link : applied) {
      BitSet matched = matchedByName.getOrDefault(link.object().getName(), new BitSet());
      diverged.or(subtractSet(link.keyGroups(), matched));
    }
    for (ChainLink link : needed) {
      BitSet matched = matchedByName.getOrDefault(link.object().getName(), new BitSet());
      link.keyGroups().andNot(subtractSet(matched, diverged));
    }
    return diverged;
  }

  private static BitSet subtractSet(BitSet minuend, BitSet subtrahend) {
    var difference = (BitSet) minuend.clone();
    difference.andNot(subtrahend);
    return difference;
  }
}
