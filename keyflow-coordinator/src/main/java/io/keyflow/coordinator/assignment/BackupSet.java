package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/** One owner's key groups and output, by the incarnation of their holder. Not thread-safe. */
public final class BackupSet {
  private final Map<Long, BitSet> keyGroupsByHolder = new TreeMap<>();
  private final Set<Long> outputHolders = new TreeSet<>();

  public static BackupSet fromTargets(List<BackupTarget> targets) {
    var set = new BackupSet();
    targets.forEach(
        target ->
            set.addParts(
                target.getHolder().getIncarnation(),
                KeyGroupSets.decode(target.getKeyGroups()),
                target.getHoldsOutput()));
    return set;
  }

  public static BackupSet fromBackups(List<ReplicationAcknowledgement.Backup> backups) {
    var set = new BackupSet();
    backups.forEach(
        backup ->
            set.addParts(
                backup.getHolderIncarnation(),
                KeyGroupSets.decode(backup.getKeyGroups()),
                backup.getHoldsOutput()));
    return set;
  }

  public void addAll(BackupSet other) {
    other.keyGroupsByHolder.forEach(
        (holder, keyGroups) -> addParts(holder, keyGroups, other.outputHolders.contains(holder)));
  }

  /** Returns a new set without what {@code other} has on the same holder. */
  public BackupSet subtract(BackupSet other) {
    var difference = new BackupSet();
    difference.addAll(this);
    other.keyGroupsByHolder.forEach(
        (holder, keyGroups) -> difference.getKeyGroups(holder).andNot(keyGroups));
    difference.outputHolders.removeAll(other.outputHolders);
    return difference;
  }

  /** Removes what {@code other} has on any holder. */
  public void removeCoveredBy(BackupSet other) {
    BitSet covered = other.collectKeyGroups();
    keyGroupsByHolder.values().forEach(keyGroups -> keyGroups.andNot(covered));
    if (!other.outputHolders.isEmpty()) {
      outputHolders.clear();
    }
  }

  /** Returns a new set of what {@code other} has on any holder. */
  BackupSet selectCoveredBy(BackupSet other) {
    var uncovered = new BackupSet();
    uncovered.addAll(this);
    uncovered.removeCoveredBy(other);
    return subtract(uncovered);
  }

  public void removeHolders(LongPredicate isRemoved) {
    keyGroupsByHolder.keySet().removeIf(isRemoved::test);
    outputHolders.removeIf(isRemoved::test);
  }

  public void retainKeyGroups(BitSet retained) {
    keyGroupsByHolder.values().forEach(keyGroups -> keyGroups.and(retained));
  }

  /** Returns the key groups that have any holder. */
  public BitSet collectKeyGroups() {
    var union = new BitSet();
    keyGroupsByHolder.values().forEach(union::or);
    return union;
  }

  /** Counts each copy of a key group, and each copy of the output. */
  public int countCopies() {
    return outputHolders.size()
        + keyGroupsByHolder.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /** Omits the holders for which {@code findWorker} returns nothing. */
  public List<BackupTarget> toTargets(LongFunction<Optional<WorkerDescriptor>> findWorker) {
    List<BackupTarget> targets = new ArrayList<>();
    keyGroupsByHolder.forEach(
        (holder, keyGroups) -> {
          boolean holdsOutput = outputHolders.contains(holder);
          findWorker
              .apply(holder)
              .filter(_ -> holdsOutput || !keyGroups.isEmpty())
              .ifPresent(
                  worker ->
                      targets.add(
                          BackupTarget.newBuilder()
                              .setHolder(worker)
                              .setKeyGroups(KeyGroupSets.encode(keyGroups))
                              .setHoldsOutput(holdsOutput)
                              .build()));
        });
    return targets;
  }

  void addKeyGroup(long holder, int keyGroup) {
    getKeyGroups(holder).set(keyGroup);
  }

  void addOutput(long holder) {
    addParts(holder, new BitSet(), true);
  }

  private void addParts(long holder, BitSet keyGroups, boolean holdsOutput) {
    getKeyGroups(holder).or(keyGroups);
    if (holdsOutput) {
      outputHolders.add(holder);
    }
  }

  private BitSet getKeyGroups(long holder) {
    return keyGroupsByHolder.computeIfAbsent(holder, _ -> new BitSet());
  }
}
