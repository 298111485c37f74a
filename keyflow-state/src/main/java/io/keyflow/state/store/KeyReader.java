package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.UnsavedChange;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.log.SaveTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.KeyGroupLookup;
import io.keyflow.state.table.ReadPrefetcher;
import io.keyflow.state.table.StoredRange;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a function on one version of a key while the writer continues (K1).
 *
 * <p>The first run copies only what the function asks for, and is abandoned if the key's version
 * changes. Later runs copy in advance what earlier runs asked for, and ask the writer to pause for
 * further map lookups. From the last run on, a map with lookups is copied whole, so that the read
 * ends however slow the function and however hot the key. A state that the function never asks for
 * is never copied. The ranges of sorted maps are copied by {@link RangeCopier}, and never whole,
 * and a large map that keeps changing by {@link LargeMapCopier}.
 *
 * <p>Thread ownership: one reader thread.
 */
public final class KeyReader implements KeyState {
  /** The outcome of {@link #readKey}. */
  public enum Result {
    FOUND,
    ABSENT,
    NOT_OWNED,
    /** The key has held events; see {@link #getHeldHeader}. */
    HELD,
    /** The key's state is in a segment; see {@link #getMissingRecords}. The version is valid. */
    COLD,
    /** The function asked for more than {@link #setSizeLimit} permits. */
    TOO_LARGE,
    /** A write section stayed open for milliseconds. */
    BUSY
  }

  private record MapLookup(int slot, ByteBuffer mapKey) {}

  private static final int LAST_RUN = 16;

  /** A function that reads ranges first pauses the writer in this run. */
  private static final int FIRST_PAUSING_RANGE_RUN = 3;

  private static final byte[] NOT_COPIED = {};

  private final TableSchema schema;
  private final KeyGroupLookup groups;
  private final ReadSection section;
  private final KeyWatches watches;
  private final RolledBackKeys rolledBackKeys;
  private final SaveTracker saves;
  private final EntryCopier copier;
  private final ElementConverter converter;
  private final ListPrefixCopier prefixCopier;
  private final PageCopier pageCopier;
  private final RangeCopier rangeCopier;
  private final LargeMapCopier largeMaps;
  private final EntryKey mapEntryKey;
  private final SlotCopy[] copies;
  private final ByteWriter mapValueCopy = new ByteWriter();
  private final ByteReader result = new ByteReader();
  private final ByteWriter heldHeaderCopy = new ByteWriter(0);
  private final ReadBudget budget = new ReadBudget();

  /** One instance for all uses, because a second class would deoptimize reads in a recovery. */
  private final Runnable advanceCopy = this::copyInAdvance;

  /** The lookups of this read since its second run. A copied value is empty or one element. */
  private final Map<MapLookup, byte[]> valueByLookup = new HashMap<>();

  /** The ranges that the latest run of this read has asked for. */
  private final List<RangeCopier.Request> requestedRanges = new ArrayList<>();

  private boolean hasRanges;
  private long readId;
  private int runIndex;
  private int pageSlot;
  private long version;
  private boolean hasConflict;

  KeyReader(
      TableSchema schema,
      KeyGroupLookup groups,
      ExpiryClock clock,
      KeyWatches watches,
      RolledBackKeys rolledBackKeys,
      SaveTracker saves) {
    this.saves = saves;
    this.rolledBackKeys = rolledBackKeys;
    this.watches = watches;
    this.schema = schema;
    this.groups = groups;
    section = new ReadSection(schema, groups, clock);
    copier = new EntryCopier(schema, length -> reserveBytes(length, 0));
    converter = new ElementConverter(schema.getLayout());
    prefixCopier = new ListPrefixCopier(schema, section, length -> reserveBytes(length, 0));
    pageCopier = new PageCopier(schema, section, copier, prefixCopier);
    rangeCopier = new RangeCopier(schema, section, budget, copier);
    largeMaps = new LargeMapCopier(schema, section, copier, budget);
    mapEntryKey = new EntryKey(schema);
    copies = new SlotCopy[schema.getLayout().slots().size()];
    Arrays.setAll(copies, _ -> new SlotCopy());
  }

  /** Bounds the stored bytes that one run may read, in which each element counts 16 bytes more. */
  public void setSizeLimit(int maxBytes) {
    budget.setLimit(maxBytes);
  }

