package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyWatchesTest {
  @AutoClose private final TestStore test = new TestStore(1);
  private final AtomicInteger changeCount = new AtomicInteger();
  private Runnable removal;

  @BeforeEach
  void watchKey() {
    test.addElement("key", TestStore.VALUE, "first");
    advanceTime(0);
    removal =
        test.store.createReader().watchKey(0, "key".getBytes(UTF_8), changeCount::incrementAndGet);
  }

  @Test
  void reportsWritesOfWatchedKeyUntilWatchIsRemoved() {
    var otherCount = new AtomicInteger();
    test.store.createReader().watchKey(0, "key".getBytes(UTF_8), otherCount::incrementAndGet);
    test.addElement("other", TestStore.VALUE, "a");
    test.addElement("key", TestStore.LIST, "a");
    removal.run();
    test.addElement("key", TestStore.LIST, "b");

    assertThat(changeCount).hasValue(1);
    assertThat(otherCount).hasValue(2);
  }

  @Test
  void reportsExpiry() {
    advanceTime(1);
    assertThat(changeCount).hasValue(0);

    advanceTime(TestStore.TTL_MILLIS);
    assertThat(changeCount).hasValue(1);
  }

  @Test
  void reportsExpiryAfterSourceTimeHasStopped() {
    advanceTime(TestStore.TTL_MILLIS - 1);
    advanceTime(TestStore.TTL_MILLIS);
    test.finishMaintenance(1000);

    assertThat(changeCount).hasValue(1);
  }

  @Test
  void reportsExpiryOfKeyWrittenWithEarlierClock() {
    test.updateKey("key", key -> key.clearElements(TestStore.VALUE));
    test.store.getHeldEntries().writeHeader(new GroupedKey(0, "key"), new byte[1]);
    advanceTime(5400);
    test.updateKey(
        "key",
        key -> {
          key.setHeldSourceTime(5000);
          key.addElement(TestStore.VALUE, Codecs.STRING, "released");
        });
    test.store.getHeldEntries().deleteHeader(new GroupedKey(0, "key"));
    changeCount.set(0);
    advanceTime(5000 + TestStore.TTL_MILLIS);

    assertThat(changeCount).hasValue(1);
  }

  @Test
  void reportsThatKeyIsHeldAndReleased() {
    test.store.getHeldEntries().writeHeader(new GroupedKey(0, "key"), new byte[1]);
    test.store.getHeldEntries().deleteHeader(new GroupedKey(0, "key"));

    assertThat(changeCount).hasValue(2);
  }

  @Test
  void reportsAdoptionOfKeyGroup() {
    test.runCheckpoint();
    test.restoreKeyGroup(0);
    advanceTime(0);

    assertThat(changeCount).hasValue(1);
  }

  private void advanceTime(long sourceTimeMillis) {
    test.store.advanceSourceTime(sourceTimeMillis);
    test.finishMaintenance(0);
  }
}
