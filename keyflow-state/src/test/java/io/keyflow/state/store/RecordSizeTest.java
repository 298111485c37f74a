package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.DetachedKeyGroup;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Undo records and blocks hold values and numbers at each boundary of their encoding. */
class RecordSizeTest {
  private final TestStore test = new TestStore(1);

  @AfterEach
  void closeStore() {
    test.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 4_090, 16_376, 32_700, (256 << 10) - 8, (2 << 20) - 320, 5 << 20})
  void valuesSurviveRollbackAndRestore(int minLength) {
    for (int length = minLength; length < minLength + 8; length++) {
      test.addElement("key-" + length, TestStore.VALUE, "v".repeat(length));
      test.addElement("key-" + length, TestStore.LIST, "e".repeat(length));
    }
    test.runCheckpoint();
    for (int length = minLength; length < minLength + 8; length++) {
      test.addElement("key-" + length, TestStore.VALUE, "replaced");
      test.updateKey("key-" + length, transaction -> transaction.clearElements(TestStore.LIST));
    }

    assertThat(test.recoverState()).isTrue();
    verifyElements(minLength);
    test.restoreKeyGroup(0);
    verifyElements(minLength);
  }

  @Test
  void timestampsOfEveryBitLengthAreRestored() {
    Map<String, Long> expected = new HashMap<>();
    for (int shift = 0; shift < Long.SIZE - 1; shift++) {
      expected.put("low-" + shift, 1L << shift);
      expected.put("high-" + shift, Long.MAX_VALUE >>> shift);
    }
    expected.forEach(
        (key, timestamp) -> {
          KeyTransaction transaction = test.beginTransaction(key);
          transaction.addElement(TestStore.VALUE, Codecs.STRING, "value");
          transaction.commit(timestamp);
        });
    test.runCheckpoint();

    Map<String, Long> actual = new HashMap<>();
    try (DetachedKeyGroup group =
        TestStore.applyBlocks(test.factory.createDetachedKeyGroup(0), test.getCompletedBlocks())) {
      test.factory.visitContents(
          group, key -> actual.put(key.key(), key.timestamp()), _ -> {}, _ -> {});
    }
    assertThat(actual).isEqualTo(expected);
  }

  private void verifyElements(int minLength) {
    for (int length = minLength; length < minLength + 8; length++) {
      KeyModel state = KeyModel.readFrom(test.beginTransaction("key-" + length));
      assertThat(state.value()).containsExactly("v".repeat(length));
      assertThat(state.list()).containsExactly("e".repeat(length));
    }
  }
}
