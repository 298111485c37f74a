package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.keyflow.state.CorruptBlockException;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.memory.Allocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Blocks of every format version stay readable, and malformed blocks fail cleanly. */
class BlockFormatTest {
  private static final byte[] BASE = Samples.readSample("block-v1-base");
  private static final byte[] DELTA = Samples.readSample("block-v1-delta");
  private static final byte[] HELD = Samples.readSample("block-v2-held");

  private final StoreFactory factory = new StoreFactory(TestStore.LAYOUT, 1);

  @Test
  void restoresTheStoredSample() {
    var keys = new TreeMap<String, KeyModel>();
    var timers = new ArrayList<StoredTimer>();
    try (DetachedKeyGroup group = factory.createDetachedKeyGroup(300)) {
      applyBlock(group, BASE);
      applyBlock(group, DELTA);
      factory.visitContents(
          group,
          key ->
              keys.put(
                  "%s v%d at %d".formatted(key.key(), key.version(), key.timestamp()),
                  KeyModel.decodeSlots(key.elementsBySlot()::get)),
          timers::add,
          _ -> {});
    }

    assertThat(keys)
        .isEqualTo(
            Map.of(
                "a v4 at 200",
                new KeyModel(List.of("v"), List.of("y", "z"), Map.of("k", "w"), Map.of())));
    assertThat(timers).containsExactly(new StoredTimer("a", 1, 1000));
  }

  @Test
  void restoresTheStoredSampleOfAHeldKey() {
    var entries = new ArrayList<String>();
    try (DetachedKeyGroup group = factory.createDetachedKeyGroup(300)) {
      applyBlock(group, HELD);
      factory.visitContents(
          group,
          _ -> {},
          _ -> {},
          held ->
              entries.add(
                  "%s %d %d %s"
                      .formatted(
                          held.key(),
                          held.namespace(),
                          held.id(),
                          HexFormat.of().formatHex(held.element()))));
    }

    assertThat(entries).containsExactlyInAnyOrder("a 3 0 0168", "a 2 7 0165", "a 0 1000 00");
  }

  @Test
  void convertsOnlyTheOlderElementsOfTheStoredSample() {
    var laterFactory = new StoreFactory(TakeOverTest.createLayout(1), 1);
    var keys = new ArrayList<KeyModel>();
    try (DetachedKeyGroup group = laterFactory.createDetachedKeyGroup(300)) {
      applyBlock(group, Samples.readSample("block-v3-versions"));
      laterFactory.visitContents(
          group,
          key -> keys.add(KeyModel.decodeSlots(key.elementsBySlot()::get)),
          _ -> {},
          _ -> {});
    }

    assertThat(keys)
        .containsExactly(
            new KeyModel(List.of("v"), List.of("x+", "y"), Map.of("k", "w+"), Map.of()));
  }

  @Test
  void namesTheCauseOfARejection() {
    byte[] newerVersion = BASE.clone();
    newerVersion[0] = 5;

    assertRejected(301, BASE, "belongs to key group 300");
    assertRejected(300, newerVersion, "format version is 5, expected 1 to 4");
    assertRejected(300, DELTA, "lacks the 1 elements");
    for (int length = 0; length < BASE.length; length++) {
      assertRejected(300, Arrays.copyOf(BASE, length), "key group 300 from checkpoint 1");
    }
  }

  @Test
  void everySingleByteChangeIsAppliedOrRejected() {
    for (byte[] sample : List.of(BASE, DELTA, HELD, Samples.readSample("block-v4-stubs"))) {
      for (int index = 0; index < sample.length * 256; index++) {
        byte[] changed = sample.clone();
        changed[index / 256] = (byte) index;
        arbitraryBlockIsAppliedOrRejectedWithoutALeak(changed);
      }
    }
  }

  @FuzzTest(maxDuration = "60s")
  void arbitraryBlockIsAppliedOrRejectedWithoutALeak(byte[] block) {
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    try (DetachedKeyGroup group = factory.createDetachedKeyGroup(300)) {
      applyBlock(group, BASE);
      applyBlock(group, block);
      if (group.listSegments().isEmpty()) {
        factory.visitContents(group, _ -> {}, _ -> {}, _ -> {});
      }
      assertThat(group.getSizeBytes()).isLessThan(4096 + 100L * block.length);
    } catch (CorruptBlockException e) {
      assertThat(e).hasMessageStartingWith("Cannot restore key group 300");
    }
    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }

  private void assertRejected(int keyGroup, byte[] block, String message) {
    try (DetachedKeyGroup group = factory.createDetachedKeyGroup(keyGroup)) {
      assertThatThrownBy(() -> applyBlock(group, block))
          .isInstanceOf(CorruptBlockException.class)
          .hasMessageContaining(message);
    }
  }

  private static void applyBlock(DetachedKeyGroup group, byte[] block) {
    group.applyBlock(1, block, 0, block.length);
  }
}
