package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.IndexScan;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Copies one version of a large map while the writer keeps changing it (K1). The key group's index
 * is scanned in many short read sections, which yields every entry that does not change meanwhile.
 * A {@link MapChangeLog} supplies the others, up to the version of one last section.
 *
 * <p>Thread ownership: one reader thread.
 */
final class MapScan implements AutoCloseable {
  private static final int VISITS_PER_SECTION = 32;

  /** A scan whose sections pause the writer sleeps this many times as long as they take. */
  private static final int SLEEP_TIME_PER_PAUSE_TIME = 4;

  private static final long MIN_SLEEP_NANOS = 1_000_000;
  private static final long MAX_CHANGED_BYTES = 64 << 20;

  /**
   * The writer executes no fence, so a write that has missed the log may still be in its
   * processor's store buffer. These spins outlast that.
   */
  private static final int REGISTRATION_SPIN_COUNT = 4096;

  private final ReadSection section;
  private final EntryCopier copier;
  private final ReadBudget budget;
  private final KeyGroup group;
  private final int slot;
  private final ByteWriter elements;
  private final MapChangeLog log;
  private final Map<ByteBuffer, byte[]> changedElementsByKey = new HashMap<>();
  private long selectedChangeCount;
  private int entryCount;

  // The result of the latest attempt of a section.
  private int copiedCount;
  private int nextHash;
  private boolean hasEnded;

  /** Starts to log the changes of the map of {@code section}'s key. It owns {@code elements}. */
  MapScan(
      TableSchema schema,
      ReadSection section,
      EntryCopier copier,
      ReadBudget budget,
      int slot,
      ByteWriter elements) {
    this.section = section;
    this.copier = copier;
    this.budget = budget;
    this.slot = slot;
    this.elements = elements;
    group = section.getGroup();
    log = new MapChangeLog(schema, section.getKey(), slot);
    group.addMapListener(log);
    for (int count = 0; count < REGISTRATION_SPIN_COUNT; count++) {
      Thread.onSpinWait();
    }
  }

  /** Returns false if the key group has gone, or the map changes too much. */
  boolean scanEntries() {
    elements.reset();
    long changedBytes = 0;
    long sleepNanos = 0;
    while (!hasEnded) {
      int startPosition = elements.getPosition();
      int minHash = nextHash;
      long startNanos = System.nanoTime();
      ReadSection.Outcome outcome = section.runCopy(() -> copyEntries(startPosition, minHash));
      sleepNanos +=
          section.isPausingWriter()
              ? SLEEP_TIME_PER_PAUSE_TIME * (System.nanoTime() - startNanos)
              : 0;
      section.resumeWriter();
      entryCount += copiedCount;
      changedBytes += log.takeChanges(log.getChangeCount(), changedElementsByKey);
      if (outcome != ReadSection.Outcome.VALID || !isValid() || changedBytes > MAX_CHANGED_BYTES) {
        return false;
      }
      if (sleepNanos >= MIN_SLEEP_NANOS) {
        section.sleepForWriter(sleepNanos);
        sleepNanos = 0;
      }
    }
    return true;
  }

  /** Selects the version of the present read section, or returns false if that is impossible. */
  boolean selectVersion() {
    selectedChangeCount = log.getChangeCount();
    return isValid();
  }

  /** Makes the copy that of the selected version, whose section has ended and was valid. */
  void applyChanges() {
    var _ = log.takeChanges(selectedChangeCount, changedElementsByKey);
    if (changedElementsByKey.isEmpty()) {
      return;
    }
    byte[] array = elements.getArray();
    var entries = new ByteReader().wrap(array, 0, elements.getPosition());
    int keptBytes = 0;
    while (entries.hasRemaining()) {
      int start = entries.getPosition();
      int keyLength = entries.readVarInt();
      ByteBuffer mapKey = ByteBuffer.wrap(array, entries.getPosition(), keyLength);
      entries.skipBytes(keyLength);
      entries.skipBytes(entries.readVarInt());
      if (!changedElementsByKey.containsKey(mapKey)) {
        System.arraycopy(array, start, array, keptBytes, entries.getPosition() - start);
        keptBytes += entries.getPosition() - start;
      }
    }
    elements.setPosition(keptBytes);
    changedElementsByKey.forEach(
        (mapKey, element) -> {
          if (element.length > 0) {
            Elements.writeElement(
                elements, mapKey.array(), mapKey.arrayOffset(), mapKey.capacity());
            elements.writeBytes(element);
          }
        });
    changedElementsByKey.clear();
  }

  @Override
  public void close() {
    group.removeMapListener(log);
  }

  private boolean isValid() {
    return section.getGroup().equals(group) && !log.hasOverflowed();
  }

  private void copyEntries(int startPosition, int minHash) {
    elements.setPosition(startPosition);
    budget.beginCopy();
    budget.addCopiedBytes(startPosition, entryCount);
    copiedCount = 0;
    var scan = new IndexScan(section.getGroup(), minHash);
    int visitCount = 0;
    for (long entry = scan.findNextEntry(); entry != Memory.NULL; entry = scan.findNextEntry()) {
      section.validateLength(0);
      if (section.getKey().ownsMapEntry(entry, slot)) {
        copier.copyMapEntry(entry, section.getKey(), elements);
        copiedCount++;
      }
      if (++visitCount >= VISITS_PER_SECTION) {
        scan.requestStop();
      }
    }
    hasEnded = scan.hasEnded();
    nextHash = scan.getNextHash();
  }
}
