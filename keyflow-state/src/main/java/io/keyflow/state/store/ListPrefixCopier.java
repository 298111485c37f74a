package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.table.TableSchema;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Copies from the {@link ListPrefix} of a reader's key. A chunk whose record the reader lacks is
 * reported to the section, and the copy is then incomplete.
 *
 * <p>A page's position is the index of an element in the prefix. Its check covers the ID of the
 * chunk before that element, so it stays valid while the prefix grows or its key moves.
 *
 * <p>Thread ownership: one reader thread, inside {@link ReadSection#runCopy}.
 */
final class ListPrefixCopier {
  private final ReadSection section;
  private final IntUnaryOperator lengthValidator;
  private final ListPrefix prefix;

  /** See {@link EntryCopier#EntryCopier} for {@code lengthValidator}. */
  ListPrefixCopier(TableSchema schema, ReadSection section, IntUnaryOperator lengthValidator) {
    this.section = section;
    this.lengthValidator = lengthValidator;
    prefix = new ListPrefix(schema);
  }

  /** Selects the prefix of a state of any kind, and returns its element count; 0 if it has none. */
  int locatePrefix(int slot) {
    boolean exists =
        section.getStoredGroup().hasListParts()
            && prefix.locatePrefix(section.getStoredGroup(), section.getKey(), slot);
    return exists ? prefix.getElementCount() : 0;
  }

  /** Appends all elements of the selected prefix, which must exist. */
  void copyElements(ByteWriter output) {
    long firstIndex = prefix.getFirstIndex();
    for (int index = 0; index < prefix.getChunkCount(); index++) {
      ListChunk chunk = prefix.getChunk(index);
      ColdRecord record = findRecord(chunk, lengthValidator);
      if (record != null) {
        chunk.copyElements(record, firstIndex, output);
      }
    }
  }

  long getFirstIndex() {
    return prefix.getFirstIndex();
  }

  long getEndIndex() {
    return prefix.getEndIndex();
  }

  /** Returns the index of a cursor's position, or {@link #getFirstIndex} if that is not valid. */
  long resolvePosition(int position, int check, int stateCheck) {
    long firstIndex = prefix.getFirstIndex();
    long index = firstIndex + (position - (int) firstIndex);
    return index > firstIndex
            && index <= prefix.getEndIndex()
            && check == computeCheck(index, stateCheck)
        ? index
        : firstIndex;
  }

  /** The low byte of the result is 0, unlike that of a check in the tail. */
  int computeCheck(long index, int stateCheck) {
    long seed = prefix.findChunk(index - 1).id() + index;
    return (new SplittableRandom(seed).nextInt() ^ stateCheck) << Byte.SIZE;
  }

  /**
   * Appends up to {@code maxCount} elements of one chunk from {@code startIndex} on, and returns
   * the index that follows them.
   */
  long copyPage(long startIndex, int maxCount, ByteWriter output) {
    ListChunk chunk = prefix.findChunk(startIndex);
    ColdRecord record = findRecord(chunk, _ -> section.validateLength(0));
    if (record == null) {
      return startIndex;
    }
    ByteReader elements = chunk.readElements(record, startIndex);
    int start = elements.getPosition();
    int count = 0;
    for (; count < maxCount && elements.hasRemaining(); count++) {
      elements.skipBytes(elements.readVarInt());
    }
    int length = lengthValidator.applyAsInt(elements.getPosition() - start);
    output.writeBytes(elements.getArray(), start, length);
    return startIndex + count;
  }

  private @Nullable ColdRecord findRecord(ListChunk chunk, IntUnaryOperator validator) {
    ColdAddress address = prefix.findAddress(section.getStoredGroup(), chunk.id());
    var _ = validator.applyAsInt(chunk.sizeBytes());
    if (address == null) {
      throw new IllegalStateException("The chunk %s of a list has no stub".formatted(chunk));
    }
    return section.findRecord(address, chunk.sizeBytes());
  }
}
