package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.store.StateModel.VersionedKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Applies random events both to the stores that own their keys and to a model. */
final class RandomEvents {
  private final List<TestStore> stores;
  private final IntFunction<TestStore> ownerByKeyGroup;
  private final Random random;
  private final int listReadInterval;
  private final List<String> keys;
  private final Map<TestStore, KeyReader> readers = new HashMap<>();
  private final Map<String, Long> versionsInAttempt = new HashMap<>();
  private StateModel model = new StateModel(Map.of(), Set.of(), 0);
  private long nowMillis;

  /** One in {@code listReadInterval} transactions reads the whole state after its writes. */
  RandomEvents(
      List<TestStore> stores,
      IntFunction<TestStore> ownerByKeyGroup,
      Random random,
      int listReadInterval) {
    this.listReadInterval = listReadInterval;
    this.stores = stores;
    this.ownerByKeyGroup = ownerByKeyGroup;
    this.random = random;
    keys =
        IntStream.range(0, 2 << random.nextInt(7))
            .mapToObj(index -> index == 0 ? "" : "é".repeat(index % 11) + index)
            .toList();
  }

  StateModel copyModel() {
    return model.createCopy();
  }

  /** Continues from a model to which the stores have been rolled back. */
  void restoreModel(StateModel restored) {
    model = restored.createCopy();
    stores.forEach(test -> test.store.advanceSourceTime(model.sourceTime()));
    versionsInAttempt.clear();
    verifyLiveState();
  }

  /** Returns the version that an absent key of {@code keyGroup} has. */
  long readVersionFloor(int keyGroup) {
    KeyReader reader = getReader(ownerByKeyGroup.apply(keyGroup));
    reader.readKey(keyGroup, new byte[] {'-'}, 0, 1, () -> {});
    return reader.getVersion();
  }

  void advanceTime() {
    model = new StateModel(model.keys(), model.timers(), model.sourceTime() + random.nextInt(900));
    stores.forEach(test -> test.store.advanceSourceTime(model.sourceTime()));
    verifyLiveState();
    if (random.nextBoolean()) {
      nowMillis += 1000;
      stores.forEach(test -> test.finishMaintenance(nowMillis));
      verifyLiveState();
    }
  }

  void fireTimer(TestStore test, int domain) {
    long timestamp =
        model.timers().stream()
            .filter(timer -> timer.domain() == domain && getOwner(timer.key()).equals(test))
            .mapToLong(StoredTimer::timestamp)
            .min()
            .orElse(KeyedStore.NO_TIMER);
    assertThat(test.store.getFirstTimerTimestamp(domain)).isEqualTo(timestamp);
    if (timestamp != KeyedStore.NO_TIMER) {
      test.store.beginTimerTransaction(domain);
      assertThat(
              model
                  .timers()
                  .remove(new StoredTimer(test.store.getTransaction().getKey(), domain, timestamp)))
          .isTrue();
      test.store.getTransaction().commit(0);
    }
  }

  void applyEvent() {
    String key = keys.get(random.nextInt(1 + random.nextInt(keys.size())));
    VersionedKey previous =
        model
            .keys()
            .getOrDefault(key, new VersionedKey(KeyModel.createEmpty(), readVersion(key), 0));
    KeyModel state = previous.state().createCopy();
    KeyTransaction transaction = getOwner(key).beginTransaction(key);
    IntStream.range(0, 1 + random.nextInt(3)).forEach(_ -> applyWrite(transaction, state));
    assertThat(transaction.getElementCount(TestStore.LIST)).isEqualTo(state.list().size());
    if (listReadInterval == 1 || random.nextInt(listReadInterval) == 0) {
      try {
        assertThat(KeyModel.readFrom(transaction)).isEqualTo(state);
      } catch (ColdKeyException _) {
        assertThat(transaction.awaitMissingState()).isTrue();
        return; // The key's next transaction loads the list.
      }
    }
    if (random.nextInt(20) == 0) {
      return; // As if user code had thrown.
    }
    if (random.nextInt(3) == 0) {
      writeTimer(transaction, new StoredTimer(key, random.nextInt(2), random.nextInt(8) - 2L));
    }
    long recordTimestamp = model.sourceTime() + random.nextInt(400) - 200;
    transaction.commit(recordTimestamp);
    if (state.equals(KeyModel.createEmpty())) {
      model.keys().remove(key);
    } else {
      long timestamp =
          Math.max(Math.max(recordTimestamp, previous.timestamp()), model.sourceTime());
      assertThat(readVersion(key)).isGreaterThan(previous.version());
      model.keys().put(key, new VersionedKey(state, readVersion(key), timestamp));
    }
  }

