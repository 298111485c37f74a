package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.SnapshotMode;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

class LargeKeyGroupTest {
  private static final int ENTRY_COUNT = 3000;

  /** The share of removals varies, so the index shifts buckets, and grows or shrinks. */
  @Property(tries = 100)
  void blockBuiltInStepsHoldsTheMapAtTheBarrier(@ForAll long seed, @ForAll SnapshotMode mode) {
    var random = new Random(seed);
    try (var test = new TestStore(1)) {
      Map<String, String> expected = new HashMap<>();
      IntStream.range(0, ENTRY_COUNT).forEach(index -> expected.put("k" + index, "old"));
      expected.forEach((mapKey, value) -> writeEntry(test, mapKey, value));
      test.runCheckpoint();
      for (int index = 0; index < ENTRY_COUNT; index += 2) {
        expected.put("k" + index, "new");
        writeEntry(test, "k" + index, "new");
      }

      test.startSnapshot(mode);
      double removalShare = random.nextInt(5) / 4.0;
      int eventsPerStep = 16 << random.nextInt(7);
      int stepCount = 0;
      for (; test.store.continueSnapshot(1); stepCount++) {
        for (int event = 0; event < eventsPerStep; event++) {
          String value =
              random.nextDouble() < removalShare ? null : "later".repeat(random.nextInt(4));
          writeEntry(test, "k" + random.nextInt(2 * ENTRY_COUNT), value);
        }
      }
      test.completeCheckpoint(true);

      assertThat(stepCount).isPositive();
      int sizeBytes = test.getCompletedBlocks().getLast().bytes().length;
      test.store.dropKeyGroup(0);
      test.recoverState();
      assertThat(TestStore.decodeMap(test.beginTransaction("key").readMapEntries(TestStore.MAP)))
          .isEqualTo(expected);
      if (mode == SnapshotMode.FULL) {
        assertThat(test.takeSnapshot(mode).getFirst().bytes())
            .as("the block without concurrent events")
            .hasSize(sizeBytes);
      }
    }
  }

  private static void writeEntry(TestStore test, String mapKey, @Nullable String value) {
    test.updateKey(
        "key",
        transaction -> {
          if (value == null) {
            transaction.removeMapEntry(TestStore.MAP, TestStore.encodeMapKey(mapKey));
          } else {
            transaction.putMapEntry(
                TestStore.MAP, TestStore.encodeMapKey(mapKey), Codecs.STRING, value);
          }
        });
  }
}
