package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.ReadPrefetcher;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Readers see each event entirely or not at all, and always finish (K1). */
class KeyReaderTest {
  private static final int READS_PER_THREAD = 20_000;

  private final TestStore test = new TestStore(1);
  private final KeyReader reader = test.store.createReader();
  private int eventCount;

  @AfterEach
  void closeStore() {
    test.close();
  }

  @Test
  void concurrentReadsOfAHotKeyAreConsistentAndMonotonic() throws Exception {
    writeHotKey();
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      List<Future<?>> readers =
          List.of(executor.submit(this::readHotKey), executor.submit(this::readHotKey));
      while (!readers.stream().allMatch(Future::isDone)) {
        writeHotKey();
        // Other keys come and go, so that the index is resized and memory is reused.
        String otherKey = "other-" + eventCount % 500;
        if (eventCount % 1000 < 500) {
          test.addElement(otherKey, TestStore.VALUE, "other");
        } else {
          test.updateKey(otherKey, state -> state.clearElements(TestStore.VALUE));
        }
        if (eventCount % 3000 == 0) {
          test.runCheckpoint();
        }
      }
      for (Future<?> result : readers) {
        result.get();
      }
    }
  }

  @Test
  void concurrentReadsOfAKeyThatIsOffloadedAndLoadedAreConsistentAndMonotonic() throws Exception {
    writeHotKey();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> reads = executor.submit(this::readHotKey);
      while (!reads.isDone()) {
        if (eventCount < 20_000) { // Bounds the memory of the segments.
          writeHotKey();
          test.offloadAllKeys();
          test.segments.compactSegments(test.store, test.store.getColdKeys().listSegments());
          test.runCheckpoint();
        }
      }
      reads.get();
    }
  }

  @Test
  void readsDuringAnEventSeeTheStateBeforeIt() {
    test.addElement("key", TestStore.VALUE, "before");
    test.beginTransaction("key").addElement(TestStore.VALUE, Codecs.STRING, "after");
    var values = new ArrayList<String>();

    test.readKey(reader, "key", () -> values.addAll(KeyModel.readFrom(reader).value()));

    assertThat(values).containsExactly("before");
  }

  @Test
  void functionFinishesOnOneVersionAlthoughTheKeyChangesBetweenAllItsReads() {
    writeHotKey();

    assertThat(test.readKey(reader, "hot", () -> verifyHotKey(reader, this::writeHotKey)))
        .isEqualTo(KeyReader.Result.FOUND);
  }

  @Test
  void openWriteSectionMakesAReadBusy() {
    var group = new KeyGroup(0, test.factory.getSchema());
    var groupReader =
        new KeyReader(
            group.getSchema(), _ -> group, new ExpiryClock(TestStore.LAYOUT), null, null, null);

    group.getLock().beginWrite();
    assertThat(test.readKey(groupReader, "key", () -> {})).isEqualTo(KeyReader.Result.BUSY);
    group.getLock().endWrite();
    assertThat(test.readKey(groupReader, "key", () -> {})).isEqualTo(KeyReader.Result.ABSENT);
  }

  @Test
  void readWaitsForAWriterThatIsPreemptedInItsWriteSection() {
    var group = new KeyGroup(0, test.factory.getSchema());
    var groupReader =
        new KeyReader(
            group.getSchema(), _ -> group, new ExpiryClock(TestStore.LAYOUT), null, null, null);
    group.getLock().beginWrite();
    long startNanos = System.nanoTime();

    assertThat(test.readKey(groupReader, "key", () -> {})).isEqualTo(KeyReader.Result.BUSY);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("the time for which the read was retried")
        .isGreaterThanOrEqualTo(Duration.ofMillis(500));
  }

  @Test
  void waitsOnlyOnceForEachStalledWriteSection() {
    var group = new KeyGroup(0, test.factory.getSchema());
    var attemptCount = new AtomicInteger();
    var groupReader =
        new KeyReader(
            group.getSchema(),
            _ -> {
              attemptCount.incrementAndGet();
              return group;
            },
            new ExpiryClock(TestStore.LAYOUT),
            null,
            null,
            null);
    for (int section = 0; section < 2; section++) {
      group.getLock().beginWrite();
      assertThat(test.readKey(groupReader, "key", () -> {})).isEqualTo(KeyReader.Result.BUSY);
      assertThat(attemptCount.getAndSet(0)).as("attempts of the first read").isGreaterThan(20_000);

      assertThat(test.readKey(groupReader, "key", () -> {})).isEqualTo(KeyReader.Result.BUSY);
      assertThat(attemptCount).as("attempts of the second read").hasValue(1);

      group.getLock().endWrite();
      assertThat(test.readKey(groupReader, "key", () -> {})).isNotEqualTo(KeyReader.Result.BUSY);
    }
  }

  @Test
  void keyGroupDroppedDuringAReadIsNotOwnedRatherThanAbsent() {
    writeHotKey();

    assertThat(
            test.readKey(
                reader, "hot", () -> verifyHotKey(reader, () -> test.store.dropKeyGroup(0))))
        .isEqualTo(KeyReader.Result.NOT_OWNED);
  }

  /** Writes one string, of a length that keeps moving the entries, to a state of each kind. */
  private void writeHotKey() {
    eventCount++;
    String text = Integer.toString(eventCount).repeat(1 + eventCount * 7 % 100);
    test.updateKey(
        "hot",
        state -> {
          state.addElement(TestStore.VALUE, Codecs.STRING, text);
          state.addElement(TestStore.LIST, Codecs.STRING, text);
          state.putMapEntry(TestStore.MAP, TestStore.encodeMapKey("k"), Codecs.STRING, text);
        });
  }

  private void readHotKey() {
    KeyReader threadReader = test.store.createReader();
    var prefetcher = new ReadPrefetcher();
    byte[] key = "hot".getBytes(StandardCharsets.UTF_8);
    long lastVersion = 0;
    for (int count = 0; count < READS_PER_THREAD; ) {
      threadReader.addPrefetchKey(prefetcher, 0, key, key.length);
      prefetcher.prefetchKeys();
      KeyReader.Result result =
          test.readKey(threadReader, "hot", () -> verifyHotKey(threadReader, () -> {}));
      if (result != KeyReader.Result.BUSY) {
        assertThat(result).isEqualTo(KeyReader.Result.FOUND);
        assertThat(threadReader.getVersion()).isGreaterThanOrEqualTo(lastVersion);
        lastVersion = threadReader.getVersion();
        count++;
      }
    }
  }

  private static void verifyHotKey(KeyState state, Runnable betweenReads) {
    List<String> value = TestStore.decodeStrings(state.readElements(TestStore.VALUE));
    betweenReads.run();
    List<String> list = TestStore.decodeStrings(state.readElements(TestStore.LIST));
    betweenReads.run();
    List<String> mapValue =
        TestStore.decodeStrings(state.readMapValue(TestStore.MAP, TestStore.encodeMapKey("k")));
    betweenReads.run();
    Map<String, String> map = TestStore.decodeMap(state.readMapEntries(TestStore.MAP));
    assertThat(value)
        .isEqualTo(List.of(list.getLast()))
        .isEqualTo(mapValue)
        .isEqualTo(List.copyOf(map.values()));
  }
}
