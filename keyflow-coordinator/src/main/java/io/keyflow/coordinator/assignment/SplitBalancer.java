package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.manifest.SplitId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Spreads the load of each source's splits over its readers, around the large key groups. The other
 * key groups, which divide more finely, then even out the workers' total loads.
 *
 * <p>A split changes its reader only in a rebalancing, or for a reader that had none. Invariant: no
 * reader remains without a split while another has two.
 */
final class SplitBalancer {
  /** A move must gain this fraction of the split's weight, or of its reader's other weight. */
  private static final double MIN_GAIN_FRACTION = 0.1;

  /** Comparing more splits for each move would block the control thread for seconds. */
  private static final int MAX_COMPARED_SPLIT_COUNT = 1000;

  private static final int SAMPLED_SPLIT_COUNT = 8;

  /** A worker with its splits of the source being distributed. */
  private static final class Reader {
    private final WorkerAllocation allocation;
    private final SequencedSet<SplitId> splits = new LinkedHashSet<>();
    private double weight;
    private boolean isRecipient;

    private Reader(WorkerAllocation allocation) {
      this.allocation = allocation;
    }
  }

  private static final Comparator<Reader> LIGHTEST_FIRST =
      Comparator.<Reader>comparingDouble(reader -> reader.weight)
          .thenComparingInt(reader -> reader.allocation.splits.size())
          .thenComparingDouble(reader -> reader.allocation.load)
          .thenComparing(reader -> reader.allocation, WorkerAllocation.ACROSS_MACHINES);

  private final Weights weights;
  private final double meanLoad;
  private final NavigableSet<Reader> readers = new TreeSet<>(LIGHTEST_FIRST);
  private final NavigableSet<Reader> recipients = new TreeSet<>(LIGHTEST_FIRST);

  /** The readers that have several splits, and in a rebalancing are to be relieved. */
  private final NavigableSet<Reader> donors = new TreeSet<>(LIGHTEST_FIRST.reversed());

  /** Empty unless this is a rebalancing. */
  private final Set<Long> relievedIncarnations;

  private SplitBalancer(Weights weights, double meanLoad, Set<Long> relievedIncarnations) {
    this.relievedIncarnations = relievedIncarnations;
    this.weights = weights;
    this.meanLoad = meanLoad;
  }

  static void distributeSplits(
      Weights weights,
      List<WorkerAllocation> allocations,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders,
      Set<Long> relievedIncarnations) {
    Set<SplitId> existing = new HashSet<>(splits);
    allocations.forEach(allocation -> removeSplits(allocation, split -> !existing.contains(split)));
    Map<String, Set<SplitId>> splitsBySource = new TreeMap<>();
    splits.forEach(
        split ->
            splitsBySource
                .computeIfAbsent(split.getSource(), _ -> new LinkedHashSet<>())
                .add(split));
    double meanLoad =
        (weights.getTotalLoad() + splits.stream().mapToDouble(weights::getSplitLoad).sum())
            / allocations.size();
    splitsBySource.forEach(
        (source, sourceSplits) ->
            new SplitBalancer(weights, meanLoad, relievedIncarnations)
                .distributeSource(
                    removeExcludedReaders(
                        allocations, source, excludedReaders.getOrDefault(source, Set.of())),
                    sourceSplits));
  }

  /**
   * Takes the source's splits from the excluded workers and returns the others, if there are any.
   */
  private static List<WorkerAllocation> removeExcludedReaders(
      List<WorkerAllocation> allocations, String source, Set<Long> excludedIncarnations) {
    Predicate<WorkerAllocation> isExcluded =
        allocation -> excludedIncarnations.contains(allocation.worker.getIncarnation());
    if (allocations.stream().allMatch(isExcluded)) {
      return allocations;
    }
    allocations.stream()
        .filter(isExcluded)
        .forEach(allocation -> removeSplits(allocation, split -> split.getSource().equals(source)));
    return allocations.stream().filter(isExcluded.negate()).toList();
  }

