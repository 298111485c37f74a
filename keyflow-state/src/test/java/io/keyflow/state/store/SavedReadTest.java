package io.keyflow.state.store;

import static io.keyflow.state.store.TestStore.TTL_MILLIS;
import static io.keyflow.state.store.TestStore.VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.UnsavedChange;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Q6. */
class SavedReadTest {
  @AutoClose private final TestStore test = new TestStore(2);
  private final KeyReader reader = test.store.createReader();

  @BeforeEach
  void saveTwoKeys() {
    writeKey("a", 100);
    writeKey("c", 100);
    saveCheckpoint();
  }

  @Test
  void findsOnlyTheChangedKeysUnsaved() {
    writeKey("a", 101);

    assertThat(findChange("a")).isNotNull();
    assertThat(findChange("c")).isNull();
    assertThat(findChange("absent")).isNull();
  }

  @Test
  void savesAChangeWithTheNextBarrierWhateverFollows() {
    writeKey("a", 101);
    UnsavedChange beforeBarrier = findChange("a");
    var nextSave = beforeBarrier.findPendingSave();
    test.startSnapshot(SnapshotMode.INCREMENTAL);
    test.store.finishSnapshot();
    writeKey("a", 102);
    UnsavedChange afterBarrier = findChange("a");
    assertThat(beforeBarrier.findPendingSave()).isNotNull();

    test.completeCheckpoint(true);

    assertThat(nextSave).isDone();
    assertThat(beforeBarrier.findPendingSave()).isNull();
    assertThat(afterBarrier.findPendingSave()).isNotNull();
    saveCheckpoint();
    assertThat(afterBarrier.findPendingSave()).isNull();
  }

  @Test
  void findsAChangeWithAnOldTimestamp() {
    writeKey("a", 5);

    assertThat(findChange("a")).isNotNull();
  }

  @Test
  void ignoresACheckpointWhoseBarrierTheStoreHasNotPassed() {
    writeKey("a", 101);

    test.store.completeCheckpoint(1_000);

    assertThat(findChange("a")).isNotNull();
  }

  @Test
  void waitsForARemovalOnlyInItsKeyGroup() {
    test.updateKey("a", transaction -> transaction.clearElements(VALUE));

    assertThat(findChange("a")).isNotNull();
    assertThat(findChange("b")).as("an absent key of the other key group").isNull();
    saveCheckpoint();
    assertThat(findChange("a")).isNull();
  }

  @Test
  void waitsForAnExpiry() {
    test.store.advanceSourceTime(100 + TTL_MILLIS);

    assertThat(findChange("a")).isNotNull();
    saveCheckpoint();
    assertThat(findChange("a")).isNull();
  }

  @Test
  void findsNoChangeInAKeyThatHasBecomeCold() {
    test.offloadAllKeys();

    assertThat(findChange("a")).isNull();
  }

  private void writeKey(String key, long timestamp) {
    KeyTransaction transaction = test.beginTransaction(key);
    transaction.addElement(VALUE, Codecs.STRING, "value");
    transaction.commit(timestamp);
  }

  private void saveCheckpoint() {
    test.startSnapshot(SnapshotMode.INCREMENTAL);
    test.store.finishSnapshot();
    test.completeCheckpoint(true);
  }

  private UnsavedChange findChange(String key) {
    var _ = test.readKey(reader, key, () -> {});
    return reader.findUnsavedChange();
  }
}
