package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateLimitException;
import io.keyflow.testsupport.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateLimitsTest {
  private static final int MAX_CALL_BYTES = 4 << 20;
  private static final int MAX_KEY_GROUP_BYTES = 16 << 20;
  private static final String ELEMENT = "x".repeat(1000);

  private final TestStore test =
      new TestStore(
          new StateLayout(
              List.of(
                  StateLayout.Slot.ofValue(),
                  StateLayout.Slot.ofMap(),
                  StateLayout.Slot.ofList(Integer.MAX_VALUE)),
              StateLayout.NO_TTL),
          1,
          Long.MAX_VALUE,
          new StateLimits(
              MAX_CALL_BYTES, MAX_KEY_GROUP_BYTES, StateLimits.DEFAULT.minSpillBytes()));

  @AfterEach
  void closeStore() {
    test.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {TestStore.LIST, TestStore.MAP})
  void keyThatFillsItsKeyGroupFailsAlone(int slot) {
    assertLimitIsReached(
        index -> test.updateKey("large", transaction -> addElement(transaction, slot, index)),
        "would exceed its limit of " + MAX_KEY_GROUP_BYTES);

    assertThat(test.store.getStatistics().stateBytes())
        .isBetween(MAX_KEY_GROUP_BYTES * 2L / 3, MAX_KEY_GROUP_BYTES * 21L / 20);
    IntStream.range(0, 1000)
        .forEach(index -> test.addElement("small-" + index, TestStore.VALUE, ELEMENT));
    assertThat(test.store.getStatistics().keyCount()).isEqualTo(1001);
    assertThatThrownBy(
            () -> {
              KeyTransaction transaction = test.beginTransaction("large");
              var _ =
                  slot == TestStore.MAP
                      ? transaction.readMapEntries(slot)
                      : transaction.readElements(slot);
            })
        .isInstanceOf(StateLimitException.class)
        .hasMessageContaining("for reading it as a whole");
  }

  @ParameterizedTest
  @ValueSource(ints = {TestStore.LIST, TestStore.MAP})
  void endlessWritesOfOneCallReachTheLimit(int slot) {
    KeyTransaction transaction = test.beginTransaction("key");

    assertLimitIsReached(index -> addElement(transaction, slot, index), "one call writes");
  }

  @Test
  void endlessTimersOfOneCallReachTheLimit() {
    KeyTransaction transaction = test.beginTransaction("key");

    assertLimitIsReached(index -> transaction.registerTimer(0, index), "one call writes");
  }

  @Test
  @ExpectedFailure(bug = "207", message = "the key group after the loads")
  void loadsKeepAKeyGroupWithinItsLimit() {
    String value = ELEMENT.repeat(1000);
    int keyCount = 40;
    for (int index = 0; index < keyCount; index++) {
      test.addElement("key-" + index, TestStore.VALUE, value);
      test.offloadAllKeys();
    }

    IntStream.range(0, keyCount).forEach(index -> test.beginTransaction("key-" + index));

    assertThat(test.store.getStatistics().stateBytes())
        .as("the key group after the loads")
        .isLessThan(2L * MAX_KEY_GROUP_BYTES);
  }

  @Test
  void valueIsRefusedBeforeItIsEncodedEntirely() {
    KeyTransaction transaction = test.beginTransaction("key");
    List<String> terabyte = Collections.nCopies(1_000_000_000, ELEMENT);

    assertThatThrownBy(
            () -> transaction.addElement(TestStore.VALUE, Codecs.listOf(Codecs.STRING), terabyte))
        .isInstanceOf(StateLimitException.class);
  }

  @Test
  void replacedValuesDoNotCountTowardsTheLimit() {
    KeyTransaction transaction = test.beginTransaction("key");
    for (int index = 0; index < 20_000; index++) {
      transaction.addElement(TestStore.VALUE, Codecs.STRING, ELEMENT + index);
      addElement(transaction, TestStore.MAP, 0);
    }
    transaction.commit(0);

    assertThat(TestStore.decodeStrings(test.beginTransaction("key").readElements(TestStore.VALUE)))
        .containsExactly(ELEMENT + 19_999);
  }

  private static void addElement(KeyTransaction transaction, int slot, int index) {
    if (slot == TestStore.MAP) {
      transaction.putMapEntry(slot, TestStore.encodeMapKey("k" + index), Codecs.STRING, ELEMENT);
    } else {
      transaction.addElement(slot, Codecs.STRING, ELEMENT);
    }
  }

  private static void assertLimitIsReached(IntConsumer write, String message) {
    assertThatThrownBy(() -> IntStream.range(0, 100_000).forEach(write))
        .isInstanceOf(StateLimitException.class)
        .hasMessageContaining(message);
  }
}