  /**
   * Runs {@code function}, which reads through this object, if the key exists. It may be abandoned
   * and run again, but it never sees two versions in one run.
   */
  public Result readKey(int keyGroup, byte[] key, int offset, int length, Runnable function) {
    section.selectKey(keyGroup, key, offset, length);
    readId++;
    try {
      for (runIndex = 0; ; runIndex++) {
        largeMaps.scanMissingMaps();
        Result outcome = startRun(advanceCopy);
        if (outcome != Result.FOUND) {
          return outcome;
        }
        if (largeMaps.finishCopies() && tryRun(function)) {
          return budget.isExceeded() ? Result.TOO_LARGE : Result.FOUND;
        }
        if (hasRanges && runIndex >= 2 * LAST_RUN) {
          return Result.BUSY; // Each version makes the function ask for another range.
        }
      }
    } catch (ReadLimitException _) {
      return Result.TOO_LARGE;
    } finally {
      section.finishRead();
      largeMaps.finishRead();
      if (runIndex > 0) {
        valueByLookup.clear();
      }
      if (hasRanges) {
        hasRanges = false;
        requestedRanges.clear();
        rangeCopier.reset();
      }
    }
  }

  /**
   * Like {@link #readKey}, for one page of a list or a map, which {@link #getPage} then returns.
   *
   * @param cursor that of the previous page, or 0
   * @param pageSize the number of elements at which the page ends. A map's page can exceed it
   *     slightly, or be empty before the end
   */
  public Result readPage(
      int keyGroup, byte[] key, int offset, int length, int slot, long cursor, int pageSize) {
    section.selectKey(keyGroup, key, offset, length);
    runIndex = 0;
    pageSlot = slot;
    try {
      return startRun(
          () -> {
            copyInAdvance();
            if (section.getEntry() != Memory.NULL) {
              pageCopier.copyPage(slot, cursor, pageSize);
            }
          });
    } catch (ReadLimitException _) {
      return Result.TOO_LARGE;
    } finally {
      section.finishRead();
    }
  }

  /**
   * Returns whether the key may be older than before a rollback or on its previous owner, until
   * {@link KeyedStore#finishReplay} (R4). It also holds for a held key, and if the key group is
   * missing. A result of false stays valid until the next rollback or adoption.
   */
  public boolean isRolledBack(int keyGroup, byte[] key, int length) {
    section.selectKey(keyGroup, key, 0, length);
    runIndex = 0;
    try {
      // The lookup of the key group comes first, because an adoption adds its keys before itself.
      Result outcome = startRun(advanceCopy);
      boolean keyExists = outcome == Result.FOUND || outcome == Result.COLD;
      return (!keyExists && outcome != Result.ABSENT)
          || (keyExists && rolledBackKeys.containsTimestamp(section.getTimestamp()))
          || rolledBackKeys.containsKey(keyGroup, section.getKey().getHash());
    } catch (ReadLimitException _) {
      return true; // Only a held key's header is copied.
    } finally {
      section.finishRead();
    }
  }

  /** Returns the page that the last {@link #readPage} found. */
  public StoredPage getPage() {
    StoredPage page = pageCopier.getPage();
    return new StoredPage(
        page.size(),
        page.isFirst(),
        page.nextCursor(),
        converter.convertState(pageSlot, page.elements()));
  }

  /**
   * Runs {@code listener} on the writer's thread whenever {@code key} may have changed, except by a
   * rollback, until the returned action runs. A write that is concurrent with this call may be
   * unreported. Any thread may call this.
   */
  public Runnable watchKey(int keyGroup, byte[] key, Runnable listener) {
    return watches.addWatch(keyGroup, key, listener);
  }

  /** Adds a key that is about to be read to {@code prefetcher}. */
  public void addPrefetchKey(ReadPrefetcher prefetcher, int keyGroup, byte[] key, int length) {
    prefetcher.addKey(groups, keyGroup, EntryKey.computeHash(schema, key, 0, length));
  }

  /** Returns whether the read in progress waits for a write to end. Any thread may call this. */
  public boolean isWaitingForWriter() {
    return section.isWaitingForWriter();
  }

  /** Returns whether a write now excludes the readers of any key group. It examines them all. */
  public boolean hasOpenWriteSection() {
    return IntStream.range(0, StoreFactory.KEY_GROUP_LIMIT)
        .anyMatch(
            id -> {
              KeyGroup group = groups.findGroup(id);
              return group != null && group.getLock().isWriteOpen();
            });
  }

  /**
   * Returns the records that the last read, whose result was {@link Result#COLD}, has lacked. With
   * them, it may lack others.
   */
  public MissingRecords getMissingRecords() {
    return section.getMissingRecords();
  }

  /**
   * Lets later reads use {@code record} if they find a stub with its address. They are ordinary
   * reads of the key's version at that time, and leave the key cold (K11).
   */
  public void addColdRecord(ColdRecord record) {
    section.addColdRecord(record);
  }

