package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.IndexScan;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Copies one page of a list or a map, in time that does not depend on the state's size. A cursor
 * has a check value in its high half and a position in its low half. If the check fails, the page
 * is the first one, so a reader never skips an element without noticing.
 *
 * <ul>
 *   <li>A map is read in the order of the key group's hash index, and the position is a hash. It
 *       stays valid through all writes, but not under another worker's hash seed.
 *   <li>In a list, the position is a byte offset plus {@link Cell#getOrigin}. It stays valid until
 *       the element at it is dropped, but not in another copy of the list.
 *   <li>In the prefix of a list, see {@link ListPrefixCopier}.
 * </ul>
 *
 * <p>Thread ownership: one reader thread. {@link #copyPage} runs inside {@link
 * ReadSection#runCopy}.
 */
final class PageCopier {
  /** A page ends with the element that exceeds this size. */
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Ends a page early if most entries of the key group belong to other keys. */
  private static final int MAX_VISITS_PER_ENTRY = 32;

  /** The bytes from a position on that the check of a list's cursor covers. */
  private static final int MAX_CHECKED_LIST_BYTES = 255;

  private final TableSchema schema;
  private final ReadSection section;
  private final EntryCopier copier;
  private final ListPrefixCopier prefixCopier;
  private final ByteWriter elements = new ByteWriter(0);

  /** Identifies the key and the state of the present page, under this hash seed. */
  private int stateCheck;

  private int size;
  private boolean isFirst;
  private long nextCursor;

  PageCopier(
      TableSchema schema, ReadSection section, EntryCopier copier, ListPrefixCopier prefixCopier) {
    this.prefixCopier = prefixCopier;
    this.schema = schema;
    this.section = section;
    this.copier = copier;
  }

  void copyPage(int slot, long cursor, int pageSize) {
    elements.reset();
    long stateId = ((long) section.getKey().getHash() << Integer.SIZE) | slot;
    stateCheck = new SplittableRandom(schema.getHashSeed() ^ stateId).nextInt();
    if (schema.getLayout().isMapSlot(slot)) {
      copyMapPage(schema.getMapField(slot), cursor, pageSize);
    } else if (schema.getCell(slot).existsIn(section.getEntry())) {
      copyListPage(schema.getCell(slot), cursor, pageSize);
    } else {
      size = 0;
      isFirst = true;
      nextCursor = 0;
    }
  }

  /** Returns the last page, which is valid until the next one. */
  StoredPage getPage() {
    return new StoredPage(
        size,
        isFirst,
        nextCursor,
        new ByteReader().wrap(elements.getArray(), 0, elements.getPosition()));
  }

  private void copyMapPage(MapField map, long cursor, int pageSize) {
    size = map.getSize(section.getEntry());
    int position = (int) cursor;
    isFirst = position <= 0 || cursor != createCursor(stateCheck, position);
    nextCursor = 0;
    if (isFirst && size <= pageSize && tryCopyWholeMap(map)) {
      return;
    }
    elements.reset();
    var scan = new IndexScan(section.getGroup(), isFirst ? 0 : position);
    EntryKey rootKey = section.getKey();
    long remainingVisitCount = (long) pageSize * MAX_VISITS_PER_ENTRY;
    int entryCount = 0;
    for (long entry = scan.findNextEntry(); entry != Memory.NULL; entry = scan.findNextEntry()) {
      section.validateLength(0);
      if (rootKey.ownsMapEntry(entry, map.getSlot())) {
        copyMapEntry(entry);
        entryCount++;
      }
      if (entryCount >= pageSize || isPageFull() || --remainingVisitCount <= 0) {
        scan.requestStop();
      }
    }
    nextCursor = scan.hasEnded() ? 0 : createCursor(stateCheck, scan.getNextHash());
  }

  private boolean tryCopyWholeMap(MapField map) {
    long entry = map.getFirstEntry(section.getEntry());
    for (; entry != Memory.NULL && !isPageFull(); entry = MapField.getNextEntry(entry)) {
      copyMapEntry(entry);
    }
    return entry == Memory.NULL;
  }

  private void copyMapEntry(long entry) {
    copier.copyMapEntry(entry, section.getKey(), elements);
  }

  private boolean isPageFull() {
    return elements.getPosition() >= MAX_PAGE_BYTES;
  }

  private void copyListPage(Cell list, long cursor, int pageSize) {
    long entry = section.getEntry();
    int prefixCount = prefixCopier.locatePrefix(list.getSlot());
    size = prefixCount + list.getCount(entry);
    int listBytes = list.getLength(entry);
    int position = (int) cursor - list.getOrigin(entry);
    int checkedBytes = Byte.toUnsignedInt((byte) (cursor >> Integer.SIZE));
    isFirst =
        position <= 0
            || checkedBytes == 0
            || position > listBytes - checkedBytes
            || cursor != createListCursor(list, position, checkedBytes);
    int start = isFirst ? 0 : position;
    if (isFirst && prefixCount > 0 && tryCopyPrefixPage(cursor, pageSize)) {
      return;
    }
    int end = start;
    for (int count = 0;
        count < pageSize && end < listBytes && end - start < MAX_PAGE_BYTES;
        count++) {
      end = skipElement(list, end);
    }
    copier.copyCellRange(list, entry, start, end - start, elements);
    nextCursor =
        end < listBytes
            ? createListCursor(list, end, Math.min(listBytes - end, MAX_CHECKED_LIST_BYTES))
            : 0;
  }

  /** Returns false if {@code cursor} is at the start of the tail. */
  private boolean tryCopyPrefixPage(long cursor, int pageSize) {
    long startIndex =
        prefixCopier.resolvePosition((int) cursor, (int) (cursor >> Integer.SIZE), stateCheck);
    isFirst = startIndex == prefixCopier.getFirstIndex();
    if (startIndex == prefixCopier.getEndIndex()) {
      return false;
    }
    long endIndex = prefixCopier.copyPage(startIndex, pageSize, elements);
    nextCursor = createCursor(prefixCopier.computeCheck(endIndex, stateCheck), (int) endIndex);
    return true;
  }

  private int skipElement(Cell list, int position) {
    try {
      return list.skipElement(section.getEntry(), position);
    } catch (IllegalStateException e) {
      section.validateLength(
          0); // A length that a concurrent write has changed only ends the attempt.
      throw e;
    }
  }

  /** The check consists of a checksum of the bytes at {@code position}, and their count. */
  private long createListCursor(Cell list, int position, int checkedBytes) {
    int stablePosition = list.getOrigin(section.getEntry()) + position;
    ByteBuffer checked = ByteBuffer.allocate(Integer.BYTES + checkedBytes).putInt(stablePosition);
    list.copyTo(section.getEntry(), position, checkedBytes, checked.array(), Integer.BYTES);
    var checksum = new CRC32C();
    checksum.update(checked.array());
    return createCursor(
        (((int) checksum.getValue() ^ stateCheck) << Byte.SIZE) | checkedBytes, stablePosition);
  }

  private static long createCursor(int check, int position) {
    return ((long) check << Integer.SIZE) | Integer.toUnsignedLong(position);
  }
}
