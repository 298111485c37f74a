package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.cold.SegmentWriter;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stored segments stay readable, and damaged ones are refused. */
class SegmentFormatTest {
  private static final byte[] SEGMENT = Samples.readSample("segment-v1");
  private static final SegmentId ID = new SegmentId(7, -2);
  private static final ColdAddress PLAIN = new ColdAddress(300, ID, 24, 33);
  private static final ColdAddress COMPRESSED = new ColdAddress(300, ID, 57, 27);
  private static final int FRAME_BYTES = 8;

  private final StoreFactory factory = new StoreFactory(TestStore.LAYOUT, 1);

  @ParameterizedTest
  @CsvSource({"block-v4-stubs, 0", "block-v4-packed-stub, 200"})
  void restoresTheStoredSamples(String stubSample, int packBytes) {
    var keys = new TreeMap<String, KeyModel>();
    try (DetachedKeyGroup group = factory.createDetachedKeyGroup(300)) {
      for (String name : List.of("block-v1-base", stubSample)) {
        byte[] block = Samples.readSample(name);
        group.applyBlock(1, block, 0, block.length);
      }
      assertThat(group.listSegments())
          .containsExactly(
              new SegmentUsage(
                  new SegmentId(7, -2, 0, packBytes), 300, SEGMENT.length, PLAIN.length()));
      factory.visitContents(
          group,
          _ -> SEGMENT,
          key ->
              keys.put(
                  "%s v%d at %d".formatted(key.key(), key.version(), key.timestamp()),
                  KeyModel.decodeSlots(key.elementsBySlot()::get)),
          _ -> {},
          _ -> {});
    }

    assertThat(keys)
        .isEqualTo(
            Map.of(
                "a v3 at 100",
                new KeyModel(List.of("v"), List.of("x", "y"), Map.of("k", "w"), Map.of()),
                "b v1 at 100",
                new KeyModel(List.of("u"), List.of(), Map.of(), Map.of())));
  }

  @Test
  void decompressesTheStoredSample() {
    ColdRecord record = ColdRecord.parse(COMPRESSED, readRange(COMPRESSED));

    assertThat(record.getStates()).containsExactly(new ColdRecord.State(0, 1, 2, 102));
    assertThat(record.getContents()).asString().endsWith("u".repeat(100));
  }

  @Test
  void refusesEveryChangedBitAndEveryOtherLength() {
    SegmentFormat.verifySegment(ID, SEGMENT);
    for (int bit = 0; bit < SEGMENT.length * Byte.SIZE; bit++) {
      byte[] changed = SEGMENT.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertRefused(ID, changed);
    }
    for (int length = 0; length < 2 * SEGMENT.length; length++) {
      if (length != SEGMENT.length) {
        assertRefused(ID, Arrays.copyOf(SEGMENT, length));
      }
    }
  }

  @Test
  void refusesValidBytesFromAnotherAddress() {
    byte[] record = readRange(PLAIN);
    var otherId = new SegmentId(7, -3);

    assertThat(SegmentFormat.isRecordValid(PLAIN, record)).isTrue();
    assertThat(SegmentFormat.isRecordValid(new ColdAddress(300, ID, 25, 33), record)).isFalse();
    assertThatThrownBy(() -> ColdRecord.parse(new ColdAddress(300, otherId, 24, 33), record))
        .hasMessage(
            "Segment 0000000000000007fffffffffffffffd is corrupt at offset 24:"
                + " the record's checksum does not match");
    assertRefused(otherId, SEGMENT);
  }

  @Test
  void parsesTheStringOfAnId() {
    assertThat(SegmentId.parse(ID.toString())).isEqualTo(ID);
    assertThatThrownBy(() -> SegmentId.parse("7")).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void everySingleByteChangeOfARecordIsDecodedOrRefused() {
    for (ColdAddress address : List.of(PLAIN, COMPRESSED)) {
      byte[] body = Arrays.copyOfRange(readRange(address), FRAME_BYTES, address.length());
      for (int index = 0; index < body.length * 256; index++) {
        byte[] changed = body.clone();
        changed[index / 256] = (byte) index;
        arbitraryRecordIsDecodedOrRefusedWithoutALeak(changed);
      }
    }
  }

  /** The record gets a valid checksum, which the fuzzer would not find. */
  @FuzzTest(maxDuration = "60s")
  void arbitraryRecordIsDecodedOrRefusedWithoutALeak(byte[] body) {
    var frame = new byte[FRAME_BYTES + body.length];
    System.arraycopy(body, 0, frame, FRAME_BYTES, body.length);
    var writer = new SegmentWriter(ID, 300);
    writer.copyRecord(frame, 0, frame.length);
    byte[] segment = writer.finishSegment();
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    var group = new KeyGroup(300, factory.getSchema());
    try {
      ColdRecord record =
          ColdRecord.parse(
              new ColdAddress(300, ID, SegmentFormat.HEADER_BYTES, frame.length),
              Arrays.copyOfRange(segment, SegmentFormat.HEADER_BYTES, segment.length));
      var key = new EntryKey(factory.getSchema());
      key.wrapBytes(Entry.ROOT, record.getKey(), 0, record.getKey().length);
      var decoder = new ColdRecordDecoder(factory.getSchema());
      decoder.checkRecord(record, key, record.getVersion());
      assertThat(decoder.copyRecord(record, 0, group)).isEqualTo(group.findEntry(key));
    } catch (CorruptSegmentException e) {
      assertThat(e).hasMessageStartingWith("Segment " + ID + " is corrupt at offset 24");
    } finally {
      group.clear();
    }
    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }

  private static void assertRefused(SegmentId id, byte[] segment) {
    assertThatThrownBy(() -> SegmentFormat.verifySegment(id, segment))
        .isInstanceOf(CorruptSegmentException.class);
  }

  private static byte[] readRange(ColdAddress address) {
    return Arrays.copyOfRange(SEGMENT, address.offset(), address.offset() + address.length());
  }
}
