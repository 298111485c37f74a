package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.table.TableSchema;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides which maps of one read are copied by a {@link MapScan}: the large ones whose copy in one
 * section would pause the writer. Such a copy takes one more run of the read.
 *
 * <p>Thread ownership: one reader thread.
 */
final class LargeMapCopier {
  /** Following this many links takes as long as the pause that the writer always grants. */
  private static final int MIN_ENTRY_COUNT = 256;

  /** A scan visits the other keys' entries too, so a map below this size needs few of them. */
  private static final int MIN_SPARSE_ENTRY_COUNT = 4096;

  private static final int MAX_VISITS_PER_ENTRY = 32;

  /** After this many failed scans, the read waits until it may pause the writer. */
  private static final int MAX_FAILURE_COUNT = 3;

  private final TableSchema schema;
  private final ReadSection section;
  private final EntryCopier copier;
  private final ReadBudget budget;
  private final Map<Integer, ByteWriter> missingOutputsBySlot = new TreeMap<>();
  private final Map<Integer, MapScan> scansBySlot = new TreeMap<>();
  private boolean isActive;
  private int failureCount;

  LargeMapCopier(TableSchema schema, ReadSection section, EntryCopier copier, ReadBudget budget) {
    this.schema = schema;
    this.section = section;
    this.copier = copier;
    this.budget = budget;
  }

  /**
   * Runs inside a read section. Returns false if the caller must copy the map itself. Otherwise
   * {@code output} has it after {@link #finishCopies}.
   */
  boolean tryCopyMap(int slot, int entryCount, ByteWriter output) {
    MapScan scan = isActive ? scansBySlot.get(slot) : null;
    if (scan != null) {
      if (scan.selectVersion()) {
        return true;
      }
      discardScan(slot);
    }
    boolean needsScan =
        entryCount >= MIN_ENTRY_COUNT
            && section.isPausingWriter()
            && failureCount < MAX_FAILURE_COUNT
            && !schema.getLayout().slots().get(slot).isSorted()
            && (entryCount >= MIN_SPARSE_ENTRY_COUNT
                || section.getGroup().getEntryCount() <= entryCount * MAX_VISITS_PER_ENTRY);
    if (needsScan) {
      isActive = true;
      missingOutputsBySlot.put(slot, output);
    }
    return needsScan;
  }

  /** Returns whether a section has left a map for the next run. */
  boolean hasMissingMap() {
    return isActive && !missingOutputsBySlot.isEmpty();
  }

  /** Precedes each run. */
  void scanMissingMaps() {
    if (!hasMissingMap()) {
      return;
    }
    section.resumeWriter();
    budget.beginRun();
    missingOutputsBySlot.forEach(
        (slot, output) -> {
          var scan = new MapScan(schema, section, copier, budget, slot, output);
          scansBySlot.put(slot, scan);
          if (!scan.scanEntries()) {
            discardScan(slot);
          }
        });
    missingOutputsBySlot.clear();
  }

  /** Follows the first, valid section of a run. Returns false if the run lacks a map. */
  boolean finishCopies() {
    if (isActive) {
      section.resumeWriter();
      scansBySlot.values().forEach(MapScan::applyChanges);
    }
    return !hasMissingMap();
  }

  void finishRead() {
    if (isActive) {
      isActive = false;
      failureCount = 0;
      missingOutputsBySlot.clear();
      scansBySlot.values().forEach(MapScan::close);
      scansBySlot.clear();
    }
  }

  private void discardScan(int slot) {
    MapScan scan = scansBySlot.remove(slot);
    if (scan != null) {
      scan.close();
      failureCount++;
    }
  }
}
