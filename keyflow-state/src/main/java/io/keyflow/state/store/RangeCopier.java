package io.keyflow.state.store;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.SortedScan;
import io.keyflow.state.table.SortedScan.Run;
import io.keyflow.state.table.StoredRange;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies ranges of a key's sorted maps, as of one version, while the writer continues (K1).
 *
 * <p>A read section only finds the leaves of the ranges and their stamps. The entries are copied
 * after it. If the key group has changed meanwhile, another section compares the stamps, and only
 * the leaves that differ are copied again.
 *
 * <p>Thread ownership: one reader thread.
 */
final class RangeCopier {
  /** One range of one map. */
  record Request(int slot, StoredRange range) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record CopiedRange(byte[] elements, int entryCount) {}

  /** This round copies inside its section, so that a read ends however hot its leaves are. */
  private static final int LAST_ROUND = 32;

  private final TableSchema schema;
  private final ReadSection section;
  private final ReadBudget budget;
  private final SortedScan scan;
  private final EntryCopier sectionCopier;
  private final EntryCopier leafCopier;
  private final List<List<Run>> runsByRequest = new ArrayList<>();

  /** For each request, the copy of each run, or null where that is still missing. */
  private final List<byte[][]> copiesByRequest = new ArrayList<>();

  /** Copies that are valid if a later section finds the same run. */
  private final Map<Run, byte[]> copiesByRun = new HashMap<>();

  private final Map<Request, CopiedRange> rangesByRequest = new HashMap<>();
  private ByteWriter scratch = new ByteWriter(0);
  private List<Request> requests = List.of();
  private @Nullable KeyGroup copiedGroup;
  private Run copiedRun = new Run(Memory.NULL, 0, 0, 0, false);

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int prefetchedSum;

  RangeCopier(TableSchema schema, ReadSection section, ReadBudget budget, EntryCopier copier) {
    this.schema = schema;
    this.section = section;
    this.budget = budget;
    scan = new SortedScan(schema, () -> section.validateLength(0));
    sectionCopier = copier;
    leafCopier = new EntryCopier(schema, this::validateLeafLength);
  }

  /**
   * Like {@link ReadSection#runCopy}, and copies {@code ranges} at the same version. A valid copy
   * adds them to those that {@link #readRange} returns.
   */
  ReadSection.Outcome copyRanges(List<Request> ranges, Runnable copy) {
    requests = ranges;
    ReadSection.Outcome outcome = runRounds(copy);
    for (int index = 0;
        outcome == ReadSection.Outcome.VALID && index < runsByRequest.size();
        index++) {
      int entryCount = 0;
      for (Run run : runsByRequest.get(index)) {
        entryCount += run.size();
      }
      scratch.reset();
      for (byte[] runCopy : copiesByRequest.get(index)) {
        scratch.writeBytes(runCopy);
      }
      rangesByRequest.put(ranges.get(index), new CopiedRange(scratch.toByteArray(), entryCount));
    }
    return outcome;
  }

  private ReadSection.Outcome runRounds(Runnable copy) {
    for (int round = 0; ; round++) {
      boolean isLastRound = round == LAST_ROUND;
      ReadSection.Outcome outcome =
          section.runCopy(
              () -> {
                copy.run();
                findRuns(isLastRound);
              });
      if (outcome != ReadSection.Outcome.VALID || reuseCopies()) {
        return outcome;
      }
      section.resumeWriter();
      if (copyMissingRuns() && section.isUnchanged()) {
        return outcome;
      }
    }
  }

  /** Returns a range, after running {@code copyAction} if it has not been copied. */
  ByteReader readRange(Request request, Runnable copyAction) {
    if (!rangesByRequest.containsKey(request)) {
      copyAction.run();
    }
    CopiedRange range = requireNonNull(rangesByRequest.get(request));
    budget.addDecodedBytes(range.elements().length, range.entryCount());
    return new ByteReader(range.elements());
  }

  /** Forgets the ranges, because the next run reads another version. */
  void discardRanges() {
    rangesByRequest.clear();
  }

  /** Releases the copies at the end of a read. */
  void reset() {
    discardRanges();
    requests = List.of();
    runsByRequest.clear();
    copiesByRequest.clear();
    copiesByRun.clear();
    copiedGroup = null;
    if (scratch.getArray().length > 1 << 16) {
      scratch = new ByteWriter(0);
    }
  }

  private void findRuns(boolean isLastRound) {
    runsByRequest.clear();
    copiesByRequest.clear();
    if (section.getEntry() == Memory.NULL || section.getHeldHeaderEntry() != Memory.NULL) {
      return;
    }
    for (Request request : requests) {
      List<Run> runs =
          scan.findRuns(schema.getMapField(request.slot()), section.getEntry(), request.range());
      var copies = new byte[runs.size()][];
      for (int index = 0; index < copies.length; index++) {
        Run run = runs.get(index);
        if (!run.isInLeaf() || (isLastRound && findCopy(run) == null)) {
          copies[index] = copyRun(run, sectionCopier);
        }
      }
      runsByRequest.add(runs);
      copiesByRequest.add(copies);
    }
  }

  private byte @Nullable [] findCopy(Run run) {
    return section.getGroup().equals(copiedGroup) ? copiesByRun.get(run) : null;
  }

  /** Takes the earlier copies that the last section has confirmed. Returns true if none lacks. */
  private boolean reuseCopies() {
    boolean isComplete = true;
    for (int index = 0; index < runsByRequest.size(); index++) {
      byte[][] copies = copiesByRequest.get(index);
      for (int runIndex = 0; runIndex < copies.length; runIndex++) {
        byte[] copy = findCopy(runsByRequest.get(index).get(runIndex));
        if (copy != null) {
          copies[runIndex] = copy;
        }
        isComplete &= copies[runIndex] != null;
      }
    }
    return isComplete;
  }

  /** Runs outside a section. Returns false if a leaf has changed. */
  private boolean copyMissingRuns() {
    copiesByRun.clear();
    copiedGroup = section.getGroup();
    boolean isComplete = true;
    for (int index = 0; index < runsByRequest.size(); index++) {
      byte[][] copies = copiesByRequest.get(index);
      for (int runIndex = 0; runIndex < copies.length; runIndex++) {
        copiedRun = runsByRequest.get(index).get(runIndex);
        try {
          if (copies[runIndex] == null) {
            copies[runIndex] = copyRun(copiedRun, leafCopier);
          }
          if (copiedRun.isInLeaf()) {
            copiesByRun.put(copiedRun, copies[runIndex]);
          }
        } catch (ReadConflictException | IndexOutOfBoundsException _) {
          isComplete = false;
        }
      }
    }
    return isComplete;
  }

  private byte[] copyRun(Run run, EntryCopier copier) {
    int sum = 0;
    for (int index = 0; index < run.size(); index++) {
      long entry = scan.getEntry(run, index);
      sum += Memory.getByte(entry) + Memory.getByte(entry + Memory.CACHE_LINE_BYTES);
    }
    prefetchedSum = sum;
    scratch.reset();
    for (int index = 0; index < run.size(); index++) {
      copier.copyMapEntry(scan.getEntry(run, index), section.getKey(), scratch);
    }
    return scratch.toByteArray();
  }

  private int validateLeafLength(int length) {
    if (length < 0 || !copiedRun.isUnchanged()) {
      throw new ReadConflictException();
    }
    budget.addCopiedBytes(length, 0);
    return length;
  }
}
