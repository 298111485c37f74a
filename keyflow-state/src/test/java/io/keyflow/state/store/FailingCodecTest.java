package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FailingCodecTest {
  record Unencodable(String first, String second) {
    @Override
    public String second() {
      throw new AssertionError(second);
    }
  }

  @Test
  void callAbandonedInsideCodecDoesNotContinueWithItsEntry() {
    var isAbandoned = new AtomicBoolean();
    var element =
        new AbstractList<String>() {
          @Override
          public String get(int index) {
            isAbandoned.set(true);
            return "text";
          }

          @Override
          public int size() {
            return 1;
          }
        };
    record Texts(List<String> texts) {}
    try (var test = new TestStore(1)) {
      test.addElement("key", TestStore.LIST, "stored");
      KeyTransaction transaction =
          test.store.replaceTransaction(
              () -> {
                if (isAbandoned.get()) {
                  throw new IllegalStateException("abandoned");
                }
              });
      test.beginTransaction("key");

      assertThatThrownBy(
              () ->
                  transaction.addElement(
                      TestStore.LIST, Codecs.of(Texts.class), new Texts(element)))
          .hasMessage("abandoned");
    }
  }

  @Test
  void caughtErrorOfCodecLeavesNoPartialElement() {
    try (var test = new TestStore(1)) {
      KeyTransaction transaction = test.beginTransaction("key");
      transaction.addElement(TestStore.LIST, Codecs.STRING, "before");
      var value = new Unencodable("x".repeat(1000), "invalid value");
      assertThatThrownBy(
              () -> transaction.addElement(TestStore.LIST, Codecs.of(Unencodable.class), value))
          .hasMessage("invalid value");
      transaction.addElement(TestStore.LIST, Codecs.STRING, "after");
      transaction.commit(0);

      assertThat(TestStore.decodeStrings(test.beginTransaction("key").readElements(TestStore.LIST)))
          .containsExactly("before", "after");
    }
  }
}