  private static void removeSplits(WorkerAllocation allocation, Predicate<SplitId> condition) {
    allocation.splits.stream().filter(condition).toList().forEach(allocation::removeSplit);
  }

  private void distributeSource(List<WorkerAllocation> allocations, Set<SplitId> unassigned) {
    for (WorkerAllocation allocation : allocations) {
      var reader = new Reader(allocation);
      reader.weight = weights.sumLoad(weights.selectLarge(allocation.keyGroups));
      for (SplitId split : allocation.splits) {
        if (unassigned.remove(split)) {
          reader.splits.add(split);
          reader.weight += weights.getSplitWeight(split);
        }
      }
      reader.isRecipient = !relievedIncarnations.isEmpty() || reader.splits.isEmpty();
      addToIndexes(reader);
    }
    unassigned.stream()
        .sorted(Comparator.comparingDouble(weights::getSplitWeight).reversed())
        .forEach(split -> addSplit(readers.first(), split));
    boolean hasMoved = true;
    while (hasMoved && !recipients.isEmpty()) {
      hasMoved = moveSplitTo(recipients.first());
    }
    for (Reader reader : List.copyOf(readers)) {
      if (reader.splits.isEmpty() && !donors.isEmpty()) {
        moveLightestSplitTo(reader);
      }
    }
  }

  /**
   * Takes a split from the heaviest reader for which that is a gain, and returns whether it did.
   */
  private boolean moveSplitTo(Reader recipient) {
    for (Reader donor : donors) {
      // Of several splits, the one that leaves the donor at the mean needs no key group to move.
      Optional<SplitId> split =
          donor.splits.reversed().stream()
              .filter(candidate -> isGain(donor, recipient, weights.getSplitWeight(candidate)))
              .limit(
                  donor.splits.size() > MAX_COMPARED_SPLIT_COUNT
                      ? SAMPLED_SPLIT_COUNT
                      : MAX_COMPARED_SPLIT_COUNT)
              .min(
                  Comparator.comparingDouble(
                      candidate ->
                          Math.abs(
                              donor.allocation.load - weights.getSplitLoad(candidate) - meanLoad)));
      if (split.isPresent()) {
        removeSplit(donor, split.get());
        addSplit(recipient, split.get());
        return true;
      }
    }
    return false;
  }

  private static boolean isGain(Reader donor, Reader recipient, double splitWeight) {
    double minGain = MIN_GAIN_FRACTION * Math.min(splitWeight, donor.weight - splitWeight);
    return recipient.weight + splitWeight + minGain < donor.weight;
  }

  private void moveLightestSplitTo(Reader recipient) {
    Map.Entry<Reader, SplitId> lightest =
        donors.stream()
            .flatMap(donor -> donor.splits.stream().map(split -> Map.entry(donor, split)))
            .min(Comparator.comparingDouble(entry -> weights.getSplitWeight(entry.getValue())))
            .orElseThrow();
    removeSplit(lightest.getKey(), lightest.getValue());
    addSplit(recipient, lightest.getValue());
  }

  private void addSplit(Reader reader, SplitId split) {
    removeFromIndexes(reader);
    reader.splits.add(split);
    reader.weight += weights.getSplitWeight(split);
    reader.allocation.addSplit(split);
    addToIndexes(reader);
  }

  private void removeSplit(Reader reader, SplitId split) {
    removeFromIndexes(reader);
    reader.splits.remove(split);
    reader.weight -= weights.getSplitWeight(split);
    reader.allocation.removeSplit(split);
    addToIndexes(reader);
  }

  private void addToIndexes(Reader reader) {
    readers.add(reader);
    if (reader.isRecipient) {
      recipients.add(reader);
    }
    if (reader.splits.size() > 1
        && (relievedIncarnations.isEmpty()
            || relievedIncarnations.contains(reader.allocation.worker.getIncarnation()))) {
      donors.add(reader);
    }
  }

  private void removeFromIndexes(Reader reader) {
    readers.remove(reader);
    recipients.remove(reader);
    donors.remove(reader);
  }
}