  public void clearColdRecords() {
    section.clearColdRecords();
  }

  /** Returns the header of the key that the last read found held. */
  public byte[] getHeldHeader() {
    return Elements.readElement(new ByteReader(heldHeaderCopy.toByteArray()));
  }

  /** Returns the version of the key that the last read found, or found absent. */
  public long getVersion() {
    return version;
  }

  /**
   * Returns null if a saved checkpoint has the key as the last read found it, or its absence (Q6).
   */
  public @Nullable UnsavedChange findUnsavedChange() {
    return section.findUnsavedChange(saves);
  }

  @Override
  public String getKey() {
    return section.getKey().decodeText();
  }

  @Override
  public ByteReader readElements(int slot) {
    return converter.convertValues(slot, readStoredElements(slot));
  }

  private ByteReader readStoredElements(int slot) {
    SlotCopy copy = copies[slot];
    copy.requestReadId = readId;
    if (!isCopiedInAdvance(slot)) {
      copySameVersion(
          () -> {
            budget.beginCopy();
            copySlot(slot);
          });
    }
    budget.addDecodedBytes(copy.elements.getPosition(), copy.count);
    return result.wrap(copy.elements.getArray(), 0, copy.elements.getPosition());
  }

  @Override
  public int getElementCount(int slot) {
    if (runIndex == 0) {
      copySameVersion(() -> copyCount(slot));
    }
    return copies[slot].count;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // NOT_COPIED is a marker.
  public ByteReader readMapValue(int slot, byte[] currentKey) {
    byte[] mapKey = converter.toStoredKey(slot, currentKey);
    copies[slot].lookupReadId = readId;
    byte[] copiedValue =
        runIndex == 0
            ? null
            : valueByLookup.putIfAbsent(new MapLookup(slot, ByteBuffer.wrap(mapKey)), NOT_COPIED);
    if (isCopiedInAdvance(slot)) {
      findCopiedMapValue(slot, mapKey);
    } else if (copiedValue != null && copiedValue != NOT_COPIED) {
      mapValueCopy.reset();
      mapValueCopy.writeBytes(copiedValue);
    } else {
      copySameVersion(
          () -> {
            budget.beginCopy();
            copyMapValue(slot, mapKey);
          });
    }
    budget.addDecodedBytes(mapValueCopy.getPosition(), 1);
    return converter.convertValues(
        slot, result.wrap(mapValueCopy.getArray(), 0, mapValueCopy.getPosition()));
  }

  @Override
  public int getMapSize(int slot) {
    return getElementCount(slot);
  }

  @Override
  public ByteReader readMapEntries(int slot) {
    return converter.copyState(slot, readStoredElements(slot));
  }

  @Override
  public ByteReader readSortedEntries(int slot, StoredRange range) {
    var request = new RangeCopier.Request(slot, range);
    hasRanges = true;
    requestedRanges.add(request);
    return converter.copyState(
        slot,
        rangeCopier.readRange(
            request,
            () -> checkSameVersion(rangeCopier.copyRanges(List.of(request), budget::beginCopy))));
  }

  @Override
  public byte[] toStoredKey(int slot, byte[] mapKey) {
    return converter.toStoredKey(slot, mapKey);
  }

  private Result startRun(Runnable copy) {
    budget.beginRun();
    ReadSection.Outcome outcome;
    if (hasRanges) {
      rangeCopier.discardRanges();
      outcome = rangeCopier.copyRanges(List.copyOf(requestedRanges), copy);
      requestedRanges.clear();
    } else {
      outcome = section.runCopy(copy);
    }
    if (outcome != ReadSection.Outcome.VALID) {
      return outcome == ReadSection.Outcome.BUSY ? Result.BUSY : Result.NOT_OWNED;
    }
    if (section.getHeldHeaderEntry() != Memory.NULL) {
      return Result.HELD;
    }
    version = section.getVersion();
    if (section.hasMissingRecords()) {
      return Result.COLD;
    }
    return section.getEntry() == Memory.NULL ? Result.ABSENT : Result.FOUND;
  }

  private boolean tryRun(Runnable function) {
    boolean hasMaps = schema.getShape(Entry.ROOT).getMapFields().length > 0;
    if (hasMaps && runIndex >= (hasRanges ? FIRST_PAUSING_RANGE_RUN : 1) && runIndex < LAST_RUN) {
      section.pauseWriter();
    } else {
      section.resumeWriter();
    }
    hasConflict = false;
    try {
      function.run();
    } catch (RuntimeException e) {
      // The flags decide, because the function may have caught or wrapped the exception.
      if (!hasConflict && !budget.isExceeded()) {
        throw e;
      }
    }
    return !hasConflict;
  }

  private boolean isCopiedInAdvance(int slot) {
    return runIndex > 0 && copies[slot].isCopiedInAdvance;
  }

  private void copyInAdvance() {
    budget.beginCopy();
    if (section.getHeldHeaderEntry() != Memory.NULL) {
      heldHeaderCopy.reset();
      copier.copyCell(schema.getMapValueCell(), section.getHeldHeaderEntry(), heldHeaderCopy);
      return;
    }
    if (runIndex == 0 || section.getEntry() == Memory.NULL) {
      return;
    }
    for (int slot = 0; slot < copies.length; slot++) {
      SlotCopy copy = copies[slot];
      copy.isCopiedInAdvance =
          copy.requestReadId == readId || (copy.lookupReadId == readId && runIndex >= LAST_RUN);
      if (copy.isCopiedInAdvance) {
        copySlot(slot);
      } else {
        copyCount(slot);
      }
    }
    if (runIndex < LAST_RUN) {
      valueByLookup.replaceAll(
          (lookup, _) -> {
            copyMapValue(lookup.slot(), lookup.mapKey().array());
            return mapValueCopy.toByteArray();
          });
    } else {
      valueByLookup.clear();
    }
  }

  private void copySameVersion(Runnable copy) {
    checkSameVersion(section.runCopy(copy));
  }

  private void checkSameVersion(ReadSection.Outcome outcome) {
    if (outcome != ReadSection.Outcome.VALID
        || largeMaps.hasMissingMap()
        || section.getVersion() != version
        || section.getEntry() == Memory.NULL
        || section.hasMissingRecords()) {
      hasConflict = true;
      if (hasRanges) {
        rangeCopier.discardRanges(); // The function may catch the exception and ask again.
      }
      throw new ReadConflictException();
    }
  }

  private void copySlot(int slot) {
    SlotCopy copy = copies[slot];
    copy.valueByMapKey = null;
    copyCount(slot);
    reserveBytes(0, copy.count);
    if (schema.getLayout().isMapSlot(slot)) {
      if (largeMaps.tryCopyMap(slot, copy.count, copy.elements)) {
        return;
      }
      section.expectMapEntries(copy.count);
    }
    copy.elements.reset();
    if (prefixCopier.locatePrefix(slot) > 0 && section.getEntry() != Memory.NULL) {
      prefixCopier.copyElements(copy.elements);
    }
    copier.copySlot(slot, section.getEntry(), section.getKey(), copy.elements);
  }

  private void copyMapValue(int slot, byte[] mapKey) {
    mapEntryKey.setMapEntry(section.getKey(), slot, mapKey);
    mapValueCopy.reset();
    copier.copyCell(
        schema.getMapValueCell(), section.getGroup().findEntry(mapEntryKey), mapValueCopy);
  }

  /** Returns {@code length} if no write has raced with the read, and the budget permits it. */
  private int reserveBytes(int length, int elementCount) {
    budget.addCopiedBytes(section.validateLength(length), elementCount);
    return length;
  }

  private void copyCount(int slot) {
    copies[slot].count =
        schema.countElements(slot, section.getEntry()) + prefixCopier.locatePrefix(slot);
  }

  private void findCopiedMapValue(int slot, byte[] mapKey) {
    Map<ByteBuffer, byte[]> values = copies[slot].valueByMapKey;
    if (values == null) {
      values = new HashMap<>();
      for (ByteReader entries = readStoredElements(slot); entries.hasRemaining(); ) {
        ByteBuffer key = ByteBuffer.wrap(Elements.readElement(entries));
        int start = entries.getPosition();
        entries.skipBytes(entries.readVarInt());
        values.put(key, Arrays.copyOfRange(entries.getArray(), start, entries.getPosition()));
      }
      copies[slot].valueByMapKey = values;
    }
    byte[] value = values.get(ByteBuffer.wrap(mapKey));
    mapValueCopy.reset();
    if (value != null) {
      mapValueCopy.writeBytes(value);
    }
  }

  /** The validated copy of one state. */
  private static final class SlotCopy {
    final ByteWriter elements = new ByteWriter();
    int count;

    /** The latest reads that asked for all elements, and for one map entry. */
    long requestReadId;

    long lookupReadId;
    boolean isCopiedInAdvance;
    @Nullable Map<ByteBuffer, byte[]> valueByMapKey;
  }
}
