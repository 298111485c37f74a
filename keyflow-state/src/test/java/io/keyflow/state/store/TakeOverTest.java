package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.ValueConverter;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateLayout.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A store passes to a later job's layout (J3). */
class TakeOverTest {
  /** Returns {@link TestStore#LAYOUT} after jobs that have each appended "+" to all values. */
  static StateLayout createLayout(int version) {
    List<ValueConverter> converters = new ArrayList<>();
    for (int count = version; count > 0; count--) {
      String suffix = "+".repeat(count);
      converters.add(
          (input, output) -> Codecs.STRING.encode(Codecs.STRING.decode(input) + suffix, output));
    }
    return new StateLayout(
        TestStore.LAYOUT.slots().stream()
            .map(slot -> new Slot(slot.kind(), slot.maxLength(), converters, null, false))
            .toList(),
        TestStore.TTL_MILLIS);
  }

  @Test
  void appendLogsOnlyItsOwnElement() {
    try (var test = new TestStore(1)) {
      test.addElement("key", TestStore.LIST, "x".repeat(100_000));
      test.runCheckpoint();

      test.takeOver(createLayout(40));
      assertThat(test.runCheckpoint()).isEmpty();
      test.addElement("key", TestStore.LIST, "y".repeat(200));

      assertThat(test.runCheckpoint().getFirst().bytes().length).isLessThan(300);
      assertThat(KeyModel.readFrom(test.beginTransaction("key")).list())
          .containsExactly("x".repeat(100_000) + "+".repeat(40), "y".repeat(200));
    }
  }

  @Test
  void shorterTtlExpiresKeysThatLackTheFieldOfAnAddedState() {
    try (var test = new TestStore(1)) {
      IntStream.range(0, 1000).forEach(index -> test.addElement("k" + index, TestStore.VALUE, "v"));
      test.store.advanceSourceTime(10);
      test.addElement("recent", TestStore.VALUE, "v");

      test.takeOver(new StateLayout(appendList(TestStore.LAYOUT).slots(), 10));
      test.finishMaintenance(1000);

      assertThat(test.store.getStatistics().keyCount()).isEqualTo(1);
    }
  }

  @Test
  void purgesALargeDroppedMapInSeveralStepsWithoutChangingTheVersion() {
    try (var test = new TestStore(1)) {
      test.addElement("key", TestStore.VALUE, "v");
      for (int index = 0; index < 20_000; index++) {
        byte[] mapKey = TestStore.encodeMapKey("k" + index);
        test.updateKey("key", key -> key.putMapEntry(TestStore.MAP, mapKey, Codecs.STRING, "w"));
      }
      List<Slot> slots = new ArrayList<>(TestStore.LAYOUT.slots());
      slots.set(TestStore.MAP, new Slot(StateLayout.SlotKind.MAP, 1, List.of(), null, true));
      test.takeOver(new StateLayout(slots, TestStore.TTL_MILLIS));

      IntStream.rangeClosed(1, 5).forEach(step -> test.finishMaintenance(step * 100L));
      assertThat(test.beginTransaction("key").getMapSize(TestStore.MAP)).isBetween(1, 19_999);
      IntStream.rangeClosed(6, 30).forEach(step -> test.finishMaintenance(step * 100L));

      assertThat(test.beginTransaction("key").getMapSize(TestStore.MAP)).isZero();
      KeyReader reader = test.store.createReader();
      assertThat(test.readKey(reader, "key", () -> {})).isEqualTo(KeyReader.Result.FOUND);
      assertThat(reader.getVersion()).isEqualTo(20_001);
    }
  }

  @Test
  void keepsTheUndoLimitThatFollowsFromTheSizeOfTheState() {
    try (var test = new TestStore(TestStore.LAYOUT, 1, 1024)) {
      IntStream.range(0, 1000).forEach(index -> test.addElement("k" + index, TestStore.VALUE, "v"));
      test.finishMaintenance(1000);
      test.finishMaintenance(1000);
      test.runCheckpoint();

      test.takeOver(createLayout(1));
      test.store.runMaintenance(1000);
      IntStream.range(0, 200).forEach(index -> test.addElement("k" + index, TestStore.VALUE, "w"));

      assertThat(test.recoverState()).as("rolled back without the store").isTrue();
    }
  }

  @Test
  void notifiesTheWatchesOfThePreviousJob() {
    try (var test = new TestStore(1)) {
      var callCount = new AtomicInteger();
      test.finishMaintenance(0);
      test.store.createReader().watchKey(0, "key".getBytes(UTF_8), callCount::incrementAndGet);

      test.takeOver(createLayout(1));
      test.addElement("key", TestStore.VALUE, "v");

      assertThat(callCount).hasValue(1);
    }
  }

  @Test
  void refusesALayoutThatDoesNotExtendTheStoresOwn() {
    try (var test = new TestStore(1)) {
      var other = test.factory.createSuccessor(new StateLayout(List.of(Slot.ofMap()), 0));

      assertThatThrownBy(() -> other.takeOver(test.store)).hasMessageContaining("does not extend");
    }
  }

  @Test
  void concurrentReaderGetsTheValuesOfItsOwnJobOrNone() {
    record Job(int version, KeyReader reader) {}
    try (var test = new TestStore(1)) {
      List<String> keys = IntStream.range(0, 50).mapToObj(index -> "k" + index).toList();
      keys.forEach(key -> test.addElement(key, TestStore.VALUE, key));
      var job = new AtomicReference<>(new Job(0, test.store.createReader()));
      var isDone = new AtomicBoolean();
      var foundCount = new AtomicInteger();
      CompletableFuture<?> reads =
          CompletableFuture.runAsync(
              () -> {
                for (int index = 0; !isDone.get(); index = (index + 1) % keys.size()) {
                  Job current = job.get();
                  var values = new ArrayList<String>();
                  KeyReader.Result result =
                      test.readKey(
                          current.reader(),
                          keys.get(index),
                          () ->
                              values.addAll(
                                  TestStore.decodeStrings(
                                      current.reader().readElements(TestStore.VALUE))));
                  assertThat(result).isNotEqualTo(KeyReader.Result.ABSENT);
                  if (result == KeyReader.Result.FOUND) {
                    assertThat(values.getLast())
                        .isEqualTo(keys.get(index) + "+".repeat(current.version()));
                    foundCount.incrementAndGet();
                  }
                }
              });

      for (int version = 1; version <= 100 && !reads.isDone(); version++) {
        StateLayout layout = createLayout(version);
        for (int count = 0; count < version; count++) {
          layout = appendList(layout);
        }
        test.takeOver(layout);
        String suffix = "+".repeat(version);
        keys.subList(0, 25).forEach(key -> test.addElement(key, TestStore.VALUE, key + suffix));
        job.set(new Job(version, test.store.createReader()));
        int expectedCount = foundCount.get() + 5;
        keys.subList(25, 50).forEach(key -> test.addElement(key, TestStore.LIST, ""));
        while (foundCount.get() < expectedCount && !reads.isDone()) {
          Thread.onSpinWait();
        }
      }
      isDone.set(true);
      reads.join();
    }
  }

  private static StateLayout appendList(StateLayout layout) {
    List<Slot> slots = new ArrayList<>(layout.slots());
    slots.add(Slot.ofList(3));
    return new StateLayout(slots, layout.ttlMillis());
  }
}