  private void writeTimer(KeyTransaction transaction, StoredTimer timer) {
    if (random.nextBoolean()) {
      transaction.registerTimer(timer.domain(), timer.timestamp());
      model.timers().add(timer);
    } else {
      transaction.deleteTimer(timer.domain(), timer.timestamp());
      model.timers().remove(timer);
    }
  }

  private void applyWrite(KeyTransaction transaction, KeyModel state) {
    int slot = random.nextInt(TestStore.LAYOUT.slots().size());
    int choice = random.nextInt(20);
    if (choice == 0) {
      IntStream.range(0, TestStore.LAYOUT.slots().size())
          .forEach(index -> clearSlot(transaction, state, index));
    } else if (choice == 1) {
      clearSlot(transaction, state, slot);
    } else if (TestStore.LAYOUT.isMapSlot(slot)) {
      writeMapEntry(transaction, slot, slot == TestStore.MAP ? state.map() : state.secondMap());
    } else {
      List<String> elements = slot == TestStore.VALUE ? state.value() : state.list();
      for (int count = choice == 2 ? 7 : 1; count > 0; count--) {
        elements.add(createString());
        transaction.addElement(slot, Codecs.STRING, elements.getLast());
        if (elements.size() > TestStore.LAYOUT.slots().get(slot).maxLength()) {
          elements.removeFirst();
        }
      }
    }
  }

  private void writeMapEntry(KeyTransaction transaction, int slot, Map<String, String> map) {
    String mapKey = "k".repeat(random.nextInt(6));
    if (random.nextInt(3) == 0) {
      transaction.removeMapEntry(slot, TestStore.encodeMapKey(mapKey));
      map.remove(mapKey);
    } else {
      String value = createString();
      transaction.putMapEntry(slot, TestStore.encodeMapKey(mapKey), Codecs.STRING, value);
      map.put(mapKey, value);
    }
  }

  private static void clearSlot(KeyTransaction transaction, KeyModel state, int slot) {
    if (TestStore.LAYOUT.isMapSlot(slot)) {
      transaction.clearMap(slot);
      (slot == TestStore.MAP ? state.map() : state.secondMap()).clear();
    } else {
      transaction.clearElements(slot);
      (slot == TestStore.VALUE ? state.value() : state.list()).clear();
    }
  }

  private String createString() {
    int maxRepeatCount = random.nextInt(200) == 0 ? 10_000 : 80;
    return Integer.toString(random.nextInt(1000)).repeat(random.nextInt(maxRepeatCount));
  }

  private long readVersion(String key) {
    KeyReader reader = getReader(getOwner(key));
    getOwner(key).readKey(reader, key, () -> {});
    assertThat(reader.getVersion()).isGreaterThanOrEqualTo(versionsInAttempt.getOrDefault(key, 0L));
    versionsInAttempt.put(key, reader.getVersion());
    return reader.getVersion();
  }

  void verifyLiveState() {
    for (String key : keys) {
      VersionedKey expected = model.keys().get(key);
      var actual = new ArrayList<KeyModel>();
      KeyReader reader = getReader(getOwner(key));
      getOwner(key).readKey(reader, key, () -> actual.add(KeyModel.readFrom(reader)));
      assertThat(actual)
          .as(key)
          .isEqualTo(expected == null ? List.of() : List.of(expected.state()));
      long version = readVersion(key);
      if (expected != null) {
        assertThat(version).isEqualTo(expected.version());
      }
    }
    assertThat(stores.stream().mapToLong(test -> test.store.getStatistics().timerCount()).sum())
        .isEqualTo(model.timers().size());
  }

  private TestStore getOwner(String key) {
    return ownerByKeyGroup.apply(stores.getFirst().getKeyGroup(key));
  }

  private KeyReader getReader(TestStore test) {
    return readers.computeIfAbsent(test, _ -> test.store.createReader());
  }
}
