package io.keyflow.checkpoint;

import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SegmentSet;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Encodes and combines the segment lists of manifests. All functions are pure. */
public final class SegmentSets {
  /** One object of a set: a segment, or a pack of them. */
  public record Entry(SegmentId id, int sizeBytes) {
    static Entry of(SegmentUsage segment) {
      return new Entry(segment.id().getObjectId(), segment.getObjectBytes());
    }
  }

  private SegmentSets() {}

  /** Returns the objects of those {@code segments} to which a stub refers. */
  public static SegmentSet encodeReferenced(List<SegmentUsage> segments) {
    return encode(
        segments.stream().filter(segment -> segment.liveBytes() > 0).map(Entry::of).distinct());
  }

  /** Returns the least checkpoint ID among those of {@code segments} that have no stub yet. */
  public static OptionalLong findMinPendingCheckpointId(List<SegmentUsage> segments) {
    return segments.stream()
        .filter(segment -> segment.liveBytes() == 0)
        .mapToLong(segment -> segment.id().checkpointId())
        .min();
  }

  /** Returns the entries in the order of their IDs. */
  public static List<Entry> decode(SegmentSet set) {
    List<Entry> entries = new ArrayList<>(set.getNoncesCount());
    long checkpointId = 0;
    for (int index = 0; index < set.getNoncesCount(); index++) {
      checkpointId += set.getCheckpointIdDeltas(index);
      entries.add(
          new Entry(new SegmentId(checkpointId, set.getNonces(index)), set.getSizesBytes(index)));
    }
    return entries;
  }

  public static SegmentSet mergeSets(List<SegmentSet> sets) {
    return encode(sets.stream().flatMap(set -> decode(set).stream()));
  }

  public static long sumSizeBytes(SegmentSet set) {
    return set.getSizesBytesList().stream().mapToLong(Integer::longValue).sum();
  }

  /** Leaves the field absent for an empty set. */
  public static Manifest.Builder setSegments(Manifest.Builder manifest, SegmentSet segments) {
    return segments.getNoncesCount() == 0
        ? manifest.clearSegments()
        : manifest.setSegments(segments);
  }

  /**
   * Replaces the segments of an entry of the checkpoint log by their difference from its parent.
   */
  public static void subtractParent(Manifest.Builder entry, Manifest parent) {
    List<Entry> present = decode(entry.getSegments());
    List<Entry> previous = decode(parent.getSegments());
    entry
        .setSegments(encode(subtractEntries(present, previous).stream()))
        .setRemovedSegments(encode(subtractEntries(previous, present).stream()));
  }

  /** Reverses {@link #subtractParent}, if it has been applied. */
  static Manifest.Builder addParent(Manifest.Builder entry, Manifest parent) {
    if (entry.hasRemovedSegments()) {
      List<Entry> kept =
          subtractEntries(decode(parent.getSegments()), decode(entry.getRemovedSegments()));
      setSegments(
          entry, encode(Stream.concat(kept.stream(), decode(entry.getSegments()).stream())));
    }
    return entry.clearRemovedSegments();
  }

  private static SegmentSet encode(Stream<Entry> entries) {
    SegmentSet.Builder set = SegmentSet.newBuilder();
    SegmentId previous = null;
    for (Entry entry : entries.sorted(Comparator.comparing(Entry::id)).toList()) {
      SegmentId id = entry.id();
      if (!id.equals(previous)) {
        set.addCheckpointIdDeltas(
                id.checkpointId() - (previous == null ? 0 : previous.checkpointId()))
            .addNonces(id.nonce())
            .addSizesBytes(entry.sizeBytes());
      }
      previous = id;
    }
    return set.build();
  }

  /** Both lists must be sorted. */
  private static List<Entry> subtractEntries(List<Entry> entries, List<Entry> removed) {
    List<Entry> remaining = new ArrayList<>();
    int index = 0;
    for (Entry entry : entries) {
      while (index < removed.size() && removed.get(index).id().compareTo(entry.id()) < 0) {
        index++;
      }
      if (index == removed.size() || !removed.get(index).id().equals(entry.id())) {
        remaining.add(entry);
      }
    }
    return remaining;
  }
}
